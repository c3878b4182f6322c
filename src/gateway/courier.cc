#include "gateway/courier.h"

#include <fmt/compile.h>

#include "protocol/devices/key_table.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/senders.h"

namespace keel::gateway {
namespace {

constexpr size_t kRequestsPerLane = 32;
static_assert(kRequestsPerLane <= limits::kAwaitedNumbers);
// Up to this, the next request tells the VM what has been fetched. More is worth a message of its own.
constexpr size_t kMostUnreleased = 64 * KiB;
constexpr Duration kBetweenTries = 50ms;
constexpr size_t kMostRepeats = 256;  // Of one key, waiting here.

}  // namespace

Courier::Courier(Ports ports, const HostId& host, BootId life, uint64_t first_number)
    : ports_(std::move(ports)),
      life_(life),
      owner_(std::string(senders::kGateway) + host.value),
      next_number_(first_number) {}

void Courier::deliver(Submission submission, std::string head, std::string_view body, HasLeft has_left,
                      std::function<void(Delivery)> done) {
  KEEL_ASSERT(submission.vm_id);
  submission.owner = owner_;
  const auto errand = std::make_shared<Errand>(Errand{std::move(submission), std::move(head), body,
                                                      std::move(has_left), std::move(done), ports_.now()});
  if (!keeps_key(errand->submission)) return begin(errand);
  errand->likeness = likeness_of(errand->submission);
  const auto [line, is_first] = repeats_.try_emplace(errand->likeness);
  if (is_first) return begin(errand);
  thin_out(line->second);
  if (line->second.size() >= kMostRepeats)
    return errand->done({fail(Errc::busy, "too many repeats are waiting")});
  line->second.push_back(errand);
}

std::string Courier::likeness_of(const Submission& submission) {
  return fmt::format(FMT_COMPILE("{} {}{}"), submission.vm_id.value, submission.idempotency->fingerprint,
                     submission.idempotency->key);
}

void Courier::begin(const std::shared_ptr<Errand>& errand) {
  // Its caller may have repeated it elsewhere, or have done something else in its place.
  if (errand->has_left()) return end(*errand, fail(Errc::unavailable, "its caller has left"));
  Submission& submission = errand->submission;
  submission.number = next_number_++;
  errand->lane = &join_lane(submission.vm_id, submission.number);
  submission.client = errand->lane->client;
  fmt::format_to(std::back_inserter(errand->head), FMT_COMPILE("Keel-Client: {}\r\nKeel-Number: {}\r\n\r\n"),
                 submission.client, submission.number);
  send(errand);
}

Courier::Lane& Courier::join_lane(VmId vm, uint64_t number) {
  auto& [all, with_room] = lanes_[vm];
  if (with_room.empty()) {
    const size_t place = *with_room.insert(all.size()).first;
    all.push_back({fmt::format("{}{}-{}", senders::kGatewayClient, to_hex(life_.value), place), place});
  }
  Lane& lane = all[*with_room.begin()];
  lane.open.push_back(number);
  if (lane.open.size() == kRequestsPerLane) with_room.erase(lane.place);
  return lane;
}

Awaits Courier::next_list(Lane& lane) const {
  lane.fetched_bytes = 0;
  return {life_.value, ++lane.serial, lane.open};
}

void Courier::send(const std::shared_ptr<Errand>& errand) {
  Submission attempt = errand->submission;
  attempt.body.reserve(http_guest::kWholeMark.size() + errand->head.size() + errand->body.size());
  attempt.body.append(http_guest::kWholeMark).append(errand->head).append(errand->body);
  attempt.awaits = next_list(*errand->lane);
  attempt.count_wait(ports_.now() - errand->began);
  // During a restart, the host holds it for as long as it is awaited.
  auto is_given_up = [now = ports_.now, until = errand->began + kLongestHold, has_left = errand->has_left] {
    return now() >= until || has_left();
  };
  ports_.submit(std::move(attempt), lifetime_.guard([this, errand](Result<std::string> reply) {
    answered(errand, std::move(reply));
  }),
                std::move(is_given_up));
}

void Courier::answered(const std::shared_ptr<Errand>& errand, Result<std::string> reply) {
  if (!reply) {
    const Error& error = reply.error();
    errand->may_have_run |= error.code == Errc::unknown || error.code == Errc::abandoned ||
                            (error.code == Errc::too_old && !error.is(reason::kOnlyTry));
    // A full queue refuses a new request at once. One that may be running is worth waiting for.
    const bool may_yet_reply =
        error.code == Errc::unknown || error.is(reason::kNoReplyInTime) ||
        (error.code == Errc::busy && errand->may_have_run && !error.is(reason::kKeysFull));
    if (may_yet_reply && ports_.now() - errand->began < kLongestHold && !errand->has_left())
      return ports_.run_after(kBetweenTries, lifetime_.guard([this, errand] { send(errand); }));
  }
  release(*errand, reply ? reply->size() : 0);
  end(*errand, std::move(reply));
}

void Courier::end(const Errand& errand, Result<std::string> reply) {
  if (keeps_key(errand.submission)) {
    Errands& repeats = repeats_.at(errand.likeness);
    // If an operator has ended it before it ran, a repeat would run in its place.
    if (!reply && reply.error().code == Errc::abandoned) {
      for (const auto& repeat : std::exchange(repeats, {})) repeat->done({reply, true});
    }
    // On a link that takes longer for a reply than its caller waits, no repeat would ever get one of its own.
    if (const Idempotency& first = *errand.submission.idempotency;
        reply && !KeyTable::frees_key(first, *reply)) {
      std::erase_if(repeats, [&](const std::shared_ptr<Errand>& repeat) {
        if (repeat->submission.idempotency->binding != first.binding) return false;
        repeat->done({reply});
        return true;
      });
      // The others must ask the VM whether it is theirs too, but need not fetch it.
      const Bytes at_hand = repeats.empty() ? Bytes() : Bytes(std::string(*reply));
      for (const auto& repeat : repeats) repeat->submission.reply_at_hand = at_hand;
    }
    thin_out(repeats);
    if (repeats.empty()) {
      repeats_.erase(errand.likeness);
    } else {
      const std::shared_ptr<Errand> next = repeats.front();
      repeats.pop_front();
      ports_.run_after({}, lifetime_.guard([this, next] { begin(next); }));
    }
  }
  errand.done({std::move(reply), errand.may_have_run});
}

void Courier::thin_out(Errands& repeats) const {
  std::erase_if(repeats, [this](const std::shared_ptr<Errand>& repeat) {
    if (ports_.now() - repeat->began < kLongestHold && !repeat->has_left()) return false;
    repeat->done({fail(Errc::unknown, "the first request with its key has no reply yet"), true});
    return true;
  });
}

void Courier::release(const Errand& errand, size_t reply_bytes) {
  Lane& lane = *errand.lane;
  const Submission& sent = errand.submission;
  if (lane.open.size() == kRequestsPerLane) lanes_.at(sent.vm_id).with_room.insert(lane.place);
  std::erase(lane.open, sent.number);
  lane.fetched_bytes += reply_bytes + limits::kAwaitedReplyCharge;
  if (lane.fetched_bytes <= kMostUnreleased) return;
  ports_.submit(
      {.vm = sent.vm,
       .client = lane.client,
       .owner = owner_,
       .vm_id = sent.vm_id,
       .awaits = next_list(lane),
       .is_question = true},
      [](const Result<std::string>&) {}, nullptr);
}

}  // namespace keel::gateway

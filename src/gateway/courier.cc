#include "gateway/courier.h"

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

}  // namespace

Courier::Courier(Ports ports, const HostId& host, BootId life, uint64_t first_number)
    : ports_(std::move(ports)),
      life_(life),
      owner_(std::string(senders::kGateway) + host.value),
      client_("gateway-" + to_hex(life.value)),
      next_number_(first_number) {}

void Courier::deliver(Submission submission, std::string_view head, std::string_view body, HasLeft has_left,
                      std::function<void(Delivery)> done) {
  KEEL_ASSERT(submission.vm_id);
  Lane& lane = lane_with_room(submission.vm_id);
  submission.client = lane.client;
  submission.number = next_number_++;
  submission.owner = owner_;
  submission.body = fmt::format("{}{}Keel-Client: {}\r\nKeel-Number: {}\r\n\r\n", http_guest::kWholeMark,
                                head, submission.client, submission.number);
  submission.body += body;
  lane.open.insert(submission.number);
  send(std::make_shared<Errand>(
      Errand{std::move(submission), lane, std::move(has_left), std::move(done), ports_.now()}));
}

Courier::Lane& Courier::lane_with_room(VmId vm) {
  std::deque<Lane>& lanes = lanes_[vm];
  const auto found =
      std::ranges::find_if(lanes, [](const Lane& lane) { return lane.open.size() < kRequestsPerLane; });
  return found != lanes.end() ? *found
                              : lanes.emplace_back(Lane{fmt::format("{}-{}", client_, lanes.size())});
}

Awaits Courier::next_list(Lane& lane) const {
  lane.fetched_bytes = 0;
  return {life_.value, ++lane.serial, {lane.open.begin(), lane.open.end()}};
}

void Courier::send(const std::shared_ptr<Errand>& errand) {
  Submission attempt = errand->submission;
  attempt.awaits = next_list(errand->lane);
  ports_.submit(std::move(attempt), lifetime_.guard([this, errand](Result<std::string> reply) {
    answered(errand, std::move(reply));
  }),
                errand->has_left);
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
  errand->done({std::move(reply), errand->may_have_run});
}

void Courier::release(const Errand& errand, size_t reply_bytes) {
  Lane& lane = errand.lane;
  const Submission& sent = errand.submission;
  lane.open.erase(sent.number);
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

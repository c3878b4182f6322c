#include "protocol/devices/waiting_clients.h"

#include <algorithm>

#include "protocol/limits.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

constexpr size_t kRoom = limits::kAwaitedReplyBytes;
constexpr size_t kRoomForLists = kRoom / 4 * 3;
constexpr size_t kPlaceCharge = 256;  // For the record of a reply in pages.
constexpr size_t kHeldByOpenRequest = limits::kWholeMessage + limits::kAwaitedReplyCharge;

// Once all senders together have `crowd` to fetch, one that has `own` gets no new request in.
struct Share {
  size_t crowd = 0;
  size_t own = 0;
};
constexpr Share kShareOfJournal{kRoom / 2, kRoom / 16};
constexpr Share kShareOfPages{256 * MiB, 16 * MiB};
static_assert(limits::kAwaitedPagedBytes > kShareOfPages.crowd + limits::kOpenRequests * kHeldByOpenRequest);

// No answer's truth rests on these. A client that is given up has its replies kept among the latest, and if
// they are dropped from there, it is told that its requests may have run.
constexpr Duration kSilence = 3s;        // A live client sends its list every second.
constexpr Duration kLongestFetch = 60s;  // For one that does so, and fetches nothing.
constexpr Duration kLifetime =
    10min;  // In pages. It is well over the time for which a gateway holds a request.
constexpr size_t kRoomForGone = kRoom / 4;
constexpr size_t kPagesForSilent = 512 * MiB;  // Or a client that crashes again and again would shut out all.

constexpr Duration kBetweenReviews = 200ms;

size_t charge_for(const std::vector<uint64_t>& numbers) { return 512 + 64 * numbers.size(); }

}  // namespace

void WaitingClients::recall(Time now) {
  for (const auto& [session, list] : awaited().sessions()) {
    if (senders_.try_emplace(session, Sender{list, now, now}).second) list_bytes_ += charge_for(list.numbers);
  }
  roomy_at_ = now;
}

bool WaitingClients::crowded() const { return used() > kRoom / 2; }

size_t WaitingClients::records() const { return list_bytes_ + kPlaceCharge * awaited().paged().size(); }

void WaitingClients::hear(const std::string& client, const Awaits& awaits, Time now) {
  const Session session{client, awaits.session};
  auto found = senders_.find(session);
  const size_t before = found == senders_.end() ? 0 : charge_for(found->second.list.numbers);
  const size_t after = charge_for(awaits.numbers);
  if (found != senders_.end()) {
    found->second.heard_at = now;
    if (awaits.serial <= found->second.list.serial) return;
  }
  // `check_room` refuses new requests before this, so only a repeat's list can be left out.
  if (after > before && list_bytes_ > kRoomForLists) return;
  std::vector<uint64_t> late = late_numbers(client, awaits);
  if (found == senders_.end()) found = senders_.emplace(session, Sender{{}, now, now}).first;
  Sender& sender = found->second;
  if (!std::ranges::includes(awaits.numbers, sender.list.numbers)) sender.fetched_at = now;
  sender.list = {awaits.serial, awaits.numbers};
  sender.late = std::move(late);
  list_bytes_ += after - before;
  unrecorded_.insert(session);
  if (crowded()) record_lists();
}

// A number is judged when it joins its sender's list. One that is in time is recorded before any reply.
std::vector<uint64_t> WaitingClients::late_numbers(const std::string& client, const Awaits& awaits) const {
  static const Sender kNew;
  const auto found = senders_.find({client, awaits.session});
  const Sender& sender = found == senders_.end() ? kNew : found->second;
  if (found != senders_.end() && awaits.serial <= sender.list.serial) return {};
  std::vector<uint64_t> late;
  std::ranges::set_difference(awaits.numbers, sender.list.numbers, std::back_inserter(late));
  std::erase_if(late, [&](uint64_t number) {
    const RequestKey key{client, number};
    return !hooks_.is_past(key) || awaited().lists(key);
  });
  std::ranges::set_intersection(awaits.numbers, sender.late, std::back_inserter(late));
  std::ranges::sort(late);
  return late;
}

void WaitingClients::note_past(const RequestKey& key) {
  for (auto next = unrecorded_.lower_bound({key.client, 0});
       next != unrecorded_.end() && next->client == key.client; ++next) {
    Sender& sender = senders_.at(*next);
    if (std::ranges::binary_search(sender.list.numbers, key.number) &&
        !std::ranges::binary_search(sender.late, key.number))
      sender.late.insert(std::ranges::lower_bound(sender.late, key.number), key.number);
  }
}

void WaitingClients::record_lists() {
  while (!unrecorded_.empty()) {
    const Session session = std::move(unrecorded_.extract(unrecorded_.begin()).value());
    const Sender& sender = senders_.at(session);
    Awaited::List list{sender.list.serial};
    list.numbers.reserve(sender.list.numbers.size());
    std::ranges::set_difference(sender.list.numbers, sender.late, std::back_inserter(list.numbers));
    sender.list.numbers.empty() ? end(session) : record(session, list);
  }
}

void WaitingClients::record(const Session& session, const Awaited::List& list) {
  const auto known = awaited().sessions().find(session);
  if (known == awaited().sessions().end() ? list.numbers.empty() : known->second.numbers == list.numbers)
    return;
  awaited().each_released(session, list, [this](const RequestKey& request, const Awaited::Reply& reply) {
    hooks_.released(request, reply);
    note_past(request);
  });
  auto [key, value] = Awaited::encode(session, list);
  journal_.record(device::Extension{extension::kAwaited, std::move(key), std::move(value)});
}

void WaitingClients::end(const Session& session) {
  record(session, {});
  unrecorded_.erase(session);
  list_bytes_ -= charge_for(senders_.extract(session).mapped().list.numbers);
}

void WaitingClients::end_sessions_of(const std::string& client) {
  for (auto next = senders_.lower_bound({client, 0}); next != senders_.end() && next->first.client == client;)
    end(Session((next++)->first));
}

std::set<std::string> WaitingClients::clients() const {
  std::set<std::string> names;
  for (const auto& [session, sender] : senders_) names.insert(names.end(), session.client);
  return names;
}

std::vector<std::pair<WaitingClients::Session, Awaited::List>> WaitingClients::questions_for_vms(Time now) {
  std::vector<std::pair<Session, Awaited::List>> questions;
  for (auto next = senders_.lower_bound({std::string(senders::kVm)});
       next != senders_.end() && next->first.client.starts_with(senders::kVm); ++next) {
    auto& [session, sender] = *next;
    if (sender.asked || sender.list.numbers.empty()) continue;
    sender.asked = now - sender.heard_at > kSilence || (may_hold_guest() && awaited().bytes_of(session) > 0);
    if (sender.asked) questions.emplace_back(session, sender.list);
  }
  return questions;
}

// The serial stays, since a list that is still on its way may have new numbers.
void WaitingClients::hear_ended(const Session& session, const std::vector<uint64_t>& ended, Time now) {
  const auto found = senders_.find(session);
  if (found == senders_.end()) return;
  Sender& sender = found->second;
  sender.asked = false;
  sender.heard_at = now;
  const auto has_ended = [&](uint64_t number) { return std::ranges::binary_search(ended, number); };
  list_bytes_ -= charge_for(sender.list.numbers);
  std::erase_if(sender.late, has_ended);
  if (std::erase_if(sender.list.numbers, has_ended) > 0) unrecorded_.insert(session);
  list_bytes_ += charge_for(sender.list.numbers);
  if (crowded()) record_lists();
}

void WaitingClients::tick(Time now) {
  if (!crowded()) return void(roomy_at_ = now);
  if (!may_hold_guest() && now - reviewed_at_ < kBetweenReviews) return;
  reviewed_at_ = now;
  record_lists();
  if (!crowded()) return;
  if (!hooks_.has_pages()) return give_up_beyond({kSilence, kLongestFetch, kRoomForGone}, now);
  for (auto& [session, sender] : senders_) {
    if (now - sender.heard_at <= kSilence && awaited().bytes_of(session) == 0) sender.fetched_at = now;
  }
  give_up_beyond({kLifetime, kLifetime, kRoomForGone}, now);
  if (used() > kPagesForSilent || records() > kRoomForLists / 2)
    give_up_beyond({kSilence, kLongestFetch, kPagesForSilent, kRoomForLists / 2, true}, now);
}

void WaitingClients::give_up_beyond(const Patience& patience, Time now) {
  struct Gone {
    size_t bytes = 0;
    size_t records = 0;
    Duration silence{};
    Session session;
  };
  std::vector<Gone> gone;
  Gone all;
  for (const auto& [session, sender] : senders_) {
    if (senders::is_vm(session.client)) continue;
    if (patience.spares_gateways && session.client.starts_with(senders::kGatewayClient)) continue;
    const Duration silence = now - sender.heard_at;
    if (silence <= patience.silence && now - std::max(sender.fetched_at, roomy_at_) <= patience.fetch)
      continue;
    const size_t list = charge_for(sender.list.numbers);
    gone.push_back({list + awaited().bytes_of(session), list + kPlaceCharge * sender.list.numbers.size(),
                    silence, session});
    all.bytes += gone.back().bytes;
    all.records += gone.back().records;
  }
  const auto end_while = [&](const auto& is_over, const auto& first_by) {
    if (is_over()) std::ranges::sort(gone, {}, first_by);
    for (; is_over(); gone.pop_back()) {
      end(gone.back().session);
      all.bytes -= gone.back().bytes;
      all.records -= gone.back().records;
    }
  };
  end_while([&] { return all.bytes > patience.bytes; }, &Gone::bytes);
  end_while([&] { return all.records > patience.records; }, &Gone::silence);
}

Result<> WaitingClients::check_room(const std::string& client, const Awaits& awaits, size_t open) const {
  if (records() > kRoomForLists) return fail(Errc::busy, "too many clients await the VM's replies");
  if (awaited().paged_bytes() + (open + 1) * kHeldByOpenRequest > limits::kAwaitedPagedBytes)
    return fail(Errc::busy, "the VM's room for replies that have yet to be fetched is full");
  const Share share = hooks_.has_pages() ? kShareOfPages : kShareOfJournal;
  if (used() <= share.crowd || awaited().bytes_of({client, awaits.session}) < share.own) return {};
  return fail(Errc::busy, "the VM is short of room for replies, and this client has some to fetch");
}

int64_t WaitingClients::spare_bytes() const {
  return int64_t{kRoom} - static_cast<int64_t>(awaited().bytes());
}

std::optional<std::string> WaitingClients::holder_of_all_room() const {
  if (hooks_.has_pages() || spare_bytes() >= 0) return std::nullopt;
  const auto bytes_of = [this](const auto& each) { return awaited().bytes_of(each.first); };
  return std::ranges::max_element(awaited().sessions(), {}, bytes_of)->first.client;
}

}  // namespace keel

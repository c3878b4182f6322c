#include "protocol/devices/waiting_clients.h"

#include <algorithm>

#include "protocol/devices/extension_kinds.h"
#include "protocol/limits.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

constexpr size_t kRoom = limits::kAwaitedReplyBytes;
constexpr size_t kMuchToFetch = kRoom / 16;
constexpr size_t kRoomForGone = kRoom / 4;
constexpr size_t kRoomForLists = kRoom / 4 * 3;

// No answer's truth rests on these. A client that is given up has its replies kept among the latest, and if
// they are dropped from there, it is told that its requests may have run.
constexpr Duration kSilence = 3s;        // A live client sends its list every second.
constexpr Duration kLongestFetch = 60s;  // For one that does so, and fetches nothing.

size_t charge_for(const std::vector<uint64_t>& numbers) { return 512 + 64 * numbers.size(); }

}  // namespace

void WaitingClients::recall(Time now) {
  for (const auto& [session, list] : awaited().sessions()) {
    if (senders_.try_emplace(session, Sender{list, now, now}).second) list_bytes_ += charge_for(list.numbers);
  }
  roomy_at_ = now;
}

bool WaitingClients::crowded() const { return used() > kRoom / 2; }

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
    return awaited().lists(key) || !hooks_.is_past(key);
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
  awaited().each_released(session, list, [this](const RequestKey& request, const Replies::Reply& reply) {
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
    sender.asked = now - sender.heard_at > kSilence || (crowded() && awaited().bytes_of(session) > 0);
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

// One that seems gone may only be cut off. So they keep some room together, and the largest lose it first.
void WaitingClients::tick(Time now) {
  if (crowded()) record_lists();
  if (!crowded()) return void(roomy_at_ = now);
  std::vector<std::pair<size_t, Session>> gone;
  size_t held = 0;
  for (const auto& [session, sender] : senders_) {
    if (senders::is_vm(session.client)) continue;
    if (now - sender.heard_at > kSilence || now - std::max(sender.fetched_at, roomy_at_) > kLongestFetch)
      held += gone.emplace_back(awaited().bytes_of(session) + charge_for(sender.list.numbers), session).first;
  }
  if (held <= kRoomForGone) return;
  std::ranges::sort(gone, std::greater());
  for (auto next = gone.begin(); held > kRoomForGone; held -= (next++)->first) end(next->second);
}

Result<> WaitingClients::check_room(const std::string& client, const Awaits& awaits) const {
  if (list_bytes_ > kRoomForLists) return fail(Errc::busy, "too many clients await the VM's replies");
  if (!crowded() || awaited().bytes_of({client, awaits.session}) < kMuchToFetch) return {};
  return fail(Errc::busy, "the VM is short of room for replies, and this client has some to fetch");
}

uint64_t WaitingClients::allowance(uint64_t replied) const {
  return replied + kRoom - std::min<uint64_t>(replied + kRoom, awaited().bytes());
}

std::optional<std::string> WaitingClients::holder_of_all_room() const {
  if (awaited().bytes() <= kRoom) return std::nullopt;
  const auto bytes_of = [this](const auto& each) { return awaited().bytes_of(each.first); };
  return std::ranges::max_element(awaited().sessions(), {}, bytes_of)->first.client;
}

}  // namespace keel

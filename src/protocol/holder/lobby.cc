#include "protocol/holder/lobby.h"

#include "protocol/devices/key_table.h"
#include "protocol/limits.h"

namespace keel {
namespace {

constexpr size_t kMostCalls = 2 * limits::kOpenRequests;
constexpr size_t kMostBytes = 2 * limits::kQueuedRequestBytes;
constexpr int kLinesPerAttempt = 32;

const Idempotency& key_of(const Lobby::Call& call) { return *call.keyed->idempotency; }

}  // namespace

std::vector<std::shared_ptr<const Submission>> Lobby::keyed() const {
  std::vector<std::shared_ptr<const Submission>> all;
  for (const auto& [turn, call] : calls_) {
    if (call.keyed && !call.has_left()) all.push_back(call.keyed);
  }
  return all;
}

void Lobby::refuse_keyed(const std::function<bool(const Submission&)>& is_chosen, const Error& error) {
  std::vector<Call> refused;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto& [turn, call] = *next++;
    if (call.keyed && is_chosen(*call.keyed)) refused.push_back(extract(turn));
  }
  for (const Call& call : refused) call.refuse(error);
}

void Lobby::add(Call call) {
  // A key may stay open for ever, so those who wait for one must not keep out the others.
  while (calls_.size() >= kMostCalls || bytes_ + call.bytes > kMostBytes) {
    if (for_keys_.empty()) return call.refuse({Errc::busy, "too many requests wait for the VM's disk"});
    extract(*for_keys_.begin()).refuse({Errc::unknown, "later requests are waiting in this one's place"});
  }
  insert(++last_turn_, std::move(call), nullptr);
}

// Without `keys`, the call's next attempt will show whether it waits for its own key or for room.
void Lobby::insert(Turn turn, Call call, const KeyTable* keys) {
  bytes_ += call.bytes;
  const Call& kept = calls_.emplace(turn, std::move(call)).first->second;
  if (kept.wait == Inbox::Wait::pages) return void(for_pages_.insert(turn));
  KEEL_ASSERT_VM(kept.wait == Inbox::Wait::keys && kept.keyed && kept.keyed->idempotency);
  for_keys_.insert(turn);
  by_key_.emplace(key_of(kept).key, turn);
  if (keys == nullptr) return void(woken_.insert(turn));
  if (!keys->ticket_of(key_of(kept).key)) join_line(turn);
}

Lobby::Call Lobby::extract(Turn turn) {
  if (for_keys_.erase(turn) > 0) {
    by_key_.erase({key_of(calls_.at(turn)).key, turn});
    leave_line(turn);
  }
  for_pages_.erase(turn);
  woken_.erase(turn);
  Call call = std::move(calls_.extract(turn).mapped());
  bytes_ -= call.bytes;
  return call;
}

void Lobby::join_line(Turn turn) {
  const Idempotency& key = key_of(calls_.at(turn));
  std::set<Turn>& line = lines_[{key.caller, key.address}];
  if (!line.empty()) firsts_.erase(*line.begin());
  line.insert(turn);
  firsts_.insert(*line.begin());
}

void Lobby::leave_line(Turn turn) {
  const Idempotency& key = key_of(calls_.at(turn));
  const auto line = lines_.find({key.caller, key.address});
  if (line == lines_.end() || line->second.erase(turn) == 0) return;
  firsts_.erase(turn);
  line->second.empty() ? void(lines_.erase(line)) : void(firsts_.insert(*line->second.begin()));
}

bool Lobby::hear(uint64_t page_supplies, uint64_t key_pages) {
  if (std::exchange(key_pages_, key_pages) != key_pages) woken_.insert(for_keys_.begin(), for_keys_.end());
  if (std::exchange(page_supplies_, page_supplies) == page_supplies) return for_pages_.empty();
  woken_.insert(for_pages_.begin(), for_pages_.end());
  return true;
}

// An answer may lead to another call at once. That has its first attempt here in the next round.
void Lobby::attempt(KeyTable& keys) {
  bool may_have_room = false;
  for (const std::string& key : keys.take_closed()) {
    may_have_room = true;
    for (auto same = by_key_.lower_bound({key, 0}); same != by_key_.end() && same->first == key; ++same)
      woken_.insert(same->second);
  }
  const auto first_of = [](const std::set<Turn>& turns) {
    return turns.empty() ? UINT64_MAX : *turns.begin();
  };
  for (const Turn last = last_turn_;;) {
    const Turn woken = first_of(woken_);
    const Turn in_line = may_have_room ? first_of(firsts_) : UINT64_MAX;
    if (std::min(woken, in_line) > last) break;
    woken <= in_line ? void(goes(woken, keys)) : void(may_have_room = gets_room(in_line, keys));
  }
  search_lines(keys);
}

// The oldest may lack room that another sender is allowed, and keys that expire free room too. There can be a
// line for each call, so a search of them all is spread over many rounds.
void Lobby::search_lines(const KeyTable& keys) {
  for (int failures = 0; failures < kLinesPerAttempt;) {
    const auto next = firsts_.upper_bound(searched_);
    searched_ = next != firsts_.end() ? *next : 0;
    if (searched_ == 0) return;
    if (!gets_room(searched_, keys)) ++failures;
  }
}

// The question about room reads no pages, as an attempt would.
bool Lobby::gets_room(Turn first, const KeyTable& keys) {
  return keys.room(key_of(calls_.at(first))) != KeyTable::Room::held_by_open_keys && goes(first, keys);
}

bool Lobby::goes(Turn turn, const KeyTable& keys) {
  Call call = extract(turn);
  call.wait = call.has_left() ? Inbox::Wait::nothing : call.attempt();
  if (call.wait == Inbox::Wait::nothing) return true;
  insert(turn, std::move(call), &keys);
  return false;
}

}  // namespace keel

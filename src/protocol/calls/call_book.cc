#include "protocol/calls/call_book.h"

#include <ranges>

#include "protocol/calls/call_text.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

KEEL_VALUES(CallStage, CallStage::in_doubt, (0, open), (1, answered), (2, in_doubt));
KEEL_FIELDS(CallSender, (1, generation), (2, host));
KEEL_FIELDS(Caller, (1, ticket), (2, replaces));
KEEL_FIELDS(Call, (1, outlet), (2, stage), (3, has_effect), (4, digest), (5, key), (6, key_is_programs),
            (7, key_header), (8, key_lifetime), (9, senders), (10, first_allowed), (11, maybe_sent),
            (12, report_follows), (13, callers), (14, ticket), (15, debt), (16, unattended), (17, status),
            (18, why), (19, id), (20, resolved), (21, callee), (22, callee_id), (23, lane));

namespace {

// Beyond what a program may have open, this leaves room for earlier programs' calls and for those in doubt.
constexpr size_t kUnansweredCalls = 4 * limits::kOpenSwaps;
constexpr size_t kUnansweredBytes = 2 * limits::kOpenCallBytes;
// Their operator has answered for them, so they hold up nothing.
constexpr size_t kResolvedCalls = 16384;

auto calls_in(const DeviceState& state) {
  return std::ranges::subrange(state.extensions.lower_bound({extension::kCall, ""}),
                               state.extensions.lower_bound({extension::kCall + 1, ""}));
}

template <class Set>
void set_member(Set& set, const typename Set::key_type& member, bool present) {
  present ? void(set.insert(member)) : void(set.erase(member));
}

template <class Map>
void set_entry(Map& map, const typename Map::key_type& key, CallId id, bool present) {
  present ? void(map[key] = id) : void(map.erase(key));
}

}  // namespace

// An import can bring any state at all.
void CallBook::recall() {
  index_ = {};
  for (const auto& [name, value] : calls_in(journal_.state())) {
    const Result<Call> call = protobuf::decode<Call>(Bytes(std::string(value)));
    if (call && to_string(call->id) == name.second) count(index_.calls[call->id] = *call, true);
  }
}

const Call* CallBook::find(CallId id) const {
  const auto found = index_.calls.find(id);
  return found == index_.calls.end() ? nullptr : &found->second;
}

const Call* CallBook::with_ticket(uint64_t ticket) const {
  const auto found = index_.by_ticket.find(ticket);
  return found == index_.by_ticket.end() ? nullptr : find(found->second);
}

const Call* CallBook::with_key(const std::string& outlet, const std::string& key) const {
  const auto found = index_.by_key.find({outlet, key});
  return found == index_.by_key.end() ? nullptr : find(found->second);
}

const Call* CallBook::unheard_of(uint64_t digest) const {
  const auto found = index_.unheard.lower_bound({digest, {}});
  return found == index_.unheard.end() || found->first != digest ? nullptr : find(found->second);
}

std::string_view CallBook::text(extension::Kind kind, CallId id) const {
  const auto& all = journal_.state().extensions;
  const auto found = all.find({kind, to_string(id)});
  return found == all.end() ? std::string_view() : found->second;
}

std::string_view CallBook::request(CallId id) const { return text(extension::kCallRequest, id); }
std::string_view CallBook::response(CallId id) const { return text(extension::kCallResponse, id); }

bool CallBook::has_room(const std::string& outlet, size_t outlets) const {
  if (index_.owed.size() >= limits::kOwedCalls) return false;
  Usage total;
  for (const auto& [name, usage] : index_.unanswered) {
    if (name == outlet &&
        (usage.calls >= kUnansweredCalls / outlets || usage.bytes >= kUnansweredBytes / outlets))
      return false;
    total = {total.calls + usage.calls, total.bytes + usage.bytes};
  }
  return total.calls < kUnansweredCalls && total.bytes < kUnansweredBytes;
}

bool CallBook::has_room_for_response(size_t size) const {
  return index_.response_bytes + size <= limits::kRememberedCallBytes;
}

void CallBook::count(const Call& call, bool present) {
  const auto add = [present](size_t& sum, size_t amount) { sum = present ? sum + amount : sum - amount; };
  const CallId id = call.id;
  add(index_.callers, call.callers.size());
  for (const Caller& caller : call.callers) set_entry(index_.by_ticket, caller.ticket, id, present);
  if (call.ticket != 0) set_entry(index_.by_ticket, call.ticket, id, present);
  if (call.key_is_programs) set_entry(index_.by_key, {call.outlet, call.key}, id, present);
  if (call.stage == CallStage::in_doubt) add(index_.in_doubt, 1);
  if (call.stage == CallStage::in_doubt || call.unattended)
    set_member(index_.unheard, {call.digest, id}, present);
  if (call.stage != CallStage::answered) {
    Usage& usage = index_.unanswered[call.outlet];
    add(usage.calls, 1);
    return add(usage.bytes, request(id).size());
  }
  if (call.resolved != 0) return set_member(index_.resolved, {call.resolved, id}, present);
  const size_t size = response(id).size();
  add(index_.response_bytes, size);
  if (!call.callers.empty()) return;
  set_member(call.debt != 0 ? index_.owed : index_.remembered, id, present);
  if (size > 0)
    set_member(call.debt != 0 ? index_.owed_with_response : index_.remembered_with_response, id, present);
}

void CallBook::set_text(extension::Kind kind, CallId id, std::string value) {
  if (value != text(kind, id)) journal_.record(device::Extension{kind, to_string(id), std::move(value)});
}

void CallBook::put(Call call, std::optional<std::string> request, std::optional<std::string> response) {
  const CallId id = call.id;
  if (const Call* old = find(id)) count(*old, false);
  if (request) set_text(extension::kCallRequest, id, std::move(*request));
  if (response) set_text(extension::kCallResponse, id, std::move(*response));
  set_text(extension::kCall, id, protobuf::encode(call));
  count(index_.calls[id] = std::move(call), true);
}

void CallBook::erase(CallId id) {
  count(index_.calls.at(id), false);
  index_.calls.erase(id);
  for (const auto kind : {extension::kCall, extension::kCallRequest, extension::kCallResponse})
    set_text(kind, id, "");
}

void CallBook::trim() {
  while (index_.resolved.size() > kResolvedCalls) erase(index_.resolved.begin()->second);
  while (index_.remembered.size() > limits::kRememberedCalls) erase(*index_.remembered.begin());
  while (!has_room_for_response(0) && !index_.remembered_with_response.empty()) {
    const Call& oldest = *find(*index_.remembered_with_response.begin());
    // A service with keys would give a repeat the response again. Any other would apply it again.
    oldest.key_lifetime > 0s ? erase(oldest.id) : put(oldest, std::nullopt, "");
  }
  while (!has_room_for_response(0) && !index_.owed_with_response.empty())
    put(*find(*index_.owed_with_response.begin()), std::nullopt, "");
}

bool call_hold::is_needed(const DeviceState& state) {
  return !calls_in(state).empty() || inbox_notes::was_called(state) ||
         (state.program && !http_outlets_in(state.program->environment).empty());
}

bool call_hold::in(const DeviceState& state) { return state.extensions.contains({extension::kCallHold, ""}); }

device::Extension call_hold::as_event(bool held) {
  return {extension::kCallHold, "", held ? protobuf::encode(std::vector<uint32_t>{1}) : ""};
}

}  // namespace keel

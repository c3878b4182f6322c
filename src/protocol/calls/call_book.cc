#include "protocol/calls/call_book.h"

#include <ranges>

#include "protocol/calls/call_text.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

KEEL_VALUES(CallStage, CallStage::in_doubt, (0, open), (1, answered), (2, in_doubt));
KEEL_VALUES(Effect, Effect::may_have_run, (0, may_have_run), (1, none), (2, ran));
KEEL_FIELDS(CallPrint, (1, target), (2, all_fields), (3, fields), (4, origin), (5, follow_up), (6, left_out));
KEEL_FIELDS(CallSender, (1, generation), (2, host), (400, reported));
KEEL_FIELDS(Caller, (1, ticket), (2, replaces), (460, asks), (640, exempt));
KEEL_FIELDS(Call, (1, outlet), (2, stage), (3, has_effect), (4, digest), (5, key), (6, key_is_programs),
            (7, key_header), (8, key_lifetime), (9, senders), (10, first_allowed), (11, maybe_sent),
            (12, report_follows), (13, callers), (14, ticket), (15, debt), (16, unattended), (17, status),
            (18, why), (19, id), (20, resolved), (21, callee), (22, callee_id), (23, lane), (400, effect),
            (401, print), (402, original), (403, original_id), (404, clock_series), (405, consumed),
            (406, has_had_status), (407, paged_bytes), (408, settled), (409, key_expiry),
            (411, lacks_senders), (412, pause), (430, is_outcome), (640, is_single_use),
            (641, callee_generation), (642, client_id), (643, not_before), (800, read_as),
            (801, is_superseded), (802, was_read));  // 410 said that its key was in pages.

namespace {

// Beyond what a program may have open, this leaves room for earlier programs' calls and for those in doubt.
constexpr size_t kUnansweredCalls = 4 * limits::kOpenSwaps;
constexpr size_t kUnansweredBytes = 2 * limits::kOpenCallBytes;
// A kernel remembers the latest outcomes that were read, but tells of a child's only when it forgets that one
// at the latest. So as many again can settle after one that it still remembers.
constexpr size_t kListableCalls = 2 * kMostOwedListed;

auto calls_in(const DeviceState& state) {
  return std::ranges::subrange(state.extensions.lower_bound({extension::kCall, ""}),
                               state.extensions.lower_bound({extension::kCall + 1, ""}));
}

template <class Field>
bool is_zero(const Field& field) {
  if constexpr (std::equality_comparable<Field> && !kIsA<Field, std::vector>) return field == Field{};
  return false;
}

// Most of a usual record's fields are zero, and a reader of any release takes those that are missing for
// that. The exceptions are the fields that begin with another value.
std::string record_of(const Call& call) {
  static const std::vector<int> kAlwaysWritten = [] {
    std::vector<int> numbers;
    const Call first;
    protobuf::Schema<Call>::each(first, [&](int number, const char*, const auto& field) {
      if (!is_zero(field)) numbers.push_back(number);
    });
    return numbers;
  }();
  protobuf::Writer writer;
  protobuf::Schema<Call>::each(call, [&](int number, const char*, const auto& field) {
    if (!is_zero(field) || std::ranges::count(kAlwaysWritten, number) > 0) writer.put(number, field);
  });
  return std::move(writer).flat();
}

template <class Set>
void set_member(Set& set, const typename Set::key_type& member, bool present) {
  // Calls mostly come and go in the order of their ids.
  if (present) return void(set.insert(set.end(), member));
  !set.empty() && *set.begin() == member ? void(set.erase(set.begin())) : void(set.erase(member));
}

template <class Map>
void set_entry(Map& map, const typename Map::key_type& key, CallId id, bool present) {
  present ? void(map[key] = id) : void(map.erase(key));
}

// A holder of 0.5.0 records no effect, and drops that of any record which it writes again.
bool had_no_effect(const Call& call, std::string_view response) {
  if (call.status == 0) return call.has_effect && call.resolved == 0 && !call.key_is_programs;
  if (!call.is_to_vm()) return is_refusal(call.status);
  const std::string_view head = response.substr(0, response.find("\r\n\r\n"));
  return is_redirect(call.status) || head.find("\r\nKeel-Error: not-sent") != std::string_view::npos;
}

}  // namespace

bool Call::was_sent_on() const { return status / 100 == 3 && !is_refusal(status); }

bool Call::note_status(uint32_t seen) {
  if (seen == 0 || is_success(status) || (was_sent_on() && !is_success(seen))) return false;
  status = seen;
  return true;
}

bool Call::is_known_to_have_run() const { return effect == Effect::ran || is_success(status); }

std::vector<HostId> Call::sending_hosts() const {
  std::vector<HostId> hosts;
  for (const CallSender& sender : senders) {
    if (std::ranges::count(hosts, sender.host) == 0) hosts.push_back(sender.host);
  }
  return hosts;
}

// An import can bring any state at all.
void CallBook::recall() {
  KEEL_ASSERT_VM(is_written());
  index_ = {};
  for (const auto& [name, value] : calls_in(journal_.state())) {
    Result<Call> call = protobuf::decode<Call>(Bytes(std::string(value)));
    if (!call || to_string(call->id) != name.second) continue;
    if (call->stage == CallStage::answered && call->effect == Effect::may_have_run &&
        had_no_effect(*call, response(call->id)))
      call->effect = Effect::none;
    const CallId id = call->id;
    count(
        index_.entries[id] = {index_.calls.emplace(id, *call).first, request(id).size(), response(id).size()},
        true);
    index_key(*call, true);
  }
}

const Call* CallBook::find(CallId id) const {
  const auto found = index_.entries.find(id);
  return found == index_.entries.end() ? nullptr : &found->second.place->second;
}

const Call* CallBook::with_ticket(uint64_t ticket) const {
  const auto found = index_.by_ticket.find(ticket);
  return found == index_.by_ticket.end() ? nullptr : find(found->second);
}

const Call* CallBook::last_asked_by(uint64_t ticket) const {
  const auto found = index_.by_last_ticket.find(ticket);
  return found == index_.by_last_ticket.end() ? nullptr : find(found->second);
}

const Call* CallBook::with_key(const std::string& outlet, const std::string& key) const {
  const auto found = index_.by_key.find({outlet, key});
  return found == index_.by_key.end() ? nullptr : find(found->second);
}

const Call* CallBook::with_debt(uint64_t debt) const {
  const auto found = index_.by_debt.find(debt);
  return found == index_.by_debt.end() ? nullptr : find(found->second);
}

const Call* CallBook::read_as(uint64_t debt) const {
  const auto found = index_.by_read_as.find(debt);
  return found == index_.by_read_as.end() ? nullptr : find(found->second);
}

std::vector<CallId> CallBook::listable() const {
  std::vector<CallId> ids;
  for (const auto* settled : {&index_.listable, &index_.faded})
    std::ranges::copy(*settled | std::views::reverse | std::views::values, std::back_inserter(ids));
  return ids;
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
  const OutletShares calls(kUnansweredCalls, outlets);
  const OutletShares bytes(kUnansweredBytes, outlets);
  Usage own;
  Usage borrowed;
  Usage total;
  for (const auto& [name, usage] : index_.unanswered) {
    if (name == outlet) own = usage;
    borrowed = {borrowed.calls + calls.borrowed(usage.calls), borrowed.bytes + bytes.borrowed(usage.bytes)};
    total = {total.calls + usage.calls, total.bytes + usage.bytes};
  }
  return calls.has_room(own.calls, borrowed.calls) && bytes.has_room(own.bytes, borrowed.bytes) &&
         total.calls < kUnansweredCalls && total.bytes < kUnansweredBytes;
}

// Those of settled calls would give way.
bool CallBook::has_room_for_response(size_t size) const {
  size_t bytes = index_.response_bytes + size;
  for (const auto& [settled, id] : index_.remembered_with_response) {
    if (bytes <= limits::kRememberedCallBytes) break;
    bytes -= index_.entries.at(id).response_bytes;
  }
  return bytes <= limits::kRememberedCallBytes;
}

void CallBook::index_key(const Call& call, bool present) {
  if (call.key_is_programs) set_entry(index_.by_key, {call.outlet, call.key}, call.id, present);
}

void CallBook::count(const Entry& entry, bool present) {
  const Call& call = entry.place->second;
  const auto add = [present](size_t& sum, size_t amount) { sum = present ? sum + amount : sum - amount; };
  const CallId id = call.id;
  add(index_.callers, call.callers.size());
  for (const Caller& caller : call.callers) set_entry(index_.by_ticket, caller.ticket, id, present);
  if (call.ticket != 0) set_entry(index_.by_last_ticket, call.ticket, id, present);
  if (call.debt != 0 && call.has_effect) set_entry(index_.by_debt, call.debt, id, present);
  if (call.debt != 0 && !call.has_effect)
    present ? void(index_.refusals.insert(call.debt)) : void(index_.refusals.extract(call.debt));
  if (call.stage == CallStage::open && call.key_is_programs && !call.senders.empty())
    add(index_.claimed_with_keys, 1);
  if (call.stage == CallStage::in_doubt) {
    add(index_.in_doubt, 1);
    add(index_.doubts_by_outlet[call.outlet], 1);
  }
  if (call.stage == CallStage::in_doubt || (call.unattended && !call.is_resolved()))
    set_member(index_.unheard, {call.digest, id}, present);
  if (call.stage != CallStage::answered) {
    Usage& usage = index_.unanswered[call.outlet];
    add(usage.calls, 1);
    return add(usage.bytes, entry.request_bytes);
  }
  const size_t size = entry.response_bytes;
  add(index_.response_bytes, size);
  add(index_.paged_bytes, call.paged_bytes);
  if (!call.callers.empty()) return;
  if (call.debt != 0) {
    if (size > 0) set_member(index_.owed_with_response, id, present);
    if (call.ticket != 0 && !call.unattended && !call.consumed) set_member(index_.attended, id, present);
    return set_member(index_.owed, id, present);
  }
  index_.last_settled = std::max(index_.last_settled, call.settled);
  if (call.read_as != 0) set_entry(index_.by_read_as, call.read_as, id, present);
  auto& unlistable = call.resolved != 0 ? index_.resolved : index_.remembered;
  auto& listable = call.key_is_programs ? index_.listable : index_.faded;
  set_member(call.read_as != 0 ? listable : unlistable, {call.settled, id}, present);
  if (size > 0) set_member(index_.remembered_with_response, {call.settled, id}, present);
}

void CallBook::set_text(extension::Kind kind, CallId id, std::string value) {
  if (value != text(kind, id)) journal_.record(device::Extension{kind, to_string(id), std::move(value)});
}

void CallBook::put(Call call, std::optional<std::string> request, std::optional<std::string> response) {
  const CallId id = call.id;
  const auto [found, is_new] = index_.entries.try_emplace(id);
  Entry& entry = found->second;
  // Ids rise.
  is_new ? void(entry.place = index_.calls.try_emplace(index_.calls.end(), id)) : count(entry, false);
  const auto replace = [&](extension::Kind kind, std::optional<std::string>& text, size_t& size) {
    if (!text || (text->empty() && size == 0)) return;
    if (std::exchange(size, text->size()) == text->size()) return set_text(kind, id, std::move(*text));
    journal_.record(device::Extension{kind, to_string(id), std::move(*text)});
  };
  replace(extension::kCallRequest, request, entry.request_bytes);
  replace(extension::kCallResponse, response, entry.response_bytes);
  // A holder of 0.7.0 would tell the retry of such a call, if it were unread, that it is already made.
  if (call.key_is_programs && call.effect == Effect::none && entry.response_bytes == 0 &&
      call.paged_bytes == 0)
    call.unattended = false;
  Call& kept = entry.place->second;
  if (std::tie(kept.key_is_programs, kept.key, kept.outlet) !=
      std::tie(call.key_is_programs, call.key, call.outlet)) {
    index_key(kept, false);
    index_key(call, true);
  }
  kept = std::move(call);
  count(entry, true);
  write(entry);
}

void CallBook::write(Entry& entry) {
  const auto& [id, call] = *entry.place;
  if (!is_gathering_) return set_text(extension::kCall, id, record_of(call));
  journal_.touch();  // Whatever waits for a commit from now on must wait for the next checkpoint's.
  if (!std::exchange(entry.is_gathered, true)) gathered_.push_back(id);
}

void CallBook::write_gathered() {
  is_gathering_ = false;
  for (const CallId id : gathered_) {
    const auto found = index_.entries.find(id);
    if (found == index_.entries.end() || !std::exchange(found->second.is_gathered, false)) continue;
    journal_.record(
        device::Extension{extension::kCall, to_string(id), record_of(found->second.place->second)});
  }
  gathered_.clear();
}

void CallBook::erase(CallId id) {
  const Entry entry = index_.entries.at(id);
  count(entry, false);
  index_key(entry.place->second, false);
  index_.calls.erase(entry.place);
  index_.entries.erase(id);
  const auto drop = [&](extension::Kind kind) { journal_.record(device::Extension{kind, to_string(id)}); };
  drop(extension::kCall);
  if (entry.request_bytes > 0) drop(extension::kCallRequest);
  if (entry.response_bytes > 0) drop(extension::kCallResponse);
}

const Call* CallBook::oldest_attended() const {
  return index_.attended.empty() ? nullptr : find(*index_.attended.begin());
}

void CallBook::trim(const Overflow& overflow) {
  const auto drop_oldest = [&](const auto& settled) {
    const Call& oldest = *find(settled.begin()->second);
    if (oldest.key_is_programs && oldest.effect != Effect::none && !overflow.keep_key(oldest)) return false;
    if (oldest.read_as != 0 && oldest.key_is_programs) {
      Call faded = oldest;
      faded.key_is_programs = false;
      faded.print.fields.clear();
      put(std::move(faded), std::nullopt, "");
    } else {
      erase(oldest.id);
    }
    return true;
  };
  const auto& remembered = index_.remembered;
  const auto& listable = index_.listable;
  const auto has_too_many = [&] {
    if (remembered.empty() || remembered.size() + listable.size() <= limits::kRememberedCalls) return false;
    return remembered.size() > limits::kRememberedCalls || *remembered.begin() < *listable.begin();
  };
  while (!index_.resolved.empty() && drop_oldest(index_.resolved)) continue;
  while (listable.size() > limits::kRememberedCalls && drop_oldest(listable)) continue;
  while (listable.size() + index_.faded.size() > kListableCalls && !index_.faded.empty())
    drop_oldest(index_.faded);
  while (has_too_many() && drop_oldest(remembered)) continue;
  const auto is_full = [this] { return index_.response_bytes > limits::kRememberedCallBytes; };
  while (is_full() && !index_.remembered_with_response.empty())
    put(*find(index_.remembered_with_response.begin()->second), std::nullopt, "");
  while (is_full() && !index_.owed_with_response.empty()) {
    Call call = *find(*index_.owed_with_response.begin());
    if (overflow.keep_response(call.id, response(call.id)))
      call.paged_bytes = static_cast<uint32_t>(response(call.id).size());
    put(std::move(call), std::nullopt, "");
  }
}

bool call_hold::is_needed(const DeviceState& state) {
  return !calls_in(state).empty() || inbox_notes::was_called(state) ||
         state.extensions.contains({extension::kConnectionsOwner, ""}) ||  // It has had rules for TCP.
         (state.program && !http_outlets_in(state.program->environment).empty());
}

bool call_hold::in(const DeviceState& state) { return state.extensions.contains({extension::kCallHold, ""}); }

device::Extension call_hold::as_event(bool held) {
  return {extension::kCallHold, "", held ? protobuf::encode(std::vector<uint32_t>{1}) : ""};
}

}  // namespace keel

#include "protocol/calls/call_pages.h"

#include "base/hash.h"
#include "protocol/calls/call_text.h"
#include "protocol/limits.h"

namespace keel {

namespace {

using Seconds = std::chrono::duration<uint32_t>;

constexpr Duration kDay = 24h;

constexpr size_t kNameBytes = 12;
constexpr size_t kRoomForABooksKeys = 4 * MiB;
constexpr size_t kLargestResponse = limits::kWholeMessage + 3 * kPageSize;
// For those that the journal has, and for one that is being moved.
constexpr size_t kSpareResponseBytes = 4 * limits::kRememberedCallBytes;

// With its name and its share of the index it takes under 92 bytes, so there is room for 26 million.
struct KeyRecord {
  uint64_t digest = 0;
  uint32_t target_or_origin = 0;
  uint32_t all_fields = 0;
  uint32_t left_out : CallPrint::kLeftOutBits = 0;
  uint32_t status : 32 - CallPrint::kLeftOutBits = 0;
  Seconds expiry{};
  Seconds first_allowed{};
  uint32_t clock_series = 0;
};
static_assert(sizeof(KeyRecord) == 32);

std::string name_of(const std::string& outlet, const std::string& key) {
  const std::string both = outlet + ' ' + key;
  return std::string(bytes_of(XXH3_128bits(both.data(), both.size())).substr(0, kNameBytes));
}

}  // namespace

CallPages::CallPages(Journal& journal, PageCache& pages, const std::function<uint64_t()>& draw,
                     std::function<Time()> now)
    : journal_(journal),
      clock_(extension::kCallKeyClock, journal, std::move(now)),
      keys_(Table::Name::call_keys, journal, pages, draw),
      responses_(Table::Name::call_responses, journal, pages, draw) {}

Duration CallPages::expiry_from_now(const Call& call) {
  const Duration expiry = clock() + (call.key_lifetime > 0s ? call.key_lifetime : kDay);
  last_expiry_ = std::max(last_expiry_, expiry);
  return expiry;
}

bool CallPages::has_room_for_keys() const { return keys_.room() >= kRoomForABooksKeys; }

bool CallPages::has_room_for_responses(size_t count) const {
  return responses_.room() >= count * kLargestResponse + kSpareResponseBytes;
}

bool CallPages::add_key(const Call& call) {
  if (call.key_expiry < clock()) return true;
  if (!keys_.can_take(kNameBytes + sizeof(KeyRecord))) return false;
  const KeyRecord record{call.digest,
                         call.print.origin != 0 ? call.print.origin : call.print.target,
                         call.print.all_fields,
                         call.print.left_out,
                         call.status,
                         std::chrono::ceil<Seconds>(call.key_expiry),
                         std::chrono::floor<Seconds>(call.first_allowed),
                         call.clock_series};
  if (keys_.empty()) next_look_ = record.expiry;
  keys_.add(name_of(call.outlet, call.key), bytes_of(record));
  return true;
}

std::optional<Call> CallPages::with_key(const std::string& outlet, const std::string& key) {
  const std::optional<Table::Entry> entry = keys_.find(name_of(outlet, key), sizeof(KeyRecord));
  if (!entry) return std::nullopt;
  const auto record = start_of<KeyRecord>(entry->value());
  if (record.expiry < clock()) return std::nullopt;
  CallPrint print{.all_fields = record.all_fields, .left_out = record.left_out};
  (record.target_or_origin % 2 == 1 ? print.target : print.origin) = record.target_or_origin;
  return Call{.outlet = outlet,
              .stage = CallStage::answered,
              .effect = Effect::ran,
              .digest = record.digest,
              .print = print,
              .first_allowed = record.first_allowed,
              .clock_series = record.clock_series,
              .status = record.status,
              .key_expiry = record.expiry};
}

bool CallPages::add_response(CallId id, std::string_view response) {
  const std::string name = to_string(id);
  if (response.size() > Table::kLongestValue || !responses_.can_take(name.size() + response.size()))
    return false;
  responses_.add(name, response);
  return true;
}

std::string CallPages::response(CallId id) {
  const std::optional<Table::Entry> entry = responses_.find(to_string(id));
  return entry ? std::string(entry->value()) : "";
}

void CallPages::record() {
  keys_.record();
  responses_.record();
}

void CallPages::keep_up(const CallBook& book) {
  for (Table* table : {&keys_, &responses_}) {
    if (table->is_far_behind()) table->catch_up();
  }
  drop_expired_keys();
  drop_read_responses(book);
  const bool has_keys = !keys_.empty() || clock_.recorded() < last_expiry_;
  if (has_keys && clock_.unrecorded() >= KeyClock::kLongestUnrecorded) clock_.record();
}

void CallPages::drop_expired_keys() {
  if (keys_.empty()) return;
  const Duration now = clock();
  if (now >= next_round_ && keys_.room() < Table::kBytesForCallKeys / 2) {
    next_round_ = now + kDay;
    round_ends_ = keys_.end();
    next_look_ = {};
  }
  if (now <= next_look_) return;
  const auto take = [&](const Table::Entry& entry) {
    const Duration expiry = start_of<KeyRecord>(entry.value()).expiry;
    if (expiry >= now) {
      if (entry.position >= round_ends_ || expiry <= now + kDay || !keys_.can_take(entry.bytes.size())) {
        next_look_ = expiry;
        return false;
      }
      keys_.add(entry.key(), entry.value());
    }
    keys_.drop_through(entry);
    return true;
  };
  keys_.walk(
      keys_.begin(), sizeof(KeyRecord), [](const Table::Entry&) {}, take);
  if (keys_.empty()) journal_.touch();
}

// One that stays unread moves to the end, once those that were read after it take more room than all unread.
void CallPages::drop_read_responses(const CallBook& book) {
  for (size_t count = 0; count < Table::kEntriesPerTurn && !responses_.empty(); ++count) {
    const std::optional<Table::Entry> entry = responses_.read(responses_.begin(), 0);
    if (!entry) return;
    const Call* call = book.find(parse_call_id(entry->key()).value_or(CallId{}));
    if (call != nullptr && call->paged_bytes > 0) {
      if (responses_.end() - responses_.begin() < 2 * book.paged_bytes() + kSpareResponseBytes) return;
      const std::optional<Table::Entry> whole = responses_.read(entry->position);
      if (!whole || !add_response(call->id, whole->value())) return;
    }
    responses_.drop_through(*entry);
    journal_.touch();
  }
}

}  // namespace keel

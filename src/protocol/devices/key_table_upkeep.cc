// Getting back the room of keys that have expired.
#include "protocol/devices/key_table.h"

namespace keel {
namespace {

constexpr Duration kUnrecordedWhenBusy = 1s;  // Of the clock.

// How long an expired key stays. No answer's truth rests on these: they only spare held requests a refusal.
constexpr Duration kLinger = 150s;
constexpr Duration kLingerWhenShort = 3s;
constexpr size_t kLittleRoom = 4 * MiB;

constexpr Duration kSurveyLasts = 1h;
constexpr uint64_t kMovedPerFreed = 16;  // In bytes, at most.
constexpr size_t kMovedPerCheckpoint = 512 * KiB;

Duration next_second(Duration time) { return std::chrono::ceil<std::chrono::seconds>(time); }

}  // namespace

bool KeyTable::has_spare_room(size_t bytes) const {
  // A caller's count can still include keys that have just been dropped.
  return table_.room() >= least_free({capacity() + capacity() / 8}) + bytes;
}

Duration KeyTable::cutoff() const {
  return clock() - (has_spare_room(kLittleRoom) ? kLinger : kLingerWhenShort);
}

void KeyTable::drop(const Table::Entry& entry) {
  if (entry.position < survey_.position) survey_.count(entry, -1);
  table_.drop_through(entry);
  takers_.forget_before(table_.begin());
  const Duration expiry = start_of<Head>(entry.value()).expiry;
  if (expiry <= clock_.forgotten_until()) return;
  clock_.note_forgotten(next_second(expiry));
  must_record_clock_ = true;
}

void KeyTable::drop_expired() {
  if (table_.empty() || cutoff() <= first_expiry_) return;
  const auto take = [this](const Table::Entry& entry) {
    first_expiry_ = start_of<Head>(entry.value()).expiry;
    if (cutoff() <= first_expiry_) return false;
    drop(entry);
    return true;
  };
  table_.walk(
      table_.begin(), sizeof(Head), [](const Table::Entry&) {}, take);
}

void KeyTable::Survey::count(const Table::Entry& entry, int sign) {
  if (const Duration expiry = start_of<Head>(entry.value()).expiry; expiry < until)
    expiring_bytes[next_second(expiry)] += sign * static_cast<int64_t>(entry.key_size + entry.value_size);
}

void KeyTable::survey() {
  if (clock() >= survey_.until) survey_ = {.until = clock() + kSurveyLasts};
  const auto take = [this](const Table::Entry& entry) {
    survey_.count(entry, 1);
    survey_.position = entry.next;
    return true;
  };
  table_.walk(
      std::max(survey_.position, table_.begin()), sizeof(Head), [](const Table::Entry&) {}, take);
  auto& expiring = survey_.expiring_bytes;
  while (!expiring.empty() && expiring.begin()->first < cutoff())
    survey_.expired_bytes += expiring.extract(expiring.begin()).mapped();
  if (std::cmp_less_equal(survey_.expired_bytes, (table_.end() - table_.begin()) / kMovedPerFreed)) return;
  moving_until_ = table_.end();
  survey_ = {};
}

void KeyTable::move_live_keys() {
  const Duration expired = clock() - kLingerWhenShort;
  bool is_live = false;
  const auto prepare = [&](const Table::Entry& entry) {
    // A key that was used again after it had expired can look live, once a failover has set the clock back.
    is_live = start_of<Head>(entry.value()).expiry >= expired && table_.is_latest(entry);
  };
  const auto take = [&](const Table::Entry& entry) {
    if (!is_live) {
      drop(entry);
    } else {
      const std::optional<Table::Entry> live = table_.read(entry.position);
      if (!live || table_.room() < open_.size() * kHeldByOpenKey + live->bytes.size() + 2 * kPageSize)
        return false;
      table_.drop_through(entry);
      table_.add(live->key(), live->value());
      moved_bytes_ += live->bytes.size();
    }
    return entry.next < moving_until_ && moved_bytes_ < kMovedPerCheckpoint;
  };
  first_expiry_ = {};
  if (moved_bytes_ < kMovedPerCheckpoint) table_.walk(table_.begin(), sizeof(Head), prepare, take);
}

void KeyTable::keep_up() {
  if (table_.empty()) return;
  if (table_.is_far_behind()) table_.catch_up();
  drop_expired();
  if (table_.begin() < moving_until_) {
    move_live_keys();
  } else if (!has_spare_room(kLittleRoom + (table_.end() - table_.begin()) / 8) && first_expiry_ > clock()) {
    survey();
  }
  if (table_.empty() || clock_.unrecorded() > KeyClock::kLongestUnrecorded) journal_.touch();
}

void KeyTable::record() {
  table_.record();
  takers_.record();
  moved_bytes_ = 0;
  const bool is_due = !table_.empty() && clock_.unrecorded() > kUnrecordedWhenBusy;
  if (std::exchange(must_record_clock_, false) || is_due) clock_.record();
}

}  // namespace keel

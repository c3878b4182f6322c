#include "backup/history.h"

#include <ranges>

#include "backup/world.h"
#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::backup {

Result<History> History::open(ObjectStore& store, VmFolder vm) {
  History history(store, std::move(vm));
  while (history.more_ && history.objects_.empty()) KEEL_TRY(history.list_more());
  return history;
}

Result<> History::list_more() {
  constexpr size_t kFirstPage = 100;
  const Result<Listing> page = store_->list(vm_.text(), last_listed_, kFirstPage + 4 * objects_.size());
  KEEL_TRY(page);
  for (const auto& [name, bytes] : page->entries) {
    last_listed_ = name;
    if (const std::optional<Mark> mark = Mark::parse(name)) marks_.push_back(*mark);
    if (const std::optional<ObjectName> object = ObjectName::parse(name)) {
      by_hash_[object->hash] = objects_.size();
      objects_.push_back({*object, bytes});
    }
  }
  more_ = page->more;
  return {};
}

Result<> History::list_all() {
  while (more_) KEEL_TRY(list_more());
  return {};
}

void History::forget() { *this = History(*store_, vm_); }

std::optional<int64_t> History::marked(Mark::Kind kind) const {
  std::optional<int64_t> earliest;
  for (const Mark& mark : marks_) {
    if (mark.kind == kind) earliest = std::min(mark.time_ms, earliest.value_or(kEndOfTime));
  }
  return earliest;
}

std::optional<int64_t> History::deleted_ms() const {
  KEEL_ASSERT(!more_);
  if (marked(Mark::Kind::ended)) return time_of_end(Mark::Kind::ended);
  const std::optional<int64_t> time_ms = marked(Mark::Kind::deleted);
  return time_ms && was_rebuilt_after(*time_ms) ? std::nullopt : time_ms;
}

std::optional<int64_t> History::time_of_end(Mark::Kind kind) const {
  KEEL_ASSERT(!more_);
  Generation last;
  for (const StoredObject& object : objects_) last = std::max(last, object.position.generation);
  std::map<Generation, std::vector<int64_t>> deletions;
  for (const Mark& mark : marks_) {
    if (mark.kind == kind && mark.generation >= last && !has_run_after(mark))
      deletions[mark.generation].push_back(mark.time_ms);
  }
  // Deleting another copy marks its original again, so the first deletion counts.
  std::optional<int64_t> first;
  for (auto& [generation, times] : deletions) {
    // Each host writes its own. One may have had a slow clock, and any number may have heard late.
    std::ranges::sort(times);
    first = std::min(times[times.size() > 1 ? 1 : 0], first.value_or(kEndOfTime));
  }
  return first;
}

// One more object may have been on its way. A sender that is cut off may add any number to that, but has no
// checkpoints for them from after the deletion.
bool History::has_run_after(const Mark& mark) const {
  Position before;
  Position after;
  for (const StoredObject& object : objects_) {
    Position& last = object.number <= mark.highest + 1 ? before : after;
    if (is_later(object.position, last)) last = object.position;
  }
  return is_later(after, before) && after.number > mark.checkpoint;
}

// A mark of 0.5.0 names no generation, but that release's rebuild shows as a leap in them.
bool History::was_rebuilt_after(int64_t time_ms) const {
  constexpr uint64_t kLeastLeap = 100'000;
  Generation before;
  Generation after;
  for (const StoredObject& object : objects_) {
    Generation& last = object.time_ms <= time_ms ? before : after;
    last = std::max(last, object.position.generation);
  }
  return after.value >= before.value + kLeastLeap;
}

std::optional<StoredObject> History::latest_with(const std::function<bool(const StoredObject&)>& fits) const {
  const StoredObject* best = nullptr;
  for (const StoredObject& object : objects_) {
    if (object.is_whole() && fits(object) && (best == nullptr || object.rank() > best->rank()))
      best = &object;
  }
  return best != nullptr ? std::optional(*best) : std::nullopt;
}

Result<std::optional<StoredObject>> History::near_top() {
  while (more_ && std::ranges::none_of(objects_, &StoredObject::is_whole)) KEEL_TRY(list_more());
  return latest_with([](const StoredObject&) { return true; });
}

// Its ancestors came before it, and so did all that their first one's sender found in the store.
std::optional<uint64_t> History::first_dated_after(int64_t time_ms, const StoredObject& object) const {
  std::optional<uint64_t> first;
  uint64_t root = 0;
  for (const StoredObject* each = &object; each != nullptr; each = parent_of(*each)) {
    root = each->number;
    if (each->time_ms > time_ms) first = root;
  }
  for (const StoredObject& each : objects_) {
    if (each.number < root && each.time_ms > time_ms) first = each.number;
  }
  return first;
}

Result<Reading> History::read_time(int64_t time_ms, CheckpointNumber checkpoint) {
  KEEL_TRY(list_all());
  uint64_t below = UINT64_MAX;
  const auto fits = [&](const StoredObject& object) {
    return object.time_ms <= time_ms && object.position.number <= checkpoint && object.number < below;
  };
  const std::optional<StoredObject> latest = latest_with(fits);
  std::optional<StoredObject> earliest = latest;
  while (const auto first = earliest ? first_dated_after(time_ms, *earliest) : std::nullopt) {
    below = *first;
    earliest = latest_with(fits);
  }
  return Reading{earliest, latest};
}

Result<std::optional<StoredObject>> History::at(int64_t time_ms) {
  return read_time(time_ms).map([](const Reading& reading) { return reading.earliest; });
}

std::vector<StoredObject> History::rivals_of(const StoredObject& instant, int64_t time_ms) const {
  KEEL_ASSERT(!more_);
  std::vector<StoredObject> rivals;
  std::set<std::string> followed{instant.hash};
  for (const StoredObject& object : objects_) {
    if (!object.is_whole() || object.position != instant.position || object.time_ms > time_ms) continue;
    if (!followed.contains(object.hash) && object.key_id == instant.key_id) rivals.push_back(object);
    followed.insert(object.parent);
  }
  return rivals;
}

const StoredObject* History::parent_of(const StoredObject& object) const {
  const auto found = by_hash_.find(object.parent);
  // Names alone are not authenticated, and so could form a ring.
  const bool fits = found != by_hash_.end() && objects_[found->second].number < object.number;
  return fits ? &objects_[found->second] : nullptr;
}

Result<std::vector<StoredObject>> History::chain_to(const StoredObject& last) {
  KEEL_ASSERT(last.is_whole());
  while (more_ && (objects_.empty() || objects_.back().number >= last.base)) KEEL_TRY(list_more());
  std::vector<StoredObject> chain{last};
  while (chain.back().number != last.base) {
    const StoredObject* parent = parent_of(chain.back());
    if (parent == nullptr) {
      return fail(Errc::corrupt, reason::kObjectMissing,
                  "an object is missing from {}: the one whose name ends in {}, which number {} follows",
                  vm_.text(), chain.back().parent, chain.back().number);
    }
    chain.push_back(*parent);
  }
  std::ranges::reverse(chain);
  return chain;
}

std::vector<const StoredObject*> History::restorable() const {
  KEEL_ASSERT(!more_);
  std::map<const StoredObject*, uint64_t> unbroken_from;
  std::vector<const StoredObject*> found;
  for (const StoredObject& object : objects_ | std::views::reverse) {
    const StoredObject* parent = parent_of(object);
    const uint64_t from = unbroken_from[&object] = parent != nullptr ? unbroken_from[parent] : object.number;
    if (object.is_whole() && from <= object.base) found.push_back(&object);
  }
  return found;
}

uint64_t History::first_needed_from(const StoredObject& instant) const {
  KEEL_ASSERT(!more_);
  uint64_t first = instant.base;
  for (const StoredObject& object : objects_) {
    if (object.is_whole() && (object.number >= instant.number || object.rank() > instant.rank()))
      first = std::min(first, object.base);
    if (object.rank() > instant.rank()) first = std::min(first, object.number);
  }
  const StoredObject* object = &objects_.front();
  for (; object != nullptr && !object->is_whole(); object = parent_of(*object))
    first = std::min(first, object->number);
  return object != nullptr ? std::min(first, object->base) : first;
}

}  // namespace keel::backup

#include "backup/history.h"

#include <ranges>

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

std::optional<int64_t> History::marked(Mark::Kind kind) const {
  std::optional<int64_t> earliest;
  for (const Mark& mark : marks_) {
    if (mark.kind == kind) earliest = std::min(mark.time_ms, earliest.value_or(kEndOfTime));
  }
  return earliest;
}

Result<std::optional<StoredObject>> History::at(int64_t time_ms) {
  while (true) {
    const StoredObject* best = nullptr;
    for (const StoredObject& object : objects_) {
      if (object.is_whole() && object.time_ms <= time_ms && (best == nullptr || object.rank() > best->rank()))
        best = &object;
    }
    if (best != nullptr) return *best;
    if (!more_) return std::nullopt;
    KEEL_TRY(list_more());
  }
}

const StoredObject* History::parent_of(const StoredObject& object) const {
  const auto found = by_hash_.find(object.parent);
  // Names alone are not authenticated, and so could form a ring.
  const bool fits = found != by_hash_.end() && objects_[found->second].number < object.number;
  return fits ? &objects_[found->second] : nullptr;
}

Result<std::vector<StoredObject>> History::chain_to(const StoredObject& last) {
  KEEL_ASSERT(last.is_whole());
  while (more_ && objects_.back().number >= last.base) KEEL_TRY(list_more());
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
  }
  const StoredObject* object = &objects_.front();
  for (; object != nullptr && !object->is_whole(); object = parent_of(*object))
    first = std::min(first, object->number);
  return object != nullptr ? std::min(first, object->base) : first;
}

}  // namespace keel::backup

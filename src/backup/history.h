// One VM's objects, as far as their names tell. They are listed newest first, and only as far as is needed.
#pragma once

#include <deque>

#include "backup/object.h"
#include "backup/object_store.h"

namespace keel::backup {

inline constexpr int64_t kEndOfTime = INT64_MAX;

struct StoredObject : ObjectName {
  uint64_t bytes = 0;
};

// Each call may block.
class History {
 public:
  static Result<History> open(ObjectStore& store, VmFolder vm);

  const VmFolder& vm() const { return vm_; }
  std::optional<int64_t> marked(Mark::Kind kind) const;                // The earliest time of such a mark.
  const std::deque<StoredObject>& listed() const { return objects_; }  // So far, and newest first.
  Result<> list_all();

  // The latest whole object that was cut by then, if any.
  Result<std::optional<StoredObject>> at(int64_t time_ms);
  // What a restore of a whole object must apply, in order. reason::kObjectMissing if the store lacks any.
  Result<std::vector<StoredObject>> chain_to(const StoredObject& last);
  // The whole objects for which `chain_to` would succeed, oldest first. It needs `list_all`.
  std::vector<const StoredObject*> restorable() const;
  // No object of a lower number is needed by this instant, by a later one, or by one that is being sent. It
  // needs `list_all`.
  uint64_t first_needed_from(const StoredObject& instant) const;

 private:
  History(ObjectStore& store, VmFolder vm) : store_(&store), vm_(std::move(vm)) {}

  Result<> list_more();
  const StoredObject* parent_of(const StoredObject& object) const;

  ObjectStore* store_;
  VmFolder vm_;
  std::vector<Mark> marks_;
  std::deque<StoredObject> objects_;
  std::map<std::string, size_t> by_hash_;
  std::string last_listed_;
  bool more_ = true;
};

}  // namespace keel::backup

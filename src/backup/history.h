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

// What a time means. Where clocks have been wrong it can mean two instants, or any between them.
struct Reading {
  bool is_clear() const { return !latest || (earliest && earliest->hash == latest->hash); }

  std::optional<StoredObject> earliest;  // Nothing that was stored before it is dated after that time.
  std::optional<StoredObject> latest;    // Nothing that was stored after it is dated by that time.
};

// Each call may block.
class History {
 public:
  static Result<History> open(ObjectStore& store, VmFolder vm);

  const VmFolder& vm() const { return vm_; }
  std::optional<int64_t> marked(Mark::Kind kind) const;                // The earliest time of such a mark.
  const std::deque<StoredObject>& listed() const { return objects_; }  // So far, and newest first.
  Result<> list_all();
  void forget();  // Frees the memory of what it has listed.

  // Only whole objects up to that checkpoint count. It lists all, since a history that a forced recovery gave
  // up may have the highest numbers.
  Result<Reading> read_time(int64_t time_ms, CheckpointNumber checkpoint = UINT64_MAX);
  Result<std::optional<StoredObject>> at(int64_t time_ms);  // The earliest reading.
  // The latest whole object of those with the highest numbers. A sender can go on from any, and has no time
  // to list all.
  Result<std::optional<StoredObject>> near_top();
  // The last whole objects that other senders stored of the same checkpoint, by then. It needs `list_all`.
  std::vector<StoredObject> rivals_of(const StoredObject& instant, int64_t time_ms) const;
  // Nothing if the VM has come back since, as with an old copy of the lease store. These need `list_all`.
  std::optional<int64_t> deleted_ms() const;
  std::optional<int64_t> set_aside_ms() const { return time_of_end(Mark::Kind::set_aside); }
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
  std::optional<StoredObject> latest_with(const std::function<bool(const StoredObject&)>& fits) const;
  // The lowest number of an object that is dated after `time_ms`, and was stored before `object`.
  std::optional<uint64_t> first_dated_after(int64_t time_ms, const StoredObject& object) const;
  std::optional<int64_t> time_of_end(Mark::Kind kind) const;
  bool has_run_after(const Mark& mark) const;
  bool was_rebuilt_after(int64_t time_ms) const;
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

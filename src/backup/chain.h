// Decides what goes into each of a VM's objects.
//
// An object has some whole pages, and then the checkpoints since its parent. The pages are read while the
// replica goes on changing, so each may be of any of those checkpoints. That is no matter: a patch holds
// bytes, so a page is right once all of them have been applied over it. No view of the host's store is ever
// held, and a slow object store can keep nothing from being reused.
//
// So there is one way to send a base, and to catch up after checkpoints were folded: the pages are *owed*,
// and an object is whole when none is.
#pragma once

#include "backup/backlog.h"
#include "backup/image_reading.h"
#include "backup/object.h"

namespace keel::backup {

// An object that has yet to be compressed and encrypted.
struct Draft {
  std::string seal(const VmFolder& vm);  // This sets the name's hash, and empties the rest.

  ObjectName name;
  VmKey key;
  Description description;
  std::deque<Checkpoint> changes;  // Whole pages too, in one that has no position.
  size_t bytes = 0;
};

class Chain {
 public:
  // A new base is due once this many times its size has followed it, which bounds the work of a restore.
  static constexpr uint64_t kBaseEvery = 4;
  static constexpr uint64_t kLeastAllowance = 256 * MiB;
  static constexpr uint64_t kLeastCost = 256 * KiB;  // Of an object, since each takes a request to fetch.

  // It goes on from `newest` if the backlog reaches that, and otherwise starts afresh. Its objects' numbers
  // are above `highest`.
  Chain(Backlog& backlog, const PublicKey& key, const std::optional<ObjectName>& newest, uint64_t highest);

  const BackupHead& head() const { return head_; }
  const std::string& head_name() const { return head_name_; }  // Empty unless this chain stored the head.
  const std::optional<ObjectName>& parent() const { return parent_; }
  uint64_t highest() const { return highest_; }

  void wish(uint64_t number);  // As in BackupOrder. Call it until the wish is met, and not during a read.
  uint64_t wish_met() const { return wish_met_; }
  void describe_again() { described_.reset(); }
  bool has_base() const { return base_ != 0; }
  // Takes what the backlog has folded. Call it before any of the next four, and not during a read.
  void catch_up();
  bool could_be_whole() const { return has_base() && owed_.empty(); }  // With no read.
  bool has_news(const Description& description) const;
  bool wants_pages() const { return !owed_.empty() || pass_; }
  // Nothing if there are none to read just now. The images must hold at least the backlog's start.
  std::optional<ReadPlan> plan_read(size_t most_pages) const;

  // The backlog must have every checkpoint that the images were given before the read ended.
  Draft cut(const std::optional<PagesRead>& read, const Description& description, int64_t time_ms);
  void stored(const ObjectName& name);  // Before the next cut.

 private:
  void replace_base();
  // Over all pages, for a new base.
  struct Pass {
    uint64_t first = 0;  // The number of its first object.
    Cursor cursor;
    uint64_t bytes = 0;
    uint64_t wish = 0;  // The latest from before its first object.
  };

  void count(const PagesRead& read);

  Backlog& backlog_;
  const VmKey key_;
  const std::string key_id_;
  uint64_t highest_;
  BackupHead head_;
  std::string head_name_;
  std::optional<ObjectName> parent_;
  std::optional<Description> described_;
  uint64_t base_ = 0;
  uint64_t wish_cut_ = 0;  // The base meets it, though its last object may not be stored yet.
  uint64_t wish_met_ = 0;
  uint64_t allowance_ = 0;
  PageSet owed_;
  std::optional<Pass> pass_;
};

}  // namespace keel::backup

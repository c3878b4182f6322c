// One copy of a VM: a vote, a log and three images.
//
// Invariants:
// - Nothing is accepted from a generation below `promised`, and no answer leaves before what it reports
//   is durable.
// - The stamp rises only once the log holds all that its generation adopted.
// - The log is cut only where it differs from the holder's, and never below what is committed.
// - After a restart it answers nothing until it has promised the record's generation, and is suspect until it
//   holds all that a holder had when they met. Evidence from the life before spares it both.
// - Only committed, durable checkpoints reach the images, and none passes a copied page that is older.
#pragma once

#include "base/lifetime.h"
#include "protocol/ports/disk_snapshot.h"
#include "protocol/replica/doubts.h"
#include "protocol/replica/grants.h"
#include "protocol/replica/log.h"
#include "protocol/replica/mender.h"

namespace keel {

class Replica {
 public:
  Replica(Context& context, RecoveredReplica recovered);
  Replica(Context& context, const VmRecord& record);  // An empty one.

  struct Seed {
    Bytes program;            // Its first checkpoint.
    std::vector<Bytes> disk;  // As in NewVm.
  };
  // Gives a new VM's first replica its program. `done` runs when that is durable.
  void seed(Generation generation, Seed seed, std::function<void()> done);

  // A life of its host has begun.
  void begin_life(bool suspect);
  // `record` was read in this life. Whatever the disk has forgotten, it promised no more than that.
  void grow_to(ImageSizes sizes);          // It is stored before any page that needs it.
  void note_goal(const VmRecord& record);  // Keeps a stop or a start, for a rebuild of the lease store.
  void note_originals(const Goal& goal);
  void note_rules(const VmRecord& record);
  void catch_up_with(const VmRecord& record);
  bool votes() const { return context_.trouble.empty() && knows_promise_; }
  bool suspect() const { return context_.suspects.contains(meta_.vm); }

  void on(const HostId& from, const Fence& fence);
  void on(const HostId& from, const Append& append);
  void on(const HostId& from, const CopyBegin& begin);
  void on(const HostId& from, const CopyCompare& compare);
  void on(const HostId& from, const CopyPages& pages);
  void on(const HostId& from, const CopyEnd& end);
  void on(const HostId& from, const PagesWanted& wanted);
  void on(const HostId& from, const PagesFound& found);
  // Whether a request may go ahead. Refuses one from below the promise.
  bool admit(const HostId& from, const Route& route);
  // The holder of this generation has committed its log up to here.
  void learn_commit(Generation generation, CheckpointNumber committed);
  // A page could not be read, or failed its sum. The replica is mended in place if it can be.
  void mark_damaged(const std::string& why);
  // Its log or its images may be wrong although they pass their sums, so only a copy will do.
  void disown(const std::string& why);
  void keep_mending();
  bool beyond_mending() const;  // It is not whole, and has had time for a passing error to pass.
  // Drops the log from this checkpoint on, which its holder will never commit.
  void retract(CheckpointNumber first);
  // Frees applied checkpoints that have had time to reach every other replica.
  void forget_old();
  // The disk image as it is now, for as long as the caller holds on to that.
  void snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done);

  // Leases.
  bool renew(const HostId& from, Life life, const Renewal& renewal, Terms terms);
  void release(Generation generation);  // Its guest has stopped for good.
  const Grants& grants() const { return grants_; }
  Time granted_until() const { return grants_.until(); }

  const ReplicaMeta& meta() const { return meta_; }
  ReplicaId id() const { return {meta_.salt ^ context_.disk.value}; }
  Route route() const { return {meta_.vm, id(), context_.life, meta_.promised}; }
  bool whole() const { return !meta_.copying_over; }
  bool has_accepted() const { return accepted_ == meta_.promised; }  // Anything from the promised generation.
  bool given_up_by(const VmRecord& record) const;                    // A forced recovery went on without it.
  Freshness freshness() const;
  LogShape shape() const;
  // Whether it could bring that log up to its own. One that is damaged has only its log's end to give.
  bool can_supply(const LogShape& other) const;
  const Log& log() const { return log_; }
  CheckpointNumber committed() const { return committed_; }
  CheckpointNumber applied() const { return applied_; }
  // The checkpoint that a read of the images would find, unless they may hold parts of later ones too.
  std::optional<CheckpointNumber> images_will_hold() const;
  uint64_t work_done() const { return work_done_; }  // Rises whenever the disk finishes something.
  bool seeding() const { return seeding_; }          // `seed` is not done.
  bool writing() const { return !writes_.empty(); }
  // How long the oldest unfinished write to the log has waited.
  Duration backlog(Time now) const { return writes_.empty() ? Duration{} : now - writes_.front().started; }
  ReplicaStatus status() const;
  ImageProgress image_progress() const;
  // For its status: this host's takeover cannot find this checkpoint. 0 for none.
  void note_lost_commit(CheckpointNumber number) { lost_commit_ = number; }

  void note(EventKind kind, Generation generation, std::string detail = {}) const;

  // Sees each checkpoint as it is handed to the store for the images.
  std::function<void(const Checkpoint&)> on_applying;

 private:
  void go_on_seeding(Seed rest, std::function<void()> done);
  struct Write {
    Time started;
    std::vector<std::function<void()>> then;
  };

  // Every call on the store's log takes one of these, so that answers can queue behind it.
  Store::Done track_write();
  void when_durable(std::function<void()> action);
  void save() { context_.ports.store.save(meta_, track_write()); }

  void promise(const Fence& fence);
  void note_accepted(const Route& route);
  bool needs_copy() const { return !whole() && !whole_at_; }
  bool takes_log() const { return !needs_copy() || filling_; }
  void ask_for_record(const HostId& holder) const;
  void tell_holder_shape();
  void ask_for_copy();
  void set_mark(const std::string& why, bool mendable);
  std::optional<CheckpointNumber> intact_after() const;  // As in LogShape.
  void stop_mending();
  void on_mended();
  void break_off_copy();
  bool extend(const Append& append);
  void cut(CheckpointNumber last_kept);
  void take_stamp(CheckpointNumber adopted);
  void clear_suspicion();
  void apply_committed();
  bool snapshots_allow(CheckpointNumber last);
  void drop_snapshots();
  void on_applied(CheckpointNumber through, uint64_t bytes);
  void restart_log(Position base);
  bool in_pass(const HostId& from, const Route& route, uint64_t pass);
  void confirm_copy_step(const HostId& to, uint64_t step);

  Context& context_;
  ReplicaMeta meta_;
  bool knows_promise_ = true;
  bool seeding_ = false;
  Log log_;
  CheckpointNumber durable_ = 0;
  CheckpointNumber committed_ = 0;
  CheckpointNumber applying_ = 0;  // Handed to the store.
  CheckpointNumber applied_ = 0;
  CheckpointNumber mixed_until_ = 0;  // A crash or a copy may have left parts of this much in the images.
  CheckpointNumber keep_after_ = 0;
  std::deque<Write> writes_;
  uint64_t cuts_ = 0;    // A write from before a cut says nothing of what has that number now.
  Generation accepted_;  // Whose writes it last took.
  uint64_t work_done_ = 0;
  uint64_t unreported_bytes_ = 0;  // Applied since the last answer.
  std::vector<std::weak_ptr<DiskSnapshot>> snapshots_;
  bool saving_ = false;  // Blocks are being read for one of them.

  // While it is not whole.
  Doubts doubts_;
  bool overwritten_ = false;                   // Its log is a copy's, and not the one that it vouches for.
  std::multiset<CheckpointNumber> pages_due_;  // The ages of copied pages that are not in the images yet.

  std::unique_ptr<Mender> mender_;
  bool just_mended_ = false;  // Its holder may not have heard.

  Grants grants_{context_};

  // For the promised generation only.
  CheckpointNumber matched_ = 0;  // The log is known to be the holder's up to here.
  std::optional<std::pair<HostId, Appended>> last_answer_;
  uint64_t pass_ = 0;           // The latest copy.
  uint64_t declined_pass_ = 0;  // The latest that was meant for damage which mending might remove.
  bool filling_ = false;
  CheckpointNumber lost_commit_ = 0;
  std::optional<CheckpointNumber> whole_at_;  // Once all its pages have come.

  Lifetime life_;
  Lifetime applies_;
};

}  // namespace keel

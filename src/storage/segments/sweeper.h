// Decides when to sweep and what to clean, and who may use the room that is left.
#pragma once

#include "storage/segments/contents.h"
#include "storage/segments/lane.h"
#include "storage/segments/pace.h"
#include "storage/segments/stock.h"

namespace keel::storage::segments {

// For the core thread. A sweep ends with a new root, and only then frees the segments that it does not name.
class Sweeper {
 public:
  // `root` is the one on the disk. `on_harm` hears of a replica whose pages a sweep could not read.
  Sweeper(Disk& disk, Pool& pool, Writer& writer, Contents& contents, const Settings& settings,
          stored::Root root, std::function<void(VmId)> on_harm);

  // Writes the root again, and all later ones, in the pool's format.
  void raise_format(std::function<void()> done);
  // The same in format 5, with the segment from which on the store uses all its data files.
  void note_spread(uint64_t number, std::function<void()> done);

  // Writes the root again if a copy of it has been damaged.
  void mend_root();

  // What a new index starts from.
  const std::shared_ptr<const void>& era() const { return era_; }

  // A body may be logged while the room left is more than a share of its replica. So as the store fills, the
  // largest replica waits first, and the smaller ones go on. Nor does a sweep hold up a replica that has
  // given it little to do.
  bool has_room(VmId vm, uint64_t bytes) const { return room_for(vm) >= bytes; }
  // How much of a body that has room may be logged now. None if it must wait for its pace.
  uint64_t may_log(VmId vm) { return round_ ? pace_.allows(vm, paced_room(vm)) : UINT64_MAX; }
  void note_logged(VmId vm, uint64_t bytes);
  bool may_take_segment() const;
  // A refusal now may be only for a sweep that is behind or for growth, and does not show a full store.
  bool is_help_coming() const;

  void note_change(VmId vm) { stock_.note_change(vm); }

  // At the next `go_on`, or once the sweep under way has ended.
  void sweep_soon() { counts_are_old_ = true; }
  void go_on();

  uint64_t written_bytes() const { return written_bytes_; }
  uint64_t memory() const { return memory_; }
  uint64_t spare_segments() const;  // Free, and not kept for sweeps.
  bool full() const;                // Something waits for room that no sweep is about to make.

 private:
  struct Swept {
    VmId vm;
    std::shared_ptr<Index> index;
    size_t lane = 0;
    size_t view = 0;  // Of that lane's.
  };

  struct Round {
    std::deque<Lane> lanes;
    std::deque<Lane> finished;  // The same, while a worker frees them.
    std::vector<Swept> replicas;
    stored::Root root;
    std::set<uint64_t> may_free;
    std::set<uint64_t> pinned;  // More of these may come into use than the sweep counts.
    std::vector<uint64_t> freed;
    uint64_t most = 0;  // The segments that it can fill.
    uint64_t taken = 0;
    uint64_t lost = 0;   // The most by which its moves and folds can fill more segments than they free.
    bool folds = false;  // It was planned for the patches that it frees.
    // What each byte has cost that was logged since the sweep before.
    double room_for_byte = 1;
    double memory_for_byte = 1;
    std::map<VmId, uint64_t>
        unswept;  // At its start. The core may read this while a worker frees `replicas`.
  };

  struct Cleaning {
    std::set<uint64_t> segments;
    uint64_t moved = 0;  // The most that they hold.
    uint64_t fold_budget = 0;
    std::optional<uint64_t> fold_reserve;
    // Whether it frees more than the sweep fills, or else patches, for a later sweep to gain.
    enum class Gain : uint8_t { none, slight, ample } gain = Gain::ample;
  };

  uint64_t sure_to_hold() const;
  uint64_t yielded_by(uint64_t size) const;  // In bytes, by a replica of that size.
  uint64_t still_needed() const;             // The most segments that the sweep under way will yet take.
  bool behind() const;
  bool is_light(const Held& held) const;
  uint64_t room_for(VmId vm) const;
  uint64_t paced_room(VmId vm) const;
  uint64_t log_room() const;
  uint64_t kept_for_log() const;
  void take_stock();
  void trade_room_for_speed();
  void start();
  bool tight() const;
  std::set<uint64_t> pinned() const;
  std::set<uint64_t> unpinned() const;
  Cleaning choose_purging() const;
  Cleaning choose_cleaning(const std::set<uint64_t>& candidates) const;
  Cleaning choose_cleaning(const std::set<uint64_t>& candidates, uint64_t for_log) const;
  std::optional<Cleaning> choose_folding(const std::set<uint64_t>& candidates, uint64_t for_log) const;
  uint64_t movable(uint64_t for_log) const;
  uint64_t wanted_bytes() const;
  Cleaning choose_free_ride(const std::vector<std::pair<double, uint64_t>>& emptiest_first) const;
  void share_out(const Sweep::Plan& whole);
  bool is_logs_turn() const;
  void give_segments();
  void lane_stopped();
  uint64_t live_in(uint64_t segment) const;
  void note_foldable();
  void save_root();
  void finish();

  Disk& disk_;
  Pool& pool_;
  Writer& writer_;
  Contents& contents_;
  const Settings& settings_;
  const std::function<void(VmId)> on_harm_;
  Stock stock_{contents_};
  Pace pace_;
  uint64_t root_serial_;
  // For the tasks of Crew::background.
  stored::Root saved_root_;
  uint32_t saved_format_ = pool_.format();
  std::shared_ptr<const void> era_ = std::make_shared<char>();
  std::optional<Round> round_;
  uint64_t written_bytes_ = 0;
  uint64_t last_given_ = 0;      // The pool's count when a lane last took a segment.
  uint64_t swept_at_ = 0;        // How much had been logged when the last sweep began.
  bool counts_are_old_ = false;  // Much that the last sweep counted may be dead.
  bool more_to_gain_ = true;     // Another sweep may free more.
  bool gain_unknown_ = false;    // Nobody has yet asked the last counts whether it would.

  // For each segment, as the last sweep counted. Empty before the first, and after one that failed to fold.
  std::vector<Foldable> foldable_;

  uint64_t slowed_at_ = 0;  // The writer's count when the last sweep began.
  bool busy_ = false;       // Guests waited for the disk between the last two sweeps.
  uint64_t roomier_ = 0;    // The bytes by which the store may pass twice its pages.

  bool purge_recorded_ = pool_.purged();

  // From `take_stock`. All but the first three are in segments.
  uint64_t pages_ = 0;
  uint64_t owed_bytes_ = 0;
  uint64_t memory_ = 0;     // The bytes that the indexes take.
  uint64_t owed_ = 0;       // The most that a sweep must write.
  uint64_t soon_owed_ = 0;  // What applying the logged checkpoints may add to that.
  uint64_t kept_ = 0;       // Kept free for sweeps.
  uint64_t target_ = 0;     // The size to stay within.
  uint64_t yielded_ = 0;    // What the largest replica leaves to the others.
  uint64_t period_ = 0;     // The log between two sweeps.
};

}  // namespace keel::storage::segments

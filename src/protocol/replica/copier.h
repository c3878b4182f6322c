// Fills in a replica's images while it takes the log, in one pass over the pages: those whose checksums
// differ are sent. The log brings whatever the guest writes meanwhile, so the pass ends however fast that is.
#pragma once

#include "protocol/replica/feed.h"

namespace keel {

uint64_t digest_of(std::span<const uint64_t> sums);

class Copier {
 public:
  enum class Stage : uint8_t {
    queued,     // The replica is untouched.
    beginning,  // It is starting its log anew, after `start`.
    filling,    // It takes the log. Pages follow while this copy has one of the host's slots.
    ending,
    finished,  // It is whole once it holds the log as far as that went at the end.
  };

  // `replica_last` is the end of the log that the copy will replace. `earlier` is the replica's latest pass.
  Copier(const Feed& feed, HostId to, Route route, Position replica_last, uint64_t earlier);

  void tick();
  void on(const CopySums& sums);
  void on(const CopyDone& done);

  Stage stage() const { return stage_; }
  uint64_t pass() const { return pass_; }
  CheckpointNumber start() const { return start_.number; }
  // Pages are read from the local images, and are of no use to a replica that has applied more than those
  // had.
  CheckpointNumber may_apply() const;
  void describe(FollowerStatus& status) const;
  // It also rises while an urgent copy waits for others, as to give up would only lengthen the line.
  uint64_t steps_done() const { return steps_done_ + ticks_in_line_; }

 private:
  struct Comparison {
    PageRange range;
    std::optional<std::vector<uint64_t>> sums;  // Once they are read. Empty for an unused range.
    uint64_t sent_after = UINT64_MAX;  // The latest step that had been numbered when it was last sent.
  };
  struct Shipment {
    Space space;
    std::vector<uint32_t> pages;
    uint32_t covers = 0;         // Its part of the pass, in pages compared.
    CheckpointNumber as_of = 0;  // Of its first reading.
    uint64_t sent_after = UINT64_MAX;
    Duration read_in{};
  };

  bool is_urgent() const { return feed_.urgent && !feed_.cut_off; }
  bool has_slot();
  void begin();
  void pump();
  uint32_t pages_of(Space space) const;
  std::optional<PageRange> next_range();
  void survey(PageRange range);
  void compare_unused(PageRange range);
  void compare_start_of(PageRange range);
  void put_back(PageRange range, uint32_t taken);
  void send(uint64_t step, Comparison& comparison);
  Shipment take_shipment(Time now);
  void ship(uint64_t step, Shipment& shipment);
  void ask_again();
  void repeat_before(uint64_t probe);
  void progressed();

  const Feed& feed_;
  HostId to_;
  Route route_;
  Position replica_last_;
  uint64_t pass_;
  flow::CopyBudget::Slot slot_;
  flow::CopyBudget::Kind slot_kind_ = flow::CopyBudget::Kind::background;
  flow::Path::Sender sender_;
  Stage stage_ = Stage::queued;
  Position start_;
  uint32_t its_shelf_pages_ = UINT32_MAX;  // As in CopyDone.
  CheckpointNumber whole_at_ = 0;
  Time asked_at_;  // Or answered.

  size_t space_ = 0;  // With `page_`, the next to compare.
  uint32_t page_ = 0;
  std::vector<PageRange> rests_;  // Of ranges before that, which are yet to be compared.
  uint64_t last_step_ = kCopyBeginStep;
  std::map<uint64_t, Comparison> comparing_;  // By step, until it is answered.
  std::deque<Shipment> waiting_;
  std::map<uint64_t, Shipment> shipping_;

  uint64_t steps_done_ = 0;
  uint64_t ticks_in_line_ = 0;
  uint64_t covered_ = 0;
  uint64_t bytes_ = 0;
  Lifetime life_;
};

}  // namespace keel

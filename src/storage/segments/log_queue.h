// What waits to be logged, and whose turn it is.
#pragma once

#include <deque>
#include <map>

#include "storage/segments/layout.h"

namespace keel::storage::segments {

// For the core thread. Each VM's entries keep their order, and VMs that have more than the disk takes get
// equal shares of its bytes. One whose output waits goes first, unless it is already far beyond its share.
class LogQueue {
 public:
  struct Entry {
    stored::Record record;
    std::array<Bytes, 2> body;
    std::shared_ptr<const Vault> vault;
    bool packed = false;  // The body is one LZ4 block. Any other is a run of patches.
    // Once the frame is durable, `enter` runs for all of its entries, and then `done`.
    std::function<void(const Extents& body)> enter;
    std::function<void()> done;
    Extents placed;
    uint64_t placed_size = 0;

    uint64_t left() const { return body[0].size() + body[1].size() - placed_size; }
    // The most of what is left that fits in `room` and ends with a patch. The index can only point at a patch
    // that lies in one piece, and must keep any other in memory until a sweep writes it again.
    uint64_t fitting(uint64_t room) const;
  };

  struct Line {
    VmId vm;
    std::deque<Entry> entries;
    CheckpointNumber hurried_through = 0;
    uint64_t served = 0;  // Where its logged bytes have brought it, on the scale of `clock_`.
    bool removed = false;

    // From `in_order`. Neither counts much further than one frame can take.
    uint64_t size = 0;
    std::optional<uint64_t> hurried_size;  // Of the entries that an output waits for.
  };

  // `budget` is how many bytes hurrying may put a VM ahead of the others.
  explicit LogQueue(uint64_t budget) : budget_(budget) {}

  void add(VmId vm, Entry entry);
  void hurry(VmId vm, CheckpointNumber through) { line_of(vm).hurried_through = through; }
  // Takes back all of the VM's entries except removals, and returns their `done`.
  std::vector<std::function<void()>> abandon(VmId vm);

  // The lines that have entries, in the order of their turns. Whoever takes from one must `charge` it.
  std::span<Line* const> in_order(uint64_t frame_size);
  void charge(Line& line, uint64_t bytes);

  std::span<const Line* const> lines() const { return waiting_; }

 private:
  Line& line_of(VmId vm);
  void measure(Line& line, uint64_t frame_size) const;

  const uint64_t budget_;
  std::map<VmId, Line> lines_;
  std::vector<Line*> waiting_;  // Those that have entries, or had some when they were last put in order.
  // The bytes that a VM would have logged by now if it had always had more, and never been hurried.
  uint64_t clock_ = 0;
  uint64_t most_served_ = 0;
};

}  // namespace keel::storage::segments

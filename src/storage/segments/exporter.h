// Reads a replica as of one instant, at the pace of whoever takes the pages, and with no second copy.
//
// A view keeps every segment from being reused, and a full store cannot bear that for long. So after each
// sweep the exporter moves to a new view: it first gives the pages that have changed in between, which only
// the old view has, and later reads the others from the new one.
#pragma once

#include <bitset>

#include "storage/segments/replica.h"

namespace keel::storage::segments {

// For the core thread.
class Exporter {
 public:
  // How long checkpoints may wait for room that only a slow taker of the pages keeps from them.
  static constexpr Duration kPatience = 10s;

  // `done` may destroy it.
  Exporter(const Replica::Parts& parts, VmId vm, ExportSink sink, Callback<Position> done)
      : parts_(parts), vm_(vm), sink_(std::move(sink)), done_(std::move(done)) {}

  void start(Result<Replica::Instant> instant);
  void finish(const Result<Position>& result);

 private:
  using Owed = std::map<uint64_t, std::bitset<kLeafPages>>;  // By leaf.

  struct Move {
    View to;
    uint64_t leaf = 0;      // The next to compare.
    Duration held_up = {};  // For which checkpoints have waited for the taker.
  };

  void go_on();
  void wait_for_taker();
  // These run on a worker, while the core leaves the members alone. False if the taker has no room.
  Result<bool> step();
  Result<size_t> give_changed(Owed::iterator leaf);
  Result<> give(std::span<const Page> pages) const;
  Result<std::vector<Page>> owed_pages(Owed::const_iterator leaf) const;

  const Replica::Parts& parts_;
  const VmId vm_;
  const ExportSink sink_;
  Callback<Position> done_;
  Replica::Instant instant_;  // Its view has each page in `owed_` as it was at that instant.
  Owed owed_;
  std::optional<Move> move_;
};

}  // namespace keel::storage::segments

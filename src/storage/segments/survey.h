// The reading half of a start: what the root and the log amount to, and whether anything is missing.
#pragma once

#include "storage/segments/contents.h"

namespace keel::storage::segments {

// A checkpoint or a batch of a copy's pages, whose body has not been read.
struct Unread {
  std::optional<Checkpoint> checkpoint;
  uint64_t guest_size = 0;
  Extents body;
  size_t record = 0;  // Where Survey::records has the one that names the body.
};

struct Replay {
  std::shared_ptr<const Leaves> leaves = std::make_shared<Leaves>();
  std::vector<Unread> committed;  // To enter into the index, in order.
  std::deque<Unread> logged;      // One for each checkpoint of the catalog's log.
  // The log last began anew after `base`, when `committed` had this many.
  Position base;
  size_t before_base = 0;
};

struct FoundFrame {
  uint64_t address = 0;
  Bytes bytes;
  std::string echo;
};

struct Survey {
  std::optional<FoundRoot> found;  // None in a new directory, or if both copies are damaged.
  Contents contents;               // Without indexes.
  std::map<VmId, Replay> replays;
  OpenPool pool;  // Without the files.
  DataLayout layout;
  LogEnd end;
  uint64_t replayed = 0;
  std::vector<stored::Record> records;  // Of the root and of the log.
  std::deque<FoundFrame> unsure;        // The last frames, which no later one proves to be durable.
  std::deque<FoundFrame> restored;      // Taken from their twins, and yet to be written in their own places.
  std::deque<FoundFrame> mended;        // Known from their echoes. Some of their payloads may be wrong.
  std::string damage;                   // Found now, and of no one replica.
};

// It changes nothing. With `workers`, it makes several reads at once.
Result<Survey> survey(FileSystem& files, size_t new_segment_size, Workers* workers = nullptr);

}  // namespace keel::storage::segments

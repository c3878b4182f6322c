// The file that says how far the log has been acknowledged, by which a start tells damage from a torn tail.
#pragma once

#include <map>
#include <mutex>

#include "storage/segments/layout.h"
#include "storage/segments/pool.h"

namespace keel::storage::segments {

// The file holds the number twice, so that a write that is cut short leaves the new one or the old. Then come
// the echoes of the newest frames, which no later frame has yet, if they fit in its first block. Twins
// lie after that.
struct Mark {
  uint64_t next = 0;  // 0 if neither is intact.
  std::string echoes;
};
std::string encode_acknowledged(const Mark& mark, uint64_t salt);
Mark decode_acknowledged(std::string_view bytes, uint64_t salt);

// For any thread.
class Acknowledged {
 public:
  Acknowledged(Pool& pool, File& file, uint64_t next, uint64_t salt)
      : pool_(pool), file_(file), proven_(next), next_(next), salt_(salt) {}

  // Takes note of a durable frame. It never waits for the disk.
  void add(const FrameHead& head, std::string echo, bool has_twin);
  // Marks the durable frames up to the first that is not, durably unless all have twins. They may then be
  // acknowledged. Returns the number of that first one, and may be repeated after a failure.
  Result<uint64_t> prove();

 private:
  Pool& pool_;
  File& file_;
  std::mutex writing_;  // Held while the file is written. It is taken first.
  uint64_t proven_;     // Under that.
  std::mutex mutex_;
  uint64_t next_;
  const uint64_t salt_;
  std::set<uint64_t> unproven_;             // Durable frames with neither a twin nor a durable mark.
  std::map<uint64_t, std::string> echoes_;  // Of the durable frames, those that are in no durable frame.
};

}  // namespace keel::storage::segments

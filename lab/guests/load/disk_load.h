// The guest's disk work. Each block that is read is verified.
#pragma once

#include <vector>

#include "load/ledger.h"

namespace keel::load {

class DiskLoad {
 public:
  // Uses the disk's first `blocks`, and as many ledger entries from 0.
  DiskLoad(Devices& devices, Ledger& ledger, uint64_t blocks, const Setup& setup);

  double due() const { return std::min(writes_.due(), reads_.due()); }
  void do_next();
  Work work() const;
  void audit();

 private:
  struct RecentWrite {
    double at = -kNever;
    uint32_t block = 0;
    uint32_t count = 0;
  };

  void write();
  void read();
  void read_and_verify(uint64_t block, uint32_t count);
  uint32_t draw_count();
  uint64_t draw_place(uint32_t count);
  const RecentWrite* draw_recent();

  Devices& devices_;
  Ledger& ledger_;
  DiskPlan plan_;
  Random random_;
  uint64_t blocks_;
  uint64_t log_blocks_;
  uint64_t log_next_ = 0;
  Zipf zipf_;
  Shuffle ranking_;
  Pacer writes_;
  Pacer reads_;
  double flushed_at_ = -kNever;
  uint32_t buffer_blocks_;
  char* buffer_;
  std::vector<RecentWrite> recent_;  // A ring.
  uint64_t written_ = 0;
};

}  // namespace keel::load

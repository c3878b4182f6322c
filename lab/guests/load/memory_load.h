// The guest's memory work: steady touches and bursts. Each page is verified before it is written.
#pragma once

#include <deque>

#include "load/ledger.h"

namespace keel::load {

// The distinct pages of one burst, in order.
class BurstPages {
 public:
  BurstPages(const Touches& touches, uint64_t count, uint64_t pages, uint64_t seed);

  uint64_t size() const { return count_; }
  uint64_t operator[](uint64_t step) const;

 private:
  double zipf_rank(double step, double certain) const;

  Locality locality_;
  PowerLaw law_;
  uint64_t count_;
  uint64_t pages_;
  uint64_t first_;
  Shuffle shuffle_;
  double certain_ = 0;  // Under zipf, ranks up to here are all taken, and later ones ever more thinly.
};

class MemoryLoad {
 public:
  // Takes the VM's free memory, less `spare_pages`. Its ledger entries start at `first_entry`.
  MemoryLoad(Devices& devices, Ledger& ledger, uint32_t first_entry, size_t spare_pages, const Setup& setup);

  const Pacer& pacer() const { return pacer_; }
  void touch_next();

  void begin_burst(const Burst& burst, uint64_t ticket);
  bool bursting() const { return !bursts_.empty(); }
  // Goes on to the next look at the inbox, and gives the burst's ticket if that was its end.
  std::optional<uint64_t> continue_burst();

  void audit();

 private:
  struct RunningBurst {
    Burst plan;
    uint64_t ticket = 0;
    BurstPages pages;
    uint64_t done = 0;
  };

  char* page(uint64_t number) const { return data_ + number * kPage; }
  uint64_t pages_in(double share) const;
  uint64_t next_page();
  void touch(uint64_t number, const Touches& touches);

  Devices& devices_;
  Ledger& ledger_;
  uint32_t first_entry_;
  MemoryPlan plan_;
  uint64_t seed_;
  Random random_;
  uint64_t pages_;
  char* data_;
  uint64_t working_pages_;
  Zipf zipf_;
  Pacer pacer_;
  uint64_t swept_ = 0;
  std::deque<RunningBurst> bursts_;
};

}  // namespace keel::load

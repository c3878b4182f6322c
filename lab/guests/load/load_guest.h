// The guest behind `keel bench`. It does the memory and disk work that its Setup describes, settles
// instructions between the pieces, and keeps checking that its state is one point of its own history.
#pragma once

#include <memory>

#include "load/disk_load.h"
#include "load/memory_load.h"
#include "load/teller.h"

namespace keel::load {

class LoadGuest {
 public:
  explicit LoadGuest(Devices& devices) : devices_(devices) {}

  void on_request(uint64_t ticket, std::string_view body);
  void on_outcome(const SwapOutcome& outcome);

  // When `work` should next be called, on the devices' clock. Events come first.
  int64_t wake_at() const;
  // Does one short piece of background work, or a burst's pages up to its next look at the inbox.
  void work();

 private:
  // In the order in which they take memory: the last takes what is left.
  struct Parts {
    Parts(Devices& devices, const Setup& setup);

    Ledger ledger;
    Numbers numbers;
    Teller teller;
    DiskLoad disk;
    MemoryLoad memory;
  };

  std::string set_up(const Setup& setup);
  Audited audit();
  double run_time();
  double next_due() const;
  Link next_link();

  Devices& devices_;
  std::unique_ptr<Parts> parts_;
  bool working_ = false;
  double end_ = 0;
  int64_t latest_clock_ = 0;
  double clock_offset_ = -kNever;  // From the devices' clock to the run's.
  double rest_until_ = -kNever;
  Link link_;
};

}  // namespace keel::load

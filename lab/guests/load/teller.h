// Turns instructions into swaps or calls, with one swap in flight for each key.
#pragma once

#include <deque>
#include <list>
#include <unordered_map>

#include "load/numbers.h"

namespace keel::load {

// The value that a stamp stands for, and back. A value too short to hold a stamp is a toggle's.
std::string value_of(const Stamp& stamp);
Stamp stamp_of(std::string_view value);

struct SwapOutcome {
  uint64_t number = 0;
  bool swapped = false;
  std::optional<std::string_view> found;
};

class Teller {
 public:
  struct Finished {
    uint64_t ticket = 0;
    Receipt receipt;  // Without its link and damage.
  };

  Teller(Devices& devices, Numbers& numbers, Ledger& ledger, const Setup& setup);

  // Both times are on the run's clock.
  void begin(const Instruction& instruction, uint64_t ticket, double sent);
  std::optional<Finished> take(const SwapOutcome& outcome, double now);
  uint64_t swaps() const { return swaps_; }

 private:
  struct Open {
    uint64_t ticket = 0;
    uint64_t key = 0;  // Its space and number; never 0.
    uint32_t value_size = 0;
    double sent = 0;
    Receipt receipt;
    Stamp stamp;  // Of the swap in flight.
    uint64_t digest = 0;
  };

  // What a key is believed to hold. Forgetting it only costs a refusal, which tells it again.
  struct Belief {
    uint64_t key = 0;
    Stamp stamp;
  };

  Belief& belief(uint64_t key);
  std::string name_of(uint64_t key) const;
  void issue(Open& open);
  uint64_t swap(Open& open);
  uint64_t pay(Open& open);
  void issue_ready();

  Devices& devices_;
  Numbers& numbers_;
  Ledger& ledger_;
  SwapPlan plan_;
  bool flush_;
  std::span<Belief> beliefs_;
  std::unordered_map<uint64_t, std::list<Open>> by_key_;  // The first of each list has the key.
  std::deque<Open*> ready_;
  std::deque<Open*> in_flight_;  // By number, up to `swaps_`. Null for one that ended before its turn.
  uint64_t swaps_ = 0;
};

}  // namespace keel::load

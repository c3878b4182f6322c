// The guest's history of its own data: the latest checksum of every page and block.
//
// A page from any other moment disagrees with its entry. If the entry came from that other moment too,
// the entries no longer add up to the root, which stays wrong whatever is written later.
//
// A plain table would add a dirty page to each touch. So new entries go to a ring, and a sweep moves
// them to the table a page at a time, reaching every page before the ring comes round.
#pragma once

#include <span>

#include "load/devices.h"
#include "load/messages.h"

namespace keel::load {

class Ledger {
 public:
  Ledger(Devices& devices, size_t entries);

  // For the first contents of a page, before any `record`.
  void record_first(uint32_t index, const char* page);
  // Notes damage unless `page` is what was last recorded. Returns the entry, for `record`.
  uint32_t verify(uint32_t index, const char* page, std::string_view what, uint64_t which);
  void record(uint32_t index, uint32_t previous_entry, const char* page);
  uint32_t entry(uint32_t index) const;

  // Empties the ring into the table, and checks the table against the root.
  void audit();

  uint64_t root() const { return root_; }
  const Damage& damage() const { return damage_; }
  void note_damage(std::string what);

 private:
  static constexpr size_t kPerTablePage = kPage / sizeof(uint32_t);
  static constexpr size_t kPerRingPage = kPerTablePage / 2;

  struct RingPage {
    uint32_t indexes[kPerRingPage];
    uint32_t sums[kPerRingPage];
  };

  // Calls `visit(index, sum)` for the ring's entries whose index matches `wanted` under `mask`, newest
  // first, until it returns false.
  template <class Visit>
  void search(uint32_t wanted, uint32_t mask, Visit visit) const;
  void sweep(size_t table_page);

  std::span<uint32_t> table_;
  std::span<RingPage> ring_;
  uint64_t appended_ = 0;
  uint64_t swept_ = 0;
  uint64_t root_ = 0;
  Damage damage_;
};

}  // namespace keel::load

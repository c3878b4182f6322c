// Which of the present program's requests have only asked again for an earlier call. Its kernel cannot tell,
// and gives each a serial of its own.
#pragma once

#include <map>
#include <set>

#include "protocol/state/journal.h"

namespace keel {

// Both a repeat and its call are named by ids of the owed list (debts.h).
class DebtRepeats {
 public:
  explicit DebtRepeats(Journal& journal) : journal_(journal) {}
  void recall();

  // At its limit it forgets an old one, which can then be listed beside its call, but is never lost.
  void add(uint64_t repeat, uint64_t call);
  void clear();

  uint64_t call_of(uint64_t id) const;      // `id` itself, unless it is a repeat.
  uint64_t latest_of(uint64_t call) const;  // `call` itself, unless it has been repeated.

 private:
  void erase(uint64_t repeat);

  Journal& journal_;
  std::map<uint64_t, uint64_t> calls_;              // By repeat.
  std::map<uint64_t, std::set<uint64_t>> repeats_;  // By call.
};

}  // namespace keel

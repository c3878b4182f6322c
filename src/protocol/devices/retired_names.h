// Whose each retired name was (paged_clients.h), for good.
//
// A retired name leaves its floor to its own owner only, so that nobody's names can shut out another's. Under
// any other owner its numbers would run again, and so the name must stay closed to them.
#pragma once

#include "base/hash.h"
#include "protocol/state/table.h"

namespace keel {

class RetiredNames {
 public:
  // Two hashes of a name. Nobody can choose a name that has another's, since one has a secret seed.
  struct Print {
    uint64_t plain = 0;
    Table::Hash secret = 0;

    auto operator<=>(const Print&) const = default;
  };
  using Owner = uint64_t;
  static constexpr Owner kNobody = 0;
  static Owner hash_of(std::string_view owner) { return hash64(owner) | 1; }

  RetiredNames(Journal& journal, PageCache& pages, std::function<uint64_t()> draw);

  bool empty() const { return table_.empty(); }
  // No more may be chosen for retiring. Those that have been, and those that an operator frees, still fit.
  bool is_full() const;
  void add(Print name, Owner owner);                     // It never misses, and replaces an earlier owner.
  bool is_anothers(Print name, std::string_view owner);  // It may miss.

  void keep_up();                     // It may miss.
  void record() { table_.record(); }  // Before each checkpoint.

 private:
  Journal& journal_;
  Table table_;
};

}  // namespace keel

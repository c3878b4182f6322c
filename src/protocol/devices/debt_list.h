// Entries of the owed list (debts.h), as a VM's state has them.
#pragma once

#include <deque>

#include "protocol/state/extension_kinds.h"
#include "protocol/state/journal.h"

namespace keel {

class Secrets;

struct Debt {
  uint64_t id = 0;
  std::string outlet;
  uint64_t swap = 0;               // Its number in the outlet's stream, or 0 if that is not known.
  std::optional<uint64_t> number;  // The program's own.
  SwapVerdict verdict = SwapVerdict::open;
  std::string key;
  std::string value;  // Only its start.
  uint32_t value_size = 0;
  uint64_t count = 0;       // Not 0: the entry only stands for so many swaps.
  bool unreported = false;  // No kernel kept a list of those.
  uint64_t repeats = 0;     // The id of the call that it asked for again, if that id had left the list.
  bool was_read = false;    // By its program, whose end was unclean.
  std::string tcp;          // With a `count` of 1: it stands for TCP data instead, and this says which.
  bool is_unsafe_to_repeat = false;  // Only in a report: it is a call, whose repeat could be sent.

  uint64_t call() const { return repeats != 0 ? repeats : id; }
  uint64_t swaps() const { return std::max<uint64_t>(count, 1); }
  bool has_cut_key() const { return swap == 0 && key.size() >= limits::kKey; }  // A call's method and path.
  bool has_cut_value() const { return value_size > kOwedValueBytes; }
  void hide(const Secrets& secrets);
};

std::deque<Debt> debts_in(const DeviceState& state, extension::Kind kind);

class DebtList {
 public:
  DebtList(Journal& journal, extension::Kind kind) : journal_(journal), kind_(kind) {}
  void recall();

  const std::deque<Debt>& entries() const { return entries_; }  // By rising id.
  // Beyond kMostOwedListed, entries give way to one that counts them: the oldest first, and those that
  // were read before any that the books surely lack.
  void append(std::vector<Debt> debts);
  void decide(uint64_t id, SwapVerdict verdict);
  void drop_through(uint64_t id);
  void drop(uint64_t id);  // If it is there.

 private:
  void record(const Debt& debt);
  void drop_first();

  Journal& journal_;
  const extension::Kind kind_;
  std::deque<Debt> entries_;
};

}  // namespace keel

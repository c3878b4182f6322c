// How long open payments had waited under earlier holders, so that a move does not make a stuck one look new.
// This is only for operators. It errs low, and needs no clock that hosts share.
#pragma once

#include <map>

#include "protocol/state/journal.h"
#include "protocol/wire/calls.h"

namespace keel {

class CallAges {
 public:
  // A younger payment is not stuck, and is not worth a checkpoint.
  static constexpr Duration kLeastKept = 5s;

  explicit CallAges(Journal& journal) : journal_(journal) {}
  void recall();

  Duration before_this_holder(CallId id) const;

  // Whether the state is well behind that age of the oldest payment, or ahead of it.
  bool is_out_of_date(Duration oldest) const;
  // Takes the age of each open payment, the oldest first.
  void record(const std::vector<std::pair<CallId, Duration>>& ages);

 private:
  Journal& journal_;
  std::map<CallId, Duration> inherited_;  // Each holds of all calls up to that one.
  Duration recorded_{};                   // The first of those that the state has now.
};

}  // namespace keel

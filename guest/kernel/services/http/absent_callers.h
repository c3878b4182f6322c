// Tells the host while the program is between two tries of a swap, so that no restart ends it there.
//
// A caller that has timed out may come back for the outcome, or may count the swap as on its way. So the swap
// can be neither dropped nor made behind its back, and only time shows which it is.
#pragma once

#include <optional>

#include "kernel/waiting.h"

namespace keel::kernel {

// Of one swap's caller. None of this allocates.
class Absence : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  // It has waited, and left without the outcome.
  void begin(bool sent);
  void end();  // The form has come again.
  void note_sent();
  // It is between two tries, and has shown by an earlier one that it does not count the swap as made.
  bool keeps_trying() const;
  bool came_back() const { return came_back_; }

  static void note_answer();

 private:
  static void review();

  std::optional<int64_t> since_;
  bool came_back_ = false;
};

}  // namespace keel::kernel

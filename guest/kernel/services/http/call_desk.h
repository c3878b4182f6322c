// The program's calls to one HTTP outlet. The host judges and sends them (protocol/calls/calls.h). The desk
// carries each to the host and its response back, and has the outcome owed meanwhile.
#pragma once

#include "kernel/services/http/swap_book.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/program/outlets.h"

namespace keel::kernel {

// A write of a call that has to wait, for as long as it does (protocol/ports/kernel_notes.h).
class HeldWrite : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  HeldWrite(unsigned outlet, std::function<void()> on_loan);

  static void obey(kernel_notes::Order order, uint64_t number);
  void lend(kernel_notes::Order loan);
  std::optional<kernel_notes::Order> loan() const { return loan_; }

 private:
  const uint64_t number_;
  const unsigned outlet_;
  const uint64_t accepted_before_;
  std::function<void()> on_loan_;
  std::optional<kernel_notes::Order> loan_;
};

// A method that throws std::bad_alloc can be called again, and makes no second call.
class CallDesk {
 public:
  CallDesk(unsigned outlet, size_t outlets);

  unsigned outlet() const { return outlet_; }
  // The result's number is the call's ticket. Null if too many are open, or a restart holds new ones back:
  // wait for `room`.
  SwapPointer call(const HttpMessage& head, std::string_view target, std::string_view body,
                   std::optional<kernel_notes::Order> loan);
  bool has_room(std::optional<kernel_notes::Order> loan) const;
  void on_answer(const keel_event& event);  // It may be another desk's.
  void wake_writers(bool all);

  WaitQueue room;  // A watch leaves it as it is woken.

 private:
  struct Open {
    SwapPointer swap;
    size_t bytes = 0;  // 0 once it has left the outlet's share.
  };

  // Of all desks together.
  struct Totals {
    size_t borrowed_count = 0;
    size_t borrowed_bytes = 0;
    size_t bytes = 0;
  };

  static Totals totals();
  void leave_share(Open& call);

  const unsigned outlet_;
  const OutletShares counts_;
  const OutletShares bytes_;
  std::map<uint64_t, Open> open_;  // By ticket.
  size_t open_count_ = 0;          // Of those in the share.
  size_t open_bytes_ = 0;
};

}  // namespace keel::kernel

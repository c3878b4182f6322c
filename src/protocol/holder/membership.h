// Brings a VM's members into line with its goal, one caught-up replica at a time, without stopping the guest.
//
// From before the swap is sent until its outcome is known, commits and the lease need a majority of both the
// old members and the new. Either outcome is then safe, so the VM runs on even if the lease store goes down
// in between.
#pragma once

#include "protocol/holder/group.h"

namespace keel {

class Membership {
 public:
  Membership(Context& context, const Replica& local, Group& group)
      : context_(context), local_(local), group_(group) {}

  void advance();
  bool changing() const { return change_.has_value(); }

 private:
  struct Change {
    VmRecord before;
    std::vector<Member> members;
    Time began;
    bool sent = false;  // It may land at any time from now on.
  };

  std::vector<Member> propose() const;
  void send_swap();
  void end_change();

  Context& context_;
  const Replica& local_;
  Group& group_;
  std::optional<Change> change_;
  Time next_try_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel

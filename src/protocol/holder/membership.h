// Brings a VM's members into line with its goal, one caught-up replica at a time, without stopping the guest.
// Also marks a member out while it is unreachable, and unmarks it when it votes again. A seat that
// has a stand-in goes to the fitter of its two hosts, and is out while that one is being filled.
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

  // Until the takeover is over, it changes only a seat that is out.
  void advance(bool taking_over);
  // For a takeover that has chosen its log, and waits for a backup to take it. A stand-in that has all of
  // that log sooner gets its seat, and so makes the majority. The first two only announce the change.
  void foresee_relief();  // Before that backup is sent any of it.
  void propose_relief();
  void seat_relief();
  // In place of `advance`, while a claim for an heir has the record's next revision.
  void stand_by();
  bool changing() const { return change_.has_value(); }

 private:
  struct Change {
    VmRecord before;
    std::vector<Member> members;
    Time began;
    bool sent = false;  // It may land at any time from now on.
  };

  std::vector<Member> propose(bool taking_over);
  std::vector<Member> with_replacement() const;
  std::vector<Member> with_relief() const;
  std::vector<Member> with_mark();
  std::vector<Member> with_fitter_host(bool taking_over);
  bool may_change() const;
  bool awaits_slow_disk() const;
  Duration longest_round_trip() const;
  bool store_answers();
  void note_wait(const std::vector<Member>& members) const;
  void begin_change(std::vector<Member> members);
  void send_swap();
  void note_change() const;
  void end_change();

  Context& context_;
  const Replica& local_;
  Group& group_;
  std::optional<Change> change_;
  Time next_try_ = kLongAgo;
  std::optional<Time> unreachable_since_;  // One backup has been, while the other two members voted.
  std::optional<Time> fitter_since_;       // Another host has been fitter for the seat of a stand-in.
  std::optional<Time> back_since_;         // The member that is out votes, and no swap can unmark it.
  Time store_answered_ = kLongAgo;
  uint64_t failed_checks_ = 0;  // Of the store, in a row.
  Lifetime life_;
};

}  // namespace keel

// Calls in a spare host as soon as one backup lags or goes silent, and dismisses it once that backup is well.
// The stand-in takes the log at once and is filled by a copy. Membership gives the seat to the fitter of the
// two.
#pragma once

#include <span>

#include "protocol/holder/group.h"

namespace keel {

class Recruiter {
 public:
  Recruiter(Context& context, const Replica& local, const Group& group)
      : context_(context), local_(local), group_(group) {}

  void advance();
  // In place of `advance` during a takeover, which has `waited` this long for a backup's disk.
  void relieve(Duration waited);
  // The spares that it might call, whose heartbeats must first show that they are doing better.
  std::span<const Spare> candidates() const;

 private:
  const Member* failed_backup() const;
  std::optional<Spare> spare_for_laggard() const;
  bool is_well(const Spare& spare) const;
  bool returned_with_seat(const Spare& spare) const;
  bool may_call(const Spare& spare) const;
  bool is_idle(const Spare& stand_in) const;
  bool needs_second_stand_in() const;
  void keep_stand_in();
  void record(std::optional<Spare> stand_in);
  void swap(const VmRecord& next, EventKind kind, const std::string& detail);

  Context& context_;
  const Replica& local_;
  const Group& group_;
  std::optional<Spare> candidate_;
  bool seeks_relief_ = false;
  Time kept_up_at_ = kLongAgo;  // When the candidate's seat was last not much slower than the others.
  Time candidate_since_;
  Time one_sufficed_at_ = context_.now();
  struct Absence {
    Spare spare;
    Time until = kLongAgo;
    Time with_seat_until = kLongAgo;
  };
  Absence absence_;  // The latest of a spare that was needed.
  std::optional<Time> idle_since_;
  Time next_try_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel

// The first step of a failover: decides when this host should claim a VM whose holder is silent or sick.
#pragma once

#include "protocol/records/quorum.h"
#include "protocol/replica/replica.h"

namespace keel {

class Watchdog {
 public:
  Watchdog(Context& context, const Replica& local) : context_(context), local_(local) {}

  bool holder_silent() const { return context_.now() >= deadline(); }
  // It is still heard, but the VM would do better with its backups.
  bool holder_sick() const { return sick_; }
  bool at_ease(Time now) const {
    return !since_ && now < local_.granted_until() && local_.grants().holders_condition() != Condition::sick;
  }
  // Gives another host until then to be heard.
  void hold_off(Time until);
  void stop_holding_off() { not_before_ = excused_until_ = kLongAgo; }
  void excuse(Duration stall);
  void forget_answers();

  // Asks the members whether they too have lost the holder.
  void tick(const VmRecord& record);
  void on(const HostId& from, const AskAnswer& answer);
  void on_asked(const HostId& by, const VmRecord& record);
  bool should_claim(const VmRecord& record);

  Duration suspected_for() const { return since_ ? context_.now() - *since_ : Duration{}; }
  bool has_quorum() const { return quorum_since_.has_value(); }
  bool another_is_fresher() const;
  bool only_suspects_answer(const VmRecord& record) const;
  // The members that a takeover waits for, if a majority answers but cannot be trusted without them.
  std::vector<HostId> awaited(const VmRecord& record) const;

 private:
  struct Answer : AskAnswer {
    Time came_at;
  };

  Time deadline() const { return std::max(local_.granted_until(), held_off_until()); }
  Time held_off_until() const;
  bool pulse_has_lapsed() const { return local_.granted_until() == kLongAgo; }
  bool wants_new_holder() const { return sick_ || holder_silent(); }
  bool backups_would_do_better(const VmRecord& record) const;
  bool others_had_the_store();
  void lose_quorum();
  bool answers_late(const Member& member) const;
  bool shares_holders_trouble(const VmRecord& record) const;
  const AskAnswer* answer_from(const HostId& host) const;
  const AskAnswer* answer_of(const Member& member) const;
  Standing standing(const Member& member) const;

  Context& context_;
  const Replica& local_;
  Time not_before_ = kLongAgo;
  Time held_off_at_ = kLongAgo;
  Time excused_until_ = kLongAgo;  // By this host's latest stall,
  Time excused_at_ = kLongAgo;     // which ended then.
  bool sick_ = false;
  std::optional<Time> since_;
  Time asked_at_ = kLongAgo;
  bool asked_back_ = false;  // Since the last tick.
  std::map<HostId, Answer> answers_;
  std::map<HostId, Time> late_at_;  // When each host last gave an answer that had taken long.
  std::optional<Time> quorum_since_;
  std::optional<Time> others_served_by_;  // Time::max() while the lease store is being asked.
  Lifetime quorum_;
};

}  // namespace keel

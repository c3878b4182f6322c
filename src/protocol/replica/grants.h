// The leases that one replica has granted.
#pragma once

#include "protocol/context.h"

namespace keel {

class Grants {
 public:
  explicit Grants(Context& context) : context_(context) {}

  // Grants are not stored, so a restart assumes the worst that its evidence allows: without any, the longest,
  // made just now, to any generation.
  void assume_longest();
  void assume_renewed();  // The same, for the promised generation only.
  // Both are for the promised generation. `terms` are what the pulse has just granted to that life.
  void renew(const HostId& holder, Life life, Terms terms);
  Terms grant(const HostId& holder, Life life);
  // With a renewal by another host that has run the VM. One that is still taking over has no guest.
  void note_guest_alive();
  void release();    // That generation's guest has stopped for good.
  void supersede();  // A later generation is being promised.

  // Until then its holder counts as heard. Only `earlier_until` says when a guest has surely stopped.
  Time until() const;
  std::string why_unheard() const;
  Condition holders_condition() const {
    return pulsed_ ? pulsed_->peer->pulse.condition : Condition::unknown;
  }
  Time renewed_at() const { return renewed_at_; }
  Time earlier_until() const { return earlier_until_; }
  // The latest unbroken time for which this replica knows that the guest had its lease.
  Period guest_alive() const { return guest_alive_; }

 private:
  // A grant that lasts only as far as its holder's pulse.
  struct Pulsed {
    HostId holder;
    const Peer* peer = nullptr;
    Life life;
    uint64_t term = 0;
    Time until = kLongAgo;
  };

  Context& context_;
  Time renewed_at_ = kLongAgo;
  Time heard_until_ = kLongAgo;
  Period guest_alive_;
  // To the promised generation.
  std::optional<Pulsed> pulsed_;
  Time fixed_until_ = kLongAgo;
  bool released_ = false;
  // To those before it.
  Time earlier_until_ = kLongAgo;
};

// What a holder's heartbeat or fence gets. A host needs no pulse to know that it is alive itself.
Terms grant_pulse(Context& context, const HostId& holder, Life life, std::optional<Duration> wanted);

}  // namespace keel

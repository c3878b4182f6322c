// One generation's time as a VM's primary: what all the parts of a Primary share.
#pragma once

#include "protocol/devices/debts.h"
#include "protocol/holder/group.h"

namespace keel {

// A disk's reads can hang while its writes work. A busy one gives a few pages long before this.
inline constexpr Duration kLongestRead = 1500ms;

// A clock that stands still while this host has no lease. A guest cannot use such time.
class LeasedClock {
 public:
  void count(Time now, Time lease_deadline);
  Duration now() const { return leased_; }

 private:
  Duration leased_{};
  Time counted_until_ = kLongAgo;
  Time counted_lease_ = kLongAgo;
};

struct Tenure {
  const DeviceState& state() const { return journal.state(); }
  const VmRecord& record() const { return group.record(); }
  const ReplicaMeta& meta() const { return local.meta(); }
  Generation generation() const { return group.generation(); }
  void note(EventKind kind, const std::string& detail = "") { local.note(kind, generation(), detail); }
  void wake() const { std::function{on_wake}(); }  // It may destroy this.
  // For every callback that a port or another VM is given.
  template <class Function>
  auto guard(const Lifetime& life, Function function) const {
    return life.guard(bulkhead.guard(std::move(function)));
  }

  // With fewer members, a commit would not include a backup.
  bool replicated() const { return record().members.size() == kReplicas; }
  bool leased() const { return context.now() < group.lease_deadline(); }
  // The VM is not stopped, and its program is not held back.
  bool is_let_run() const;
  // The copy that has taken the VM's place, or empty. Whatever the VM confirmed after that would be deleted
  // with it, so no device may give it new work.
  std::string replaced_by() const;
  bool serves_http() const;
  // The TCP rules of its present program, until the next call. Those in the record may be a release behind.
  const network::Rules& rules() const;
  ImageSizes guest_sizes() const;
  // The image files hold everything, as a machine needs. If they do not, they soon will.
  bool images_ready();

  Context& context;
  Replica& local;
  Group& group;
  Activity& activity;
  std::function<void()> on_wake;
  Bulkhead bulkhead;
  Journal journal;
  Debts debts{journal};
  LeasedClock leased_time;
  bool handing_over = false;
  mutable network::Rules changed_rules;  // Only for `rules`.
};

}  // namespace keel

// The holder of one generation of a VM, from its won claim until it is deposed or hands over.
// Destroying it stops the guest.
#pragma once

#include "protocol/holder/membership.h"
#include "protocol/holder/primary.h"
#include "protocol/holder/takeover.h"

namespace keel {

class Holder {
 public:
  struct Hooks {
    std::function<void()> resumed;  // It now has a Primary.
    // It is finished, and must be destroyed. With an heir, it asks that host to claim at once.
    std::function<void(std::optional<HostId> heir)> ended;
  };

  Holder(Context& context, Replica& local, const VmRecord& record, Generation released, Duration patience,
         Hooks hooks);

  // These two may end the holder.
  void tick();
  void advance();

  void on_record(const VmRecord& record);
  // The later claim will not be followed up, so this host should claim again at once.
  void on_claim_given_up() { outbid_since_ = kLongAgo; }
  void add_heartbeats(std::map<HostId, Heartbeat>& heartbeats) const;

  Group& group() { return group_; }
  Primary* primary() { return primary_.get(); }
  Duration lease_lost_for() { return context_.now() - group_.lease_deadline(); }
  bool has_lease() { return lease_lost_for() < Duration{}; }
  VmStatus status();

 private:
  struct Leaving {
    HostId heir;
    std::string why;
    std::optional<Time> began;  // Once the lease store has shown that it is there to take the heir's claim.
  };

  Result<> finish_takeover();
  void note_changes();
  std::optional<Leaving> reason_to_leave();
  std::optional<HostId> best_backup(const std::function<bool(const HostId&)>& suits) const;
  std::optional<HostId> backup_with_outlet();
  std::optional<HostId> backup_with_faster_disk();
  void consider_leaving();
  bool ready_to_leave() const;
  void end(std::optional<HostId> heir) const { std::function(hooks_.ended)(std::move(heir)); }

  Context& context_;
  Replica& local_;
  Hooks hooks_;
  Group group_;
  Membership membership_;
  std::unique_ptr<Takeover> takeover_;
  std::unique_ptr<Primary> primary_;
  std::optional<Leaving> leaving_;
  Time leave_after_ = kLongAgo;
  std::optional<Time> outbid_since_;  // The record has a later generation, whose holder has fenced nothing.
  std::optional<Time> no_outlet_since_;  // A backup reaches the external service, and this host does not.
  std::optional<Time> slow_since_;
  bool paused_ = false;
  bool protected_ = false;
  Lifetime life_;
};

}  // namespace keel

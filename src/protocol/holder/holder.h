// The holder of one generation of a VM, from its won claim until it is deposed or hands over.
// Destroying it stops the guest.
//
// A holder whose primary meets a fault in the VM's state ends, and its host claims the VM again with that
// fault in the record. The holder of such a record keeps the replicas, and has no primary. It ends at a
// start.
#pragma once

#include "protocol/holder/membership.h"
#include "protocol/holder/primary.h"
#include "protocol/holder/recruiter.h"
#include "protocol/holder/succession.h"
#include "protocol/holder/takeover.h"

namespace keel {

class Holder {
 public:
  struct Hooks {
    std::function<void()> resumed;  // Its takeover is over.
    // It is finished, and must be destroyed. The holder that an offer's record names is to take over at once.
    std::function<void(std::optional<Handover> offer)> ended;
  };

  Holder(Context& context, Replica& local, Warmup& warmup, const VmRecord& record, Generation released,
         Duration patience, Hooks hooks);

  // These three may end the holder.
  void tick();
  void advance();
  void on(Feeder& feeder, const Appended& appended);

  // Protected, with all of its log applied everywhere, and no reason to change.
  bool at_rest() const;

  void on_record(const VmRecord& record);
  void on(const HostId& from, const Prepared& prepared);
  // The later claim will not be followed up, so this host should claim again at once.
  void on_claim_given_up() { outbid_since_ = kLongAgo; }
  // If it sets `wanted`, that is the most to ask for.
  void add_heartbeats(std::map<HostId, Heartbeat>& heartbeats);

  // The backups that should claim the VM, as this host can neither serve it nor hand it over.
  struct Rescue {
    std::vector<HostId> invited;
    std::string why;
    bool out_of_patience = false;
  };
  std::optional<Rescue> rescue();

  Group& group() { return group_; }
  Takeover* takeover() { return takeover_.get(); }
  bool has_resumed() const { return !takeover_; }
  Primary* primary() { return fault() ? nullptr : primary_.get(); }
  const std::optional<std::string>& fault() const { return bulkhead_.fault(); }  // That its own primary met.
  Duration lease_lost_for() { return context_.now() - group_.lease_deadline(); }
  void on_promise();
  bool has_lease() { return lease_lost_for() < Duration{}; }
  VmStatus status();
  std::vector<HostId> awaited() const { return takeover_ ? takeover_->awaited() : std::vector<HostId>{}; }

 private:
  struct Leaving {
    HostId heir;
    std::string why;
    std::optional<Complaint> complaint;
    Time asked_at = kLongAgo;  // For the heir to prepare.
    std::optional<Time> warm_since;
    std::optional<VmRecord> claim;  // For the heir. Once sent it may land at any time.
    std::optional<Time> began;      // To stop the guest.
  };

  Result<> finish_takeover();
  bool must_claim_again() const;
  void describe_halt(VmStatus& status) const;
  void note_changes();
  std::optional<Leaving> reason_to_leave();
  Health health();
  void consider_leaving();
  bool takes_turn_to_leave();
  void check_lease_store();
  void keep_heir_close();
  void press_claim();
  void send_claim();
  bool claim_open() const { return leaving_ && leaving_->claim && !leaving_->began; }
  void settle_claim(const VmRecord& record);
  void begin_leaving();
  bool heir_silent() const;
  bool ready_to_leave() const;
  void leave();
  void end(std::optional<Handover> offer) const { std::function(hooks_.ended)(std::move(offer)); }

  Context& context_;
  Replica& local_;
  Hooks hooks_;
  Group group_;
  Membership membership_;
  Recruiter recruiter_;
  std::unique_ptr<Takeover> takeover_;
  const bool is_halted_;
  Bulkhead bulkhead_;
  std::unique_ptr<Primary> primary_;
  std::optional<Leaving> leaving_;
  Time leave_after_ = kLongAgo;
  std::optional<Time> outbid_since_;  // The record has a later generation, whose holder has fenced nothing.
  Complaints complaints_;
  Time links_doubted_at_ = kLongAgo;
  Time output_late_at_ = kLongAgo;
  bool paused_ = false;
  bool protected_ = false;
  Lifetime life_;
};

}  // namespace keel

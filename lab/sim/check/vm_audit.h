// One VM's history, built from what crosses the ports and never from what the protocol believes.
// Promises 1, 2 and 4 are checked here, each at the instant that could break it.
#pragma once

#include <map>

#include "sim/check/replica_audit.h"

namespace keel::sim {

// A fake machine, for as long as it exists.
struct GuestRun {
  HostId host;
  Duration may_run_until{};  // In true time.
  bool finished = false;
  bool on_trial = false;              // Its memory is not the replica's.
  std::optional<Position> rehearses;  // On the disk as of that checkpoint.
  Position resumed_from;
  std::vector<EpochId> epochs;  // Those that it has cut, in order.
};

class VmAudit {
 public:
  explicit VmAudit(Simulation& sim) : sim_(sim) {}

  ReplicaAudit& replica(const HostId& host);
  ReplicaAudit* find_replica(const HostId& host);
  const Lineage& lineage() const { return lineage_; }

  void recorded(const VmRecord& record);
  // In between, the record need not be the one that the VM follows. What is released is judged as ever.
  void store_went_back() { record_in_doubt_ = true; }
  void store_rebuilt();
  // `epochs` are those that the checkpoint carries, in order.
  void appending(const HostId& host, const Checkpoint& checkpoint, const std::vector<GuestState>& epochs);
  void applying(const HostId& host, Position position);
  // The host is about to replace its images, or to delete its replica.
  void copying_from(Position start);
  void overwriting(const HostId& host);
  void removing(const HostId& host);

  void guest_created(GuestRun& run);
  void guest_destroyed(GuestRun& run);
  void guest_leased(const GuestRun& run);
  // It is about to run its first instruction, from images with these digests.
  void guest_resumed(GuestRun& run, uint64_t memory_digest, uint64_t disk_digest,
                     const std::vector<SwapNumbers>& outlets);
  void guest_paced(const GuestRun& run, uint64_t epochs_applied);

  // Something that this epoch produced is leaving the host.
  void released(EpochId epoch, std::string_view what);
  // Whichever majority a takeover hears from, the log that it would adopt has all that is final.
  void check_recoverable();

  const VmRecord& record() const { return record_; }
  Position final_position() const { return final_; }  // The latest that was released or applied.
  GuestState final_guest() const;
  uint32_t programs_killed() const;
  bool in_history(EpochId epoch) const { return lineage_.leads_to(cut_as_.at(epoch), final_); }
  const GuestRun* running_guest() const;
  // Whether the member's replica is still on its host's disk, and has not gone back.
  bool intact(const Member& member);

  // For scenarios that destroy more than Keel can survive: history may then fork.
  bool doomed = false;

  // Of calls to HTTP outlets, as the guest last ran.
  std::map<uint32_t, uint32_t> calls_told;  // The status, by order.
  uint64_t open_tickets = 0;  // Their sum, which an answer that is lost or repeated leaves wrong.

 private:
  struct Membership {
    std::vector<Member> members;
    uint64_t roster = 0;
    Duration until = Duration::max();
  };

  void add_cut(const HostId& host, const Checkpoint& checkpoint, const std::vector<GuestState>& epochs);
  void make_final(Position position, size_t least_copies, std::string_view what);
  bool stored_on_majority(Position position, size_t least_copies);

  Simulation& sim_;
  VmRecord record_;
  bool record_in_doubt_ = false;
  std::vector<Membership> memberships_;
  std::map<Generation, HostId> holders_;
  std::map<HostId, ReplicaAudit> replicas_;
  Lineage lineage_;
  CheckpointNumber first_number_ = 1;
  std::map<EpochId, Position> cut_as_;
  Position final_;
  Position released_;
  std::vector<GuestRun*> guests_;
};

}  // namespace keel::sim

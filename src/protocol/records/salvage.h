// Forced recovery: which replica a VM can go on from, once it has lost its majority for good.
#pragma once

#include <map>

#include "protocol/records/record.h"
#include "protocol/wire/status.h"

namespace keel {

// In the reason of a VM whose survivor turned out to be so after the force, and is beyond mending.
inline constexpr std::string_view kOnlyReplicaDamaged = "its only replica is damaged";

struct Salvage {
  HostId survivor;
  ReplicaStatus replica;
  bool in_doubt = false;                   // See `may_have_forked`.
  bool holder_is_stuck = false;            // It renews its lease, but lacks a commit and so runs no guest.
  std::map<HostId, std::string> given_up;  // The other members, and what is wrong with each.
};

// Whether the VM may have gone on without this replica, and from an earlier checkpoint than its last. The
// service may then know other swaps under the numbers of those that the replica has open.
bool may_have_forked(const VmRecord& record, const HostId& host, const ReplicaStatus& replica);

// `reports` are from those of the record's hosts that answer. Errc::conflict if the VM needs no force, or
// has no whole replica.
Result<Salvage> plan_salvage(const VmRecord& record, const std::map<HostId, HostReport>& reports);

// An operator consents by naming a plan. Its id says how much it keeps, so no host need remember it.
std::string plan_id(const VmRecord& record, const Salvage& plan);
// Passes if the plan of that id was made for this VM since its last recovery, and kept no more than `plan`.
Result<> check_consent(const VmRecord& record, const Salvage& plan, std::string_view accepted);

}  // namespace keel

// The shell scripts that start each kind of server from its folder. Each passes its own arguments on.
#pragma once

#include "setup/spec.h"

namespace keel::cluster {

std::string host_script();
std::string bank_script(const Address& address, const std::filesystem::path& data);
std::string etcd_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                        const std::filesystem::path& data);
std::string etcd_restore_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                                const std::filesystem::path& data);
// Moves a store of 0.4.0 or earlier to peer URLs that lead through the gates.
std::string etcd_gate_calls_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                                   const std::filesystem::path& data);
// The peer addresses, for the member's gate.
std::string etcd_members_file(const ClusterSpec& spec, const LeaseMemberSpec& member);
// Starts a member that has lost its data. It has forgotten its votes, so it must join as a new member.
std::string etcd_rejoin_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                               const std::filesystem::path& data);

}  // namespace keel::cluster

// Where a local cluster's servers live. Each cluster takes a block of loopback addresses, 127.B.B.0/24:
// the bank at .2, clones from .3, hosts from .11, and a /29 for each lease store member from .216.
//
// A member needs several because etcd cannot bind its outgoing connections, so a packet filter could not
// tell which member made one. In a private network each member therefore has its own /etc/hosts, in which
// the others' names lead to addresses that only it dials, and a route gives each of those its source.
#pragma once

#include <map>

#include "cluster/local_cluster.h"
#include "cluster/relay.h"
#include "setup/files.h"
#include "setup/spec.h"

namespace keel::cluster {

inline constexpr char kShapeFile[] = "local.toml";
inline constexpr char kTunnelLog[] = "tunnels.log";

struct LocalPlan {
  std::filesystem::path directory;  // Absolute.
  bool isolated = false;            // It is in a private network.
  ClusterSpec spec;
  std::vector<Server> servers;
  std::vector<Server> clones;  // Places for them, with no rack yet.
  std::map<std::string, Subnet> subnets;
  // These keep other clusters out of the directory and the block.
  Descriptor directory_lock;
  Descriptor block_lock;
};

// Claims the directory and a block, and writes every server's files.
Result<LocalPlan> plan_local_cluster(const LocalOptions& options);

// Writes the files of a second daemon for `host`, to run in one of the places for clones.
Result<> write_clone(const LocalPlan& plan, const std::string& host, const Server& place);

// Errc::conflict while a cluster runs there.
Result<Descriptor> lock_directory(const std::filesystem::path& directory);

}  // namespace keel::cluster

// A host's record in the lease store. It changes only by compare-and-swap.
#pragma once

#include <boost/describe/enum.hpp>
#include <string>

#include "base/ids.h"
#include "protocol/network/ipv4.h"
#include "protocol/records/life_record.h"

namespace keel {

// What an operator wants of a host. It lasts through restarts, until the host is uncordoned.
BOOST_DEFINE_ENUM_CLASS(HostMode, active,
                        cordoned,  // Keeps what it has, and is given nothing new.
                        draining,  // Also hands over its primaries, for a reboot.
                        removing)  // Also gives up its replicas.

std::string_view to_string(HostMode mode);

struct HostRecord {
  HostId name;
  std::string rack;
  std::string peer_address;   // IP:PORT
  std::string api_address;    // IP:PORT
  uint64_t memory_bytes = 0;  // For guests.
  uint64_t disk_bytes = 0;    // For replicas, each of which counts its VM's memory and disk.
  HostMode mode = HostMode::active;
  bool filling = false;   // It has joined or returned, and rebalancing has yet to give it its share.
  Revision revision = 0;  // The store's revision of this value; not itself stored.
  uint64_t most_replicas = UINT64_MAX;  // That its limit on open files allows.
  Version version = kUnstatedVersion;   // The newest that its daemon has.
  std::string unknown;                  // The fields of later versions (stored_json.h).
  std::string site;                     // Empty if its configuration names none.
  bool site_lost = false;               // An operator has declared so. A host that runs takes that back.
  network::ClusterAddresses addresses;  // Of all its interfaces, when its daemon started.

  bool operator==(const HostRecord&) const = default;
};

std::string host_key(const HostId& name);

std::string encode_host(const HostRecord& record);
Result<HostRecord> decode_host(const Entry& entry);

// For a key whose whole value names a host.
std::string encode_host_name(const HostId& name);
std::optional<HostId> decode_host_name(const Entry& entry);

// Swaps in the record as `change` leaves it, and runs `change` again after a conflict. A host that the
// store does not have is given as a record with only a name, at revision 0. An unchanged record is written
// only with `fences`, so that no earlier change that timed out can land after it.
void change_host(LeaseStore& leases, const HostId& name, const std::function<Result<>(HostRecord&)>& change,
                 const Callback<HostRecord>& done, bool fences = false);

}  // namespace keel

// Where hosts stand, and so which of them fail together. No I/O; docs/operations/sites.md has the rules.
#pragma once

#include <map>
#include <set>

#include "control/host_record.h"

namespace keel {

// A rack's name counts within its site. A host that names no site may be in any, so its rack's name decides.
bool same_rack(const HostRecord& one, const HostRecord& other);
bool same_site(const HostRecord& one, const HostRecord& other);
std::string full_rack_name(const HostRecord& host);  // Such as "r1", or "london/r1".

// The sites that a cluster's hosts name.
class Sites {
 public:
  Sites() = default;
  explicit Sites(const std::map<HostId, HostRecord>& hosts);

  void add(const HostRecord& host);

  // All but those that an operator has declared lost. One that is merely down still stands.
  const std::set<std::string>& standing() const { return standing_; }
  // Whether there are enough for each of a VM's replicas to have its own. Any two then span two sites.
  bool one_for_each_replica() const;
  // The largest thing with this host in it whose loss a VM can outlast: its site, or else its rack.
  std::string domain_of(const HostRecord& host) const;
  // Whether one VM may be given replicas on both.
  bool far_enough_apart(const HostRecord& one, const HostRecord& other) const;

 private:
  std::set<std::string> standing_;
};

// From a listing of host records. One that cannot be read is left out.
std::map<HostId, HostRecord> decode_hosts(const std::vector<Entry>& entries);
// Errc::not_found if there are none.
Result<std::vector<HostId>> hosts_in_site(const std::map<HostId, HostRecord>& hosts, const std::string& site);

}  // namespace keel

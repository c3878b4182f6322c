// Routes what the ports see to the audit of the VM that it concerns.
#pragma once

#include <set>
#include <unordered_map>

#include "protocol/event.h"
#include "sim/check/vm_audit.h"

namespace keel::sim {

class Audit {
 public:
  explicit Audit(Simulation& sim) : sim_(sim) {}

  VmAudit& vm(VmId id) { return vms_.try_emplace(id, sim_).first->second; }
  // The VM that the lease store now has under this name, if any.
  VmAudit* find(const std::string& name);

  // A guest writes its epoch's id into its first page, so that page's sum identifies an epoch in a
  // checkpoint.
  EpochId open_epoch();
  void close_epoch(VmId vm, const GuestState& state, uint64_t first_page_sum);
  std::vector<GuestState> epochs_in(const Checkpoint& checkpoint) const;
  // `output` starts with the id of the epoch that produced it. A response to another VM has this first.
  static constexpr std::string_view kBeforeEpoch = "HTTP/1.1 201 \r\nEpoch: ";
  static constexpr std::string_view kNotRunIn =
      "HTTP/1.1 400 Bad Request\r\nKeel-Error: invalid\r\nIn: ";  // Or this.
  void released(std::string_view output, std::string_view what);

  void recorded(const Entry& entry);
  void sent(const HostId& from, const Message& message);
  void reported(const HostId& host, const Event& event);
  void recovered(const HostId& host, const Recovered& recovered);
  void disk_renamed(const HostId& host);
  void disk_lost(const HostId& host);
  void disk_put_back(const HostId& host);
  void new_clone(const HostId& machine);
  void store_restored(const std::vector<Entry>& records);

  // The generation of the request that a host is handling at this moment, if it is handling one.
  std::optional<Route> handling;
  std::optional<HostId> rotten;  // The one host that has reason to report damage.
  std::string has_bad_state;     // The one VM that has reason to be halted for a fault.
  bool store_went_back = false;  // And has not been rebuilt.

 private:
  template <class Visit>
  void for_replicas_on(const HostId& host, Visit visit);

  void life_recorded(const HostId& host, const LifeRecord& record);

  Simulation& sim_;
  std::map<HostId, Life> newest_life_;  // By machine. 0 for one that has been superseded.
  std::map<VmId, VmAudit> vms_;
  std::unordered_map<std::string, VmId> names_;
  std::vector<VmId> vm_of_epoch_{VmId{}};
  std::unordered_map<uint64_t, GuestState> epochs_by_sum_;
  std::set<uint64_t> questions_;  // The routers' calls that a holder answers, and no guest.
};

// The route of a request that writes to a replica.
std::optional<Route> write_route(const Message& message);

}  // namespace keel::sim

#pragma once

#include "control/control.h"
#include "control/fleet_reader.h"

namespace keel {

// Operators' commands, as control.h describes them. Each runs on the host that was asked.
class Commands {
 public:
  Commands(Node& node, LeaseStore& leases, FleetReader& reader, Alarms& alarms)
      : node_(node), leases_(leases), reader_(reader), alarms_(alarms) {}

  void move(const std::string& vm, const std::optional<HostId>& to, const Callback<VmRecord>& done,
            const Wanted& wanted);
  void cancel_move(const std::string& vm, Callback<VmRecord> done, const Wanted& wanted);
  void prefer_site(const std::string& vm, const std::string& site, const Callback<VmRecord>& done,
                   const Wanted& wanted, std::vector<Entry> conditions);
  void set_mode(const HostId& host, HostMode mode, const Callback<HostRecord>& done, const Wanted& wanted);
  void drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done, const Wanted& wanted);
  void follow_drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done);
  void ok_to_stop(const std::vector<HostId>& hosts, const Callback<>& done, int attempt = 1);
  void remove_host(const HostId& host, const Callback<>& done, const Wanted& wanted);

 private:
  template <class T>
  void with_fleet(const Scope& scope, const Callback<T>& done, std::function<void(const FleetView&)> use);
  template <class T>
  void with_peers_of(const std::vector<HostId>& hosts, const Callback<T>& done,
                     std::function<void(const FleetView&)> use);
  void unpin(const VmRecord& vm, const Callback<VmRecord>& done);
  void pin(const VmRecord& vm, const Callback<VmRecord>& done);

  Node& node_;
  LeaseStore& leases_;
  FleetReader& reader_;
  Alarms& alarms_;
  Lifetime lifetime_;
};

}  // namespace keel

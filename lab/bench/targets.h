// Finds the hosts and VMs that a workload's targets mean at this moment. For the timeline's thread.
#pragma once

#include "bench/schedule.h"
#include "bench/watcher.h"

namespace keel::bench {

class Targets {
 public:
  Targets(const Site& site, const Workload& workload, const Watcher& watcher);

  // One group for each rack under `every-rack`, and otherwise a single group.
  Result<std::vector<Names>> servers(const Target& target);
  Result<VmIndex> vm(const Target& target);
  std::vector<VmIndex> burst_vms(const BurstPlan& plan);
  // A running backup of the VM, or a running host that is none of its members and is not being drained.
  Result<std::string> destination(VmIndex vm, bool other_host);
  bool up(const std::string& server) const;

  // What later targets may refer back to.
  struct Latest {
    std::vector<Names> servers;
    std::optional<VmIndex> vm;
    std::optional<VmIndex> burst;
    std::string move_source;
    std::string move_destination;
    Names drained;  // Until each is uncordoned.
  };
  Latest latest;

 private:
  Result<Names> group(const Target& target);
  // A random one, running if any is.
  Result<Names> any_of(Names hosts, std::string_view what);
  Result<Names> backup(VmIndex vm);
  Names busiest() const;
  Names most_takeovers() const;
  Names rack_of(const std::string& server) const;
  Names site_of(const std::string& server) const;
  Result<std::string> lease_leader() const;

  const Site& site_;
  const Workload& workload_;
  const Watcher& watcher_;
  std::vector<double> instructions_;  // Of each VM, in the whole run.
  load::Random random_;
};

Names flatten(const std::vector<Names>& groups);

}  // namespace keel::bench

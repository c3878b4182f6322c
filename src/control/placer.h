// What each host carries, and where more should go. No I/O; docs/operations/placement.md has the rules.
#pragma once

#include <functional>
#include <set>

#include "control/fleet.h"

namespace keel {

// Where a VM is, or will be once its goal is met.
struct Layout {
  ImageSizes sizes;
  HostId primary;
  std::vector<HostId> hosts;
  std::string prefer_site;
};

// Hosts stand in a ring that interleaves the sites and racks, and a VM's hosts lie within this distance of
// each other where there is room. So a host has about twice this many peers, however large the fleet.
inline constexpr size_t kReach = 4;

// Memory is kept for the loss of any one domain, which is a site or a rack (Sites::domain_of).
// The fleet must outlive it. A host that the fleet does not have carries nothing and takes nothing.
class Placer {
 public:
  explicit Placer(const Fleet& fleet);  // Counts each of its VMs.

  // A VM's tables have no declared size, so what they take now counts like more room for keys.
  ImageSizes sizes_of(const VmRecord& vm) const;
  Layout layout_of(const VmRecord& vm, const Goal& goal) const;

  void add(const Layout& layout) { count(layout, 1); }
  void remove(const Layout& layout) { count(layout, -1); }

  // For a new VM. Errc::busy says why there is no room.
  Result<Layout> place(ImageSizes sizes, const std::string& prefer_site = {}) const;
  // The best host to take over the replica on `leaving`. It may dip into the memory that is kept.
  Result<HostId> replacement(const Layout& layout, const HostId& leaving, std::set<HostId> except = {}) const;
  // The same in a site that has none of the VM's replicas, if `leaving` shares its own. It leaves that
  // memory.
  std::optional<HostId> in_further_site(const Layout& layout, const HostId& leaving) const;
  // Whether `host` could do so within every rule, that memory and kReach included.
  bool suits(const Layout& layout, const HostId& leaving, const HostId& host) const;
  // The same for the moment, whatever the memory and however far away it is.
  bool can_replace(const Layout& layout, const HostId& leaving, const HostId& host) const;
  // For each host of the VM's goal that has one, a host that could stand in for it. Keeps those that still
  // can, and those for which `keep` says so. Counts the choice, so that no rack's loss overfills a host's
  // disk.
  std::vector<Spare> choose_spares(const VmRecord& vm, const std::function<bool(const HostId&)>& keep);
  // Whether the backup on `host` could become the primary with memory still kept for any domain's loss.
  bool can_promote(const Layout& layout, const HostId& host) const;
  // Whether a host with no replica of a VM has room to run it.
  Result<> check_primary(ImageSizes sizes, const HostId& host) const;

  // Whether a VM's hosts have room for it to grow by the layout's sizes.
  Result<Layout> check_growth(Layout more) const;

  // Whether its VMs' tables have grown until its replicas no longer fit its capacity.
  bool is_outgrown(const HostId& host) const;

  int64_t primaries(const HostId& host) const;
  int64_t replicas(const HostId& host) const;

 private:
  struct Standby {
    int64_t vms = 0;
    int64_t memory = 0;
    int64_t spare_disk = 0;  // Of the replicas there for which this host is the spare.
  };

  struct Host {
    const FleetHost* info = nullptr;
    size_t rack = 0;  // These two are places in `standby`.
    size_t domain = 0;
    int64_t primaries = 0;
    int64_t replicas = 0;
    int64_t memory = 0;  // Of its primaries.
    int64_t disk = 0;
    int64_t tables = 0;            // Their part of that, as the fleet was read.
    std::vector<Standby> standby;  // For each domain and rack: the VMs that could fail over from there.

    const HostId& name() const { return info->record.name; }
    const HostRecord& record() const { return info->record; }
    bool has_disk(ImageSizes sizes) const;
    bool has_descriptors() const;
    bool has_memory_to_run(ImageSizes sizes) const;
    bool has_memory_to_back(ImageSizes sizes, size_t primary_domain) const;
  };

  using Hosts = std::vector<const Host*>;  // The primary first.

  const Host* find(const HostId& name) const;
  void count(const Layout& layout, int64_t sign);
  void count(const Spare& spare, ImageSizes sizes, int64_t sign);
  Hosts staying(const Layout& layout, const HostId& leaving) const;
  bool keeps_apart(const Host& host, const Hosts& others) const;
  bool can_join(const Host& host, ImageSizes sizes, const Hosts& others) const;
  static std::pair<bool, bool> site_cost(const Host& host, const Layout& layout, const Hosts& others);
  static size_t called_for(const Host& spare, const Host& seat);
  size_t overreach(const Host& host, const Hosts& others) const;
  const Host* best_backup(const Layout& layout, const Hosts& others,
                          const std::set<HostId>& except = {}) const;
  tl::unexpected<Error> why_full(ImageSizes sizes) const;

  const Fleet* fleet_;
  Sites sites_;
  std::vector<Host> ring_;
  std::map<HostId, size_t> index_;
};

}  // namespace keel

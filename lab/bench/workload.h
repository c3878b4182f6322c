// A workload file, read and checked. docs/internals/workloads.md lists the fields.
#pragma once

#include <boost/describe/enum.hpp>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "load/messages.h"

namespace keel::bench {

// On the run's clock, which reads 0 at the end of warm-up; or a length of time.
using Seconds = double;
using load::kNever;

// VMs are numbered through the classes, in the file's order.
using VmIndex = uint32_t;

enum class Arrival : uint8_t { poisson, batch, on_off };

struct InstructionLoad {
  double per_s = 0;
  Arrival arrival = Arrival::poisson;
  load::Range batch;
  Seconds on_s = 0;
  Seconds off_s = 0;
  load::Range bytes{64, 64};
  uint32_t keys = 1000;
  double key_zipf = 0;
  double shared = 0;
  uint32_t chain = 1;
  bool toggle = false;
};

struct VmClass {
  std::string name;
  uint32_t count = 0;
  VmIndex first = 0;
  uint64_t memory_mib = 0;
  uint64_t disk_mib = 0;
  double filled = 0;
  double vm_zipf = 0;
  bool through_gateway = false;
  bool pays_by_calls = false;
  uint32_t concurrency = 0;  // Of a service.
  InstructionLoad instructions;
  double pages_per_s = 0;
  load::MemoryPlan memory;
  double writes_per_s = 0;
  load::DiskPlan disk;

  bool is_service() const { return through_gateway || pays_by_calls; }
};

inline constexpr double kMaxWritesPerSecond = 5000;

enum class RateKind : uint8_t { instructions, memory, disk };

struct Spike {
  size_t vm_class = 0;
  std::vector<RateKind> of;
  Seconds at = 0;
  Seconds ramp = 0;
  Seconds length = kNever;
  double times = 1;
};

struct BurstPlan {
  size_t vm_class = 0;
  uint32_t vms = 1;
  bool same_host = false;
  std::vector<Seconds> at;
  load::Burst burst;
};

// A file may ask for all but two: `snapshot` is the freeze while a disk is copied, and `silence` is a fault
// that the bench noticed and did not inject. Histories hold these numbers, so a new kind goes last.
BOOST_DEFINE_FIXED_ENUM_CLASS(FaultKind, uint8_t, crash, pause, partition, wipe, rollback, slow_net,
                              slow_disk, move, drain, service_stall, snapshot, silence, kill, reboot, clone,
                              restore_store, empty_store)

std::string_view to_string(FaultKind kind);
// Those that need only the APIs.
inline bool is_operation(FaultKind kind) {
  return kind >= FaultKind::move && kind <= FaultKind::service_stall;
}
inline bool loses_store(FaultKind kind) {
  return kind == FaultKind::restore_store || kind == FaultKind::empty_store;
}

struct Target {
  enum class Kind : uint8_t {
    random_host,
    busiest_host,
    most_takeovers,
    move_source,
    move_destination,
    every_host,
    lease_leader,
    random_rack,
    lease_leader_rack,
    every_rack,
    random_site,
    lease_leader_site,
    lease_store,
    same,
    primary,
    backup,
    vm,
    none
  };

  Kind kind = Kind::none;
  std::optional<VmIndex> vm;  // For the kinds that name one. Nothing: a VM of the latest burst.
  std::string text;
};

struct FaultPlan {
  FaultKind kind = FaultKind::crash;
  Seconds at = 0;
  Seconds length = kNever;  // kNever: until arrivals stop.
  Seconds spread = 0;
  Target target;
  std::optional<Target> from;
  std::optional<Target> beside;
  bool by_etcd =
      false;  // The lease store is restored or emptied by etcd's own commands, not through its files.
  bool one_way = false;
  bool only_daemon = false;
  bool only_core = false;
  double awake = 0;
  Seconds age = 0;
  double delay_ms = 0;
  double jitter_ms = 0;
  double loss = 0;
  double mbit_s = 0;
  double mib_per_s = 0;
  bool to_other_host = false;
};

struct Hold {
  std::string key;
  std::string vm_class;  // For class_p99_ms: one class, or empty for each.
  double limit = 0;
};

struct Workload {
  std::string name;
  std::string purpose;
  uint64_t seed = 0;
  Seconds warmup = 0;
  Seconds duration = 0;
  Seconds drain = 0;

  uint32_t hosts = 0;
  uint32_t racks = 0;
  uint32_t sites = 0;
  double site_delay_ms = 0;
  std::optional<uint64_t> poll_us;
  bool backups = false;
  double rate_scale = 1;
  bool http2 = true;  // For the generator's requests.

  double reply_median_ms = 0;
  double reply_p99_ms = 0;
  double lose_reply = 0;
  uint32_t shared_keys = 0;
  bool calls_use_http2 = false;

  std::vector<VmClass> classes;
  std::vector<Spike> spikes;
  std::vector<BurstPlan> bursts;
  std::vector<FaultPlan> faults;  // In order of time.
  std::vector<Hold> holds;

  VmIndex vms() const { return classes.back().first + classes.back().count; }
  size_t class_of(VmIndex vm) const;
  // "CLASS/N"
  std::string label(VmIndex vm) const;
};

Result<Workload> read_workload(const std::filesystem::path& file);
Result<Workload> parse_workload(std::string_view text, const std::filesystem::path& file);

}  // namespace keel::bench

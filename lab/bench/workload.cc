#include "bench/workload.h"

#include <boost/describe/enum_to_string.hpp>

#include "bench/fault_file.h"
#include "bench/report_keys.h"
#include "config/toml_reader.h"
#include "protocol/limits.h"

namespace keel::bench {
namespace {

constexpr double kLongest = 1e6;  // Seconds.
constexpr double kHighestRate = 1e9;
constexpr double kHighestExponent = 16;
constexpr uint32_t kMostVms = 100'000;
constexpr uint32_t kLongestChain = 1000;  // Its receipt fits one reply.
constexpr uint32_t kMostBlocks = 1024;
constexpr uint32_t kUsualConcurrency = 256;

double share(const TomlTable& in, std::string_view key, double fallback = 0) {
  return in.within<double>(key, 0, 1, fallback);
}
double rate(const TomlTable& in, std::string_view key) { return in.within<double>(key, 0, kHighestRate); }
double exponent(const TomlTable& in, std::string_view key) {
  return in.within<double>(key, 0, kHighestExponent, 0);
}
double compress(const TomlTable& in) { return in.within<double>("compress", 1, 1e6, 1); }
Seconds seconds(const TomlTable& in, std::string_view key, std::optional<Seconds> fallback = 0) {
  return in.within<double>(key, 0, kLongest, fallback);
}

load::Range range(const TomlTable& in, std::string_view key, uint32_t most, load::Range fallback) {
  const auto ends = in.find<std::vector<uint32_t>>(key);
  if (!ends) return fallback;
  if (ends->size() == 2 && ends->front() >= 1 && ends->front() <= ends->back() && ends->back() <= most) {
    return {ends->front(), ends->back()};
  }
  in.reject(key, fmt::format("must be [min, max], with both from 1 to {}", most));
  return fallback;
}

InstructionLoad read_instructions(const TomlTable& in, const Workload& workload, const VmClass& vms) {
  const InstructionLoad usual;
  const InstructionLoad load{
      .per_s = rate(in, "per_s"),
      .arrival = static_cast<Arrival>(in.one_of("arrival", {"poisson", "batch", "on_off"}, 0)),
      .batch = range(in, "batch", 1'000'000, usual.batch),
      .on_s = seconds(in, "on_s"),
      .off_s = seconds(in, "off_s"),
      .bytes = range(in, "bytes", vms.through_gateway ? limits::kGatewayBody : limits::kRequest, usual.bytes),
      .keys = in.within<uint32_t>("keys", 0, UINT32_MAX, usual.keys),
      .key_zipf = exponent(in, "key_zipf"),
      .shared = share(in, "shared"),
      .chain = in.within<uint32_t>("chain", 1, kLongestChain, 1),
      .toggle = in.has("values") && in.one_of("values", {"toggle"}) == 0};
  if (load.arrival == Arrival::on_off && load.off_s > 0 && load.on_s < 1e-6) {
    in.reject("on_s", "must be above 0 when arrival is on_off");
  }
  if (load.toggle && vms.pays_by_calls) in.reject("values", "is for swaps");
  if (load.shared > 0 && workload.shared_keys == 0) in.reject("shared", "needs service.shared_keys");
  if (load.shared < 1 && load.keys == 0) in.reject("keys", "must be at least 1, unless shared is 1");
  return load;
}

load::Touches read_touches(const TomlTable& in) {
  return {.locality = static_cast<load::Locality>(in.one_of("locality", {"uniform", "zipf", "sweep"}, 0)),
          .zipf = exponent(in, "zipf"),
          .changed_bytes = range(in, "changed_bytes", 4096, {4096, 4096}),
          .unchanged = share(in, "unchanged"),
          .compress = compress(in)};
}

load::DiskPlan read_disk(const TomlTable& in) {
  load::DiskPlan plan{.blocks = range(in, "blocks", kMostBlocks, {}),
                      .append = share(in, "append"),
                      .zipf = exponent(in, "zipf"),
                      .read_share = share(in, "read_share"),
                      .read_recent = share(in, "read_recent"),
                      .compress = compress(in)};
  if (plan.read_share == 1) in.reject("read_share", "must be below 1, as reads come on top of the writes");
  if (in.is_text("flush")) {
    plan.flush_per_instruction = in.one_of("flush", {"none", "per_instruction"}) == 1;
  } else {
    plan.flush_period_s = in.within<double>("flush", 0, kLongest, 0) / 1000;
  }
  return plan;
}

VmClass read_class(const TomlTable& in, const Workload& workload) {
  VmClass vms{.name = in.get<std::string>("name"),
              .count = in.within<uint32_t>("count", 1, kMostVms),
              .first = workload.classes.empty() ? 0 : workload.vms(),
              .memory_mib = in.within<uint64_t>("memory_mib", 1, limits::kMemory / MiB),
              .disk_mib = in.within<uint64_t>("disk_mib", 0, limits::kDisk / MiB, 0),
              .filled = share(in, "filled"),
              .vm_zipf = exponent(in, "vm_zipf"),
              .through_gateway = in.one_of("through", {"inbox", "gateway"}, 0) == 1,
              .pays_by_calls = in.one_of("pays", {"swaps", "calls"}, 0) == 1};
  if (vms.is_service())
    vms.concurrency = in.within<uint32_t>("concurrency", 1, limits::kOpenRequests, kUsualConcurrency);
  if (vms.name.empty()) in.reject("name", "must not be empty");
  if (std::ranges::count(workload.classes, vms.name, &VmClass::name) > 0) in.reject("name", "is used twice");
  if (in.has("instructions")) vms.instructions = read_instructions(in.table("instructions"), workload, vms);
  if (in.has("memory")) {
    const TomlTable memory = in.table("memory");
    vms.pages_per_s = rate(memory, "pages_per_s");
    vms.memory = {read_touches(memory), share(memory, "working_set", 1), seconds(memory, "shift_s")};
  }
  if (in.has("disk")) {
    const TomlTable disk = in.table("disk");
    vms.writes_per_s = disk.within<double>("writes_per_s", 0, kMaxWritesPerSecond);
    vms.disk = read_disk(disk);
    if (vms.writes_per_s > 0 && vms.disk_mib == 0) in.reject("disk_mib", "must be above 0 for a disk load");
  }
  return vms;
}

size_t named_class(const TomlTable& in, const Workload& workload) {
  std::vector<std::string_view> names;
  names.reserve(workload.classes.size());
  for (const VmClass& vms : workload.classes) names.emplace_back(vms.name);
  return in.one_of("class", names);
}

Spike read_spike(const TomlTable& in, const Workload& workload) {
  Spike spike{.vm_class = named_class(in, workload),
              .at = seconds(in, "at_s"),
              .ramp = seconds(in, "ramp_s"),
              .length = seconds(in, "for_s", kNever),
              .times = in.within<double>("times", 0, 1e6)};
  static constexpr std::array<std::string_view, 3> kRates{"instructions", "memory", "disk"};
  for (const std::string& name : in.get<std::vector<std::string>>("of")) {
    const auto* found = std::ranges::find(kRates, name);
    if (found == kRates.end()) in.reject("of", "may list only instructions, memory and disk");
    spike.of.push_back(static_cast<RateKind>(found - kRates.begin()));
  }
  return spike;
}

BurstPlan read_burst(const TomlTable& in, const Workload& workload) {
  const size_t vm_class = named_class(in, workload);
  BurstPlan plan{
      .vm_class = vm_class,
      .vms = in.within<uint32_t>("vms", 1, workload.classes[vm_class].count, 1),
      .same_host = in.one_of("pick", {"random", "same-host"}, 0) == 1,
      .at = in.is_list("at_s") ? in.get<std::vector<double>>("at_s") : std::vector{in.get<double>("at_s")},
      .burst = {.touches = read_touches(in),
                .share = in.within<double>("share", 0, 1),
                .poll_pages = in.get<uint32_t>("poll_pages", 256)}};
  if (std::ranges::any_of(plan.at, [&](Seconds at) { return at < 0 || at > workload.duration; })) {
    in.reject("at_s", "must be from 0 to duration_s");
  }
  return plan;
}

void read_service(const TomlTable& in, Workload& workload) {
  const auto reply = in.get<std::vector<double>>("reply_ms", {0, 0});
  if (reply.size() == 2 && reply[0] >= 0 && reply[0] <= reply[1] && (reply[0] > 0 || reply[1] == 0)) {
    workload.reply_median_ms = reply[0];
    workload.reply_p99_ms = reply[1];
  } else {
    in.reject("reply_ms", "must be [median, p99], with the median above 0 and no more than the p99");
  }
  workload.lose_reply = share(in, "lose_reply");
  workload.shared_keys = in.get<uint32_t>("shared_keys", 0);
  workload.calls_use_http2 = in.one_of("http", {"1.1", "2"}, 0) == 1;
}

void read_holds(const TomlTable& in, Workload& workload) {
  for (const std::string_view key : kHoldKeys) {
    if (key == "class_p99_ms" && in.is_table(key)) {
      const TomlTable by_class = in.table(key);
      for (const VmClass& vms : workload.classes) {
        const auto limit = by_class.find<double>(vms.name);
        if (limit) workload.holds.push_back({std::string(key), vms.name, *limit});
      }
    } else if (const auto limit = in.find<double>(key)) {
      workload.holds.push_back({std::string(key), "", *limit});
    }
  }
}

Workload read_all(const TomlTable& in, const std::filesystem::path& file) {
  const TomlTable cluster = in.table("cluster");
  Workload workload{.name = in.get<std::string>("name", file.stem()),
                    .purpose = in.get<std::string>("purpose", ""),
                    .seed = in.get<uint64_t>("seed", 0),
                    .warmup = seconds(in, "warmup_s"),
                    .duration = in.within<double>("duration_s", 0.001, kLongest),
                    .drain = seconds(in, "drain_s", 30),
                    .hosts = cluster.within<uint32_t>("hosts", 3, 10'000, 3)};
  workload.sites = cluster.within<uint32_t>("sites", 1, workload.hosts, 0);
  const uint32_t least_racks = std::max<uint32_t>(3, workload.sites);
  if (cluster.has("poll_us")) workload.poll_us = cluster.within<uint64_t>("poll_us", 0, 100'000, 0);
  workload.backups = cluster.get<bool>("backups", false);
  workload.racks = cluster.within<uint32_t>("racks", least_racks, workload.hosts, least_racks);
  workload.site_delay_ms = cluster.within<double>("site_delay_ms", 0, 10'000, 0);
  if (workload.site_delay_ms > 0 && workload.sites < 2)
    cluster.reject("site_delay_ms", "needs two or more sites");
  workload.rate_scale = cluster.within<double>("rate_scale", 0, 1e6, 1);
  workload.http2 = in.table("clients").one_of("http", {"2", "1.1"}, 0) == 0;
  read_service(in.table("service"), workload);
  for (const TomlTable& table : in.tables("class")) workload.classes.push_back(read_class(table, workload));
  if (workload.classes.empty()) {
    in.reject("class", "is missing: a workload needs at least one [[class]]");
    workload.classes.push_back({.count = 1});  // So that the rest can still be checked.
  }
  for (const TomlTable& table : in.tables("spike")) workload.spikes.push_back(read_spike(table, workload));
  for (const TomlTable& table : in.tables("burst")) workload.bursts.push_back(read_burst(table, workload));
  workload.faults = read_faults(in.tables("fault"), workload);
  read_holds(in.table("hold"), workload);
  return workload;
}

}  // namespace

std::string_view to_string(FaultKind kind) { return boost::describe::enum_to_string(kind, "?"); }

size_t Workload::class_of(VmIndex vm) const {
  return std::ranges::upper_bound(classes, vm, {}, &VmClass::first) - classes.begin() - 1;
}

std::string Workload::label(VmIndex vm) const {
  const VmClass& vms = classes[class_of(vm)];
  return fmt::format("{}/{}", vms.name, vm - vms.first);
}

Result<Workload> parse_workload(std::string_view text, const std::filesystem::path& file) {
  return TomlTable::parse(text, file).and_then([&](const TomlTable& root) -> Result<Workload> {
    Workload workload = read_all(root, file);
    if (const Result<> finished = root.finish(); !finished) return pass_on(finished);
    return workload;
  });
}

Result<Workload> read_workload(const std::filesystem::path& file) {
  return read_toml(file, [&](const TomlTable& root) { return read_all(root, file); });
}

}  // namespace keel::bench

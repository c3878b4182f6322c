#include "bench/fault_file.h"

#include <boost/describe/enumerators.hpp>
#include <boost/mp11/algorithm.hpp>
#include <charconv>
#include <span>

namespace keel::bench {
namespace {

using Kind = Target::Kind;

constexpr double kLargest = 1e6;

// In the order of Target::Kind.
constexpr std::array<std::string_view, 14> kPlainTargets{
    "random-host",       "busiest-host", "most-takeovers", "move-source",
    "move-destination",  "every-host",   "lease-leader",   "random-rack",
    "lease-leader-rack", "every-rack",   "random-site",    "lease-leader-site",
    "lease-store",       "same"};

std::optional<VmIndex> parse_vm(std::string_view text, const Workload& workload) {
  const size_t slash = text.rfind('/');
  const auto vms = std::ranges::find(workload.classes, text.substr(0, slash), &VmClass::name);
  if (slash == std::string_view::npos || vms == workload.classes.end()) return std::nullopt;
  uint32_t rank = 0;
  const auto [end, error] = std::from_chars(text.begin() + slash + 1, text.end(), rank);
  if (error != std::errc{} || end != text.end() || rank >= vms->count) return std::nullopt;
  return vms->first + rank;
}

Target read_target(const TomlTable& in, std::string_view key, bool wants_vm, const Workload& workload) {
  Target target{.text = in.get<std::string>(key)};
  std::string_view rest = target.text;
  if (const auto* plain = std::ranges::find(kPlainTargets, rest); plain != kPlainTargets.end()) {
    target.kind = static_cast<Kind>(plain - kPlainTargets.begin());
    if (wants_vm && target.kind != Kind::same) in.reject(key, "must be a VM, as CLASS/N");
    if ((target.kind == Kind::random_site || target.kind == Kind::lease_leader_site) && workload.sites == 0)
      in.reject(key, "needs cluster.sites");
    return target;
  }
  if (wants_vm) {
    target.kind = Kind::vm;
  } else if (rest.starts_with("primary:") || rest.starts_with("backup:")) {
    target.kind = rest.starts_with("primary:") ? Kind::primary : Kind::backup;
    rest.remove_prefix(rest.find(':') + 1);
  } else {
    in.reject(key, fmt::format("must be primary:CLASS/N, backup:CLASS/N, primary:burst, backup:burst, {}",
                               fmt::join(kPlainTargets, ", ")));
  }
  target.vm = parse_vm(rest, workload);
  if (!target.vm && rest != "burst") in.reject(key, "names no VM: write CLASS/N, counting from 0");
  return target;
}

void read_settings(const TomlTable& in, FaultPlan& fault, const Workload& workload) {
  const auto amount = [&](std::string_view key) { return in.within<double>(key, 0, kLargest, 0); };
  switch (fault.kind) {
    case FaultKind::pause:
      fault.only_daemon = in.has("only");
      fault.only_core = fault.only_daemon && in.one_of("only", {"daemon", "core"}) == 1;
      fault.awake = in.within<double>("awake", 0, 1, 0);
      if (fault.awake > 0 && (!fault.only_daemon || fault.only_core))
        in.reject("awake", "needs only = \"daemon\"");
      break;
    case FaultKind::partition:
      if (in.has("from")) fault.from = read_target(in, "from", false, workload);
      fault.one_way = in.get<bool>("one_way", false);
      break;
    case FaultKind::wipe:
    case FaultKind::rollback:
      if (fault.kind == FaultKind::rollback) fault.age = amount("age_s");
      if (fault.target.kind == Kind::lease_store)
        in.reject("target", "needs the kind empty_store or restore_store");
      break;
    case FaultKind::reboot:
      if (!in.has("for_s")) fault.length = 0;
      break;
    case FaultKind::clone:
      fault.age = amount("age_s");
      if (in.has("beside")) fault.beside = read_target(in, "beside", false, workload);
      if (fault.target.kind >= Kind::every_host && fault.target.kind < Kind::same) {
        in.reject("target", "must be one host");
      }
      break;
    case FaultKind::restore_store:
      fault.age = amount("age_s");
      [[fallthrough]];
    case FaultKind::empty_store:
      fault.by_etcd = in.one_of("by", {"files", "etcd"}, 0) == 1;
      break;
    case FaultKind::slow_net:
      fault.delay_ms = amount("delay_ms");
      fault.jitter_ms = amount("jitter_ms");
      fault.loss = in.within<double>("loss", 0, 1, 0);
      fault.mbit_s = amount("mbit_s");
      break;
    case FaultKind::slow_disk:
      fault.mib_per_s = in.within<double>("mib_per_s", 0, kLargest);
      break;
    case FaultKind::move:
      fault.to_other_host = in.one_of("to", {"backup", "other-host"}, 0) == 1;
      if (fault.to_other_host && workload.hosts < 4) in.reject("to", "needs a fourth host");
      break;
    case FaultKind::drain:
      if (fault.target.kind == Kind::lease_leader || fault.target.kind == Kind::lease_store) {
        in.reject("target", "must be a host or a rack");
      }
      break;
    default:
      break;
  }
}

FaultPlan read_fault(const TomlTable& in, const Workload& workload) {
  FaultPlan fault{.kind = read_fault_kind(in),
                  .at = in.within<double>("at_s", 0, workload.duration),
                  .length = in.within<double>("for_s", 0, kLargest, kNever),
                  .spread = in.within<double>("spread_s", 0, kLargest, 0)};
  if (fault.kind == FaultKind::service_stall) {
    fault.target.text = in.get<std::string>("target", "bank");  // There is only one to stall.
  } else if (loses_store(fault.kind)) {
    if (in.has("target")) in.one_of("target", {"lease-store"});
  } else {
    fault.target = read_target(in, "target", fault.kind == FaultKind::move, workload);
  }
  read_settings(in, fault, workload);
  return fault;
}

// What a target refers back to and does not find, if anything.
std::string_view missing_before(const Target& target, Seconds at, std::span<const FaultPlan> earlier,
                                const Workload& workload) {
  const auto any = [&](auto wanted) { return std::ranges::any_of(earlier, wanted); };
  if (target.kind == Kind::same) {
    return any([](const FaultPlan& fault) { return fault.target.kind != Kind::none; }) ? "" : "fault";
  }
  if (target.kind == Kind::move_source || target.kind == Kind::move_destination) {
    return any([](const FaultPlan& fault) { return fault.kind == FaultKind::move; }) ? "" : "move";
  }
  const bool of_vm = target.kind == Kind::primary || target.kind == Kind::backup || target.kind == Kind::vm;
  if (!of_vm || target.vm) return "";
  const auto begun = [&](const BurstPlan& plan) {
    return !plan.at.empty() && std::ranges::min(plan.at) <= at;
  };
  return std::ranges::any_of(workload.bursts, begun) ? "" : "burst";
}

}  // namespace

FaultKind read_fault_kind(const TomlTable& in) {
  std::vector<FaultKind> kinds;
  std::vector<std::string_view> names;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<FaultKind>>([&](auto kind) {
    if (kind.value == FaultKind::snapshot || kind.value == FaultKind::silence) return;
    kinds.push_back(kind.value);
    names.emplace_back(kind.name);
  });
  return kinds[in.one_of("kind", names)];
}

std::vector<FaultPlan> read_faults(const std::vector<TomlTable>& tables, const Workload& workload) {
  std::vector<TomlTable> sorted = tables;
  std::ranges::stable_sort(sorted, {}, [](const TomlTable& in) { return in.get<double>("at_s"); });
  std::vector<FaultPlan> faults;
  for (const TomlTable& in : sorted) {
    FaultPlan fault = read_fault(in, workload);
    const auto check = [&](std::string_view key, const Target& target) {
      const std::string_view missing = missing_before(target, fault.at, faults, workload);
      if (!missing.empty()) in.reject(key, fmt::format("needs an earlier {}", missing));
    };
    check("target", fault.target);
    if (fault.from) check("from", *fault.from);
    if (fault.beside) check("beside", *fault.beside);
    faults.push_back(std::move(fault));
  }
  return faults;
}

}  // namespace keel::bench

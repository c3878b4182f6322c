#include "bench/fleet.h"

#include <random>
#include <set>
#include <thread>

#include "bank/payments.h"
#include "base/codec.h"
#include "config/files.h"
#include "protocol/limits.h"
#include "protocol/records/record.h"

namespace keel::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint16_t kServicePort = 8080;
constexpr Duration kCreatePatience = 30s;
constexpr Duration kLeastFillPatience = 60s;
constexpr uint64_t kSlowestFillMibPerSecond = 10;

Result<std::string> read_guest() {
  const fs::path bin = fs::read_symlink("/proc/self/exe").parent_path();
  return read_file(bin / "../guests/load", limits::kProgram);
}

Result<Json> create(ApiClient& api, const VmSpec& spec) {
  for (const Time deadline = steady_now() + kCreatePatience;; std::this_thread::sleep_for(100ms)) {
    Result<Json> vm = api.create_vm(spec);
    if (vm) return vm;
    const Errc code = vm.error().code;
    if ((code != Errc::unavailable && code != Errc::unknown) || steady_now() > deadline) {
      return fail(code, "cannot create {}: {}", spec.name, vm.error().message);
    }
  }
}

}  // namespace

Fleet name_fleet(const Site& site, const Workload& workload) {
  Fleet fleet{.run = fmt::format("{:08x}", std::random_device()())};
  const std::string prefix = site.local ? "" : fmt::format("bench-{}-", fleet.run);
  const bool plain = std::ranges::all_of(workload.classes, [&](const VmClass& vms) {
    return limits::valid_name(fmt::format("{}{}-{}", prefix, vms.name, vms.count));
  });
  for (VmIndex vm = 0; vm < workload.vms(); ++vm) {
    const VmClass& vms = workload.classes[workload.class_of(vm)];
    fleet.names.push_back(plain ? fmt::format("{}{}-{}", prefix, vms.name, vm - vms.first)
                                : fmt::format("{}vm-{}", prefix, vm));
  }
  fleet.streams.resize(workload.vms());
  fleet.routes.resize(workload.vms());
  return fleet;
}

Result<> create_vms(const Site& site, const Workload& workload, Fleet& fleet, const Cancelled& cancelled) {
  const Result<std::string> program = read_guest();
  if (!program) return fail(Errc::io, "cannot read the load guest: {}", program.error().message);
  return site.in_parallel(workload.vms(), [&](ApiClient& api, size_t vm) -> Result<> {
    if (cancelled()) return fail(Errc::io, "interrupted");
    const VmClass& vms = workload.classes[workload.class_of(vm)];
    VmSpec spec{fleet.names[vm], *program, vms.memory_mib, vms.disk_mib};
    if (vms.is_service()) spec.http_port = kServicePort;
    if (vms.pays_by_calls) spec.outlets = load::kPaymentsOutlet;
    if (vms.through_gateway) spec.key_room_mib = limits::kDefaultKeyRoom / MiB;
    spec.concurrency = vms.concurrency;
    const Result<Json> made = create(api, spec);
    if (!made) return pass_on(made);
    fleet.streams[vm] = stream_name(VmId{std::stoull(made->at("id").get<std::string>(), nullptr, 16)});
    const Names hosts =
        made->at("goal").is_object() ? made->at("goal").at("hosts").get<Names>() : site.hosts();
    fleet.routes[vm] = {fleet.names[vm], hosts.front(), hosts, vms.is_service()};
    if (vms.pays_by_calls) fleet.streams[vm] = bank::payments_stream(account_of(fleet.run, vm));
    if (!vms.through_gateway) return {};
    const std::string& hostname = fleet.routes[vm].hostname = fmt::format("vm-{}.{}.test", vm, fleet.run);
    return api.json("POST", vm_target(spec.name) + "/expose?hostname=" + hostname).map([](const Json&) {});
  });
}

Result<> set_up_guests(const Site& site, const Workload& workload, const Fleet& fleet, Generator& generator,
                       const Cancelled& cancelled) {
  const Rates rates(workload);
  uint64_t mib = 0;
  for (const VmClass& vms : workload.classes) mib += vms.count * (vms.memory_mib + vms.disk_mib);
  const Duration patience = kLeastFillPatience + 1s * (mib / kSlowestFillMibPerSecond);
  const Time deadline = steady_now() + patience;
  return site.in_parallel(workload.vms(), [&](ApiClient& api, size_t vm) -> Result<> {
    const auto given_up = [&] { return cancelled() || steady_now() > deadline; };
    const Result<load::Ready> ready =
        generator.ask<load::Ready>(vm, setup_for(workload, rates, vm, fleet.run), given_up);
    if (ready && ready->refusal.empty()) return {};
    if (ready) return fail(Errc::invalid, "{} cannot run its load: {}", workload.label(vm), ready->refusal);
    const Json state = api.get(vm_target(fleet.names[vm])).value_or(Json::object());
    return fail(Errc::io, "{} was not set up: {}. It is {}: {}", workload.label(vm), ready.error().message,
                state.value("state", "unknown"), state.value("reason", ""));
  });
}

Result<> all_protected(ApiClient& api, const Fleet& fleet) {
  const Result<Json> listed = api.get("/v1/vms");
  if (!listed) return pass_on(listed);
  std::set<std::string> waiting(fleet.names.begin(), fleet.names.end());
  for (const Json& vm : listed->at("vms")) {
    const std::string name = vm.at("name");
    if (waiting.erase(name) == 0 || (vm.at("state") == "running" && vm.at("protected") == true)) continue;
    return fail(Errc::unavailable, "{} is {}{}: {}", name, vm.value("state", ""),
                vm.at("protected") == true ? "" : " and not protected", vm.value("reason", ""));
  }
  if (!waiting.empty()) return fail(Errc::unavailable, "{} is not listed", *waiting.begin());
  return {};
}

void delete_vms(const Site& site, const Fleet& fleet) {
  const Result<> deleted = site.in_parallel(fleet.names.size(), [&](ApiClient& api, size_t vm) -> Result<> {
    const Result<Json> gone = api.json("DELETE", vm_target(fleet.names[vm]) + "?accept_loss=true");
    if (gone || gone.error().code == Errc::not_found) return {};
    return pass_on(gone);
  });
  if (!deleted)
    progress(fmt::format("VMs named bench-{}-* are left: {}", fleet.run, deleted.error().message));
}

}  // namespace keel::bench

#include "bench/ending.h"

#include <mutex>
#include <thread>

namespace keel::bench {
namespace {

constexpr Duration kPatience = 20s;
constexpr uint64_t kSlowestReadMibPerSecond = 20;
constexpr Duration kDigestTimeout = 300s;
constexpr Duration kPause = 100ms;

// The patience that all the VMs share: it lasts as long as some of them keep finishing.
class Patience {
 public:
  explicit Patience(Duration length) : length_(length), until_(steady_now() + length) {}
  void renew() { until_ = steady_now() + length_; }
  bool over() const { return steady_now() > until_.load(); }

 private:
  Duration length_;
  std::atomic<Time> until_;
};

// The replicas are at rest if each has applied the same, last checkpoint.
std::vector<ReplicaEnd> read_replicas(ApiClient& api, const std::string& name) {
  const Result<Json> vm = api.get(vm_target(name));
  if (!vm) return {};
  std::vector<ReplicaEnd> replicas;
  for (const Json& listed : vm->at("replicas")) {
    if (listed.at("member") != true) continue;
    ReplicaEnd& replica = replicas.emplace_back(ReplicaEnd{listed.at("host")});
    const Result<Json> state =
        api.call_host(HostId{replica.host}, "/replicas/" + url_escape(name), {.timeout = kDigestTimeout})
            .and_then([](const HttpResponse& response) { return parse_json(response.body); });
    if (!state) continue;
    replica.stable = state->at("stable") == true && state->at("applied") == vm->at("checkpoint");
    replica.digests = to_text(state->at("digests"));
  }
  return replicas;
}

std::map<std::string, Names> find_runners(const Site& site) {
  std::map<std::string, Names> runners;
  std::mutex mutex;
  const Names hosts = site.hosts();
  std::ignore = site.in_parallel(hosts.size(), [&](ApiClient& api, size_t index) -> Result<> {
    const Result<Json> report = api.get_from(HostId{hosts[index]}, "/report");
    if (!report) return {};
    const std::lock_guard lock(mutex);
    for (const Json& vm : report->at("vms")) {
      if (vm.at("state") == "running") runners[vm.at("name")].push_back(hosts[index]);
    }
    return {};
  });
  return runners;
}

}  // namespace

void audit_guests(const Site& site, const Workload& workload, Generator& generator, History& history,
                  const Cancelled& cancelled) {
  uint64_t largest_mib = 0;
  for (const VmClass& vms : workload.classes)
    largest_mib = std::max(largest_mib, vms.memory_mib + vms.disk_mib);
  Patience patience(kPatience + 1s * (largest_mib / kSlowestReadMibPerSecond));
  std::ignore = site.in_parallel(workload.vms(), [&](ApiClient&, size_t vm) -> Result<> {
    const Time least = steady_now() + 1s;
    const auto given_up = [&] { return cancelled() || (patience.over() && steady_now() > least); };
    for (uint64_t answered = generator.tally().answered; !generator.at_rest(vm);
         std::this_thread::sleep_for(kPause)) {
      if (const uint64_t now = generator.tally().answered; std::exchange(answered, now) != now)
        patience.renew();
      if (given_up()) return {};
    }
    const Result<load::Audited> audit = generator.ask<load::Audited>(vm, load::Audit{}, given_up);
    if (!audit) return {};
    std::vector<uint64_t>& numbers = history.vms[vm].numbers;
    while (audit->folded + numbers.size() < audit->numbers) {
      patience.renew();
      const auto more = generator.ask<std::vector<uint64_t>>(
          vm, load::ReadNumbers{audit->folded + numbers.size()}, given_up);
      if (!more || more->empty()) return {};
      numbers.insert(numbers.end(), more->begin(), more->end());
    }
    patience.renew();
    history.vms[vm].audit = *audit;
    return {};
  });
}

// The controller may be moving a VM just now, so what is not yet at rest is asked again.
void inspect_replicas(const Site& site, const Fleet& fleet, History& history, const Cancelled& cancelled) {
  Patience patience(kPatience);
  std::ignore = site.in_parallel(fleet.names.size(), [&](ApiClient& api, size_t vm) -> Result<> {
    if (cancelled()) return {};
    std::vector<ReplicaEnd>& replicas = history.vms[vm].replicas;
    for (;; std::this_thread::sleep_for(kPause)) {
      replicas = read_replicas(api, fleet.names[vm]);
      if (replicas.size() == 3 && std::ranges::all_of(replicas, &ReplicaEnd::stable)) break;
      if (cancelled() || patience.over()) return {};
    }
    patience.renew();
    return {};
  });

  // Hosts answer at different moments, so a VM that changes hosts meanwhile can seem to run on two. That
  // counts only if the round before found the same.
  std::map<std::string, Names> before;
  for (const Time deadline = steady_now() + kPatience / 4;; std::this_thread::sleep_for(kPause)) {
    std::map<std::string, Names> runners = find_runners(site);
    bool all = true;
    for (VmIndex vm = 0; vm < fleet.names.size(); ++vm) {
      Names& found = runners[fleet.names[vm]];
      std::ranges::sort(found);
      Names& running_on = history.vms[vm].running_on;
      if (running_on.size() != 1)
        running_on = found.size() == 1 || found == before[fleet.names[vm]] ? found : Names();
      all = all && running_on.size() == 1;
    }
    if (all || cancelled() || steady_now() > deadline) return;
    before = std::move(runners);
  }
}

}  // namespace keel::bench

#include "bench/site.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "net/timer.h"

namespace keel::bench {
namespace {

constexpr size_t kLeastWorkers = 16;
constexpr size_t kHostsForEachClient = 8;
constexpr Duration kRegistration = 60s;

Result<Site> connect(Profile profile, const std::string& bank_address) {
  Result<Tls> tls = Tls::load(profile.tls);
  if (!tls) return pass_on(tls);
  auto bank = bank::Client::create({bank_address, profile.tls.ca, profile.tls.certificate, profile.tls.key});
  if (!bank) return pass_on(bank);
  if (const auto pinged = (*bank)->ping(); !pinged) {
    return fail(Errc::unavailable, "the bank at {} does not answer: {}", bank_address,
                pinged.error().message);
  }
  return Site{.profile = std::move(profile), .tls = std::move(*tls), .bank = std::move(*bank)};
}

// Returns how many of them are ready.
Result<size_t> learn_hosts(Site& site) {
  const Result<Json> listed = site.api().get("/v1/hosts");
  if (!listed) return pass_on(listed);
  size_t ready = 0;
  for (const Json& host : listed->at("hosts")) {
    const Result<Address> address = parse_address(host.value("api_address", ""));
    if (!address) continue;
    site.profile.hosts.try_emplace(HostId{host.at("name")}, *address);
    const Json named = host.value("site", Json());
    const std::string& in = site.sites[host.at("name")] = named.is_null() ? "" : named.get<std::string>();
    site.racks[host.at("name")] = in + "/" + host.at("rack").get<std::string>();
    if (host.at("up") == true && host.value("trouble", "").empty()) ++ready;
  }
  return ready;
}

}  // namespace

Result<Site> Site::start(const Workload& workload, cluster::LocalOptions where) {
  where.hosts = workload.hosts;
  where.racks = workload.racks;
  where.poll_us = workload.poll_us;
  where.payments_outlet = std::ranges::any_of(workload.classes, &VmClass::pays_by_calls);
  where.payments_http2 = workload.calls_use_http2;
  where.backups = workload.backups;
  where.sites = workload.sites;
  where.site_delay_ms = workload.site_delay_ms;
  auto local = cluster::LocalCluster::start(where);
  if (!local) return pass_on(local);
  const cluster::Server& bank = *(*local)->find(kBank);
  Result<Site> site = load_profile((*local)->profile()).and_then([&](Profile profile) {
    return connect(std::move(profile), to_string(Address{bank.address, bank.port}));
  });
  if (!site) return site;
  site->local = std::move(*local);
  for (const cluster::Server& server : site->local->servers()) {
    if (server.kind == cluster::ServerKind::lease_member) site->lease_members.push_back(server.name);
  }
  for (const Time deadline = steady_now() + kRegistration;; std::this_thread::sleep_for(50ms)) {
    const Result<size_t> ready = learn_hosts(*site);
    if (ready && *ready == workload.hosts) return site;
    if (steady_now() < deadline) continue;
    if (!ready) return pass_on(ready);
    return fail(Errc::unavailable, "only {} of {} hosts became ready", *ready, workload.hosts);
  }
}

Result<Site> Site::join(const std::filesystem::path& profile, const std::string& bank_address) {
  Result<Site> site = load_profile(profile).and_then(
      [&](Profile loaded) { return connect(std::move(loaded), bank_address); });
  if (!site) return site;
  if (const Result<size_t> ready = learn_hosts(*site); !ready) return pass_on(ready);
  if (site->racks.empty()) return fail(Errc::unavailable, "the cluster lists no host");
  std::erase_if(site->profile.hosts,
                [&](const auto& host) { return !site->racks.contains(host.first.value); });
  site->lease_members = {std::string(kLeaseStore)};
  return site;
}

Names Site::hosts() const {
  Names names;
  for (const auto& [host, rack] : racks) names.push_back(host);
  return names;
}

ApiClient Site::api(size_t turn) const {
  // A client starts with its profile's first host, so each turn has a few of its own.
  Profile few{.tls = profile.tls};
  const size_t count = profile.hosts.size();
  for (size_t i = 0; i < kHostsForEachClient; ++i) {
    few.hosts.insert(
        *std::next(profile.hosts.begin(), std::ptrdiff_t((turn * kHostsForEachClient + i) % count)));
  }
  return {few, tls};
}

Result<> Site::in_parallel(size_t count, const std::function<Result<>(ApiClient&, size_t)>& work) const {
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  Result<> outcome;
  std::vector<std::jthread> workers;
  // Separate machines can all work at once.
  const size_t most = local ? kLeastWorkers : std::max(kLeastWorkers, racks.size() / 2);
  for (size_t turn = 0; turn < std::min(most, count); ++turn) {
    workers.emplace_back([&, turn] {
      Result<> done = catch_failures([&] {
        ApiClient client = api(turn);
        Result<> last;
        for (size_t index = 0; last && (index = next++) < count;) last = work(client, index);
        return last;
      });
      if (done) return;
      next = count;
      const std::lock_guard lock(mutex);
      if (outcome) outcome = std::move(done);
    });
  }
  workers.clear();
  return outcome;
}

void progress(std::string_view line) { std::fputs(fmt::format("{}\n", line).c_str(), stderr); }

}  // namespace keel::bench

// Health, metrics and events.
#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <random>

#include "client/client.h"
#include "host/api/deadline.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "host/api/vm_view.h"
#include "host/backups.h"
#include "host/https_services.h"
#include "host/packet_edge.h"
#include "host/vm_metrics.h"

namespace keel::host {
namespace {

// Soonest first, and each subject once. For an outlet with its own trust, both ends' certificates count.
std::vector<Expiry> other_certificates(const Services& services) {
  std::vector<Expiry> all = services.tls.peers().list();
  for (const auto& [name, tls] : services.outlet_trust) {
    std::ranges::copy(tls.peers().list(), std::back_inserter(all));
    if (services.config.outlets.at(name).certificate) all.push_back(tls.expiry());
  }
  for (const auto& [name, service] : services.https.all()) {
    std::ranges::copy(service->tls.peers().list(), std::back_inserter(all));
    if (service->config.certificate) all.push_back(service->tls.expiry());
  }
  std::ranges::sort(all);
  std::set<std::string> seen;
  std::erase_if(all, [&](const Expiry& expiry) { return !seen.insert(expiry.subject).second; });
  return all;
}

constexpr uint64_t kMaxEventWaitMs = 30'000;
constexpr Duration kStoreWait = 500ms;
constexpr size_t kHostsToAsk = 6;
constexpr Duration kContactWait = 500ms;
constexpr Duration kContactIsFresh = 1s;
constexpr Duration kCutOff = 3500ms;
constexpr Duration kEventGathering = 30ms;  // Events come in groups, which then share an answer.

Result<> readiness(const Services& services, const HostReport& report) {
  if (!report.trouble.empty()) return fail(Errc::unavailable, "{}", report.trouble);
  if (report.leaving) return fail(Errc::unavailable, "shutting down");
  if (!services.control.registered()) return fail(Errc::unavailable, "not yet registered in the lease store");
  return {};
}

void health(const Services& services, const Exchange& exchange) {
  exchange.reply({{"host", services.config.name.value},
                  {"boot", to_hex(services.boot.value)},
                  {"time_ns", wall_clock_ns()}});
}

// Routers send VMs' packets to a ready host, which must pass them on to the others. VMs run on without the
// lease store, or without many of the hosts, so neither loss alone makes every host unready.
void check_contact(const Services& services, const Exchange& exchange, const std::shared_ptr<Time>& contact) {
  std::vector<HostId> others = services.addresses.hosts();
  std::erase(others, services.config.name);
  if (others.empty() || steady_now() - *contact < kContactIsFresh) return health(services, exchange);
  std::ranges::shuffle(others, std::minstd_rand(std::random_device()()));
  others.resize(std::min(others.size(), kHostsToAsk));
  const auto judge = [&services, exchange, contact,
                      asked = others.size()](const std::map<HostId, HostReport>& answers) {
    if (2 * answers.size() >= asked || (!answers.empty() && !services.node.report().lacks_lease_store))
      *contact = steady_now();
    if (steady_now() - *contact < kCutOff) return health(services, exchange);
    exchange.refuse(fail(Errc::unavailable, "cut off from the other hosts, so it can pass no packets"));
  };
  services.node.survey(others, "-", kContactWait,
                       judge);  // No VM can have this name, so the answers are small.
}

void ready(const Services& services, const Exchange& exchange, const std::shared_ptr<Time>& contact) {
  if (const Result<> verdict = readiness(services, services.node.report()); !verdict)
    return exchange.refuse(verdict.error());
  // The metric leaves these out, since such a host still runs its VMs.
  if (const std::string trouble = services.edge.status().tun_trouble; !trouble.empty())
    return exchange.refuse(fail(Errc::unavailable, "{}", trouble));
  services.config.tun_device.empty() ? health(services, exchange)
                                     : check_contact(services, exchange, contact);
}

void serve_metrics(const Services& services, const Exchange& exchange, bool lease_store_ok,
                   const std::vector<EtcdMember>& members) {
  const size_t down =
      std::ranges::count_if(members, [](const EtcdMember& one) { return !one.problem.empty(); });
  Readings readings{.report = services.node.report(),
                    .lease_store_ok = lease_store_ok,
                    .lease_store_alarmed = std::ranges::any_of(members, &EtcdMember::alarmed),
                    .lease_members_down = down,
                    .lease_store_needs_rebuild = services.node.lease_store_is_old(),
                    .unexplained_vms = services.control.unexplained_vms(),
                    .vms_with_hosts_down = services.control.vms_with_hosts_down(),
                    .network = services.peers.counters(),
                    .edge = services.edge.status(),
                    .leases = services.leases.requests(),
                    .pulse = services.pulse.summary(steady_now()),
                    .store = services.store.stats(),
                    .certificate = services.tls.expiry(),
                    .peer_certificates = other_certificates(services)};
  if (services.gateway_tls)
    readings.certificate = std::min(readings.certificate, services.gateway_tls->expiry());
  for (VmStatus& vm : readings.report.vms) {
    const VmRecord* record = services.node.known_record(vm.name);
    if (record == nullptr) continue;
    readings.replicas_out += std::ranges::count(record->members, true, &Member::out);
    if (!shared_rack(*record, services.addresses.records()).empty()) vm.fully_protected = false;
  }
  if (services.backups != nullptr) readings.backup_bytes = services.backups->sent_bytes();
  readings.ready = readiness(services, readings.report).has_value();
  const auto host = std::make_shared<const Readings>(std::move(readings));
  read_vms(services, host->report.vms, [&services, exchange, host](std::vector<VmReading> vms) {
    services.on_worker([&services, exchange, host, vms = std::move(vms)] {
      exchange.respond({.body = services.metrics.render(*host) + render_vms(vms),
                        .content_type = "text/plain; version=0.0.4"});
    });
  });
}

void metrics(const Services& services, const Exchange& exchange) {
  const auto read = [&services, exchange](const Result<>& usable) {
    // A store that is out of space still answers reads. Asking each member also shows its certificate.
    services.leases.members(
        [&services, exchange, ok = usable.has_value()](const std::vector<EtcdMember>& members) {
          serve_metrics(services, exchange, ok, members);
        });
  };
  services.node.check_lease_store(with_deadline<void>(services.core, kStoreWait, kStoreIsLate, read));
}

// On the thread for files.
void read_events(const Services& services, const Exchange& exchange, const std::string& cursor, Time until) {
  const auto timer = std::make_shared<boost::asio::steady_timer>(services.files, until);
  const auto wake = std::make_shared<const std::function<void()>>(
      [timer, files = services.files] { run_soon(files, [timer] { timer->cancel(); }); });
  services.events.after_next_write(wake);  // Before reading, so that no write falls in between.
  Result<EventPage> page = services.events.read(cursor);
  if (!page) return exchange.refuse(page.error());
  if (!page->lines.empty() || steady_now() >= until) {
    return exchange.respond({.body = std::move(page->lines),
                             .content_type = "application/x-ndjson",
                             .headers = {{kCursorHeader, page->cursor}}});
  }
  timer->async_wait([&services, exchange, next = page->cursor, until, wake](const auto& woken) {
    run_after(services.files, woken ? kEventGathering : Duration{},
              [&services, exchange, next, until] { read_events(services, exchange, next, until); });
  });
}

void events(const Services& services, const Exchange& exchange) {
  const Result<uint64_t> wait_ms = exchange.number("wait_ms", 0);
  if (!wait_ms) return exchange.refuse(wait_ms.error());
  if (*wait_ms > kMaxEventWaitMs) {
    return exchange.refuse(fail(Errc::too_large, "wait_ms may be at most {}", kMaxEventWaitMs));
  }
  const Time until = steady_now() + std::chrono::milliseconds(*wait_ms);
  run_soon(services.files, [&services, exchange, until] {
    read_events(services, exchange, exchange.parameter("after").value_or(""), until);
  });
}

}  // namespace

void add_monitoring_routes(Router& router, const Services& services) {
  router.add({"GET", "/healthz", on_core(services, health), {}, Access::anyone});
  const auto check = [&services, contact = std::make_shared<Time>(kLongAgo)](const Exchange& exchange) {
    begin_on_core(services, exchange, [&services, exchange, contact] { ready(services, exchange, contact); });
  };
  router.add({"GET", "/readyz", check, {}, Access::anyone});
  router.add({"GET", "/metrics", on_core(services, metrics), {}, Access::viewers});
  router.add({"GET", "/v1/hosts/{host}/metrics", on_named_host(services, metrics), {}, Access::viewers});
  router.add({.method = "GET",
              .pattern = "/v1/hosts/{host}/events",
              .handler = on_named_host(services, events),
              .parameters = {"after", "wait_ms"},
              .access = Access::viewers,
              .awaited = false});
}

}  // namespace keel::host

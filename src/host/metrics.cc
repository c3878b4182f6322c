#include "host/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <numeric>

#include <algorithm>
#include <ranges>

#include "client/errors.h"
#include "host/api/views.h"
#include "host/api/vm_view.h"
#include "host/process_usage.h"
#include "protocol/node/lives.h"
#include "protocol/program/declarations.h"

namespace keel::host {
namespace {

using prometheus::Counter;
using prometheus::Family;
using prometheus::Gauge;
using prometheus::Histogram;
using prometheus::Registry;

Family<Counter>& counters(Registry& registry, const char* name, const char* help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
}

Family<Gauge>& gauges(Registry& registry, const char* name, const char* help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry);
}

Histogram& latency(Registry& registry, const char* name, const char* help) {
  const Histogram::BucketBoundaries seconds{0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 3};
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add({}, seconds);
}

template <class Metric, class Number>
void put(Family<Metric>& family, const prometheus::Labels& labels, Number value) {
  family.Add(labels).Increment(static_cast<double>(value));
}

void add_costs(Registry& out, const Readings& readings) {
  const ProcessUsage usage = measure_process_usage();
  auto& cpu = counters(out, "keel_cpu_seconds_total", "CPU time.");
  put(cpu, {{"of", "daemon"}}, usage.daemon_cpu_s);
  put(cpu, {{"of", "guests"}}, usage.guests_cpu_s);
  auto& memory = gauges(out, "keel_memory_bytes", "Resident memory that is not page cache.");
  put(memory, {{"of", "daemon"}}, usage.daemon_memory);
  put(memory, {{"of", "guests"}}, usage.guests_memory);
  auto& disk = counters(out, "keel_disk_bytes_total", "Bytes that the daemon moved to or from storage.");
  put(disk, {{"direction", "written"}}, usage.disk_written);
  put(disk, {{"direction", "read"}}, usage.disk_read);
  auto& network = counters(out, "keel_network_bytes_total", "Traffic with other hosts.");
  put(network, {{"direction", "sent"}}, readings.network.sent_bytes);
  put(network, {{"direction", "received"}}, readings.network.received_bytes);
  auto& leases = counters(out, "keel_lease_requests_total", "Requests to the lease store.");
  put(leases, {{"about", "vm"}}, readings.leases.vm);
  put(leases, {{"about", "other"}}, readings.leases.other);
  put(counters(out, "keel_log_syncs_total", "Syncs of the replicas' log."), {}, readings.store.syncs);
  put(gauges(out, "keel_peer_connections", "Connections with other hosts."), {},
      readings.network.connections);
}

void add_edge(Registry& out, const PacketEdge::Status& edge) {
  auto& bytes =
      counters(out, "keel_packet_bytes_total", "Guests' packets that have entered or left at this host.");
  put(bytes, {{"direction", "in"}}, edge.inbound_bytes);
  put(bytes, {{"direction", "out"}}, edge.outbound_bytes);
  put(counters(out, "keel_packet_unwritten_bytes_total",
               "Guests' packets that no TUN device has taken here."),
      {}, edge.unwritten_bytes);
  put(gauges(out, "keel_tunnels", "Tunnels that end at this host."), {}, edge.tunnels);
  put(gauges(out, "keel_tun_device_failing", "1 if this host cannot use its TUN device."), {},
      edge.tun_trouble.empty() ? 0 : 1);
}

// A drill, and a job that has done its work, need no operator in whatever state they are.
std::string_view state_label(const VmStatus& vm) {
  if (vm.drill) return "drill";
  const bool is_job = vm.program && !vm.program->run.empty();
  return is_job && vm.state == VmState::exited && vm.exit == GuestExit{}
             ? "finished"
             : std::string_view(to_string(vm.state));
}

void add_condition(Registry& out, const Readings& readings) {
  HostReport report = readings.report;
  auto& vms = gauges(out, "keel_vms", "VMs that this host holds.");
  for (const VmState state : kVmStates) vms.Add({{"state", std::string(to_string(state))}});
  for (const char* state : {"drill", "finished"}) vms.Add({{"state", state}});
  for (const VmStatus& vm : report.vms) put(vms, {{"state", std::string(state_label(vm))}}, 1);
  std::erase_if(report.vms, std::mem_fn(&VmStatus::drill));
  put(gauges(out, "keel_vms_unprotected", "VMs held here that lack three current replicas."), {},
      std::ranges::count(report.vms, false, &VmStatus::fully_protected));
  put(gauges(out, "keel_vms_output_waiting", "VMs whose swaps the external service does not take."), {},
      std::ranges::count_if(report.vms, output_waits));
  put(gauges(out, "keel_vms_failing", "HTTP services held here whose latest replies are mostly errors."), {},
      std::ranges::count_if(report.vms, [](const VmStatus& vm) { return vm.usage.latest.failing(); }));
  put(gauges(out, "keel_vms_owed", "VMs held here with owed swaps that wait for an operator."), {},
      std::ranges::count_if(report.vms, has_debts_to_settle));
  put(gauges(out, "keel_vms_keys_full", "VMs held here whose room for idempotency keys refuses requests."),
      {}, std::ranges::count(report.vms, true, &VmStatus::keys_full));
  auto& doubts = gauges(out, "keel_calls_in_doubt", "Calls of the VMs held here that wait for an operator.");
  put(doubts, {},
      std::transform_reduce(report.vms.begin(), report.vms.end(), uint64_t{0}, std::plus(),
                            std::mem_fn(&VmStatus::calls_in_doubt)));
  Duration oldest{};
  for (const VmStatus& vm : report.vms) oldest = std::max(oldest, vm.oldest_call.value_or(Duration{}));
  put(gauges(out, "keel_oldest_call_seconds",
             "The age of the oldest payment that is open at an outlet for calls."),
      {}, to_ms(oldest) / 1000);
  put(gauges(out, "keel_vms_held_for_calls",
             "VMs that wait for `keel vm accept --calls` after a forced recovery."),
      {}, std::ranges::count(report.vms, true, &VmStatus::held_for_calls));
  put(gauges(out, "keel_replicas", "Replicas on this host."), {}, report.replicas.size());
  put(gauges(out, "keel_replicas_waiting", "Replicas whose VM has a silent holder and no successor yet."), {},
      std::ranges::count_if(report.replicas, [](const ReplicaStatus& r) { return !r.waiting.empty(); }));
  put(gauges(out, "keel_replicas_suspect", "Replicas that may be old copies, as this host has restarted."),
      {}, std::ranges::count(report.replicas, true, &ReplicaStatus::suspect));
  put(gauges(out, "keel_replicas_awaiting_hosts",
             "Replicas whose VM waits for a host to return or be declared lost."),
      {}, std::ranges::count_if(report.replicas, [](const ReplicaStatus& r) { return !r.awaited.empty(); }));
  put(gauges(out, "keel_replicas_out", "Replicas that the VMs held here have marked out."), {},
      readings.replicas_out);
  put(gauges(out, "keel_vms_unexplained", "On the controller: VMs with replicas that no record explains."),
      {}, readings.unexplained_vms);
  put(gauges(out, "keel_vms_hosts_down", "On the controller: VMs none of whose hosts answers."), {},
      readings.vms_with_hosts_down);
  put(gauges(out, "keel_lease_store_needs_rebuild", "1 if the lease store has gone back or was emptied."), {},
      readings.lease_store_needs_rebuild);
  put(gauges(out, "keel_ready", "1 while the host votes and is not leaving."), {}, readings.ready);
  put(gauges(out, "keel_lease_store_ok", "1 if the lease store answers."), {}, readings.lease_store_ok);
  put(gauges(out, "keel_lease_store_alarm", "1 if etcd has raised an alarm."), {},
      readings.lease_store_alarmed);
  put(gauges(out, "keel_lease_store_members_down", "Members of etcd that are silent or have a fault."), {},
      readings.lease_members_down);
  put(gauges(out, "keel_lease_seconds", "The longest lease that this host asks of another."), {},
      to_ms(readings.pulse.longest) / 1000);
  put(gauges(out, "keel_peers_without_beats", "Hosts that answer over TCP but not over UDP."), {},
      readings.pulse.without_beats);
  put(gauges(out, "keel_disk_free_bytes", "Room left for replicas."), {}, report.free_disk_bytes);
}

void add_backups(Registry& out, const Readings& readings) {
  Duration longest{};
  Duration longest_without_base{};
  for (const VmStatus& vm : readings.report.vms) {
    if (!vm.backup) continue;
    Duration& lag = vm.backup->head.number != 0 ? longest : longest_without_base;
    lag = std::max(lag, vm.backup->lag);
  }
  put(gauges(out, "keel_backup_configured", "1 if this host has a table [backup]."), {},
      readings.backup_bytes.has_value());
  put(gauges(out, "keel_backup_lag_seconds", "How far the store is behind the VMs held here, at worst."), {},
      to_ms(longest) / 1000);
  put(gauges(out, "keel_backup_first_wait_seconds",
             "The longest that a VM held here has had no backup at all."),
      {}, to_ms(longest_without_base) / 1000);
  put(counters(out, "keel_backup_bytes_total", "Sizes of the objects that this host has stored."), {},
      readings.backup_bytes.value_or(0));
}

void add_certificates(Registry& out, const Readings& readings) {
  constexpr size_t kMostSeries = 100;
  const auto timestamp = [](const Expiry& expiry) {
    return std::chrono::system_clock::to_time_t(expiry.time);
  };
  put(gauges(out, "keel_certificate_expiry_timestamp_seconds",
             "When this host's certificate or its authority expires."),
      {}, timestamp(readings.certificate));
  auto& peers = gauges(out, "keel_peer_certificate_expiry_timestamp_seconds",
                       "The same for the servers and clients that this host has met.");
  for (const Expiry& peer : readings.peer_certificates | std::views::take(kMostSeries))
    put(peers, {{"subject", peer.subject}}, timestamp(peer));
}

constexpr std::array kDamage{EventKind::replica_damaged, EventKind::disk_failed, EventKind::disk_renewed};

double seconds(Duration duration) { return to_ms(duration) / 1000; }

}  // namespace

struct Metrics::Parts {
  Registry registry;
  Family<Counter>& events = counters(registry, "keel_events_total", "Events.");
  Family<Gauge>& damage = gauges(registry, "keel_damage_timestamp_seconds",
                                 "When the disk last failed, or lost or damaged data.");
  Counter& failovers =
      counters(registry, "keel_failovers_total", "VMs claimed from a silent holder.").Add({});
  Counter& checkpoint_bytes =
      counters(registry, "keel_checkpoint_bytes_total", "Sizes of committed checkpoints.").Add({});
  Family<Counter>& inbox_errors = counters(registry, "keel_inbox_errors_total", "Failed inbox requests.");
  Family<Counter>& service_errors =
      counters(registry, "keel_service_errors_total", "HTTP services' replies with a status of 500 or more.");
  Counter& errors_by_programs = service_errors.Add({{"by", "program"}});
  Counter& errors_by_keel = service_errors.Add({{"by", "keel"}});
  Histogram& commit = latency(registry, "keel_commit_seconds", "From cutting a checkpoint to its commit.");
  Histogram& inbox = latency(registry, "keel_inbox_seconds", "From an inbox request to its reply.");
  Counter& waits = counters(registry, "keel_waits_total", "Requests whose first swap was committed.").Add({});
  Family<Counter>& waited = counters(registry, "keel_wait_seconds_total", "Their time until then, by stage.");
  Gauge& consoles_unwritten =
      gauges(registry, "keel_consoles_unwritten", "VMs whose console file cannot be written.").Add({});
  Counter& console_skipped = counters(registry, "keel_console_skipped_bytes_total",
                                      "Console text that was gone before it reached a file.")
                                 .Add({});
  std::array<Counter*, kWaitStages.size()> stages{};
};

// Every kind starts at zero, or Prometheus would see no increase in the first event.
Metrics::Metrics() : parts_(std::make_unique<Parts>()) {
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<EventKind>>([this](auto kind) {
    parts_->events.Add({{"kind", kind.name}});
  });
  for (const EventKind kind : kDamage) parts_->damage.Add({{"kind", std::string(to_string(kind))}});
  for (size_t stage = 0; stage < kWaitStages.size(); ++stage)
    parts_->stages[stage] = &parts_->waited.Add({{"stage", std::string(kWaitStages[stage])}});
}

Metrics::~Metrics() = default;

void Metrics::count(const Event& event) {
  put(parts_->events, {{"kind", std::string(to_string(event.kind))}}, 1);
  if (event.kind == EventKind::claimed && event.detail == "failover") parts_->failovers.Increment();
  // Damage is often found as the daemon starts. A count would then show no increase over its last life's.
  if (std::ranges::count(kDamage, event.kind) > 0 && event.detail != kHostIsNew)
    parts_->damage.Add({{"kind", std::string(to_string(event.kind))}}).SetToCurrentTime();
}

void Metrics::committed(size_t bytes, Duration took) {
  parts_->checkpoint_bytes.Increment(static_cast<double>(bytes));
  parts_->commit.Observe(seconds(took));
}

void Metrics::waited(const WaitStages& stages) {
  parts_->waits.Increment();
  for (size_t stage = 0; stage < stages.size(); ++stage)
    parts_->stages[stage]->Increment(seconds(stages[stage]));
}

void Metrics::inbox_answered(Duration took) { parts_->inbox.Observe(seconds(took)); }

void Metrics::inbox_failed(Errc code) {
  put(parts_->inbox_errors, {{"code", std::string(error_code(code))}}, 1);
}

void Metrics::service_failed(ServiceError error) {
  (error == ServiceError::by_keel ? parts_->errors_by_keel : parts_->errors_by_programs).Increment();
}

void Metrics::consoles_unwritten(size_t vms) { parts_->consoles_unwritten.Set(static_cast<double>(vms)); }

void Metrics::console_skipped(uint64_t bytes) {
  parts_->console_skipped.Increment(static_cast<double>(bytes));
}

std::string Metrics::render(const Readings& readings) const {
  Registry now;
  add_costs(now, readings);
  add_edge(now, readings.edge);
  add_condition(now, readings);
  add_backups(now, readings);
  add_certificates(now, readings);
  const prometheus::TextSerializer text;
  return text.Serialize(parts_->registry.Collect()) + text.Serialize(now.Collect());
}

}  // namespace keel::host

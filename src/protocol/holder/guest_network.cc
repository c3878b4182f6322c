#include "protocol/holder/guest_network.h"

#include "protocol/lineage/lineage.h"
#include "protocol/network/tcp_hold.h"
#include "protocol/program/http_guest.h"

namespace keel {

GuestNetwork::GuestNetwork(Tenure& tenure, OutputCommit& output, Guest& guest)
    : tenure_(tenure), output_(output), guest_(guest) {
  read_journal();
}

void GuestNetwork::read_journal() {
  refresh_basis();
  const network::Device::Holder holder{tenure_.meta().vm, tenure_.generation(), tenure_.context.self()};
  device_.emplace(tenure_.journal, holder, filter(), hooks());
}

network::Device::Hooks GuestNetwork::hooks() {
  Context& context = tenure_.context;
  const auto is_up = [&context](const HostId& host) {
    const auto peer = context.peers.find(host);
    return host == context.self() || (peer != context.peers.end() && !peer->second.silent(context.now()));
  };
  const auto look_up = [this](const std::string& name, Callback<std::vector<network::Ipv4>> done) {
    tenure_.context.ports.resolver.look_up(name, tenure_.bulkhead.guard(std::move(done)));
  };
  return {.now = [&context] { return context.now(); },
          .deliver = [this](const Bytes& batch) { guest_.run()->machine().deliver_packets(batch); },
          .send = [&context](const HostId& edge,
                             network::Outbound outbound) { context.send(edge, std::move(outbound)); },
          .announce = [&context](const network::Announcement& news) { context.announce(news); },
          .after_commit = [this](OutputCommit::Action action) { output_.after_commit(std::move(action)); },
          .is_leased = [this] { return tenure_.leased(); },
          .is_up = is_up,
          .look_up = look_up,
          .hosts = [&context] { return context.ports.network.hosts(); },
          .life_of = [&context](const HostId& host) { return context.peers[host].life; }};
}

// Nothing of a drill's reaches the world, and a VM that is being imported has no state yet.
const network::Rules& GuestNetwork::wanted_rules() const {
  static const network::Rules kNone;
  const network::Rules& rules = tenure_.rules();
  const DeviceState& state = tenure_.state();
  if (rules.empty() || state.import.open || lineage::is_drill(state) || tcp_hold::in(state)) return kNone;
  return tenure_.replaced_by().empty() ? rules : kNone;
}

bool GuestNetwork::refresh_basis() {
  const network::Rules& rules = wanted_rules();
  if (rules.empty() && basis_.rules.empty()) return false;
  const std::optional<Program>& program = tenure_.state().program;
  const uint16_t http_port = program ? http_guest::port_in(program->environment) : 0;
  const network::ClusterAddresses& cluster = tenure_.context.ports.resolver.cluster_addresses();
  if (rules == basis_.rules && http_port == basis_.http_port && cluster == basis_.cluster) return false;
  basis_ = {rules, http_port, cluster};
  return true;
}

void GuestNetwork::follow_rules() {
  if (refresh_basis()) device_->set_filter(filter());
}

bool GuestNetwork::take(Epoch& epoch, Secrets& /*secrets*/) {
  return !epoch.packets.empty() && device_->take(epoch.packets);
}

void GuestNetwork::tick(bool /*guest_runs*/) {
  follow_rules();
  device_->tick();
  // Of rules that are withheld it announces none, so that an edge can tell a tunnel why it is refused.
  if (basis_.rules.empty() && !tenure_.rules().empty()) device_->announce_if_due();
}

// The guest of a VM that is stopped or held runs only to end, and is given no more work.
void GuestNetwork::guest_started() {
  follow_rules();
  if (tenure_.is_let_run()) device_->guest_started();
}

void GuestNetwork::add_pending(std::vector<PendingOutput>& all) const {
  if (device_->open_connections() == 0) return;
  all.push_back({.open_connections = device_->open_connections()});
}

std::string GuestNetwork::trouble() const {
  if (const VmRecord& record = tenure_.record();
      !record.goal.network.empty() && tcp_hold::in(tenure_.state())) {
    return fmt::format(
        "it has no connections until `keel vm accept {} --calls`, since it was imported or recovered, and "
        "could "
        "repeat what it had sent",
        record.name);
  }
  if (basis_.rules.empty() || !guest_.last_vitals().lacks_tcp) return device_->trouble();
  return "its kernel was loaded without TCP, so it has no connections until it is restarted";
}

void GuestNetwork::describe(VmStatus& status) const { status.open_connections = device_->open_connections(); }

bool asks_peer_for_anything(const Bytes& batch) {
  for (std::string_view rest = batch.view(); const auto record = network::take_record(rest);) {
    if (const auto segment = network::read_departure(*record); segment && segment->length() > 0) return true;
  }
  return false;
}

}  // namespace keel

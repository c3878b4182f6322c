#include "cluster/local_cluster.h"

#include <ranges>
#include <set>
#include <thread>

#include "cluster/local_state.h"
#include "etcd/etcd_lease_store.h"
#include "net/http_client.h"
#include "setup/init.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 120s;
constexpr Duration kStartPoll = 10ms;
constexpr size_t kLogTail = 2000;

// New etcd members that start together call each other before any answers, and lose a second on each call.
void let_member_open(const Server& member) {
  for (Time limit = Time::clock::now() + 1s; Time::clock::now() < limit;
       std::this_thread::sleep_for(kStartPoll)) {
    if (read_text(member.log).find("serving peer traffic") != std::string::npos) return;
  }
}

}  // namespace

Result<> LocalCluster::State::check_names(const Names& names) const {
  for (const std::string& name : names) {
    if (!servers.contains(name)) return fail(Errc::not_found, "the cluster has no server named {}", name);
  }
  return {};
}

Result<> LocalCluster::State::separate_sites() const {
  std::map<std::string, std::string> sites;
  for (const Server& server : plan.servers) {
    if (!server.site.empty()) sites[server.name] = server.site;
  }
  const std::chrono::duration<double, std::milli> delay(options.site_delay_ms);
  return network->separate(std::move(sites), std::chrono::round<Duration>(delay));
}

Result<> LocalCluster::State::prepare(const Fault& fault) const {
  KEEL_TRY(validate(fault));
  if (std::holds_alternative<Pause>(fault) || std::holds_alternative<Kill>(fault) ||
      std::holds_alternative<Clone>(fault)) {
    return {};
  }
  if (std::holds_alternative<SlowDisk>(fault)) {
    if (exists(options.programs / kSlowDiskFolder / kSlowDiskLibrary)) return {};
    return fail(Errc::not_found, "cannot slow a disk: {} is not installed", kSlowDiskLibrary);
  }
  if (!network) {
    if (std::holds_alternative<Crash>(fault)) return {};
    return fail(Errc::conflict, "network faults need a cluster that was started under `keel dev isolate`");
  }
  if (const auto* slow = std::get_if<SlowNet>(&fault)) {
    if (slow->mbit_s > 0) KEEL_TRY(network->prepare_rates());
    if (slow->delay + slow->jitter > 0s) KEEL_TRY(network->prepare_delays());
  }
  return network->prepare_filter();
}

void LocalCluster::State::stop_yielded_hosts() {
  std::set<std::string> cloned;
  for (const auto& [id, fault] : faults) {
    if (const auto* clone = std::get_if<Clone>(&fault)) cloned.insert(clone->host);
  }
  for (const HostSpec& host : plan.spec.hosts) {
    LocalServer& server = *servers.at(host.name);
    if (server.status().state == ServerState::yielded && !cloned.contains(host.name)) {
      (void)server.settle({.killed = true});
    }
  }
}

// A crashing server is stopped, then cut off, and only then killed, so that the kernel's resets reach nobody.
Result<LocalCluster::State::Steps> LocalCluster::State::reconcile() {
  const auto in_force = faults | std::views::values;
  Effects effects = Effects::of({in_force.begin(), in_force.end()});
  for (auto& [name, wanted] : effects.servers) {
    if (servers.contains(name)) wanted.crashed = servers.at(name)->off_under(wanted);
  }
  stop_yielded_hosts();

  for (const auto& [name, server] : servers) server->halt(effects.on(name));
  Time halted = Time::clock::now();
  Result<> outcome = network ? network->apply(effects) : Result<>();
  for (const auto& [name, server] : servers) {
    if (Result<> settled = server->settle(effects.on(name)); outcome) outcome = settled;
  }
  return outcome.map([&] { return Steps{halted, Time::clock::now()}; });
}

void LocalCluster::State::end(FaultId id) {
  const Fault fault = faults.extract(id).mapped();
  if (const auto* clone = std::get_if<Clone>(&fault)) destroy_clone(clone->name);
}

bool LocalCluster::State::answers(const Server& server, const char* host_route) const {
  Address address{server.address, server.port};
  if (server.kind == ServerKind::lease_member) return ask_etcd_members(tls, {{address}}).front().answers;
  auto response = BlockingHttpClient(tls).send(
      address, {.target = runs_keeld(server.kind) ? host_route : "/v1/ping", .timeout = 2s});
  return response && response->status == 200;
}

Result<> LocalCluster::State::await(const Server& server, const char* host_route) {
  for (Time limit = Time::clock::now() + kStartTimeout; !answers(server, host_route);) {
    std::unique_lock lock(mutex);
    LocalServer& local = *servers.at(server.name);
    const bool waits = !local.awaited_store().empty();
    if (waits && std::string_view(host_route) == "/healthz") return {};  // It runs, which is all that asks.
    const bool runs = local.status().state == ServerState::up || local.repeat_failed_rejoin();
    if (waits || !runs || Time::clock::now() > limit) {
      std::string log = read_text(server.log);
      return fail(Errc::io, "{} did not start. {} ends with:\n{}", server.name, server.log.string(),
                  log.substr(log.size() - std::min(log.size(), kLogTail)));
    }
    lock.unlock();
    std::this_thread::sleep_for(kStartPoll);
  }
  return {};
}

LocalCluster::LocalCluster(std::unique_ptr<State> state) : state_(std::move(state)) {}

// All at one instant, so that no survivor starts a takeover.
LocalCluster::~LocalCluster() {
  for (const auto& [name, server] : state_->servers) server->halt({.crashed = true});
  for (const auto& [name, server] : state_->servers) (void)server->settle({.crashed = true});
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(const LocalOptions& given) {
  LocalOptions options = given;
  options.programs = given.programs.empty() ? own_directory() : absolute(given.programs);
  auto plan = plan_local_cluster(options);
  if (!plan) return pass_on(plan);
  auto tls = Tls::load(tls_files(plan->directory));
  if (!tls) return pass_on(tls);

  std::unique_ptr<State> state(new State{std::move(*plan), options, *tls});
  KEEL_TRY(state->trash.throw_away(state->plan.directory / kSnapshotsFolder));
  for (const Server& place : state->plan.clones) state->destroy_clone(place.name);
  if (state->plan.isolated) state->network = std::make_unique<NetworkFaults>(state->plan.subnets);
  if (options.site_delay_ms > 0) KEEL_TRY(state->separate_sites());
  for (const Server& server : state->plan.servers) {
    auto created = LocalServer::create(server, options, state->plan.isolated);
    if (!created) return pass_on(created);
    state->servers[server.name] = std::move(*created);
  }
  // Hosts come last, so that they do not begin by waiting out failed connections.
  for (bool hosts : {false, true}) {
    auto stage = state->plan.servers | std::views::filter([&](const Server& server) {
                   return (server.kind == ServerKind::host) == hosts;
                 });
    for (const Server& server : stage) {
      KEEL_TRY(state->servers[server.name]->settle({}));
      if (server.kind == ServerKind::lease_member) let_member_open(server);
    }
    for (const Server& server : stage) KEEL_TRY(state->await(server, "/readyz"));
  }
  return std::unique_ptr<LocalCluster>(new LocalCluster(std::move(state)));
}

Result<> LocalCluster::erase(const fs::path& directory) {
  if (!exists(directory / kShapeFile)) return {};
  auto lock = lock_directory(directory);
  if (!lock) return pass_on(lock);
  const TlsFiles pem = tls_files({});
  std::error_code error;
  for (const fs::path& name : std::vector<fs::path>{kServersFolder, kSnapshotsFolder, kTrashFolder,
                                                    kClientsFolder, pem.ca, pem.certificate, pem.key,
                                                    kProfileFile, kAuthorityFolder, kTunnelLog, kShapeFile}) {
    fs::remove_all(directory / name, error);
    if (error) return fail(Errc::io, "cannot delete {}: {}", (directory / name).string(), error.message());
  }
  fs::remove(directory, error);  // Fails, as it should, if anything else is there.
  return {};
}

Result<> LocalCluster::power_off(const fs::path& directory) {
  if (!exists(directory / kShapeFile)) return {};
  auto lock = lock_directory(directory);
  if (!lock) return pass_on(lock);
  std::error_code missing;
  for (const fs::path& folder : fs::directory_iterator(directory / kServersFolder, missing))
    drop_memory(folder);
  return {};
}

const std::vector<Server>& LocalCluster::servers() const { return state_->plan.servers; }

std::vector<Server> LocalCluster::clones() const {
  std::lock_guard lock(state_->mutex);
  std::vector<Server> clones = state_->plan.clones;
  std::erase_if(clones, [this](const Server& place) { return !state_->servers.contains(place.name); });
  return clones;
}

const Server* LocalCluster::find(std::string_view name) const {
  for (const auto* list : {&state_->plan.servers, &state_->plan.clones}) {
    if (auto found = std::ranges::find(*list, name, &Server::name); found != list->end()) return &*found;
  }
  return nullptr;
}

Names LocalCluster::servers_in(std::string_view name) const {
  Names names;
  for (const Server& server : servers()) {
    if (!name.empty() && (server.rack == name || server.site == name)) names.push_back(server.name);
  }
  return names;
}

std::string LocalCluster::injector_trouble() const {
  const std::lock_guard lock(state_->mutex);
  const Relay::Counts counts = state_->network ? state_->network->relayed() : Relay::Counts{};
  if (counts.lost == 0 && 100 * counts.late <= counts.released) return {};
  return fmt::format(
      "the relay that delays packets did not keep up: of {}, it lost {}, and held {} for over {} ms too long",
      counts.released + counts.lost, counts.lost, counts.late, Relay::kLate / 1ms);
}

Names LocalCluster::lease_members() const {
  Names names;
  for (const LeaseMemberSpec& member : state_->plan.spec.lease_members) names.push_back(member.name);
  return names;
}

fs::path LocalCluster::profile() const { return state_->plan.directory / kProfileFile; }

TlsFiles LocalCluster::operator_credentials() const { return tls_files(state_->plan.directory); }

Result<ServerStatus> LocalCluster::status(std::string_view name) const {
  std::lock_guard lock(state_->mutex);
  KEEL_TRY(state_->check_names({std::string(name)}));
  return state_->servers.find(name)->second->status();
}

std::string LocalCluster::awaited_store(const std::string& name) const {
  std::lock_guard lock(state_->mutex);
  return state_->servers.contains(name) ? state_->servers.at(name)->awaited_store() : "";
}

Result<std::string> LocalCluster::lease_leader() const {
  EtcdOptions running;
  for (const LeaseMemberSpec& member : state_->plan.spec.lease_members) {
    if (status(member.name)->state == ServerState::up) running.members.push_back(member.client);
  }
  if (running.members.empty()) return fail(Errc::unavailable, "no member of the lease store is running");
  for (const EtcdMember& answer : ask_etcd_members(state_->tls, running)) {
    if (answer.leader) return std::ranges::find(servers(), answer.address.host, &Server::address)->name;
  }
  return fail(Errc::unavailable, "the lease store has no leader");
}

Usage LocalCluster::usage() const {
  std::lock_guard lock(state_->mutex);
  Usage total;
  for (const auto& [name, server] : state_->servers) {
    if (name == kBankName) continue;
    Usage usage = server->usage();
    total.cpu += usage.cpu;
    total.disk_bytes += usage.disk_bytes;
    total.overhead_bytes += usage.overhead_bytes;
  }
  return total;
}

Result<> LocalCluster::can_inject(const Fault& fault) const {
  std::lock_guard lock(state_->mutex);
  return state_->prepare(fault);
}

Result<Injected> LocalCluster::inject(const Fault& fault) {
  std::lock_guard lock(state_->mutex);
  const auto* crash = std::get_if<Crash>(&fault);
  KEEL_TRY(state_->check_names(targets_of(fault)));
  KEEL_TRY(state_->prepare(fault));
  if (crash != nullptr) KEEL_TRY(state_->check_disks(*crash));

  Fault applied = fault;
  auto* clone = std::get_if<Clone>(&applied);
  if (clone != nullptr) KEEL_TRY(state_->make_clone(*clone));

  FaultId id{++state_->last_id};
  state_->faults[id] = applied;
  auto steps = state_->reconcile();
  if (!steps) {
    state_->end(id);
    (void)state_->reconcile();
    return pass_on(steps);
  }
  if (crash != nullptr) KEEL_TRY(state_->replace_disks(*crash));
  const bool halts =
      crash != nullptr || std::holds_alternative<Pause>(fault) || std::holds_alternative<Kill>(fault);
  return Injected{id, halts ? steps->halted : steps->settled, clone != nullptr ? clone->name : ""};
}

Result<Time> LocalCluster::heal(FaultId id) {
  std::lock_guard lock(state_->mutex);
  if (!state_->faults.contains(id)) return fail(Errc::not_found, "no fault {} is in force", id);
  state_->end(id);
  return state_->reconcile().map([](State::Steps steps) { return steps.settled; });
}

Result<Time> LocalCluster::heal_all() {
  std::lock_guard lock(state_->mutex);
  while (!state_->faults.empty()) state_->end(state_->faults.begin()->first);
  return state_->reconcile().map([](State::Steps steps) { return steps.settled; });
}

std::map<FaultId, Fault> LocalCluster::faults() const {
  std::lock_guard lock(state_->mutex);
  return state_->faults;
}

void LocalCluster::clear_away(const std::string& server) {
  const std::lock_guard lock(state_->mutex);
  if (const auto found = state_->servers.find(server); found != state_->servers.end())
    found->second->clear_away();
}

Result<> LocalCluster::revive() {
  std::lock_guard lock(state_->mutex);
  return state_->reconcile().map([](State::Steps) {});
}

void LocalCluster::repeat_failed_rejoins() {
  const std::lock_guard lock(state_->mutex);
  for (const std::string& member : lease_members()) state_->servers.at(member)->repeat_failed_rejoin();
}

Result<> LocalCluster::await(std::string_view name) const {
  KEEL_TRY(status(name));
  return state_->await(*find(name), "/healthz");
}

}  // namespace keel::cluster

#include "sim/world/host.h"

#include "protocol/timing.h"
#include "sim/describe.h"
#include "sim/world/backups.h"
#include "sim/world/world.h"

namespace keel::sim {

Host::Life::Life(Host& host, Process& process, std::unique_ptr<storage::DiskStore> opened, DiskId disk)
    : process(process),
      store(std::move(opened)),
      queued(host.sim_, process, *store, host.disk.queue),
      audited(host.world_.audit, host.machine, queued, disk),
      leases(host.world_.leases, process),
      outlets(host.world_.banks, host.world_.receiver, process, host.world_.setup.outlets),
      machines(host.sim_, host.world_.audit, host.world_.banks, process, *store, host.world_.habits),
      pulse(host.world_.setup.leases),
      edge(
          {.now = [&process] { return process.now(); },
           .send = [&host](const HostId& to, network::Inbound inbound) { host.send(to, std::move(inbound)); },
           .write = [&host](VmId, const Bytes& batch) { host.world_.on_packets(batch); }}) {}

Host::Host(World& world, size_t index, HostId name, std::string site, std::string rack, bool is_clone)
    : index(index),
      name(std::move(name)),
      machine(is_clone ? clone_of(this->name) : this->name),
      site(std::move(site)),
      rack(std::move(rack)),
      disk(world.sim.random.next()),
      world_(world),
      sim_(world.sim),
      clock_rate_(1 + world.setup.drift * sim_.random.one_of({-1.0, 1.0, 2 * sim_.random.unit() - 1})) {}

Host::~Host() = default;

void Host::start() {
  if (up() || (machine != name && world_.clone() != this)) return;
  sim_.trace("{} starts", machine);
  Process& process =
      processes_.emplace_back(sim_, machine, Time(sim_.random.spread(100ms, 2400h)), clock_rate_);
  auto opened = open_store(process);
  if (!opened) {
    sim_.trace("{} cannot open its disk: {}", name, opened.error().message);
    if (opened.error().code != Errc::busy && opened.error().code != Errc::io) {
      sim_.fail("{} cannot open its disk: {}", name, opened.error().message);
    }
    return process.kill();
  }
  world_.audit.recovered(machine, opened->recovered);
  life_ = std::make_unique<Life>(*this, process, std::move(opened->store), opened->recovered.identity.id);
  const Ports ports{process,        *this, life_->audited, life_->leases, life_->machines,
                    life_->outlets, *this, evidence_,      life_->pulse,  *this};
  NodeConfig config = world_.setup.node;
  config.self = name;
  config.checks_each_tick = world_.setup.checks_each_tick;
  config.place = place;
  config.address = machine.value;
  config.probe = [this, &process](const std::string& address, const std::function<void(bool)>& done) {
    const bool answers = world_.answers_at(address);
    process.post(answers ? 1ms : sim_.random.spread(1ms, 1s), [done, answers] { done(answers); });
  };
  if (world_.vault) life_->backups = std::make_unique<HostBackups>(*world_.vault, *this, process);
  life_->node = std::make_unique<Node>(config, ports, std::move(opened->recovered));
  if (world_.setup.controller) life_->control = std::make_unique<Control>(control_config(), node(), ports);
  keep_ticking(process, sim_.random.between(0ns, timing::kTick));
  keep_beating(process, sim_.random.between(0ns, timing::kBeat));
}

Result<storage::OpenedStore> Host::open_store(Process& process) {
  storage::Options options = world_.setup.store;
  options.on_failure = [this](const std::string& why) {
    life_->disk_failed = true;
    node().disk_failed(why);
  };
  options.on_corrupt = [this](VmId vm, const std::string& why) { node().replica_damaged(vm, why); };
  auto workers = disk.workers(sim_, process, [this] { stop(); });
  return storage::open_store(disk.files, std::move(workers), options, sim_.random.next());
}

ControlConfig Host::control_config() {
  const auto ask = [this](const HostRecord& controller, const PlacementRequest& request,
                          const Callback<Placement>& done) {
    const auto answer = [&process = life_->process, done](Result<Placement> placed) {
      process.post(1ms, [done, placed = std::move(placed)] { done(placed); });
    };
    Host& leader = world_.host(controller.name);
    if (!leader.responsive()) return answer(fail(Errc::unavailable, "{} does not answer", leader.name));
    leader.control().place_here(request, answer);
  };
  HostRecord self{name, rack, "peers", "api", 64 * GiB, 1024 * GiB};
  self.site = site;
  return {.self = self,
          .repair_after = world_.setup.repair_after,
          .stand_ins = world_.setup.stand_ins,
          .rebalance_after = world_.setup.rebalance_after,
          .keep_tombstones = world_.setup.keep_tombstones,
          .ask_controller = ask};
}

void Host::keep_ticking(Process& process, Duration first) {
  sim_.after(first, [this, &process] {
    if (!process.alive()) return;
    if (!process.frozen()) tick();
    keep_ticking(process, timing::kTick + sim_.random.between(0ns, 500us));
  });
}

void Host::keep_beating(Process& process, Duration first) {
  sim_.after(first, [this, &process] {
    if (!process.alive()) return;
    if (!life_->pulse_frozen) beat();
    keep_beating(process, timing::kBeat + sim_.random.between(0ns, 200us));
  });
}

void Host::beat() {
  Process& process = life_->process;
  for (const auto& [from, beat] : life_->beats) life_->pulse.receive(from, beat, process.now());
  life_->beats.clear();
  const Pulse::Ticked ticked = life_->pulse.tick(process.now());
  for (const auto& [to, beat] : ticked.beats) send(to, beat);
  if (ticked.news) process.post(10us, [this] { node().tick(); });
}

void Host::kill() {
  if (!up()) return;
  const Pulse::Beats last = life_->pulse.last_beats();
  crash();
  for (const auto& [to, beat] : last) send(to, beat);
}

void Host::tick() {
  node().tick();
  life_->edge.tick();
  if (life_->control) control().tick();
  if (node().reason_to_exit().empty()) return;
  // A service manager starts it again.
  life_->process.post(0ns, [this] {
    crash();
    if (machine == name) sim_.after(world_.clone() != nullptr ? 1s : 100ms, [this] { start(); });
  });
}

void Host::crash() {
  if (!up()) return;
  sim_.trace("{} crashes", machine);
  life_->process.kill();
  life_.reset();
  disk.files->restart();
}

void Host::lose_power() {
  crash();
  sim_.trace("{} loses power", name);
  disk.files->lose_power();
  evidence_.lose();
}

void Host::stop_mid_write(bool power_too) {
  stop_cuts_power_ = power_too;
  if (!responsive()) return stop();
  disk.files->stop_after(sim_.random.below(6));
  sim_.after(kStopsWithin, [this, &process = life_->process] {
    if (process.alive()) stop();
  });
}

void Host::stop() { stop_cuts_power_ ? lose_power() : crash(); }

void Host::freeze() {
  if (!up()) return;
  sim_.trace("{} freezes", name);
  life_->process.freeze();
  life_->pulse_frozen = true;
}

void Host::stall() {
  if (!up()) return;
  sim_.trace("{} stalls", name);
  life_->process.freeze();
}

void Host::wake() {
  if (!up() || !life_->process.frozen()) return;
  sim_.trace("{} wakes", name);
  if (std::exchange(life_->pulse_frozen, false)) beat();  // Its timer is overdue.
  life_->process.wake(sim_.random.chance(0.5) ? Action([this] { tick(); }) : nullptr);
}

void Host::replace_disk(const storage::FakeFileSystem::Copy& contents) {
  crash();
  sim_.trace("{} has its disk replaced", name);
  disk.files->restore(contents);
  evidence_.lose();
  world_.audit.disk_lost(machine);
}

void Host::put_back(const storage::FakeFileSystem::Copy& contents, bool reboot) {
  crash();
  sim_.trace("{} has an old copy of a disk put in", machine);
  disk.files->restore(contents);
  if (reboot) evidence_.lose();
  world_.audit.disk_put_back(machine);
}

void Host::receive(const HostId& from, Message message) {
  if (!up()) return;
  if (const Beat* beat = std::get_if<Beat>(&message)) return life_->beats.push_back({from, *beat});
  life_->process.run([this, &from, message = std::move(message)]() mutable {
    if (sim_.tracing()) sim_.trace("{} <- {} {}", machine, from, describe(message));
    if (life_->backups) backups().notice(from, message);
    if (const auto* news = std::get_if<network::Announcement>(&message)) return life_->edge.on(from, *news);
    if (auto* outbound = std::get_if<network::Outbound>(&message))
      return life_->edge.on(std::move(*outbound));
    world_.audit.handling = write_route(message);
    node().receive(from, std::move(message));
    world_.audit.handling.reset();
  });
}

void Host::receive_packets(const Bytes& batch) {
  run([this, batch] { life_->edge.from_network(batch.view()); });
}

void Host::run(Action call) {
  if (up()) life_->process.run(std::move(call));
}

void Host::rebuild(RebuildOptions options, Callback<Rebuilt> done) {
  const Later later = std::bind_front(&Process::set_alarm, &life_->process);
  rebuild_records(node(), life_->leases, later, std::move(options), std::move(done));
}

void Host::send(const HostId& to, Message message) {
  world_.audit.sent(machine, message);
  world_.network.send({index, world_.find_for(*this, to).index, std::move(message)});
}

std::vector<HostId> Host::hosts() const { return world_.names(); }

// This world has no name servers, and its hosts have no IP addresses.
void Host::look_up(const std::string& sought, Callback<std::vector<network::Ipv4>> done) {
  run([sought, done = std::move(done)] { done(fail(Errc::not_found, "no name server knows {}", sought)); });
}

const network::ClusterAddresses& Host::cluster_addresses() const {
  static const network::ClusterAddresses kNone;
  return kNone;
}

void Host::applying(VmId vm, Position previous, const Checkpoint& checkpoint) {
  if (life_->backups) backups().applying(vm, previous, checkpoint);
}

void Host::event(const Event& event) {
  sim_.trace("{} * {} {} g{} {}", machine, to_string(event.kind), event.vm, event.generation, event.detail);
  ++sim_.counters[event.kind];
  world_.audit.reported(machine, event);
  if (world_.on_event) world_.on_event(*this, event);
}

}  // namespace keel::sim

#include "protocol/node/parts.h"

#include <ranges>

#include "base/hash.h"
#include "base/overloaded.h"
#include "protocol/holder/import.h"
#include "protocol/records/names.h"

namespace keel {
namespace {

constexpr Duration kLongestWrite = 3s;

template <class T, class... Types>
concept OneOf = (std::is_same_v<T, Types> || ...);

// Nothing tells a host that its runner has been mended, so after this long it is given another VM to try.
constexpr Duration kDistrustRunner = 30min;
// In a tick. A link that carries much keeps soundings waiting, however few VMs fill it.
constexpr uint64_t kCarriedAsOneFlow = 2 * KiB;
constexpr size_t kWitnesses = 8;

// If only its own hosts knew of a VM, and they were away while the lease store went back, the others would
// give its name to a second VM.
void call_witnesses(Context& context, const VmRecord& record) {
  std::vector<HostId> hosts = context.ports.network.hosts();
  std::erase_if(hosts, [&](const HostId& host) { return record.involves(host); });
  std::ranges::sort(hosts, {},
                    [&](const HostId& host) { return hash64(host.value, hash64(context.self().value)); });
  for (const HostId& host : hosts | std::views::take(kWitnesses)) context.send(host, Witness{});
}

// Whoever has changed a goal, as the controller does, may be cut from the holder that is to pursue it.
void pass_to_holder(Context& context, const HostId& from, const Announce& announce) {
  const VmRecord& record = announce.record;
  if (from != record.holder && record.holder != context.self() &&
      record.member_on(context.self()) != nullptr && !context.peers[record.holder].silent(context.now()))
    context.send(record.holder, announce);
}

bool is_from_an_edge(const Message& message) {
  return std::holds_alternative<network::Inbound>(message) ||
         std::holds_alternative<network::Attachment>(message);
}

uint64_t data_in(const Message& message) {
  if (const auto* pages = std::get_if<CopyPages>(&message)) return pages->changes.size();
  uint64_t bytes = 0;
  if (const auto* append = std::get_if<Append>(&message)) {
    for (const Checkpoint& checkpoint : append->checkpoints) bytes += checkpoint.size();
  }
  return bytes;
}

std::vector<HostSilence> silences_around(const Context& context, const std::vector<VmStatus>& held) {
  std::set<HostId> hosts;
  for (const VmStatus& vm : held) {
    if (const VmRecord* record = context.directory.find(vm.name))
      hosts.insert(record->goal.hosts.begin(), record->goal.hosts.end());
  }
  hosts.erase(context.self());
  std::vector<HostSilence> silences;
  for (const HostId& host : hosts) {
    const auto peer = context.peers.find(host);
    const bool was_heard = peer != context.peers.end() && peer->second.heard_at != kLongAgo;
    silences.push_back({host, was_heard ? context.now() - peer->second.heard_at : Duration{}});
  }
  return silences;
}

}  // namespace

Node::Parts::Parts(NodeConfig config, Ports ports, Recovered recovered)
    : context(std::move(config), ports),
      lives(context, recovered,
            {.began = [this](const auto& evidence) { begin_life(evidence); },
             .ended =
                 [this] {
                   for (const auto& [id, vm] : vms) vm->end_life();
                 },
             .writing =
                 [this] {
                   return std::ranges::any_of(vms,
                                              [](const auto& vm) { return vm.second->replica().writing(); });
                 }}),
      router(context, [this](const std::string& name) { return primary(name); }),
      surveys(context),
      heartbeats(context, vms, lives),
      ticked_at_(context.now()) {
  context.directory.on_change = [this](const std::string& name) { on_record(name); };
  context.ask_about = std::bind_front(&Parts::ask_about, this);
  for (RecoveredReplica& replica : recovered.replicas) add_vm(std::move(replica));
}

void Node::Parts::begin_life(const std::optional<Evidence>& evidence) {
  if (std::exchange(era_, lives.era()) != lives.era()) context.directory.forget();
  dropped_.clear();
  for (const auto& [id, vm] : vms)
    vm->begin_life(!evidence || std::ranges::count(evidence->suspects, id) > 0);
}

// `old` was read first, because a name's use is noted before its tombstone goes.
void Node::Parts::create(const NewVm& vm, const VmRecord& old, const Callback<VmRecord>& done) {
  const auto record = life_.guard([this, vm, old, done](const Result<bool>& used) {
    used ? store_and_record(vm, old, *used || old.has_used_name(), done) : done(pass_on(used));
  });
  names::read_used(context.leases, vm.name, context.leases.seal().value_or(Seal{}).era, record);
}

void Node::Parts::store_and_record(const NewVm& vm, const VmRecord& old, bool name_reused,
                                   const Callback<VmRecord>& done) {
  if (!context.trouble.empty())
    return done(fail(Errc::unavailable, "{}: {}", context.self(), context.trouble));
  if (context.disk_stalled())
    return done(fail(Errc::unavailable, "the disk of {} has stalled", context.self()));
  // The controller's survey may be older than that, and the first write would wait for room.
  if (context.ports.store.free_bytes() < kLeastFreeDisk)
    return done(fail(Errc::busy, "the disk of {} is full", context.self()));
  if (vms.size() >= context.config.most_replicas) {
    return done(fail(Errc::busy, "{} is full: its limit on open files allows {} replicas", context.self(),
                     context.config.most_replicas));
  }
  const VmRecord record{
      .name = vm.name,
      .id = {context.ports.clock.random()},
      .sizes = vm.sizes,
      .generation = {std::max({old.generation, vm.remembered, vm.import_after.value_or(Generation{})}).value +
                     1},
      .holder = context.self(),
      .holder_life = context.life,
      .goal = {.hosts = vm.hosts,
               .run = !vm.import_after && !vm.stopped,
               .labels = vm.labels,
               .prefer_site = vm.prefer_site,
               .network = vm.network},
      .fingerprint = vm.fingerprint,
      .buried = old.buried_after_it(),
      .revision = old.revision,
      .name_reused = name_reused};
  NewVm loaded = vm;
  loaded.record_program();
  loaded.conditions.push_back(names::while_delete_mark_is(vm.name, vm.delete_mark));
  creating_[record.id] = done;
  add_vm(record).create(record, {vm.import_after ? awaiting_import() : loaded.recorded, vm.disk},
                        loaded.conditions, [this, done, id = record.id](const Result<VmRecord>& created) {
                          creating_.erase(id);
                          if (created) call_witnesses(context, *created);
                          done(created);
                        });
}

Vm* Node::Parts::find(VmId id) const {
  const auto found = vms.find(id);
  return found == vms.end() ? nullptr : found->second.get();
}

Primary* Node::Parts::primary(const std::string& name) const {
  for (auto [vm, end] = by_name.equal_range(name); vm != end; ++vm) {
    if (Holder* holder = vm->second->holder()) return holder->primary();
  }
  return nullptr;
}

Primary* Node::Parts::primary(VmId id) const {
  Vm* vm = find(id);
  return vm != nullptr && vm->holder() != nullptr ? vm->holder()->primary() : nullptr;
}

void Node::Parts::tick() {
  excuse_stall(context.now());
  ticked_at_ = context.now();
  for (auto& [host, path] : context.paths) {
    path.tick(ticked_at_);
    if (const uint64_t bytes = path.take_confirmed(); host != context.self()) carried_ += bytes;
  }
  if (carried_ >= flow::kCheapEpoch / 2)
    context.bulk_flows = std::max<size_t>(context.bulk_flows, carried_ / kCarriedAsOneFlow);
  context.ports.pulse.note_carried(std::exchange(carried_, 0), ticked_at_);
  // A VM at rest needs only to take up its renewed lease, so it ticks once after each heartbeat.
  const bool all = std::exchange(just_beat_, heartbeats.tick());
  lives.tick();
  for (const auto& [from, invitation] : context.ports.pulse.take_invitations()) {
    if (Vm* vm = find(invitation.vm)) vm->on(from, invitation);
  }
  for (const auto& [id, vm] : vms) {
    if (all || !vm->at_rest(ticked_at_)) vm->tick();
  }
  remove_unwanted();
  router.tick();
  surveys.tick();
  burials.tick();
  context.left_calls.tick();
}

// Silence while this host was itself stalled is no evidence against another.
void Node::Parts::excuse_stall(Time now) {
  const Duration stall = now - ticked_at_;
  if (stall < timing::kStall) return;
  ticked_at_ = now;
  context.note(EventKind::host_stalled, fmt::format("for {:.0f} ms", to_ms(stall)));
  for (auto& [host, peer] : context.peers) {
    peer.heard_at = std::min(peer.heard_at + stall, now);
    if (peer.probed_since) *peer.probed_since += stall;
  }
  for (const auto& [id, vm] : vms) vm->excuse(stall);
}

void Node::Parts::remove_unwanted() {
  std::vector<Callback<VmRecord>> refused;
  std::erase_if(vms, [&](const auto& entry) {
    Vm& vm = *entry.second;
    // No record is written before the program is stored, so its creator can safely try another host.
    const bool stuck = vm.replica().seeding() && context.disk_stalled();
    if (!vm.removable() && !stuck) return false;
    if (auto creation = creating_.extract(entry.first); creation && stuck)
      refused.push_back(std::move(creation.mapped()));
    vm.replica().note(EventKind::replica_removed, vm.replica().meta().promised);
    if (!vm.replica().suspect()) dropped_.push_back({vm.replica().meta().name, vm.replica().id()});
    context.activities.erase(entry.first);
    const auto removal = removing_.emplace(entry.first, vm.replica().status());
    context.ports.store.remove(entry.first, [this, removal] {
      context.suspects.erase(removal->first);
      // A disk that is put back to before this must not pass for current.
      if (context.life) context.ports.evidence.advance(context.ports.store.position());
      removing_.erase(removal);
    });
    std::erase_if(by_name, [&](const auto& named) { return named.second == &vm; });
    return true;
  });
  for (const Callback<VmRecord>& done : refused)
    done(fail(Errc::unavailable, "the disk of {} has stalled", context.self()));
}

void Node::Parts::on_record(const std::string& name) {
  if (by_name.contains(name)) lives.note_news();
  for (auto [vm, end] = by_name.equal_range(name); vm != end; ++vm) vm->second->on_record();
  router.reroute(name);
}

// A host that has lost its replica says so, since a takeover can count that.
void Node::Parts::on_ask(const HostId& from, const Ask& ask) {
  if (Vm* vm = find(ask.vm)) return vm->on(from, ask);
  if (context.trouble.empty()) context.send(from, AskAnswer{ask.vm, ask.asked_at});
}

void Node::Parts::on_fence(const HostId& from, const Fence& fence) {
  context.directory.learn(fence.record);
  Vm* vm = find(fence.record.id);
  if (vm == nullptr) {
    const VmRecord& known = *context.directory.find(fence.record.name);
    const bool wanted = known.id == fence.record.id && !known.goal.deleted && known.involves(context.self());
    if (!wanted) return context.send(from, Announce{known});
    if (!context.trouble.empty() || vms.size() >= context.config.most_replicas) return;
    vm = &add_vm(fence.record);
    lives.note_news();
  }
  // A repeated fence renews the lease as a heartbeat does, and is sent again.
  if (vm->replica().meta().promised == fence.record.generation &&
      heartbeats.held_up(from, fence.record.holder_life, fence.sent_at))
    return;
  vm->on(from, fence);
}

void Node::Parts::receive(const HostId& from, Message message) {
  const Time now = context.now();
  excuse_stall(now);
  // An edge has a thread of its own, so its messages do not show that its host's core is alive.
  if (!is_from_an_edge(message)) context.peers[from].heard_at = now;
  if (from != context.self()) carried_ += data_in(message);
  const auto with_vm = [&](VmId id, const auto& use) {
    if (Vm* vm = find(id)) use(*vm);
  };
  std::visit(Overloaded{
                 [&](OneOf<Heartbeat, HeartbeatAnswer, Sounding> auto& m) { heartbeats.on(from, m); },
                 [](Beat&) {},  // Only the pulse takes one, from a datagram.
                 [](OneOf<BackupOrders, BackupReports> auto&) {},               // The daemon takes these.
                 [](OneOf<network::Announcement, network::Outbound> auto&) {},  // So does its edge.
                 [&](OneOf<network::Attachment, network::Inbound> auto& m) {
                   if (Primary* held = primary(m.vm))
                     held->bulkhead().run([&] { held->network().on(from, m); });
                 },
                 [&](DataProbe&) { context.send(from, DataEcho{}); },
                 [&](DataEcho&) { context.peers[from].probed_since.reset(); },
                 [&](Ask& m) { on_ask(from, m); },
                 [&](AskAnswer& m) { with_vm(m.vm, [&](Vm& vm) { vm.on(from, m); }); },
                 [&](Fence& m) { on_fence(from, m); },
                 [&](OneOf<Promise, Refusal, Fetch, Prepare, Prepared> auto& m) {
                   with_vm(m.route.vm, [&](Vm& vm) { vm.on(from, m); });
                 },
                 [&](Handover& m) {
                   context.directory.learn(m.record);
                   with_vm(m.record.id, [&](Vm& vm) { vm.on(from, m); });
                 },
                 [&](OneOf<Append, CopyBegin, CopyCompare, CopyPages, CopyEnd> auto& m) {
                   with_vm(m.route.vm, [&](Vm& vm) { vm.to_replica(from, m); });
                 },
                 [&](OneOf<PagesWanted, PagesFound> auto& m) {
                   with_vm(m.vm, [&](Vm& vm) { vm.replica().on(from, m); });
                 },
                 [&](OneOf<Appended, Rejected, CopySums, CopyDone> auto& m) {
                   with_vm(m.route.vm, [&](Vm& vm) { vm.to_feeder(from, m); });
                 },
                 [&](CallReport& m) {
                   if (Primary* found = primary(m.vm)) found->on(from, m);
                 },
                 [&](CallReportTaken& m) { context.left_calls.on(m); },
                 [&](StoreCall& m) { context.leases.detour().on(from, m); },
                 [&](StoreAnswer& m) { context.leases.detour().on(m); },
                 [&](Witness&) { lives.note_news(); },
                 [&](Where& m) { context.directory.compare(from, m); },
                 [&](Announce& m) {
                   pass_to_holder(context, from, m);
                   context.directory.learn(m.record);
                 },
                 [&](OneOf<Submit, Submitted, Restarting, Remind, Missing, Declined, AskAge, Age> auto& m) {
                   router.on(from, std::move(m));
                 },
                 [&](Survey& m) {
                   surveys.on(
                       from, m,
                       m.when_held && !lives.held_still() ? std::nullopt : std::optional(report(m.only_vm)));
                 },
                 [&](Surveyed& m) { surveys.on(std::move(m)); },
             },
             message);
}

HostReport Node::Parts::report(const std::string& only_vm) const {
  HostReport report{context.trouble, context.leaving, context.ports.store.free_bytes()};
  report.disk_stalled = context.disk_stalled();
  report.outlets = heartbeats.outlets();
  if (only_vm.empty()) report.outlet_digests = context.ports.outlets.digests();
  report.lacks_lease_store = !context.leases.reachable();
  report.may_hold_still = !report.disk_stalled && lives.may_hold_still();
  report.era = lives.era();
  if (lives.held_still() && only_vm.empty()) report.records = context.directory.all();
  if (const VmRecord* known = context.directory.find(only_vm)) report.records.push_back(*known);
  auto [vm, end] = only_vm.empty() ? std::pair(by_name.begin(), by_name.end()) : by_name.equal_range(only_vm);
  for (; vm != end; ++vm) {
    report.replicas.push_back(vm->second->replica_status());
    // As when a checkpoint waits for room. A rebuild would wait for it after it had paused every VM.
    if (vm->second->replica().backlog(context.now()) > kLongestWrite) report.may_hold_still = false;
    if (Holder* holder = vm->second->holder()) report.vms.push_back(holder->status());
  }
  for (VmStatus& status : report.vms) {
    if (!only_vm.empty() || !status.program) continue;
    status.program->arguments.reset();
    status.program->environment.clear();
  }
  report.runner_fails = context.now() < context.runner_failed_at + kDistrustRunner ||
                        context.vigour.level >= Vigour::Level::starved;
  for (const auto& [id, replica] : removing_) {
    if (only_vm.empty() || replica.name == only_vm) report.replicas.push_back(replica);
  }
  for (const auto& [name, replica] : dropped_) {
    if (name == only_vm) report.dropped.push_back(replica);
  }
  report.life = context.life;
  report.silences = silences_around(context, report.vms);
  report.lost_records = context.lost_records;
  report.calling_for = context.left_calls.vms();
  context.ports.observer.add_to(report);
  return report;
}

}  // namespace keel

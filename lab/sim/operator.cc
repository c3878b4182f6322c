#include "sim/operator.h"

#include "protocol/devices/console.h"
#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/restart_policy.h"

#include "control/rebuild.h"

namespace keel::sim {
namespace {

constexpr Duration kRepeatAfter = 500ms;
constexpr uint32_t kServicePlaces =
    100;  // Requests that wait for the bank leave some, and each has room for a swap.
constexpr uint32_t kRingPlaces = 2;
constexpr auto kIgnore = [](const auto& /*result*/) {};

std::vector<HostId> member_hosts(const VmRecord& record) {
  std::vector<HostId> hosts(record.members.size());
  std::ranges::transform(record.members, hosts.begin(), &Member::host);
  return hosts;
}

// A job would have to be killed, and a failed restart would leave it down.
Environment as_worker(Environment settings) {
  settings.push_back(fmt::format("{}={}", declared::kKindVariable, declared::kWorker));
  return settings;
}

}  // namespace

VmAudit* Operator::find(const std::string& vm) {
  VmAudit* found = world_.audit.find(vm);
  return found == nullptr || found->record().goal.deleted || deleting_.contains(vm) ? nullptr : found;
}

void Operator::create(const std::string& vm, ImageSizes sizes, std::vector<HostId> hosts) {
  if (find(vm) != nullptr) return;
  world_.sim.after(kRepeatAfter, [=, this] { create(vm, sizes, hosts); });
  if (!hosts.empty()) return create_on(vm, sizes, hosts);
  if (Host& host = world_.any_host(); world_.setup.controller) {
    return host.run([=, this, &host] {
      host.control().place({vm, sizes}, [=, this](const Result<Placement>& placed) {
        if (placed) world_.sim.after(1ms, [=, this] { create_on(vm, sizes, *placed); });
      });
    });
  }
  hosts = world_.names();
  world_.sim.random.shuffle(hosts);
  hosts.resize(kReplicas);
  create_on(vm, sizes, hosts);
}

Environment Operator::choose_settings(const std::string& vm) {
  if (makes_calls) {
    const bool in_ring = vm.starts_with(kRing);
    const std::string to_vm =
        in_ring ? fmt::format("{}{}", kRing, (vm.back() - '0' + 1) % ring_size) : kVmOutlet;
    const std::string for_calls = fmt::format("{},{},{}", kPlainOutlet, kKeyedOutlet, to_vm);
    Environment settings{fmt::format("{}={},{}", kOutletsVariable, kDefaultOutlet, for_calls),
                         fmt::format("{}={}", kHttpOutletsVariable, for_calls)};
    world_.habits.service_vm = std::string(kCallee);
    if (vm != kCallee && !in_ring) return settings;
    settings.push_back(fmt::format("{}=8080", http_guest::kPortVariable));
    // A simulated guest cannot say what it is owed, so each restart would wait for an operator.
    settings.push_back(fmt::format("{}=1", declared::kReconcilesVariable));
    return settings;
  }
  if (world_.setup.outlets == 1) return {};
  Random& random = world_.sim.random;
  const std::string list =
      outlets.value_or(random.one_of<std::string>({"default,other", "other,default", "other", "default"}));
  return {fmt::format("{}={}", kOutletsVariable, list),
          fmt::format("{}={}", restart_policy::kVariable, random.pick(restart_policy::kAll))};
}

void Operator::create_on(const std::string& vm, ImageSizes sizes, const std::vector<HostId>& hosts) {
  Host& host = world_.host(hosts.front());
  host.run([=, this, &host] {
    world_.sim.trace("operator: create {} on {}", vm, host.name);
    const NewProgram first = load_program(world_.sim, world_.audit, sizes);
    host.node().create(
        {.name = vm,
         .sizes = sizes,
         .hosts = hosts,
         .image = first.image,
         .program = {.sha256 = first.program.sha256, .environment = as_worker(choose_settings(vm))},
         .executable = first.executable,
         .concurrency = vm == world_.habits.service_vm ? kServicePlaces
                        : vm.starts_with(kRing)        ? kRingPlaces
                                                       : 0,
         .network = rules},
        kIgnore);
  });
}

void Operator::recreate(const std::string& vm) {
  VmAudit* old = find(vm);
  if (old == nullptr) return;
  deleting_.insert(vm);
  clients_.abandon(vm);
  await_deletion(vm, *old);
}

void Operator::await_deletion(const std::string& vm, VmAudit& old) {
  if (old.record().goal.deleted) {
    deleting_.erase(vm);
    return create(vm, old.record().sizes);
  }
  change_goal(
      vm, [id = old.record().id](const VmRecord& record, Goal& goal) { goal.deleted |= record.id == id; });
  world_.sim.after(kRepeatAfter, [this, vm, &old] { await_deletion(vm, old); });
}

void Operator::change_goal(const std::string& vm, std::function<void(const VmRecord&, Goal&)> change) {
  Host& host = world_.any_host();
  host.run([&host, vm, change = std::move(change)] {
    const auto changed = [change](const VmRecord& record) -> Result<Goal> {
      Goal goal = record.goal;
      if (!goal.deleted) change(record, goal);
      return goal;
    };
    host.node().change_goal(vm, changed, kIgnore);
  });
}

void Operator::move(const std::string& vm, const HostId& to) {
  world_.sim.trace("operator: move {} to {}", vm, to);
  if (Host& host = world_.any_host(); world_.setup.controller) {
    return host.run([&host, vm, to] { host.control().move(vm, to, kIgnore); });
  }
  change_goal(vm, [to](const VmRecord& record, Goal& goal) {
    if (record.holder == to || record.members.size() != kReplicas) return;
    goal.hosts = member_hosts(record);
    if (record.member_on(to) == nullptr) std::ranges::replace(goal.hosts, record.holder, to);
    goal.primary = to;
  });
}

void Operator::cancel_move(const std::string& vm) {
  world_.sim.trace("operator: cancel the move of {}", vm);
  if (Host& host = world_.any_host(); world_.setup.controller) {
    return host.run([&host, vm] { host.control().cancel_move(vm, kIgnore); });
  }
  change_goal(vm, [](const VmRecord& record, Goal& goal) {
    if (!goal.primary) return;
    goal.hosts = member_hosts(record);
    goal.primary.reset();
  });
}

void Operator::replace_backup(const std::string& vm, const HostId& with) {
  world_.sim.trace("operator: replace a backup of {} with {}", vm, with);
  change_goal(vm, [with, which = world_.sim.random.below(kReplicas)](const VmRecord& record, Goal& goal) {
    if (record.members.size() != kReplicas || record.member_on(with) != nullptr || goal.primary) return;
    if (record.members[which].host == record.holder) return;
    goal.hosts = member_hosts(record);
    goal.hosts[which] = with;
  });
}

void Operator::set_hosts(const std::string& vm, std::vector<HostId> hosts) {
  change_goal(vm, [hosts = std::move(hosts)](const VmRecord&, Goal& goal) { goal.hosts = hosts; });
}

void Operator::set_running(const std::string& vm, bool run) {
  world_.sim.trace("operator: {} {}", run ? "start" : "stop", vm);
  const std::shared_ptr<Command> earlier = std::exchange(run_commands_[vm], std::make_shared<Command>());
  if (earlier) earlier->wanted = false;
  // The earlier one may be on its way to the lease store, unless it has been answered.
  send_run_command(vm, run, run_commands_[vm], /*fences=*/earlier && !earlier->answered);
}

// As through the API: a command that its operator has given up changes nothing any more.
void Operator::send_run_command(const std::string& vm, bool run, const std::shared_ptr<Command>& command,
                                bool fences) {
  Host& host = world_.any_host();
  host.run([&host, vm, run, command, fences] {
    const auto changed = [run, command](const VmRecord& record) -> Result<Goal> {
      if (!command->wanted) return fail(Errc::unavailable, "the operator has gone");
      Goal goal = record.goal;
      if (!goal.deleted) goal.set_running(run);
      return goal;
    };
    const auto done = [command](const Result<VmRecord>& made) { command->answered |= made.has_value(); };
    host.node().change_goal(vm, changed, done, fences);
  });
}

RestartRequest Operator::restart_request(const std::string& vm, Prelude prelude) {
  RestartRequest request{.id = world_.sim.random.next(),
                         .with = load_program(world_.sim, world_.audit, find(vm)->record().sizes, prelude),
                         .finish_within = kDefaultFinishWithin};
  request.with.program.environment = as_worker(choose_settings(vm));
  request.with.up_after = kDefaultUpAfter;
  return request;
}

void Operator::send_restart(const std::string& vm, const RestartRequest& request, const Callback<>& done) {
  const VmAudit* found = find(vm);
  if (found == nullptr) return;
  Host& host = world_.host(found->record().holder);
  host.run([this, &host, vm, id = found->record().id, request, done] {
    world_.sim.trace("operator: restart {} on {} with program {}", vm, host.name, request.with.program.name);
    RestartRequest sent = request;
    if (const auto old = host.node().program(id); old && *old) sent.old_environment = (*old)->environment;
    host.node().restart(id, std::move(sent), done);
  });
}

// After an unclean end, the next program waits for an operator.
void Operator::acknowledge_whenever_held(const std::string& vm) {
  world_.sim.after(500ms, [this, vm] {
    acknowledge_whenever_held(vm);
    const auto status = find(vm) != nullptr ? world_.status(find(vm)->record()) : std::nullopt;
    if (!status || !status->held) return;
    Host& host = world_.host(find(vm)->record().holder);
    host.run([this, &host, vm] {
      host.node().owed_swaps(vm, {}, [this, &host, vm](const Result<DebtReport>& owed) {
        if (!owed || !owed->holds_program) return;
        if (owed->ended.empty()) world_.sim.fail("a program is held, though nothing is owed");
        // As a request of its own. The primary is still giving this answer, and the next may end it.
        world_.sim.after(0ns, [&host, vm, through = owed->through] {
          host.run([&host, vm, through] { host.node().owed_swaps(vm, {through}, kIgnore); });
        });
      });
    });
  });
}

// It is sent twice, and the audit would find the program's first epoch in the history twice.
void Operator::restart(const std::string& vm) {
  if (find(vm) == nullptr) return;
  clients_.excuse(vm);
  if (restarted_.insert(vm).second) acknowledge_whenever_held(vm);
  Random& random = world_.sim.random;
  const bool fails = random.chance(0.2);
  RestartRequest request = restart_request(vm, {.steps = random.between(fails ? 1U : 0U, 12U),
                                                .crashes = fails ? Crashes::after_rehearsal : Crashes::never,
                                                .stop_steps = random.one_of<uint8_t>({0, 1, 3, 40}),
                                                .stop_swaps = random.one_of<uint8_t>({0, 1})});
  request.grace = random.one_of<Duration>({0ms, 5ms, 1s, 1s});
  if (random.chance(0.3)) request.with.files = {request.with.image, find(vm)->record().sizes.memory_pages};
  if (random.chance(0.2)) request.back = random.between(1, 3);
  request.finish_within = random.one_of<Duration>({0ms, 5ms, 1s});
  request.kills = request.id % 2 == 0;
  // Half meet the rule for ending a program, and the rest override it. A simulated guest keeps no books, so
  // it does reconcile. It is not always between requests, which its holder must notice.
  request.spares_swaps = request.id % 2 == 1;
  Environment& environment = request.with.program.environment;
  if (request.id % 8 == 1) environment.push_back(fmt::format("{}=1", declared::kReconcilesVariable));
  if (request.id % 3 != 0) {
    environment.push_back(fmt::format("{}={}", declared::kSafeToEndVariable,
                                      request.id % 3 == 1 ? declared::kBetweenRequests : declared::kOnExit));
  }
  if (!fails) request.with.up_after = random.one_of<Duration>({0ms, 2ms, kDefaultUpAfter, kDefaultUpAfter});
  send_restart(vm, request, kIgnore);
  world_.sim.after(random.spread(1ms, 2s), [this, vm, request, first = find(vm)] {
    if (find(vm) == first) send_restart(vm, request, kIgnore);
  });
}

void Operator::restart_in_vain(const std::string& vm) {
  if (find(vm) == nullptr) return;
  RestartRequest request =
      restart_request(vm, {.steps = world_.sim.random.between(1U, 12U), .crashes = Crashes::always});
  request.finish_within = world_.sim.random.one_of<Duration>({0ms, 200ms});
  send_restart(vm, request, [this](const Result<>& result) {
    if (result) world_.sim.fail("a restart succeeded with a program that crashes");
  });
}

void Operator::read_console(const std::string& vm) {
  Host& host = world_.host(find(vm)->record().holder);
  host.run([this, &host, vm] {
    host.node().read_console(vm, {}, [this](const Result<ConsoleText>& read) {
      const Result<std::string> text = read.map([](const ConsoleText& all) { return all.text; });
      // The holder's own lines, about a program that it has killed, may follow the guest's last.
      const size_t last = text ? text->rfind(" was here") : std::string::npos;
      if (last == std::string::npos) return;
      world_.audit.released(text->substr(text->rfind('\n', last) + 1), "promise 1: the console was read");
    });
  });
}

void Operator::drain(Host& host, bool for_removal) {
  world_.sim.trace("operator: drain {}", host.name);
  Host& asked = world_.any_host();
  asked.run([&asked, &host, for_removal] { asked.control().drain(host.name, for_removal, kIgnore); });
}

void Operator::end_drain(Host& host) {
  if (!world_.setup.controller) return;
  Host& asked = world_.any_host();
  asked.run([&asked, &host] { asked.control().uncordon(host.name, kIgnore); });
}

void Operator::declare_lost(const Host& host) {
  const Entry entry = world_.leases.get(life_key(host.name));
  world_.leases.swap(entry.key, entry.revision, encode_life(decode_life(entry)->declared_lost()));
}

void Operator::rebuild_lease_store(Duration after) {
  world_.sim.after(after, [this] {
    rebuild_lease_store(world_.sim.random.between(200ms, 3s));
    const bool intact = decode_seal(world_.leases.get(kSealKey)).state == Seal::State::intact;
    if (intact && !world_.audit.store_went_back) return;
    Host& host = world_.any_host();
    host.run([this, &host] {
      const std::set<HostId> all(world_.names().begin(), world_.names().end());
      host.rebuild({.expected = all, .start_found = true}, [this](const Result<Rebuilt>& rebuilt) {
        world_.sim.trace("operator: rebuild: {}", rebuilt ? "done" : rebuilt.error().message);
      });
    });
  });
}

void Operator::revive(const std::string& vm) {
  VmAudit* found = find(vm);
  if (found == nullptr || deleting_.contains(vm)) return;
  // A clone that ends takes with it the program of a VM that was being created there.
  const std::vector<Member>& members = found->record().members;
  if (members.size() == 1 && !found->intact(members.front())) return recreate(vm);
  set_running(vm, true);
  const auto status = world_.status(found->record());
  // A program that has outlasted its grace may never end by itself.
  if (status &&
      (status->state == VmState::exited || status->reason.find("--finish-within") != std::string::npos))
    restart(vm);
  // Its policy may have restarted it.
  if (status && status->held && restarted_.insert(vm).second) acknowledge_whenever_held(vm);
}

}  // namespace keel::sim

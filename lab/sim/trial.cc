#include "sim/trial.h"

#include "control/goals.h"
#include "protocol/limits.h"
#include "protocol/records/salvage.h"
#include "sim/ailment.h"
#include "sim/callers.h"
#include "sim/describe.h"
#include "sim/nemesis.h"
#include "sim/spares.h"

namespace keel::sim {
namespace {

constexpr Duration kPromisedOutage = 3s;
constexpr Duration kUnstalled = 500ms;  // For a VM whose primary and one backup are well.
constexpr Duration kRecoveryLimit = 40s;
constexpr uint64_t kAilingEvery = 8;
constexpr uint64_t kKeyedEvery = 3;
constexpr uint64_t kCallingEvery = 7;
constexpr uint64_t kCyclesEvery = 19;
constexpr uint64_t kPacketsEvery = 11;
constexpr Duration kAilsFor = 10s;

// Each of these takes its victim's guests away, if it lasts.
constexpr std::array kDeadly{Fault::crash,   Fault::power_loss, Fault::freeze,     Fault::kill_runner,
                             Fault::isolate, Fault::one_way,    Fault::hang_data,  Fault::failed_sync,
                             Fault::wipe,    Fault::stall,      Fault::kill_daemon};
// After none of these may any VM change hands.
constexpr std::array kHarmless{Fault::cut_link, Fault::lease_outage, Fault::bank_outage, Fault::no_datagrams};

// Steps that leave something half done. A fault may strike just after one, which chance alone seldom does.
constexpr std::array kCues{
    EventKind::suspected,         EventKind::claimed,         EventKind::claim_lost,
    EventKind::promised,          EventKind::fenced,          EventKind::fetching,
    EventKind::log_cut,           EventKind::stamped,         EventKind::settled,
    EventKind::resumed,           EventKind::stream_opened,   EventKind::unpaused,
    EventKind::preparing,         EventKind::handing_over,    EventKind::guest_stopped,
    EventKind::copy_started,      EventKind::copy_finished,   EventKind::replica_damaged,
    EventKind::members_changing,  EventKind::members_changed, EventKind::disk_renewed,
    EventKind::host_ready,        EventKind::cleared,         EventKind::member_out,
    EventKind::member_back,       EventKind::lease_store_old, EventKind::stand_in_recruited,
    EventKind::stand_in_dismissed};

// Each seed has its own few kinds of fault, which finds more than mixing all of them every time.
std::vector<Fault> draw_faults(Random& random) {
  using enum Fault;
  // Three mixes are chosen for what they provoke: suspects, rival holders, and interrupted catch-ups.
  if (random.chance(0.2)) {
    const Fault loss = random.one_of({rollback, rollback, clone, clone, lease_restore});
    return {loss,   loss,      power_loss,
            crash,  isolate,   cut_link,
            freeze, lease_cut, random.one_of({move, replace_backup, slow_disk})};
  }
  if (random.chance(0.15))
    return {flap, flap, isolate, cut_link, lease_slow, lease_slow, freeze, crash, replace_backup};
  if (random.chance(0.1))
    return {lose_kinds, bad_network, isolate, slow_crew, power_loss, corrupt_page, move};
  const double share = random.one_of({0.1, 0.2, 0.4, 0.8});
  std::vector<Fault> faults;
  while (faults.empty()) {
    for (size_t i = 0; i < kCountOf<Fault>; ++i) {
      if (random.chance(share)) faults.push_back(static_cast<Fault>(i));
    }
  }
  return faults;
}

Setup draw_setup(uint64_t seed, Random& random, bool storm, const std::vector<Fault>& faults, Tracer tracer) {
  Setup setup{.seed = seed, .hosts = random.one_of<size_t>({3, 3, 4, 4, 5}), .tracer = std::move(tracer)};
  setup.racks = setup.hosts;
  setup.through_wire = random.chance(0.2);
  setup.drift = random.one_of({0.0, 0.001, 0.024});
  setup.controller = random.chance(0.3) || std::ranges::count(faults, Fault::lease_restore) > 0;
  setup.node.retained_bytes = random.one_of({16 * KiB, 64 * KiB, 256 * KiB, 64 * MiB});
  setup.node.copy_bytes_per_s = random.one_of({1 * MiB, 400 * MiB});
  // A run is short, so most get to short leases sooner than a real host does.
  if (random.chance(0.8)) setup.leases = {random.spread(100ms, 1s), random.spread(20ms, 2s)};
  setup.repair_after = random.spread(1s, 8s);
  if (storm) setup.rebalance_after = 2 * setup.repair_after;
  setup.habits = {.stirs_every = random.one_of<Duration>({0ms, 60ms, 300ms, 1s}),
                  .pages = random.one_of<uint32_t>({1, 1, 3, 8}),
                  .swaps = random.one_of({0.0, 0.2, 1.0}),
                  .padding = random.chance(0.08) ? 16000U : 0U};
  setup.outlets = random.chance(0.4) ? kOutlets.size() : 1;
  setup.store.settings = storage::segments::Settings::tiny(1);
  if (std::ranges::any_of(faults, [](Fault fault) {
        return fault >= Fault::corrupt_page && fault <= Fault::unreadable_file;
      }))
    setup.store.scrub_bytes_per_s = 4 * MiB;
  return setup;
}

Setup in_sites(Setup setup, Random& random) {
  setup.sites = random.one_of<size_t>({3, 3, 3, 4});
  setup.hosts = setup.racks = random.one_of<size_t>({6, 6, 7, 8});
  setup.controller = true;
  return setup;
}

// An operator cannot choose a backup except by a move, which keeps the sites apart.
std::vector<Fault> under_control(std::vector<Fault> faults) {
  std::ranges::replace(faults, Fault::replace_backup, Fault::move);
  return faults;
}

class Trial {
 public:
  Trial(uint64_t seed, Random plan, bool sites, Tracer tracer)
      : ailing_(seed % kAilingEvery == 0),
        storm_(plan.chance(0.85) && !ailing_),
        faults_(sites ? under_control(draw_faults(plan)) : draw_faults(plan)),
        world_([&] {
          Setup setup = draw_setup(seed, plan, storm_, faults_, std::move(tracer));
          return sites ? in_sites(setup, plan) : setup;
        }()),
        sim_(world_.sim),
        random_(sim_.random),
        vms_(plan.chance(0.7) && seed % kCallingEvery != 0 ? std::vector<std::string>{"x"}
                                                           : std::vector<std::string>{"x", "y"}),
        clients_(world_),
        operator_(world_, clients_),
        nemesis_(world_, clients_, operator_, vms_) {}

  Verdict run() {
    open_for_business();
    if (world_.setup.sites > 0) {
      keep_checking_sites();
      time_site_loss();
    }
    ailing_ ? time_ailment() : storm_ ? weather_storm() : time_single_faults();
    come_to_rest();
    return {sim_.failure(), sim_.counters};
  }

 private:
  void open_for_business() {
    world_.network.weather = {.delay = random_.spread(30us, 4ms), .jitter = random_.spread(10us, 2ms)};
    clients_.patience = random_.spread(300ms, 3s);
    operator_.makes_calls = world_.setup.seed % kCallingEvery == 0;
    const uint32_t key_pages = world_.setup.seed % kKeyedEvery == 0 ? limits::kLeastKeyRoom / kPageSize : 0;
    for (const std::string& vm : vms_) {
      const uint32_t memory_pages =
          random_.chance(0.05) ? random_.between(100U, 5000U) : random_.between(2U, 12U);
      operator_.create(vm, {memory_pages, random_.between(2U, 8U), key_pages});
      keep_asking(vm, random_.one_of<Duration>({60ms, 200ms, 500ms, 2s}));
      if (!world_.setup.controller && random_.chance(0.6)) keep_spares(vm);
    }
  }

  void keep_spares(const std::string& vm) {
    sim_.after(300ms, traffic_.guard([this, &vm] {
      keep_spares(vm);
      const VmAudit* found = operator_.find(vm);
      if (found != nullptr && found->record().goal.spares.empty() && world_.hosts.size() > kReplicas)
        choose_spares(world_, vm);
    }));
  }

  void keep_asking(const std::string& vm, Duration every) {
    sim_.after(random_.between(0ns, 2 * every), traffic_.guard([this, &vm, every] {
      keep_asking(vm, every);
      if (operator_.find(vm) == nullptr || clients_.open_count(vm) >= 12) return;
      if (!clients_.requests().empty() && random_.chance(0.1)) {
        clients_.repeat(random_.pick(clients_.requests()), world_.any_host());
      }
      if (random_.chance(0.05)) operator_.read_console(vm);
      if (random_.chance(0.2)) clients_.send_once(vm, {});
      if (operator_.makes_calls) callers_.order_any(vm);
      for (uint32_t count = random_.chance(0.1) ? random_.between(2U, 6U) : 1; count > 0; --count) {
        clients_.send(vm,
                      {.kind = random_.one_of({Order::Kind::echo, Order::Kind::settle, Order::Kind::settle}),
                       .pages = random_.chance(0.05) ? random_.between(4U, 24U) : random_.between(0U, 1U),
                       .outlet = random_.between(0U, 1U)});
      }
    }));
  }

  bool await_protection() {
    const auto all_protected = [this] {
      return std::ranges::all_of(vms_, [this](const std::string& name) {
        VmAudit* vm = operator_.find(name);
        return vm != nullptr && world_.fully_protected(*vm) && vm->running_guest() != nullptr;
      });
    };
    if (!world_.poll_until(all_protected, kRecoveryLimit)) sim_.fail("a VM never became fully protected");
    return !sim_.failed();
  }

  // Primaries are hit more often than their share.
  Host& choose_victim() {
    const VmAudit* vm = operator_.find(random_.pick(vms_));
    return vm != nullptr && random_.chance(0.4) ? world_.host(vm->record().holder)
                                                : random_.pick(world_.hosts);
  }

  // Many lengths fall close to a lease's, where the timers race.
  void strike(Host& victim) {
    const Fault fault = random_.pick(faults_);
    Duration lasting = random_.chance(0.3) ? random_.between(800ms, 1500ms) : random_.spread(40ms, 5s);
    if (random_.chance(0.15)) lasting = random_.between(100ms, 250ms);
    if (fault == Fault::rollback || fault == Fault::clone || fault == Fault::lease_restore ||
        fault == Fault::flap || fault == Fault::lease_slow)
      lasting = random_.between(100ms, 5s);
    nemesis_.strike(fault, victim, lasting);
  }

  void weather_storm() {
    if (random_.chance(0.85)) await_protection();
    Lifetime storm;
    std::set<EventKind> cues;
    for (uint32_t count = random_.between(0U, 5U); count > 0; --count) cues.insert(random_.pick(kCues));
    world_.on_event = [&, left = 10](Host& host, const Event& event) mutable {
      if (left == 0 || !cues.contains(event.kind) || random_.chance(0.4)) return;
      --left;
      ++sim_.counters[Sight::fault_struck_on_cue];
      sim_.after(random_.spread(1us, 8ms), storm.guard([&] {
        for (uint32_t count = random_.between(1U, 2U); count > 0; --count) {
          strike(random_.chance(0.5) ? host : choose_victim());
        }
      }));
    };
    const Duration gap = random_.spread(120ms, 2s);
    for (const Duration end = sim_.now() + random_.between(4s, 12s); sim_.now() < end && !sim_.failed();) {
      strike(choose_victim());
      sim_.run_for(random_.between(0ns, 2 * gap));
    }
    world_.on_event = nullptr;
    storm.renew();
    sim_.run_for(Host::kStopsWithin);
    nemesis_.relent();
    time_recovery();
  }

  void time_recovery() {
    std::vector<const Request*> probes;
    clients_.patience = 300ms;
    for (const std::string& vm : vms_) {
      const VmAudit* found = operator_.find(vm);
      if (found == nullptr || nemesis_.meddled_with(vm) || found->record().members.size() < kReplicas)
        continue;
      probes.push_back(&clients_.probe(vm, {}));
    }
    std::vector<std::pair<const Request*, Duration>> recovered;
    for (const Request* probe : probes) {
      sim_.run_until([&] { return !probe->open(); }, probe->sent_at + kPromisedOutage - sim_.now());
      if (probe->open() && recover_if_log_is_destroyed(probe->submission.vm)) {
        recovered.emplace_back(probe, sim_.now() - probe->sent_at + kPromisedOutage);
      } else {
        expect_answer(*probe, kPromisedOutage, "after the faults ended");
      }
    }
    for (const auto& [probe, limit] : recovered) expect_answer(*probe, limit, "with a forced recovery");
  }

  // By the audit's own account, and not by what the hosts say. A log that still shows its length must be the
  // longest, and one that does not must have had all that the others have.
  bool has_destroyed_log(VmAudit& vm) {
    const Member* rotten = world_.audit.rotten ? vm.record().member_on(*world_.audit.rotten) : nullptr;
    if (rotten == nullptr) return false;
    const ReplicaAudit& its = vm.replica(rotten->host);
    return std::ranges::all_of(vm.record().members, [&](const Member& member) {
      if (&member == rotten) return true;
      const ReplicaAudit& other = vm.replica(member.host);
      if (its.id() != rotten->replica) return its.ever_held(other.durable());
      return !its.freshness().whole && other.freshness() < its.freshness();
    });
  }

  // Suspects cannot show that the end of such a log was never committed, so the VM must wait for consent.
  // The audit still fails the run if the recovery loses anything.
  bool recover_if_log_is_destroyed(const std::string& name) {
    VmAudit* vm = operator_.find(name);
    if (vm == nullptr || !has_destroyed_log(*vm)) return false;
    std::map<HostId, HostReport> reports;
    for (Host& host : world_.hosts) {
      if (host.up()) reports[host.name] = host.node().report();
    }
    const Result<Salvage> plan = plan_salvage(vm->record(), reports);
    if (!plan || !plan->holder_is_stuck) return false;
    sim_.trace("operator: recover {} on {}", name, plan->survivor);
    Host& survivor = world_.host(plan->survivor);
    survivor.run([&survivor, record = vm->record()] {
      survivor.node().force(
          record, [](const auto&) {}, true);
    });
    return true;
  }

  void expect_answer(const Request& probe, Duration limit, std::string_view when) {
    sim_.run_until([&] { return !probe.open(); }, probe.sent_at + limit - sim_.now());
    if (probe.took() > limit) {
      return sim_.fail("promise 5: {} did not answer within {} ms {}", probe.submission.vm, to_ms(limit),
                       when);
    }
    ++sim_.counters[Sight::outages_timed];
    sim_.counters.worst_outage = std::max(sim_.counters.worst_outage, probe.took());
  }

  // Two members in one site could commit alone.
  void keep_checking_sites() {
    for (const std::string& name : vms_) {
      const VmAudit* vm = operator_.find(name);
      if (vm != nullptr && !may_share_sites_ && world_.sites_of(vm->record()) < vm->record().members.size())
        sim_.fail("two members are in one site, and none was declared lost: {}", describe(vm->record()));
    }
    sim_.after(10ms, traffic_.guard([this] { keep_checking_sites(); }));
  }

  // A site fails for a while, and an operator may declare it lost. A storm begins as it returns.
  void time_site_loss() {
    clients_.patience = 300ms;
    if (!await_protection()) return;
    sim_.run_for(random_.between(1100ms, 2s));
    const std::string& site = choose_victim().site;
    std::vector<Host*> others;
    for (Host& host : world_.hosts) {
      if (host.site != site) others.push_back(&host);
    }
    nemesis_.strike_site(site);
    std::vector<const Request*> probes;
    probes.reserve(vms_.size());
    for (const std::string& vm : vms_) probes.push_back(&clients_.probe(vm, {}, others));
    for (const Request* probe : probes) expect_answer(*probe, kPromisedOutage, "after the loss of " + site);
    sim_.run_for(random_.between(0ms, world_.setup.repair_after + 4s));
    if (random_.chance(0.3)) declare_lost(site);
    nemesis_.relent();
    // The other kinds of trial time a cluster that is at rest.
    const auto spread = [this](const std::string& vm) {
      const VmRecord& record = operator_.find(vm)->record();
      return world_.sites_of(record) == kReplicas && at_rest(record) && !record.goal.stand_in;
    };
    if (!storm_ && !world_.poll_until([&] { return std::ranges::all_of(vms_, spread); }, kRecoveryLimit))
      sim_.fail("a VM did not return to three sites");
    if (!storm_) sim_.run_for(kPromisedOutage);
  }

  void declare_lost(const std::string& site) {
    may_share_sites_ = world_.setup.sites == kReplicas;
    world_.declare_lost(site, [this](const Result<LossPlan>& declared) {
      if (!declared) return sim_.fail("a site could not be declared lost: {}", declared.error().message);
      ++sim_.counters[Sight::sites_declared_lost];
    });
    const auto has_left = [&](const std::string& name) {
      VmAudit& vm = *operator_.find(name);
      const auto is_there = [&](const Member& member) { return world_.host(member.host).site == site; };
      return sim_.counters[Sight::sites_declared_lost] > 0 && world_.fully_protected(vm) &&
             std::ranges::none_of(vm.record().members, is_there);
    };
    if (!world_.poll_until([&] { return std::ranges::all_of(vms_, has_left); }, kRecoveryLimit))
      sim_.fail("a VM was not repaired after {} was declared lost", site);
  }

  // One fault at a time in a healthy cluster, where exactly what may follow is known.
  void time_single_faults() {
    clients_.patience = 300ms;
    for (int round = 0; round < 3 && await_protection(); ++round) {
      sim_.run_for(random_.between(1100ms, 1300ms));
      if (random_.chance(0.15)) return time_move();
      const bool deadly = random_.chance(0.7);
      time_fault(deadly ? random_.pick(kDeadly) : random_.pick(kHarmless), choose_victim(), deadly);
    }
  }

  // One host is sick and stays so. Each request to a host that is well must be answered in time.
  void time_ailment() {
    clients_.patience = 300ms;
    if (!await_protection()) return;
    sim_.run_for(random_.between(1100ms, 2s));
    Host& victim =
        random_.chance(0.5) ? world_.host(operator_.find(vms_.front())->record().holder) : choose_victim();
    std::vector<Host*> others;
    for (Host& host : world_.hosts) {
      if (&host != &victim) others.push_back(&host);
    }
    const std::string when = fmt::format("while {} had {}", victim.name, afflict(world_, victim));
    sim_.trace("FAULT {}", when);
    ++sim_.counters[Sight::ailments_left_in_force];
    std::vector<const Request*> probes;
    for (const Duration end = sim_.now() + kAilsFor; sim_.now() < end;
         sim_.run_for(random_.between(0ms, 1s))) {
      for (const std::string& vm : vms_)
        probes.push_back(&clients_.probe(vm, {.kind = Order::Kind::settle, .pages = 1}, others));
    }
    for (const Request* probe : probes) expect_answer(*probe, kPromisedOutage, when);
    nemesis_.relent();
  }

  // What one copy has to carry, as read from the holder's store.
  uint64_t bytes_in_images(const VmRecord& record) {
    uint64_t total = 0;
    for (const Space space : {Space::memory, Space::disk, Space::state}) {
      std::ignore = read_image(world_.host(record.holder).store(), record.id, space,
                               [&](uint32_t, std::string_view page) {
                                 if (page.find_first_not_of('\0') != std::string_view::npos)
                                   total += page.size();
                               });
    }
    return total;
  }

  // The least that what has been copied so far could take, at the rate that this cluster allows. Bytes beyond
  // those that were needed earn no time.
  Duration time_for_copies(const VmAudit& vm, uint64_t needed) {
    const VmStatus status = world_.status(vm.record()).value_or(VmStatus{});
    const auto heir = std::ranges::find(status.replicas, vm.record().goal.primary.value_or(HostId{}),
                                        &FollowerStatus::host);
    return heir == status.replicas.end() ? 0s
                                         : Duration(Duration(1s) * std::min(heir->copied_bytes, needed) /
                                                    world_.setup.node.copy_bytes_per_s);
  }

  // An undisturbed move takes one claim, and ends where it was asked to.
  void time_move() {
    const VmAudit& vm = *operator_.find(vms_.front());
    const VmRecord before = vm.record();
    const HostId& to = world_.any_host().name;
    if (to == before.holder) return;
    operator_.move(before.name, to);
    const auto claimed = [&] { return vm.record().generation != before.generation; };
    const Duration end = sim_.now() + kPromisedOutage;
    sim_.run_until(claimed, kPromisedOutage);
    const uint64_t needed = claimed() || before.member_on(to) != nullptr ? 0 : bytes_in_images(before);
    while (!claimed() && !sim_.failed() && sim_.now() < end + time_for_copies(vm, needed))
      sim_.run_until(claimed, 10ms);
    expect_answer(clients_.probe(before.name, {}), kUnstalled, "after a move");
    if (vm.record().holder != to || vm.record().generation.value != before.generation.value + 1) {
      sim_.fail("a move to {} left {}", to, describe(vm.record()));
    }
  }

  void time_fault(Fault fault, Host& victim, bool deadly) {
    const std::string when =
        fmt::format("after {} on {}", boost::describe::enum_to_string(fault, "?"), victim.name);
    std::vector<Host*> others;
    for (Host& host : world_.hosts) {
      if (&host != &victim) others.push_back(&host);
    }
    std::vector<VmRecord> spared;
    std::vector<std::pair<const Request*, Duration>> probes;
    const Duration end = sim_.now() + kPromisedOutage;
    // A victim may hand its VMs over at once, and they are not spared for that.
    std::vector<VmRecord> before_fault;
    before_fault.reserve(vms_.size());
    for (const std::string& vm : vms_) before_fault.push_back(operator_.find(vm)->record());
    nemesis_.strike(fault, victim, 2 * kPromisedOutage);
    sim_.run_for(Host::kStopsWithin);
    for (const VmRecord& record : before_fault) {
      if (deadly && record.holder == victim.name) {
        probes.emplace_back(&clients_.probe(record.name, {}, others), end - sim_.now());
      } else {
        spared.push_back(record);
      }
    }
    sim_.run_for(random_.between(0ms, 2s));
    for (const VmRecord& record : spared) {
      probes.emplace_back(&clients_.probe(record.name, {}, {&world_.host(record.holder)}), kUnstalled);
    }
    for (const auto& [probe, limit] : probes) expect_answer(*probe, limit, when);
    nemesis_.relent();
    await_protection();
    for (const VmRecord& before : spared) {
      const VmRecord& now = operator_.find(before.name)->record();
      if (now.generation != before.generation) sim_.fail("{} changed hands needlessly {}", now.name, when);
    }
  }

  void come_to_rest() {
    traffic_.renew();
    world_.habits.stirs_every = 0ns;
    std::string trouble;
    const auto at_rest = [&] { return (trouble = unfinished()).empty(); };
    for (const Duration end = sim_.now() + kRecoveryLimit; sim_.now() < end && !sim_.failed();) {
      if (world_.poll_until(at_rest, 1s)) return check_books();
      for (Host& host : world_.hosts) operator_.end_drain(host);
      grow_used_up_key_room();
      for (const std::string& vm : vms_) {
        if (!recover_if_log_is_destroyed(vm)) operator_.revive(vm);
      }
    }
    sim_.fail("the cluster never came to rest: {}", trouble);
  }

  // A full room rightly refuses new keys. A client must have been told so, and the clients' own account must
  // bear that out.
  void grow_used_up_key_room() {
    const Request* open = clients_.first_open();
    const VmAudit* vm =
        open != nullptr && open->met_full_room ? operator_.find(open->submission.vm) : nullptr;
    if (vm == nullptr || !clients_.may_have_used_up_key_room(open->submission.vm)) return;
    ImageSizes sizes = vm->record().sizes;
    sizes.key_pages *= 2;
    Host& host = world_.host(vm->record().holder);
    host.run([&host, record = vm->record(), sizes] { host.node().grow(record, sizes, [](const auto&) {}); });
  }

  void check_books() {
    callers_.check(nemesis_.meddled_with(kCallee));
    for (const Request* request : clients_.disowned()) {
      const VmRecord& record = operator_.find(request->submission.vm)->record();
      std::ignore = read_image(
          world_.host(record.holder).store(), record.id, Space::disk, [&](uint32_t page, auto bytes) {
            if (page == 0 && has_taken(bytes, request->order)) {
              sim_.fail("order {} ran, though its client was told that nothing was done", request->order);
            }
          });
    }
  }

  std::string unfinished() {
    if (const Request* open = clients_.first_open())
      return fmt::format("order {} has no answer", open->order);
    for (const std::string& name : vms_) {
      VmAudit* vm = operator_.find(name);
      const std::string why = vm == nullptr ? "it does not exist" : world_.unsettled(*vm);
      if (!why.empty()) return fmt::format("{}: {}", name, why);
      if (!vm->record().goal.run) return fmt::format("{} is stopped", name);
      if (world_.status(vm->record())->open_calls > 0) return fmt::format("{} has calls open", name);
      if (world_.setup.sites > 0 && world_.sites_of(vm->record()) < kReplicas)
        return fmt::format("{} is not in three sites", name);
    }
    return {};
  }

  bool ailing_;
  bool storm_;
  bool may_share_sites_ = false;
  std::vector<Fault> faults_;
  World world_;
  Simulation& sim_;
  Random& random_;
  std::vector<std::string> vms_;
  Clients clients_;
  Operator operator_;
  Nemesis nemesis_;
  Callers callers_{world_, clients_, operator_};
  Lifetime traffic_;
};

}  // namespace

Verdict run_trial(uint64_t seed, Tracer tracer) {
  const Tracer for_all = std::move(tracer);
  Verdict verdict = Trial(seed, Random(~seed), false, for_all).run();
  for (const auto& [every, next] :
       {std::pair{kCyclesEvery, &run_trial_with_cycles}, {kPacketsEvery, &run_trial_with_packets}}) {
    if (!verdict.failure.empty() || seed % every != 0) continue;
    const Counters so_far = verdict.counters;
    verdict = next(seed, for_all);
    verdict.counters.add(so_far);
  }
  return verdict;
}

Verdict run_trial_with_sites(uint64_t seed, Tracer tracer) {
  return Trial(seed, Random(~seed), true, std::move(tracer)).run();
}

}  // namespace keel::sim

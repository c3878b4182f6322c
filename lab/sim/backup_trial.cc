#include "sim/nemesis.h"
#include "sim/trial.h"
#include "sim/world/backups.h"

namespace keel::sim {
namespace {

constexpr const char* kVm = "x";
constexpr Duration kRecoveryLimit = 60s;
constexpr std::array kFaults{Fault::crash,         Fault::power_loss, Fault::blackout, Fault::freeze,
                             Fault::isolate,       Fault::one_way,    Fault::cut_link, Fault::bad_network,
                             Fault::slow_disk,     Fault::slow_crew,  Fault::wipe,     Fault::move,
                             Fault::replace_backup};

BOOST_DEFINE_ENUM_CLASS(Mishap, wrong_clock, store_outage, slow_store, dropped_put, lost_object,
                        emptied_store, base, prune)

Setup draw_setup(uint64_t seed, Tracer tracer) {
  Random random(~seed);
  Setup setup{
      .seed = seed, .hosts = random.one_of<size_t>({3, 4, 5}), .backups = true, .tracer = std::move(tracer)};
  setup.racks = setup.hosts;
  setup.through_wire = random.chance(0.2);
  setup.node.retained_bytes = random.one_of({16 * KiB, 64 * MiB});
  setup.habits = {.stirs_every = random.one_of<Duration>({300ms, 1s, 5s}),
                  .pages = random.one_of<uint32_t>({1, 3}),
                  .swaps = 0};
  setup.store.settings = storage::segments::Settings::tiny(1);
  return setup;
}

class BackupTrial {
 public:
  explicit BackupTrial(Setup setup) : world_(std::move(setup)) {}

  Verdict run() {
    vault_.most_backlog_bytes = random_.one_of({4 * KiB, 32 * KiB, MiB});
    if (random_.chance(0.3)) cause(Mishap::wrong_clock);
    operator_.create(kVm, {random_.between(2U, 24U), random_.between(2U, 8U)});
    await_protection();
    weather_storm();
    if (!sim_.failed() && random_.chance(0.5)) {
      recover_by_force();
      weather_storm();
    }
    if (!sim_.failed()) come_to_rest();
    return {sim_.failure(), sim_.counters};
  }

 private:
  VmAudit& vm() { return *operator_.find(kVm); }
  backup::VmFolder folder() { return {kVm, vm().record().id}; }
  Host& holder() { return world_.host(vm().record().holder); }

  void await_protection() {
    const auto is_protected = [this] {
      return operator_.find(kVm) != nullptr && world_.fully_protected(vm());
    };
    if (!world_.poll_until(is_protected, kRecoveryLimit)) sim_.fail("the VM never became fully protected");
  }

  void weather_storm() {
    const std::array faults{random_.pick(kFaults), random_.pick(kFaults), random_.pick(kFaults)};
    const Duration gap = random_.spread(500ms, 4s);
    for (const Duration end = sim_.now() + random_.between(5s, 30s); sim_.now() < end && !sim_.failed();) {
      if (random_.chance(0.6))
        nemesis_.strike(random_.pick(faults), random_.pick(world_.hosts), random_.spread(100ms, 5s));
      if (random_.chance(0.4)) cause(static_cast<Mishap>(random_.below(kCountOf<Mishap>)));
      sim_.run_for(random_.between(0ns, 2 * gap));
    }
    sim_.run_for(Host::kStopsWithin);
    nemesis_.relent();
    await_protection();
  }

  void cause(Mishap mishap) {
    sim_.trace("MISHAP {}", boost::describe::enum_to_string(mishap, "?"));
    backup::testing::MemoryStore& store = *vault_.store;
    const Duration lasting = random_.spread(500ms, 12s);
    switch (mishap) {
      case Mishap::wrong_clock:  // Only one, since most of a VM's clocks must be right.
        vault_.clock_errors[world_.names().front()] = random_.one_of<Duration>({-960h, -20s, -20s, 8s, 24h});
        return;
      case Mishap::store_outage:
        store.down = true;
        store.takes_without_answer = random_.chance(0.5);
        return sim_.after(lasting, [&store] { store.down = false; });
      case Mishap::slow_store:
        vault_.longest_delay = random_.spread(100ms, 4s);
        return sim_.after(lasting, [this] { vault_.longest_delay = 20ms; });
      case Mishap::dropped_put:
        store.drops_next_put = true;
        return;
      case Mishap::lost_object:
        may_have_hole_ = true;
        if (!store.objects.empty()) lose(std::string(random_.pick(store.objects).first));
        return;
      case Mishap::emptied_store:
        while (!store.objects.empty()) lose(std::string(store.objects.begin()->first));
        return;
      case Mishap::base:
        return ask_for_base();
      case Mishap::prune:
        return prune(BackupAudit::true_time_ms(sim_.now() - random_.between(0s, 10s)));
    }
  }

  void lose(const std::string& object) {
    sim_.trace("the store loses {}", object);
    vault_.audit.losing(object);
    vault_.store->objects.erase(object);
  }

  void ask_for_base() {
    if (holder().responsive()) holder().backups().replace_base(vm().record().id, ++wishes_);
  }

  void prune(int64_t before_ms) {
    Result<backup::History> history = backup::History::open(*vault_.store, folder());
    if (!history) return;
    const auto instant = read_time(*vault_.store, vault_.key, *history, before_ms)->earliest;
    if (!instant || !history->chain_to(*instant)) return;
    const uint64_t first = history->first_needed_from(*instant);
    for (const backup::StoredObject& object : history->listed()) {
      if (object.number < first) lose(object.text());
    }
  }

  // The survivor has missed some commits, which the store may have.
  void recover_by_force() {
    sim_.run_for(10s);  // For the last change of members.
    await_protection();
    Host& survivor = world_.host(random_.pick(vm().record().members).host);
    survivor.freeze();
    sim_.run_for(random_.between(0s, 10s));
    vm().doomed = true;
    for (Host& host : world_.hosts) {
      if (&host != &survivor) host.wipe();
    }
    if (random_.chance(0.5)) survivor.crash();
    world_.heal();
    sim_.run_for(3s);
    survivor.node().force(vm().record(), [](const Result<VmRecord>&) {});
    ++sim_.counters[Sight::recoveries_forced];
    await_protection();
  }

  // Hosts must mend the store by themselves, unless it has lost an object from the middle of a chain.
  void come_to_rest() {
    sim_.run_for(10s);
    world_.habits.stirs_every = 0ns;
    if (may_have_hole_) ask_for_base();
    std::string trouble = unfinished();
    for (const Duration end = sim_.now() + kRecoveryLimit; !trouble.empty(); trouble = unfinished()) {
      if (sim_.now() > end || sim_.failed()) return sim_.fail("backups: they never caught up: {}", trouble);
      sim_.run_for(1s);
    }
    vault_.audit.check_history(folder());
  }

  std::string unfinished() {
    if (std::string why = world_.unsettled(vm()); !why.empty()) return why;
    const auto& statuses = holder().backups().statuses();
    if (statuses.empty()) return "the holder says nothing of them";
    const BackupStatus& status = statuses.begin()->second;
    if (status.lag > 0s || !status.trouble.empty())
      return fmt::format("{:.0f} ms of lag. {}", to_ms(status.lag), status.trouble);
    return vault_.audit.lacks(folder(), vm().final_position());
  }

  World world_;
  Simulation& sim_ = world_.sim;
  Random& random_ = sim_.random;
  Vault& vault_ = *world_.vault;
  Clients clients_{world_};
  Operator operator_{world_, clients_};
  Nemesis nemesis_{world_, clients_, operator_, {kVm}};
  uint64_t wishes_ = 0;
  bool may_have_hole_ = false;
};

}  // namespace

Verdict run_trial_with_backups(uint64_t seed, Tracer tracer) {
  return BackupTrial(draw_setup(seed, std::move(tracer))).run();
}

}  // namespace keel::sim

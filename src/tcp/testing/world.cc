#include "tcp/testing/world.h"

#include <deque>

#include "tcp/stack.h"
#include "tcp/testing/image.h"
#include "tcp/testing/path.h"

namespace keel::tcp {
namespace {

constexpr size_t kMostConnections = 4;
constexpr uint16_t kFirstPort = 1000;
constexpr size_t kGuest = 0;
constexpr int kMostSteps = 3'000'000;

// A stream's length and hash, however it was split.
struct Digest {
  uint64_t size = 0;
  uint64_t hash = 0;

  void add(std::string_view bytes) {
    size += bytes.size();
    for (const char byte : bytes) hash = hash * 0x100000001b3 + byte;
  }
  bool operator==(const Digest&) const = default;
};

struct Habits {
  size_t total = 0;
  size_t largest_write = 0;
  size_t largest_read = 0;
  Duration thinks{};  // At most, between two calls.
  bool no_delay = false;
  bool closes_early = false;  // As soon as it has read and written all, and not when all is acknowledged.
  bool refuses_bytes = false;
};

// One end's program. It acts only when it has been told that it can, so a lost wake-up hangs it.
struct Talker final : User {
  bool take(std::string_view bytes) override {
    if (habits.refuses_bytes && chance->percent(2)) throw std::bad_alloc();
    got.add(bytes);
    unread += bytes.size();
    return true;
  }
  void changed() override { blocked = false; }

  Time next_act() const {
    if (connection == nullptr) return Time::max();
    return std::min(blocked ? Time::max() : writes_at, unread > 0 ? reads_at : Time::max());
  }

  void act(Time now, std::string_view noise) {
    if (next_act() > now) return;
    if (unread > 0 && now >= reads_at) {
      const size_t count = std::min(unread, 1 + chance->below(habits.largest_read));
      unread -= count;
      connection->note_read(count);
      reads_at = now + chance->up_to(habits.thinks);
    }
    if (unread == 0 && connection->peer_finished()) connection->note_end_read();
    if (!blocked && now >= writes_at && put.size < habits.total) write(now, noise);
    if (put.size == habits.total) {
      connection->shut_down();
      blocked = true;
    }
    failure = connection->failure();
    const bool is_done = put.size == habits.total && unread == 0 && connection->peer_finished() &&
                         (habits.closes_early || connection->all_acknowledged());
    if (is_done || failure) {
      std::exchange(connection, nullptr)->close();
      finished = true;
    }
  }

  void write(Time now, std::string_view noise) {
    const size_t size = std::min(habits.total - put.size, 1 + chance->below(habits.largest_write));
    const std::string_view bytes = noise.substr(chance->below(noise.size() - size), size);
    const size_t room = connection->room();
    const size_t count = connection->write(bytes);
    put.add(bytes.substr(0, count));
    blocked = count == room && connection->room() == 0;
    writes_at = now + 1us + chance->up_to(habits.thinks);
  }

  void begin(Connection& opened) {
    connection = &opened;
    connection->set_options({.no_delay = habits.no_delay});
  }

  Chance* chance = nullptr;
  Habits habits;
  Connection* connection = nullptr;
  Digest put;
  Digest got;
  size_t unread = 0;
  Time writes_at;
  Time reads_at;
  bool blocked = false;
  bool finished = false;
  std::optional<Failure> failure;
};

// All that a checkpoint holds.
struct Machine final : Listener {
  explicit Machine(const Settings& settings) : stack(settings, this) {}

  // A late copy of a SYN is admitted too, but must never get further.
  Answer consider(const Ends&) override { return Answer::admit; }
  User* accept(Connection& connection) override {
    Talker& talker = talkers.at(connection.status().ends.local.port - kFirstPort);
    if (talker.connection != nullptr || talker.finished) {
      accepted_twice = true;
      connection.abort();
      return nullptr;
    }
    talker.begin(connection);
    return &talker;
  }

  Stack stack;
  std::array<Talker, kMostConnections> talkers;
  bool accepted_twice = false;
};

struct Side {
  std::optional<Image> image;
  std::optional<ScarceMemory> memory;
  Settings settings;
  Machine* machine = nullptr;
  std::optional<Path> inbound;
  Time paused_until;
};

class World {
 public:
  explicit World(const Scenario& scenario) : scenario_(scenario), chance_(scenario.seed) {
    const Troubles troubles = draw_troubles();
    for (Side& side : sides_) build(side, troubles);
    if (scenario.bad_network && chance_.percent(25)) path_mtu_ = chance_.one_of({576, 1400, 8000});
    connections_ = 1 + chance_.below(kMostConnections);
    for (size_t index = 0; index < connections_; ++index) open(index);
    for (Side& side : sides_) {
      if (scenario.scarce_memory) side.memory->refuses = [this] { return chance_.percent(3); };
    }
  }
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  Report run() {
    for (int step = 0; now_ != Time::max() && report_.violation.empty(); ++step) {
      if (step == kMostSteps) report_.violation = "it never ends";
      disturb();
      for (size_t index = 0; index < sides_.size(); ++index) take_turn(index);
      commit();
      now_ = std::max(now_, next_event());
    }
    if (report_.violation.empty()) judge();
    for (Side& side : sides_) {
      report_.repeated_segments += side.machine->stack.totals().repeated_segments;
      report_.dropped_for_memory += side.machine->stack.totals().dropped_for_memory;
      std::pmr::polymorphic_allocator<>(&*side.memory).delete_object(side.machine);
      if (!side.image && side.memory->in_use != 0) report_.violation = "memory leaks";
    }
    return report_;
  }

 private:
  // The guest's host dies then, and no checkpoint after the snapshot commits.
  struct Doom {
    Time at;
    std::string snapshot;
  };

  Troubles draw_troubles() {
    Troubles troubles{.delay = chance_.one_of<Duration>({20us, 1ms, 40ms})};
    if (!scenario_.bad_network) return troubles;
    troubles.loss = chance_.one_of({0.0, 1.0, 5.0, 10.0});
    troubles.repeats = chance_.one_of({0.0, 5.0});
    troubles.reordering = chance_.one_of({0.0, 2.0, 30.0});
    troubles.damage = chance_.one_of({0.0, 1.0});
    troubles.detour = chance_.one_of<Duration>({100us, 3ms, 500ms});
    troubles.hides_sack = chance_.percent(25);
    troubles.hides_timestamps = chance_.percent(25);
    troubles.hides_scale = chance_.percent(15);
    return troubles;
  }

  void build(Side& side, const Troubles& troubles) {
    const bool goes_back = scenario_.failovers && &side == &sides_[kGuest];
    side.memory.emplace(goes_back ? &side.image.emplace(64 * MiB) : std::pmr::new_delete_resource());
    side.settings = {.secret = {chance_.below(UINT64_MAX), scenario_.seed},
                     .mtu = chance_.one_of<size_t>({576, 1500, 1500, 9000, kLargestPacket}),
                     .send_buffer = chance_.one_of<size_t>({3000, 64 * KiB, 4 * MiB}),
                     .receive_buffer = chance_.one_of<size_t>({1000, 64 * KiB, 4 * MiB}),
                     .memory = &*side.memory};
    side.settings.acknowledges_when_read = &side != &sides_[kGuest] && scenario_.by_tunnel;
    if (scenario_.scarce_memory) side.settings.budget = chance_.one_of<size_t>({0, 20 * KiB, 200 * KiB});
    side.machine = std::pmr::polymorphic_allocator<>(&*side.memory).new_object<Machine>(side.settings);
    side.inbound.emplace(troubles, chance_);
  }

  Habits draw_habits() {
    Habits habits{.total = chance_.below(chance_.one_of<size_t>({1, 3000, 100'000, 1'000'000})),
                  .thinks = chance_.one_of<Duration>({0ns, 1ms, 300ms}),
                  .no_delay = chance_.percent(50),
                  .closes_early = chance_.percent(50),
                  .refuses_bytes = scenario_.scarce_memory};
    habits.largest_write = 1 + habits.total / chance_.one_of({10, 300});
    habits.largest_read = chance_.one_of({2000, 1'000'000});
    return habits;
  }

  void open(size_t index) {
    const size_t opener = chance_.below(2);
    const bool both_open = chance_.percent(20);
    const auto port = static_cast<uint16_t>(kFirstPort + index);
    for (uint32_t which = 0; which < 2; ++which) {
      Machine& machine = *sides_.at(which).machine;
      Talker& talker = machine.talkers.at(index);
      talker.chance = &chance_;
      talker.habits = draw_habits();
      if (which == opener || both_open)
        talker.begin(**machine.stack.connect({{1 + which, port}, {2 - which, port}}, talker, now_));
    }
  }

  void disturb() {
    if (scenario_.pauses && report_.pauses < 3 && chance_.percent(1)) {
      ++report_.pauses;
      // Each end by itself must be back within the other's patience. Together they can take any time.
      const bool both = chance_.percent(30);
      const Time until = now_ + chance_.up_to(both ? 72h : Duration(8s));
      const size_t one = chance_.below(2);
      for (const size_t index : {one, both ? 1 - one : one})
        sides_.at(index).paused_until = std::max(sides_.at(index).paused_until, until);
    }
    Side& guest = sides_[kGuest];
    if (doom_ && now_ >= doom_->at) {
      ++report_.failovers;
      guest.image->restore(std::exchange(doom_, std::nullopt)->snapshot);
      // What the old host had not yet sent is lost, or else comes late, as from a primary that wakes.
      for (auto& [due, packet] : std::exchange(held_, {}))
        if (chance_.percent(30))
          sides_[1 - kGuest].inbound->send(std::move(packet), now_ + chance_.up_to(2s));
      guest.paused_until = std::max(guest.paused_until, now_ + chance_.up_to(300ms));
      resumes_ = true;
    } else if (!doom_ && !resumes_ && scenario_.failovers && report_.failovers < 10 && chance_.percent(3)) {
      doom_ = {now_ + chance_.up_to(25ms), std::string(guest.image->bytes())};
    }
  }

  void take_turn(size_t index) {
    Side& side = sides_.at(index);
    if (now_ < side.paused_until) return;
    Stack& stack = side.machine->stack;
    if (index == kGuest && std::exchange(resumes_, false)) stack.resume(now_);
    while (side.inbound->next_arrival() <= now_) stack.receive(side.inbound->take(), now_);
    for (Talker& talker : side.machine->talkers) talker.act(now_, noise());
    while (const auto packet = stack.next_packet(now_)) {
      if (packet->size() > side.settings.mtu) report_.violation = "a packet exceeds the MTU";
      send(index, packet->bytes());
    }
    if (stack.deadline() <= now_) report_.violation = "a deadline has passed with nothing to do";
    // Beyond the budget: the floors, the unused ends of chunks, and what fills a hole.
    if (stack.totals().buffered > side.settings.budget + kMostConnections * 200 * KiB)
      report_.violation = "the budget is exceeded";
  }

  void send(size_t from, std::string packet) {
    if (auto error = too_large(packet, path_mtu_))
      return sides_.at(from).inbound->send(*std::move(error), now_);
    if (from != kGuest || !scenario_.failovers || !scenario_.holds_output) {
      sides_.at(1 - from).inbound->send(std::move(packet), now_);
    } else if (!doom_) {
      const bool joins = !held_.empty() && latest_cut_ == now_;
      const Time commits = joins ? held_.back().first : now_ + 500us + chance_.up_to(4500us);
      held_.emplace_back(commits, std::move(packet));
      latest_cut_ = now_;
    }
  }

  void commit() {
    for (; !held_.empty() && held_.front().first <= now_; held_.pop_front())
      sides_[1 - kGuest].inbound->send(std::move(held_.front().second), now_);
  }

  Time next_event() const {
    Time next = std::min(held_.empty() ? Time::max() : held_.front().first, doom_ ? doom_->at : Time::max());
    if (resumes_) next = std::min(next, sides_[kGuest].paused_until);
    for (const Side& side : sides_) {
      Time wanted = std::min(side.inbound->next_arrival(), side.machine->stack.deadline());
      for (const Talker& talker : side.machine->talkers) wanted = std::min(wanted, talker.next_act());
      next = std::min(next, std::max(wanted, side.paused_until));
    }
    return next;
  }

  void judge() {
    const auto note = [this](size_t side, size_t index, std::string_view what) {
      report_.violation += fmt::format("side {}, connection {}: {}. ", side, index, what);
    };
    for (size_t side = 0; side < sides_.size(); ++side) {
      const Machine& machine = *sides_.at(side).machine;
      for (size_t index = 0; index < connections_; ++index) {
        const Talker& talker = machine.talkers.at(index);
        if (talker.failure) note(side, index, to_string(*talker.failure));
        if (!talker.finished) note(side, index, "it hangs");
        if (talker.got != sides_.at(1 - side).machine->talkers.at(index).put)
          note(side, index, "other bytes");
      }
      const Totals& totals = machine.stack.totals();
      if (totals.connections + totals.unacknowledged + totals.unacknowledged_fins + totals.unread +
              totals.buffered !=
          0)
        note(side, 0, "something is left");
      if (totals.abandoned_bytes != 0) note(side, 0, "bytes were abandoned");
      if (machine.accepted_twice) note(side, 0, "a connection opened twice");
    }
  }

  static std::string_view noise() {
    static const std::string kNoise = Chance(0).bytes(256 * KiB);
    return kNoise;
  }

  const Scenario scenario_;
  Chance chance_;
  Time now_{chance_.up_to(24h * 100)};
  std::array<Side, 2> sides_;
  size_t connections_ = 0;
  uint16_t path_mtu_ = kLargestPacket;
  std::deque<std::pair<Time, std::string>> held_;  // The guest's packets, each with the time of its commit.
  Time latest_cut_;
  std::optional<Doom> doom_;
  bool resumes_ = false;
  Report report_;
};

}  // namespace

Report run_world(const Scenario& scenario) { return World(scenario).run(); }

}  // namespace keel::tcp

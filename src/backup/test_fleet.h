// One VM on three hosts, each with the real senders and overseer, and a store in memory. Jobs end in a random
// order, and replicas go on changing in the middle of a read.
#pragma once

#include <random>

#include "backup/overseer.h"
#include "backup/sender.h"
#include "backup/test_store.h"

namespace keel::backup::testing {

class Fleet {
 public:
  static constexpr uint32_t kPages = 24;
  static constexpr Duration kStep = 250ms;
  static inline const VmFolder kVm{"teller", {7}};

  explicit Fleet(uint64_t seed = 1) : random_(seed) {
    for (size_t index = 0; index < hosts_.size(); ++index) restart(index);
    for (int i = 0; i < 30; ++i) commit();
  }

  size_t below(size_t limit) { return random_() % limit; }

  void commit() {
    std::string changes;
    for (size_t count = 1 + below(4); count > 0; --count) {
      const std::string patch = random_patch();
      std::string_view rest = patch;
      truth_.apply(*take_patch(rest));
      changes += patch;
    }
    log_.push_back(Checkpoint::pack({generation_, log_.size() + 1}, Bytes(std::move(changes)), {}));
    digests_[{generation_, log_.size()}] = truth_.digest();
  }

  void run(Duration duration, bool busy) {
    for (const Time end = now_ + duration; now_ < end; now_ += kStep) {
      busy_ = busy;
      if (busy) commit();
      for (Host& host : hosts_) look(host);
      if (now_.time_since_epoch() % Overseer::kRound == 0s) hold_round();
      for (size_t count = below(24); count > 0; --count) do_a_job(hosts_[below(hosts_.size())]);
    }
  }

  // Its daemon forgets all, and its replica is as it was.
  void restart(size_t index) {
    Host& host = hosts_[index];
    host.sender.reset();
    host.jobs.clear();
    host.up = true;
    const auto add = [&host](const Job& job) {
      host.jobs.emplace_back([&host, job] { host.jobs.push_back(job()); });
    };
    host.world = {.self = {fmt::format("h{}", index)},
                  .key = key.public_key(),
                  .store = store,
                  .read_bytes_per_s = read_bytes_per_s,
                  .pages_in_object = 8,
                  .most_backlog_bytes = most_backlog_bytes,
                  .now = [this] { return now_; },
                  .read = add,
                  .send = add,
                  .ask_for_look = [this, &host] { host.jobs.emplace_back([this, &host] { look(host); }); }};
    host.sender.emplace(host.world);
    host.overseer.emplace(host.world, host.saved,
                          [&host](std::string text) { host.saved = std::move(text); });
  }

  void crash(size_t index) {
    hosts_[index].up = false;
    if (index == holder_) move_to((index + 1) % hosts_.size());
  }

  void move_to(size_t index) {
    holder_ = index;
    ++generation_.value;
  }

  // Its replica leaps to the last checkpoint.
  void copy(size_t index) {
    Host& host = hosts_[index];
    host.images = truth_;
    host.at = log_.back().position;
    ++host.edition;
  }

  // The VM goes on from an earlier checkpoint, in a later generation.
  void force_back(size_t checkpoints) {
    log_.resize(log_.size() - std::min(checkpoints, log_.size() - 1));
    truth_ = {};
    for (const Checkpoint& checkpoint : log_) truth_.apply(checkpoint);
    move_to(holder_);
    for (size_t index = 0; index < hosts_.size(); ++index) copy(index);
    commit();
  }

  void cut_from_store(size_t index) {
    const auto dead = std::make_shared<MemoryStore>();
    dead->down = true;
    hosts_[index].world.store = dead;
  }

  void give_own_store(size_t index) { hosts_[index].world.store = std::make_shared<MemoryStore>(); }
  void give_shared_store(size_t index) { hosts_[index].world.store = store; }
  void skew_clock(size_t index, Duration skew) { hosts_[index].skew = skew; }
  void stall(size_t index) { hosts_[index].stalled = true; }  // None of its jobs ends.

  void replace_base() { hosts_[holder_].overseer->replace_base(kVm.id, ++wishes); }
  size_t holder() const { return holder_; }
  size_t sender() const { return status.sender.value.back() - '0'; }
  Position last() const { return log_.back().position; }
  int64_t now_ms() const { return now_.time_since_epoch() / 1ms; }

  History history() const {
    History all = History::open(*store, kVm).value();
    KEEL_ASSERT(all.list_all());
    return all;
  }

  // Whether it gives the images that the VM had at its checkpoint.
  Result<> restore(const StoredObject& instant) const {
    const Result<uint64_t> digest = restored_digest(*store, key, kVm, instant);
    KEEL_TRY(digest);
    if (*digest == digests_.at({instant.position.generation, instant.position.number})) return {};
    return fail(Errc::invalid, "{} gives other images than the VM had", instant.text());
  }

  SecretKey key = SecretKey::generate();
  const std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  Description description{.sizes = {kPages, kPages}};
  uint64_t read_bytes_per_s = GiB;
  size_t most_backlog_bytes = 256 * KiB;  // These two and `key` are for hosts that start from now on.
  size_t messages_lost_in_ten = 0;
  uint64_t wishes = 0;
  BackupStatus status;

 private:
  struct Host {
    bool up = true;
    Images images;
    Position at;
    uint64_t edition = 0;
    Duration skew{};
    bool stalled = false;
    std::vector<Look::Applied> applied;
    std::string saved;
    World world;
    std::optional<Sender> sender;
    std::optional<Overseer> overseer;
    std::vector<std::function<void()>> jobs;
  };

  struct Reader final : storage::ImageReader {
    Reader(Fleet& fleet, Host& host) : fleet(fleet), host(host) {}

    Result<> read(PageRange range, const storage::PageSink& sink) const override {
      if (fleet.busy_ && fleet.below(4) == 0) fleet.commit();
      fleet.catch_up(host);
      for (const auto& [place, content] : host.images.pages) {
        if (place.first == range.space && place.second - range.first < range.count &&
            !all_zeros(content.data()))
          KEEL_ASSERT(sink(place.first, place.second, {content.data(), kPageSize}));
      }
      return {};
    }

    uint32_t next_used(Space, uint32_t page) const override { return page < kPages ? page : UINT32_MAX; }
    void watch_memory(std::weak_ptr<const Watcher>) const override {}

    Fleet& fleet;
    Host& host;
  };

  std::string random_patch() {
    const Space space = kSpaces.at(below(kSpaces.size()));
    const auto page = static_cast<uint32_t>(below(kPages));
    std::array<char, kMaxPatchSize> out;
    const size_t kind = below(100);
    if (kind == 0) return {out.data(), write_clear_patch(out.data(), space)};
    Images::Page content = kind < 20 ? Images::Page{} : truth_.pages[{space, page}];
    const size_t offset = below(256);
    if (kind >= 10) std::fill_n(content.begin() + offset, 64, static_cast<char>(below(4)));
    return {out.data(), kind < 20 ? write_lz4_patch(out.data(), space, page, content.data())
                                  : write_range_patch(out.data(), space, page, content.data(), offset, 64)};
  }

  void catch_up(Host& host) {
    for (const size_t end = log_.size() - (busy_ ? below(2) : 0); host.at.number < end;) {
      const Checkpoint& next = log_[host.at.number];
      host.applied.push_back({kVm.id, std::exchange(host.at, next.position), next});
      host.images.apply(next);
    }
  }

  void look(Host& host) {
    if (!host.up) return;
    catch_up(host);
    const ImageProgress images{kVm.id,  kVm.name, description.sizes, host.at.number,
                               host.at, true,     {{}, host.edition}};
    const Look look{
        now_ + 1ns,
        now_ms() + host.skew / 1ms,
        std::exchange(host.applied, {}),
        {{images, std::make_shared<Reader>(*this, host), hosts_[holder_].world.self, 0, description}}};
    host.sender->see(look);
    host.overseer->see(look);
  }

  void hold_round() {
    Host& holder = hosts_[holder_];
    VmStatus vm{.id = kVm.id, .generation = generation_, .worth_backing_up = true};
    for (const Host& host : hosts_)
      vm.replicas.push_back(
          {host.world.self, true, host.up ? ReplicaState::current : ReplicaState::unreachable});
    Overseer::Round round = holder.overseer->oversee({vm});
    status = round.statuses.at(kVm.id);
    for (Host& host : hosts_) {
      if (!host.up || below(10) < messages_lost_in_ten) continue;
      holder.overseer->on(host.world.self, host.sender->reports()[holder.world.self]);
      if (&host != &holder) host.overseer->on(round.orders[host.world.self]);
      host.sender->on(round.orders[host.world.self]);
    }
  }

  void do_a_job(Host& host) {
    if (!host.up || host.stalled || host.jobs.empty()) return;
    std::swap(host.jobs[below(host.jobs.size())], host.jobs.back());
    const std::function<void()> job = std::move(host.jobs.back());
    host.jobs.pop_back();
    job();
    host.sender->step();
  }

  std::mt19937_64 random_;
  Time now_{1h};
  bool busy_ = false;
  Generation generation_{1};
  size_t holder_ = 0;
  std::vector<Checkpoint> log_;
  Images truth_;
  std::map<std::pair<Generation, CheckpointNumber>, uint64_t> digests_;
  std::array<Host, 3> hosts_;
};

}  // namespace keel::backup::testing

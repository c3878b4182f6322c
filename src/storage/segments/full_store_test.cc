// A store that has taken all of its volume, while guests go on changing the pages that they have.
#include <cstring>
#include <numeric>

#include "storage/test_host.h"

namespace keel::storage {
namespace {

struct Load {
  uint64_t percent = 62;  // Of the volume, that the pages take.
  size_t patch = 300;     // The bytes in each write.
  uint64_t vms = 4;
  size_t noise = kPageSize;  // The bytes of each page that are ever written. The rest compress.
  bool scattered = false;    // The pages are first written in no order.
  bool bystander = false;    // There is also a small VM, which the test drives itself.
};

void PrintTo(const Load& load, std::ostream* out) {  // NOLINT: GoogleTest's name.
  *out << fmt::format("{}% in {} VMs, patches of {}", load.percent, load.vms, load.patch);
}

class FullStore : public TestHost {
 public:
  static constexpr uint64_t kSegment = 128 * KiB;
  static constexpr uint64_t kVolume = 300 * kSegment;
  static constexpr VmId kBystander{100};

  explicit FullStore(Load load, uint64_t limit = kVolume) : load_(load), guests_(load.vms) {
    options.settings = {.segment = kSegment,
                        .write = kSegment,
                        .small_frame = 4 * KiB,
                        .least = kVolume / 3,
                        .limit = limit,
                        .new_key = options.settings.new_key};
    open();
    const auto pages = static_cast<uint32_t>(kVolume * load.percent / 100 / load.noise / load.vms);
    for (uint64_t vm = 1; Guest & guest : guests_) {
      guest = {VmId{vm++}, std::string(pages * kPageSize, '\0'), std::vector<uint32_t>(pages)};
      std::iota(guest.unwritten.rbegin(), guest.unwritten.rend(), 0);
      if (load.scattered) std::ranges::shuffle(guest.unwritten, random_);
      EXPECT_TRUE(save(test_meta(guest.vm, {pages, 0})));
    }
    if (load.bystander) save(test_meta(kBystander));
    write(0);
  }

  // Has the guests write their pages once, and then so many bytes in patches, as fast as the store lets them.
  // False if it stops them for good.
  bool write(uint64_t bytes) {
    start(bytes);
    settle();
    return !waits();
  }

  bool waits() const { return std::ranges::any_of(guests_, &Guest::waiting); }

  // A few seconds each, as on a real volume. The log's writes still take none.
  void let_sweeps_take_time() {
    workers().time_in_tasks = [this] { return 500ns * static_cast<int64_t>(store->stats().swept_bytes); };
  }

  void start(uint64_t bytes) {
    for (Guest& guest : guests_) {
      guest.left = bytes / load_.vms / load_.patch;
      if (!guest.appending) go_on(guest);
    }
  }

  // Each guest sends again what the store has not logged.
  void lose_power() {
    reopen_after_power_loss();
    ASSERT_EQ(recovered.replicas.size(), guests_.size() + (load_.bystander ? 1 : 0));
    for (const RecoveredReplica& replica : recovered.replicas) {
      for (const Checkpoint& logged : replica.log) store->apply(replica.meta.vm, logged, [] {});
      if (replica.meta.vm == kBystander) continue;
      Guest& guest = guests_.at(replica.meta.vm.value - 1);
      ASSERT_GE(last_of(replica), guest.last - (guest.waiting ? 1 : 0));
      guest.appending = false;
      if (last_of(replica) == guest.last) guest.waiting = false;
    }
  }

  void remove_last() {
    guests_.back().removed = true;
    ASSERT_TRUE(completes([&](auto done) { store->remove(guests_.back().vm, done); }));
    guests_.pop_back();
  }

  void expect_all_pages() {
    for (const Guest& guest : guests_) {
      const ModelImages images = read_files(*store, guest.vm);
      for (uint32_t page = 0; page < guest.memory.size() / kPageSize; ++page)
        ASSERT_TRUE(images.page(Space::memory, page) == guest.memory.substr(page * kPageSize, kPageSize));
    }
  }

  uint64_t most_swept_in_a_wait = 0;  // The bytes that sweeps wrote while one checkpoint waited.

 private:
  struct Guest {
    VmId vm;
    std::string memory;
    std::vector<uint32_t> unwritten;
    uint64_t left = 0;  // Patches.
    CheckpointNumber last = 0;
    Checkpoint sent;
    bool removed = false;
    bool waiting = false;    // For `sent` to be logged.
    bool appending = false;  // The store has been given it since its start.
  };

  Checkpoint next_checkpoint(Guest& guest) {
    std::string changes;
    std::array<char, kMaxPatchSize> patch;
    while (changes.size() < kSegment / 8 && (guest.left > 0 || !guest.unwritten.empty())) {
      const bool first = !guest.unwritten.empty();
      const uint32_t page = first ? guest.unwritten.back() : random_() % (guest.memory.size() / kPageSize);
      first ? guest.unwritten.pop_back() : void(--guest.left);
      const size_t size = first ? load_.noise : load_.patch;
      const size_t offset = random_() % (load_.noise - size + 1);
      char* const content = guest.memory.data() + page * kPageSize;
      for (size_t at = 0; at < size; at += sizeof(uint64_t)) {
        const uint64_t word = random_();
        std::memcpy(content + offset + at, &word, std::min(sizeof word, size - at));
      }
      changes.append(patch.data(),
                     write_range_patch(patch.data(), Space::memory, page, content, offset, size));
    }
    return Checkpoint::seal({Generation{1}, ++guest.last}, Bytes(std::move(changes)), {});
  }

  void go_on(Guest& guest) {
    if (!guest.waiting && guest.left == 0 && guest.unwritten.empty()) return;
    if (!std::exchange(guest.waiting, true)) guest.sent = next_checkpoint(guest);
    guest.appending = true;
    store->append(guest.vm, guest.sent, [this, &guest, swept = store->stats().swept_bytes] {
      if (guest.removed) return;
      most_swept_in_a_wait = std::max(most_swept_in_a_wait, store->stats().swept_bytes - swept);
      store->apply(guest.vm, guest.sent, [] {});
      guest.waiting = guest.appending = false;
      go_on(guest);
    });
  }

  const Load load_;
  std::vector<Guest> guests_;
  std::mt19937_64 random_{1};
};

class SmallWrites : public testing::TestWithParam<Load> {};

TEST_P(SmallWrites, NeverStopForGood) {
  FullStore host(GetParam());
  ASSERT_TRUE(host.write(FullStore::kVolume / 2));
  EXPECT_FALSE(host.store->stats().full);
  host.expect_all_pages();
}

INSTANTIATE_TEST_SUITE_P(Each, SmallWrites,
                         testing::Values(Load{}, Load{.percent = 80}, Load{.percent = 75, .scattered = true},
                                         Load{.percent = 70, .patch = 1500}, Load{.percent = 70, .vms = 40},
                                         Load{.percent = 70, .noise = kPageSize / 2}));

// With room to spare, nothing folds these patches.
TEST(FullOfPatches, AStoreThatStartsSoGetsOut) {
  FullStore host({}, SIZE_MAX);
  const size_t replay =
      std::exchange(host.options.settings.replay, MiB);  // So that it holds little that is dead.
  host.lose_power();
  ASSERT_TRUE(host.write(FullStore::kVolume / 5));
  host.options.settings.replay = replay;
  host.options.settings.limit = host.store->stats().held_bytes;
  host.lose_power();
  ASSERT_TRUE(host.write(FullStore::kVolume / 2));
  EXPECT_LE(host.store->stats().held_bytes, host.options.settings.limit);
  host.expect_all_pages();
}

TEST(FullOfPatches, PowerCutsAmidFoldsLoseNeitherPagesNorRoom) {
  FullStore host({.percent = 70});
  ASSERT_TRUE(host.write(FullStore::kVolume / 5));
  std::mt19937_64 random(1);
  for (int cut = 0; cut < 15; ++cut) {
    host.start(FullStore::kVolume);
    for (uint64_t steps = random() % 1000; steps > 0; --steps) ASSERT_TRUE(host.step()) << cut;
    host.lose_power();
  }
  ASSERT_TRUE(host.write(FullStore::kVolume / 10));
  host.expect_all_pages();
}

// Folds must come to an end, and leave the room that the sweep after a removal needs.
TEST(FullOfPatches, AStoreWithTooManyPagesRestsUntilAVmIsDeleted) {
  FullStore host({.percent = 86, .vms = 5, .scattered = true});
  ASSERT_FALSE(host.write(FullStore::kVolume));
  EXPECT_TRUE(host.store->stats().full);
  host.remove_last();
  ASSERT_TRUE(host.write(FullStore::kVolume / 10));
  host.expect_all_pages();
}

class SweepsInAFullStore : public testing::TestWithParam<Load> {};

// A log that stood still for a whole sweep would do so for a tenth of the volume, whatever its size.
TEST_P(SweepsInAFullStore, SlowTheLogAndNeverStopIt) {
  FullStore host(GetParam());
  host.let_sweeps_take_time();
  host.start(FullStore::kVolume / 2);
  uint64_t longest_stop = 0;
  for (StoreStats last = host.store->stats(); host.waits();) {
    ASSERT_TRUE(host.step());
    const StoreStats now = host.store->stats();
    longest_stop = std::max(longest_stop, now.swept_bytes - last.swept_bytes);
    if (now.log_bytes > last.log_bytes) last = now;
  }
  EXPECT_LT(longest_stop, FullStore::kVolume / 30);
  host.settle();
  host.expect_all_pages();
}

INSTANTIATE_TEST_SUITE_P(Each, SweepsInAFullStore,
                         testing::Values(Load{.percent = 50, .patch = 4000, .vms = 3}, Load{.percent = 70},
                                         Load{.percent = 80, .patch = kPageSize, .vms = 7},
                                         Load{.percent = 80, .patch = kPageSize, .vms = 1}));

TEST(PacedLog, NoCheckpointWaitsWhileASweepMovesATwentiethOfTheVolume) {
  FullStore host({.percent = 70, .patch = 4000, .vms = 3});
  host.let_sweeps_take_time();
  host.most_swept_in_a_wait = 0;
  ASSERT_TRUE(host.write(FullStore::kVolume / 2));
  EXPECT_LT(host.most_swept_in_a_wait, FullStore::kVolume / 20);
}

// The log then takes all that it may, and the sweep must still be able to end, or to begin again.
TEST(PacedLog, AStalledSweepLeavesRoomForVotesAndSmallReplicas) {
  constexpr VmId kSmall = FullStore::kBystander;
  FullStore host({.percent = 70, .patch = kPageSize, .vms = 3, .bystander = true});
  ASSERT_TRUE(host.write(FullStore::kVolume / 4));
  for (CheckpointNumber number = 1; number <= 4; ++number) {
    host.workers().hang(Crew::sweeps);
    ASSERT_FALSE(host.write(FullStore::kVolume));
    for (int vote = 0; vote < 20; ++vote) ASSERT_TRUE(host.save(test_meta(kSmall)));
    ASSERT_TRUE(host.commit(filling(number, 0, 4, 'a'), kSmall));
    ASSERT_GT(host.workers().release(), 0);
    if (number % 2 == 0) host.lose_power();
    ASSERT_TRUE(host.write(FullStore::kVolume / 20));
  }
  host.expect_all_pages();
}

}  // namespace
}  // namespace keel::storage

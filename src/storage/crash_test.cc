// Random calls, crashes, power losses, failed syncs, full disks, rot and unreadable blocks, judged against a
// model. KEEL_CRASH_SEEDS=N runs more seeds.
#include <cstdlib>

#include "storage/test_host.h"

namespace keel::storage {
namespace {

constexpr size_t kVms = 3;
constexpr size_t kLives = 6;

// A replica after some call on the log.
struct Version {
  std::optional<ReplicaMeta> meta;  // None if it does not exist.
  Position base;
  std::shared_ptr<const ModelImages> base_images = std::make_shared<ModelImages>();
  std::vector<Checkpoint> log;  // After `base`.

  CheckpointNumber last() const { return base.number + log.size(); }
  const Checkpoint& at(CheckpointNumber number) const { return log.at(number - base.number - 1); }

  ModelImages images(CheckpointNumber number) const {
    ModelImages images = *base_images;
    for (CheckpointNumber next = base.number + 1; next <= number; ++next) images.apply(at(next));
    return images;
  }

  bool matches(const RecoveredReplica* found) const {
    if (!found || !meta) return !found && !meta;
    if (found->meta != *meta) return false;
    if (meta->copying_over) return true;
    const CheckpointNumber applied = found->applied.number;
    if (applied < base.number || last_of(*found) != last()) return false;
    return found->applied == (applied == base.number ? base : at(applied).position) &&
           std::ranges::all_of(found->log, [this](const Checkpoint& checkpoint) {
             const Checkpoint& own = at(checkpoint.position.number);
             return checkpoint.position == own.position && checkpoint.guest == own.guest &&
                    checkpoint.devices == own.devices;
           });
  }
};

struct ModelVm {
  VmId id;
  std::deque<Version> versions{1};  // The first is acknowledged, and the rest may or may not be durable.
  CheckpointNumber applying = 0;    // The last checkpoint given to `apply`.
  bool settling = false;            // Waiting for a copy or a removal.
};

enum class Variant : uint8_t {
  newest_format,
  several_lanes,
  several_lanes_in_one_file,  // Format 4, which a store keeps until the level is raised.
  without_twins,
  upgraded_to_twins,          // From format 2, at any moments, with hurried frames and much rot.
  upgraded_to_several_files,  // The same, and on to format 5.
  slow_and_hurried,
  slow_and_hurried_in_one_file,
  older_format,
  upgraded_and_unreadable,  // The level rises at any moment, and blocks become unreadable where they would
                            // rot.
};

class CrashRun {
 public:
  CrashRun(uint64_t seed, Variant variant) : host_(seed), random_(seed * 31 + 5), variant_(variant) {
    if (variant != Variant::newest_format) host_.level = kFirstLevel;
    if (variant == Variant::without_twins) host_.level = kLevelOfReleases;
    if (is_slow()) {
      host_.level = variant == Variant::slow_and_hurried ? kNinthLevel : kSeventhLevel;
      host_.time_for_byte = 10us;
    }
    host_.options.settings.least = (1 + random_() % 16) * host_.options.settings.segment;
    if (variant == Variant::several_lanes || variant == Variant::several_lanes_in_one_file) {
      host_.level = variant == Variant::several_lanes ? kNinthLevel : kSeventhLevel;
      host_.options.settings.least += 32 * host_.options.settings.segment;
    }
    host_.options.settings.longest_chain = 1 + random_() % 8;
    host_.options.settings.frames = 1 + random_() % 4;
    for (size_t index = 0; index < kVms; ++index) vms_[index].id = VmId{index + 1};
  }

  void run() {
    host_.open();
    for (size_t life = 0; life < kLives && !testing::Test::HasFailure(); ++life) {
      work();
      rotted_ = stop() || rotted_;
      reopen();
      if (!host_.recovered.damage.empty()) {
        EXPECT_TRUE(rotted_) << host_.recovered.damage;
        return;
      }
      EXPECT_GE(host_.store->position(), position_);
      for (ModelVm& vm : vms_) check(vm);
    }
  }

 private:
  bool chance(uint64_t one_in) { return random_() % one_in == 0; }
  bool is_slow() const {
    return variant_ == Variant::slow_and_hurried || variant_ == Variant::slow_and_hurried_in_one_file;
  }
  bool gains_twins() const {
    return variant_ == Variant::upgraded_to_twins || variant_ == Variant::upgraded_to_several_files;
  }

  void work() {
    if (chance(2)) host_.files->stop_after(random_() % 400);
    host_.failures.clear();
    for (size_t calls = random_() % 150; calls > 0 && host_.failures.empty(); --calls) {
      if (chance(300)) host_.files->fail_next_sync();
      if (variant_ == Variant::upgraded_and_unreadable && chance(200))
        host_.store->allow_level(kLevelOfReleases);
      if (variant_ == Variant::upgraded_to_twins && chance(40))
        host_.store->allow_level(chance(2) ? kLevelOfReleases : kSeventhLevel);
      if (variant_ == Variant::upgraded_to_several_files && chance(40))
        host_.store->allow_level(chance(2) ? kSeventhLevel : kNinthLevel);
      if (chance(20)) host_.files->set_full(chance(4));
      call(vms_[random_() % kVms]);
      for (size_t steps = random_() % 16; steps > 0; --steps) host_.step(chance(10) ? 1min : 10ms);
      position_ = host_.store->position();
    }
    host_.files->set_full(false);
    if (!chance(4)) return;
    while (host_.step(1s)) {
    }
    if (!host_.failures.empty()) return;
    for (const ModelVm& vm : vms_) EXPECT_EQ(vm.versions.size(), 1) << "a call never finished";
  }

  // Says whether it damaged a block.
  bool stop() {
    host_.close();
    const bool unreadable = variant_ == Variant::upgraded_and_unreadable;
    const bool rot = chance(unreadable || gains_twins() ? 3 : 12);
    if (rot) unreadable ? host_.files->spoil_any(segments::kDataName) : host_.files->rot(segments::kDataName);
    chance(3) ? host_.files->restart() : host_.files->lose_power();
    return rot;
  }

  void reopen() {
    while (true) {
      if (chance(3)) host_.files->stop_after(random_() % 40);
      const bool opened = host_.try_open().has_value();
      host_.close();
      if (opened && !host_.files->stopped() && chance(2)) break;
      chance(2) ? host_.files->restart() : host_.files->lose_power();
      if (chance(2)) break;
    }
    host_.files->restart();
    // The first attempt may meet a failed sync that is still armed.
    if (!host_.try_open()) host_.open();
  }

  // Records a call's effect, and returns its callback.
  Store::Done logged(ModelVm& vm, Version next) {
    vm.versions.push_back(std::move(next));
    return [this, &vm] {
      EXPECT_TRUE(host_.failures.empty());
      vm.versions.pop_front();
      if (vm.versions.size() == 1) vm.settling = false;
    };
  }

  void call(ModelVm& vm) {
    Version next = vm.versions.back();
    Store& store = *host_.store;
    const uint64_t dice = random_() % 100;
    if (!next.meta) {
      next.meta = test_meta(vm.id);
      store.save(*next.meta, logged(vm, next));
    } else if (next.meta->copying_over || dice < 2) {
      copy(vm);
    } else if (dice < 4) {
      vm.applying = 0;
      vm.settling = true;
      store.remove(vm.id, logged(vm, {}));
    } else if (dice < 10) {
      ++next.meta->promised.value;
      store.save(*next.meta, logged(vm, next));
    } else if (dice < 15) {
      const CheckpointNumber kept = vm.applying + random_() % (next.last() - vm.applying + 1);
      next.log.resize(kept - next.base.number);
      store.cut(vm.id, kept, logged(vm, next));
    } else if (dice < 65) {
      const Position position{Generation{random_() % 1000}, next.last() + 1};
      next.log.push_back(
          next.images(next.last()).mutate(random_, position, random_() % (chance(4) ? 30 : 4)));
      const bool hurries = gains_twins() || is_slow();
      if (hurries && !chance(4)) store.hurry(vm.id, position.number);
      store.append(vm.id, next.log.back(), logged(vm, next));
    } else {
      apply_some(vm);
    }
  }

  // The first VM mostly sits on its log.
  void apply_some(ModelVm& vm) {
    if (vm.settling || (&vm == vms_.data() && !chance(10))) return;
    CheckpointNumber durable = UINT64_MAX;
    for (const Version& version : vm.versions) durable = std::min(durable, version.last());
    while (vm.applying < durable && !chance(5)) {
      host_.store->apply(vm.id, vm.versions.back().at(++vm.applying), [] {});
    }
  }

  void copy(ModelVm& vm) {
    Store& store = *host_.store;
    Version next = vm.versions.back();
    next.meta->copying_over = next.last();
    next.meta->mendable = false;
    store.save(*next.meta, logged(vm, next));
    const Position start{Generation{2}, next.last() + random_() % 5};
    store.begin_copy(vm.id, start, logged(vm, next));

    std::string clear(kSpaces.size() * sizeof(PatchHeader), '\0');
    char* out = clear.data();
    for (const Space space : kSpaces) out = write_clear_patch(out, space);
    store.write_pages(vm.id, Bytes(clear), [] {});
    ModelImages source;
    for (const Bytes& part : source.mutate(random_, {}, 12).changes()) store.write_pages(vm.id, part, [] {});

    next = {next.meta, start, std::make_shared<ModelImages>(source)};
    next.meta->copying_over.reset();
    store.save(*next.meta, logged(vm, next));
    vm.applying = next.base.number;
    vm.settling = true;
  }

  void check(ModelVm& vm) {
    const auto& replicas = host_.recovered.replicas;
    const auto found =
        std::ranges::find(replicas, vm.id, [](const auto& replica) { return replica.meta.vm; });
    const RecoveredReplica* replica = found == replicas.end() ? nullptr : &*found;
    // One that has lost its log must still know every vote, and how long that log was.
    for (Version& version : vm.versions) {
      if (rotted_ && replica && replica->meta.copying_over && version.meta && !version.meta->copying_over)
        version.meta->copying_over = version.last();
      if (rotted_ && replica && version.meta) version.meta->log_lost |= replica->meta.log_lost;
      if (rotted_ && replica && version.meta && replica->meta.copying_over)
        version.meta->mendable =
            replica->meta.mendable && std::ranges::any_of(replica->log, &Checkpoint::is_hole);
    }
    // Two lives of a replica can look alike from their logs, so any version that fits the images will do.
    std::erase_if(vm.versions, [&](const Version& version) { return !version.matches(replica); });
    ASSERT_FALSE(vm.versions.empty()) << "VM " << vm.id.value << " lost or gained something";
    if (replica && !replica->meta.copying_over) {
      check_images(vm, *replica);
    } else {
      vm.applying = 0;
    }
    vm.versions.resize(1);
    vm.settling = false;
  }

  // As a repair would. Which of the versions the damaged replica was cannot be known.
  void forget(ModelVm& vm) {
    ASSERT_TRUE(host_.completes([&](auto done) { host_.store->remove(vm.id, done); }));
    vm = {vm.id};
  }

  void check_images(ModelVm& vm, const RecoveredReplica& replica) {
    const auto state = host_.get<Result<Bytes>>([&](auto done) { host_.store->read_state(vm.id, done); });
    EXPECT_TRUE(state || rotted_) << "a page that the log will patch was taken for damaged";
    for (const Checkpoint& checkpoint : replica.log) ASSERT_TRUE(host_.apply(checkpoint, vm.id));
    vm.applying = last_of(replica);
    const auto read = try_read(*host_.store, vm.id);
    ASSERT_TRUE(read || rotted_) << read.error().message;
    if (!read) return forget(vm);
    const ModelImages& actual = *read;
    while (vm.versions.size() > 1 && vm.versions.front().images(vm.applying) != actual)
      vm.versions.pop_front();
    EXPECT_EQ(actual, vm.versions.front().images(vm.applying));
  }

  TestHost host_;
  std::mt19937_64 random_;
  const Variant variant_;
  std::array<ModelVm, kVms> vms_;
  uint64_t position_ = 0;
  bool rotted_ = false;  // Then a page may be refused, though none may be wrong.
};

// A stop tears the write of `acknowledged`, and one of the last frames rots.
TEST(Crash, ATornMarkHidesNoDamage) { CrashRun(9553, Variant::older_format).run(); }

void run_seeds(Variant variant) {
  const char* wanted = std::getenv("KEEL_CRASH_SEEDS");
  const uint64_t seeds = wanted ? std::stoull(wanted) : 400;
  for (uint64_t seed = 1; seed <= seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CrashRun(seed, variant).run();
  }
}

TEST(Crash, RecoveryKeepsAllThatWasAcknowledged) { run_seeds(Variant::newest_format); }
TEST(Crash, SoItDoesWithSweepsInSeveralLanes) { run_seeds(Variant::several_lanes); }
TEST(Crash, SoItDoesWithSeveralLanesInOneFile) { run_seeds(Variant::several_lanes_in_one_file); }
TEST(Crash, SoItDoesWithoutTwins) { run_seeds(Variant::without_twins); }
TEST(Crash, SoItDoesThroughAnUpgradeToTwins) { run_seeds(Variant::upgraded_to_twins); }
TEST(Crash, SoItDoesThroughAnUpgradeToSeveralFiles) { run_seeds(Variant::upgraded_to_several_files); }
TEST(Crash, SoItDoesOnASlowDisk) { run_seeds(Variant::slow_and_hurried); }
TEST(Crash, SoItDoesOnASlowDiskInOneFile) { run_seeds(Variant::slow_and_hurried_in_one_file); }
TEST(Crash, SoItDoesBeforeAnUpgrade) { run_seeds(Variant::older_format); }
TEST(Crash, SoItDoesThroughAnUpgradeAndUnreadableBlocks) { run_seeds(Variant::upgraded_and_unreadable); }

}  // namespace
}  // namespace keel::storage

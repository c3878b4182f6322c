#include "files/test_support.h"

namespace keel::files {
namespace {

constexpr uint32_t kMib = MiB / kBlockSize;

SparseDisk enlarged(const SparseDisk& small, uint32_t mib) {
  SparseDisk large(mib * kMib);
  large.write_together(small.blocks());
  return large;
}

SparseDisk with_a_file(uint32_t mib) {
  SparseDisk disk(mib * kMib);
  EXPECT_TRUE(unpack_root(make_tar({{"kept", "content"}}), {}, disk, GiB));
  return disk;
}

// Returns how many blocks the file got.
uint64_t fill(Volume& volume, const std::string& name) {
  Inode file = 0;
  volume.change([&] { file = volume.make({kRoot, name}, S_IFREG); });
  uint64_t blocks = 0;
  for (uint64_t step = 4096; step > 0;) {
    try {
      volume.change([&] {
        volume.resize(file, (blocks + step) * kBlockSize);
        volume.fill_holes(file, blocks * kBlockSize, (blocks + step) * kBlockSize);
      });
      blocks += step;
    } catch (const Refusal&) {
      step /= 2;
    }
  }
  return blocks;
}

TEST(Growth, AFullDiskGainsRoomThatCanBeFilledAndFreed) {
  SparseDisk disk = with_a_file(8);
  uint64_t blocks = 0;
  for (const uint32_t mib : {8, 9, 128, 129, 300}) {
    disk = enlarged(disk, mib);
    Volume volume(disk, Volume::Start::open, no_clock);
    volume.grow();
    blocks += fill(volume, std::to_string(mib));
    EXPECT_GT(blocks, mib * kMib / 100 * 95);
    expect_sound(disk);
    if (mib == 300) volume.change([&] { volume.remove(volume.locate(kRoot, "300", false)); });
  }
  expect_sound(disk);
  EXPECT_EQ(contents(disk, "/kept"), "content");
}

// A block of descriptors serves 16 GiB. A disk of 129 MiB has no use for its last one.
TEST(Growth, ItPassesTheRoomOfItsDescriptorsMoreThanOnce) {
  for (const std::vector<uint32_t>& sizes :
       {std::vector<uint32_t>{129, 130, 16384, 16385, 16500, 40000}, {20000, 32768, 33000}, {1, 262144}}) {
    SparseDisk disk = with_a_file(sizes.front());
    for (const uint32_t mib : sizes) {
      disk = enlarged(disk, mib);
      Volume(disk, Volume::Start::open, no_clock).grow();
      EXPECT_GT(Volume(disk, Volume::Start::open, no_clock).usage().blocks + 5 * kMib, mib * kMib);
      expect_sound(disk);
    }
    EXPECT_EQ(contents(disk, "/kept"), "content");
  }
}

TEST(Growth, ACrashAfterAnyStepLeavesASoundDiskThatGrowsOn) {
  struct Crash {};
  struct OneWrite final : Blocks {
    explicit OneWrite(SparseDisk& disk) : disk(disk) {}
    uint32_t count() const override { return disk.count(); }
    void read(uint32_t block, Block& out) const override { disk.read(block, out); }
    void write_together(const BlockMap& blocks) override {
      if (std::exchange(written, true)) throw Crash{};
      disk.write_together(blocks);
    }
    SparseDisk& disk;
    bool written = false;
  };
  SparseDisk disk = enlarged(with_a_file(8), 16200);
  Volume(disk, Volume::Start::open, no_clock).grow();
  SparseDisk undisturbed = disk = enlarged(disk, 16700);
  Volume(undisturbed, Volume::Start::open, no_clock).grow();
  for (int step = 0; step < 4; ++step) {
    OneWrite dying(disk);
    EXPECT_THROW(Volume(dying, Volume::Start::open, no_clock).grow(), Crash);
    expect_sound(disk);
  }
  Volume(disk, Volume::Start::open, no_clock).grow();
  EXPECT_TRUE(disk.blocks() == undisturbed.blocks());
}

}  // namespace
}  // namespace keel::files

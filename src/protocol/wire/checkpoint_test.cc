#include "protocol/wire/checkpoint.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/wire/wire.h"

namespace keel {
namespace {

constexpr ImageSizes kSizes{100, 100};
constexpr Position kPosition{Generation{1}, 2};

Bytes patches(Space space, const std::string& page, uint32_t count = 1) {
  std::string changes(count * kMaxPatchSize, '\0');
  for (uint32_t i = 0; i < count; ++i) write_page_patch(&changes[i * kMaxPatchSize], space, i, page.data());
  return Bytes(std::move(changes));
}

std::string noise() {
  std::mt19937 random(1);
  std::string page(kPageSize, '\0');
  for (char& byte : page) byte = static_cast<char>(random());
  return page;
}

Checkpoint expect_round_trip(const Bytes& guest, const Bytes& devices) {
  Checkpoint checkpoint = Checkpoint::pack(kPosition, guest, devices);
  EXPECT_TRUE(checkpoint.intact(kSizes));
  const auto [first, second] = checkpoint.changes();
  EXPECT_TRUE(std::string(first.view()).append(second.view()) ==
              std::string(guest.view()).append(devices.view()));
  return checkpoint;
}

TEST(Checkpoint, CopiesOfTheSameBytesArePackedOnce) {
  EXPECT_LT(expect_round_trip(patches(Space::disk, noise(), 3), patches(Space::state, noise())).size(), 4400);
}

TEST(Checkpoint, WhatIsEmptyRandomOrLargeStaysPlain) {
  EXPECT_EQ(expect_round_trip({}, {}).unpacked_size, 0);
  EXPECT_EQ(expect_round_trip(patches(Space::memory, noise()), {}).unpacked_size, 0);
  EXPECT_EQ(expect_round_trip(patches(Space::memory, noise(), 100), {}).unpacked_size, 0);
}

TEST(Checkpoint, ItsSizeBoundsWhatItUnpacksTo) {
  const Bytes guest = patches(Space::memory, std::string(kPageSize, 'x'), 30);
  EXPECT_EQ(expect_round_trip(guest, {}).size(), guest.size() / 16 + 1);
}

TEST(Checkpoint, AFalseSizeOrBlockIsNotIntactEvenWithItsChecksum) {
  const Checkpoint good = Checkpoint::pack(kPosition, patches(Space::disk, noise(), 3), {});
  std::vector bad(4, good);
  bad[0].unpacked_size += 1;
  bad[1].unpacked_size -= 1;
  bad[2].unpacked_size = UINT32_MAX;
  bad[3].guest = good.guest.slice(0, 2000);
  for (Checkpoint& checkpoint : bad) {
    EXPECT_FALSE(checkpoint.intact(kSizes));
    checkpoint.checksum = checkpoint.compute_checksum();
    EXPECT_FALSE(checkpoint.intact(kSizes));
  }
  EXPECT_FALSE(good.intact({100, 2}));
}

TEST(Checkpoint, DecodingAnAppendFindsItsReachAndTakesNoSendersWordForIt) {
  const auto reach_on_arrival = [](const Append& append) {
    std::string bytes;
    for (const Bytes& piece : encode_message(append)) bytes += piece.view();
    return std::get<Append>(decode_message(Bytes(bytes)).value()).reach;
  };
  Append append{.checkpoints = {Checkpoint::pack(kPosition, patches(Space::disk, noise(), 3), {}),
                                Checkpoint::seal(kPosition, patches(Space::memory, noise(), 7), {})},
                .reach = ImageSizes{1, 1}};
  EXPECT_TRUE(fits(reach_on_arrival(append), {7, 3}));
  EXPECT_FALSE(fits(reach_on_arrival(append), {6, 3}));
  EXPECT_FALSE(fits(reach_on_arrival(append), {7, 2}));
  append.checkpoints[1].checksum ^= 1;
  EXPECT_FALSE(reach_on_arrival(append));
}

}  // namespace
}  // namespace keel

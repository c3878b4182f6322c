#include "storage/segments/exporter.h"

#include "storage/test_host.h"

namespace keel::storage {
namespace {

using Room = ExportSink::Room;

// A replica that takes half of a store, which may not grow.
class ExportTest : public testing::Test, public TestHost {
 protected:
  static constexpr VmId kLarge{8};
  static constexpr ImageSizes kSizes{2000, 300};
  static constexpr uint32_t kFilled = 1500;

  void SetUp() override {
    options.settings.limit = 2 * kFilled * kPageSize;
    open();
    ASSERT_TRUE(save(test_meta(kLarge, kSizes)));
    for (uint32_t page = 0; page < kFilled; page += 10) ASSERT_TRUE(write(page));
    expected = model;
    store->export_images(
        kLarge, {[this](Position at) { began = at.number; }, [this] { return room(); }, exported.sink()},
        [this](auto given) { result = given; });
  }

  // False if it waits for room in vain. Timers go on, so the store never settles.
  bool commit_soon(const Checkpoint& checkpoint) {
    const auto done = std::make_shared<bool>();
    store->append(kLarge, checkpoint, [=, this] { store->apply(kLarge, checkpoint, [=] { *done = true; }); });
    for (int steps = 0; steps < 50'000 && !*done; ++steps) step(1s);
    return *done;
  }

  bool write(uint32_t page) {
    ++last;
    const Checkpoint checkpoint = filling(last, page, 10, static_cast<char>(1 + last % 251));
    model.apply(checkpoint);
    return commit_soon(checkpoint);
  }

  void await_result() {
    for (int steps = 0; steps < 100'000 && !result; ++steps) step(1s);
  }

  std::function<Result<Room>()> room = [] { return Room::for_changed; };
  ModelImages model, expected, exported;
  CheckpointNumber last = 0, began = 0;
  std::optional<Result<Position>> result;
  std::mt19937_64 random{1};
};

TEST_F(ExportTest, ASlowOneHoldsNoRoomAndKeepsToItsInstant) {
  const CheckpointNumber instant = last;
  // The log laps the store several times. Pages are overwritten, zeroed and used for the first time.
  for (int round = 0; round < 600; ++round) {
    ASSERT_TRUE(write(random() % (kFilled / 2))) << round;
    ASSERT_TRUE(commit_soon(filling(++last, round, 1, '\0')));
    ASSERT_TRUE(commit_soon(filling(++last, kFilled + round % 50 * 9, 1, 'n')));
  }
  EXPECT_FALSE(result);
  EXPECT_LT(exported.pages.size(), kFilled * 2 / 3) << "pages that have not changed came early";
  room = [] { return Room::for_any; };
  await_result();
  EXPECT_EQ(result.value().value().number, instant);
  EXPECT_EQ(began, instant);
  EXPECT_EQ(exported, expected);
}

TEST_F(ExportTest, OneThatTakesNothingGivesWayToCheckpoints) {
  room = [] { return Room::none; };
  while (!result) ASSERT_TRUE(write(random() % kFilled) && last < 1000);
  EXPECT_EQ(result.value().error().code, Errc::busy);
}

TEST_F(ExportTest, ItEndsWhenItsTakerHasGone) {
  room = [] { return fail(Errc::unavailable, "gone"); };
  await_result();
  EXPECT_EQ(result.value().error().message, "gone");
}

}  // namespace
}  // namespace keel::storage

#include "protocol/state/journal.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/limits.h"

namespace keel {
namespace {

// A state image as a replica keeps it and the store returns it.
class Image {
 public:
  void apply(const Bytes& changes) {
    ASSERT_TRUE(valid_changes(changes.view(), {}, Author::daemon));
    std::string_view rest = changes.view();
    while (const auto patch = take_patch(rest)) {
      const size_t offset = patch->header.page * kPageSize;
      bytes_.resize(std::max(bytes_.size(), offset + kPageSize));
      apply_patch(*patch, &bytes_[offset]);
      ASSERT_EQ(page_sum(&bytes_[offset]), patch->header.sum);
    }
  }

  Bytes read() const {
    const size_t used = bytes_.find_last_not_of('\0') + 1;
    return Bytes(bytes_.substr(0, (used + kPageSize - 1) / kPageSize * kPageSize));
  }

 private:
  std::string bytes_;
};

std::string describe(const DeviceState& state) {
  std::string all;
  state.snapshot([&](const DeviceEvent& event) { all += encode(event); });
  return all;
}

TEST(Journal, ReloadsTheSameStateAtEveryCheckpointAndStaysShort) {
  std::mt19937_64 random(1);
  Image image;
  Journal journal = Journal::load({}).value();
  Journal following = Journal::load({}).value();
  for (uint64_t number = 1; number <= 600; ++number) {
    // Values of zeros end some events in pages that the store leaves out.
    const std::string value(random() % limits::kValue, random() % 2 == 0 ? 'v' : '\0');
    journal.record(device::Taken{number, {"client", number}, random()});
    journal.record(device::Replied{number, "done"});
    journal.record(device::Learned{number - 1});
    journal.record(device::Issued{{"key", value, value}});
    const Bytes changes = journal.take_changes();
    image.apply(changes);
    Journal loaded = Journal::load(image.read()).value();
    ASSERT_TRUE(following.follow(Checkpoint::pack({}, {}, changes))) << number;
    ASSERT_EQ(describe(following.state()), describe(journal.state())) << number;
    ASSERT_EQ(describe(loaded.state()), describe(journal.state())) << number;
    if (random() % 3 == 0) journal = std::move(loaded);
    if (random() % 50 == 0) journal = std::exchange(following, Journal::load(image.read()).value());
  }
  EXPECT_EQ(journal.state().stream(kDefaultOutlet).issued(), 600);
  EXPECT_LT(image.read().size(), 512 * KiB);  // 2.4 MB of events were written.
}

TEST(Journal, ReloadsTheLongestEventWhenItIsAllZeros) {
  Image image;
  Journal journal = Journal::load({}).value();
  journal.record(device::Printed{std::string(limits::kConsole, '\0')});
  image.apply(journal.take_changes());
  EXPECT_EQ(Journal::load(image.read()).value().state().console.size(), limits::kConsole);
}

TEST(Journal, DoesNotFollowPastAMissedCheckpoint) {
  for (const size_t missed : {size_t{10}, 2 * kPageSize}) {
    Journal journal = Journal::load({}).value();
    Journal following = Journal::load({}).value();
    const auto print = [&](size_t size) {
      journal.record(device::Printed{std::string(size, 'x')});
      return Checkpoint::seal({}, {}, journal.take_changes());
    };
    ASSERT_TRUE(following.follow(print(10)));
    print(missed);
    EXPECT_FALSE(following.follow(print(10))) << missed;
  }
}

TEST(Journal, RefusesALaterFormat) {
  EXPECT_FALSE(Journal::load(Bytes("\2" + encode(DeviceEvent{device::Learned{1}}) + "\2")));
}

}  // namespace
}  // namespace keel

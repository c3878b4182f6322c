#include "control/room.h"

#include <gmock/gmock.h>

#include "control/test_fleet.h"

namespace keel::test {
namespace {

using testing::HasSubstr;

TEST(Room, IsForAsManyVmsAsPlacementTakes) {
  TestFleet empty(6, 3, 1 * GiB);
  TestFleet filled = empty;
  ASSERT_FALSE(filled.fill(1000, sizes_mib(64)));
  const uint64_t most = filled.vms.size();

  EXPECT_TRUE(check_room(empty.view(), {.created = {{most - 1, sizes_mib(64)}, {1, sizes_mib(64)}}}));
  const Result<> refused = check_room(empty.view(), {.created = {{most + 5, sizes_mib(64)}}});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr(fmt::format("only {} of the {} new", most, most + 5)));
}

TEST(Room, CountsAHostThatIsAwayButNotOneThatIsCordoned) {
  Fleet fleet = TestFleet(3, 3).view();
  const WantedRoom wanted{.created = {{1, sizes_mib(64)}}};
  fleet.hosts.at(host(0)).report.reset();
  EXPECT_TRUE(check_room(fleet, wanted));
  fleet.hosts.at(host(0)).record.mode = HostMode::cordoned;
  EXPECT_FALSE(check_room(fleet, wanted));
}

TEST(Room, AddsUpGrowthAndNewVms) {
  TestFleet fleet(3, 3, 1024 * GiB, 1 * GiB);
  const std::string first = fleet.add(0, 1, 2).name;
  const std::string second = fleet.add(1, 2, 0).name;
  const ImageSizes large = sizes_mib(0, 600);

  EXPECT_TRUE(check_room(fleet.view(), {{{first, large}}}));
  EXPECT_FALSE(check_room(fleet.view(), {{{first, large}, {second, large}}}));
  EXPECT_TRUE(check_room(fleet.view(), {.created = {{1, sizes_mib(16, 600)}}}));
  EXPECT_FALSE(check_room(fleet.view(), {{{first, large}}, {{1, sizes_mib(16, 600)}}}));
  EXPECT_EQ(check_room(fleet.view(), {{{"other", large}}}).error().code, Errc::not_found);
}

}  // namespace
}  // namespace keel::test

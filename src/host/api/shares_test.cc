#include "host/api/shares.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace keel::host {
namespace {

TEST(Shares, UnpackedRootsAreBoundedForEachHolderAndForAllUntilTheirRequestsEnd) {
  Shares shares(8192);
  std::vector<std::shared_ptr<void>> places;
  const auto unpack = [&](const std::string& holder) {
    places.push_back(shares.take(Shares::Kind::operators, holder, 0).value());
    return Shares::hold(places.back(), Shares::Use::image, 512 * MiB);
  };
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(unpack("ana"));
  EXPECT_EQ(unpack("ana").error().code, Errc::busy);
  EXPECT_TRUE(unpack("ben"));
  EXPECT_EQ(unpack("ben").error().code, Errc::busy);
  EXPECT_TRUE(Shares::hold(places.back(), Shares::Use::answer, MiB));
  places.front().reset();
  EXPECT_TRUE(unpack("ana"));
}

}  // namespace
}  // namespace keel::host

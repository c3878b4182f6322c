#include "protocol/releases/unnamed_restarts.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/state/extension_kinds.h"

namespace keel {
namespace {

TEST(EarlyReleases, IncludeOneThatFailedAndSoHasNoNumber) {
  DeviceState state;
  state.apply(device::Extension{extension::kReleases, "replaced unseen", encode(uint64_t{UINT64_MAX})});
  EXPECT_EQ(count_early_releases(state), 1);
  state.apply(device::Restarted{6});
  EXPECT_EQ(count_early_releases(state), 1);
  state.apply(device::Restarted{7, "the new program exited"});
  EXPECT_GE(count_early_releases(state), 2);
}

}  // namespace
}  // namespace keel

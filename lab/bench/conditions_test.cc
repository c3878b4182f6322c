#include "bench/conditions.h"

#include <gtest/gtest.h>

namespace keel::bench {
namespace {

// At 20 s, of a VM whose primary crashed for good at 10 s, and whose backup then suffered `kind`.
bool has_quorum(FaultKind kind, Seconds at, Seconds last_protected = 0) {
  const std::vector<FaultRecord> faults{{.kind = FaultKind::crash, .at = 10, .servers = {"h1"}},
                                        {.kind = kind, .at = at, .healed = at + 0.1, .servers = {"h2"}}};
  const Names lease_members{"lease1"};
  const Placement placement{.primary = "h1", .members = {"h1", "h2", "h3"}, .last_protected = last_protected};
  return Conditions(faults, lease_members).has_quorum(placement, 20);
}

TEST(Conditions, ARebootedReplicaIsNoPartOfAQuorumUntilItIsClearedOrTheAbsentOneIsMarked) {
  EXPECT_FALSE(has_quorum(FaultKind::reboot, 10.5));
  EXPECT_TRUE(has_quorum(FaultKind::reboot, 13));
  EXPECT_TRUE(has_quorum(FaultKind::reboot, 5, 6));
}

TEST(Conditions, AKilledDaemonOrACloneTakesNothingFromAQuorum) {
  EXPECT_TRUE(has_quorum(FaultKind::kill, 10.5));
  EXPECT_TRUE(has_quorum(FaultKind::clone, 19.95));
}

}  // namespace
}  // namespace keel::bench

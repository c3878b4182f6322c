#include "files/rooted_test.h"

namespace keel::vm {
namespace {

class Signals : public RootedTest {};
INSTANTIATE_TEST_SUITE_P(, Signals, kBothTrackers, tracker_name);

TEST_P(Signals, TheFirstThreadGetsThemWhileAnotherComputes) {
  EXPECT_EQ(expect_as_on_linux("busy-taker"), 0);
}

TEST_P(Signals, AKilledProcessReadsNothingMore) { EXPECT_EQ(expect_as_on_linux("killed-reader"), 0); }

TEST_P(Signals, AKilledProcessUsesUpNoWake) {
  EXPECT_EQ(run_in_vm("killed-waiter", 0).console, "status = 9\nstatus = 0\ndone\n");
}

TEST_P(Signals, ATimerLosesNeitherItsSignalNorAPeriod) { EXPECT_EQ(expect_as_on_linux("timer-signals"), 0); }

TEST_P(Signals, ADeletedTimerLeavesNoSignal) {
  EXPECT_EQ(run_in_vm("deleted-timers", 0).console, "from = 3\ndone\n");
}

TEST_P(Signals, ASignalFileSaysHowAChildEnded) { EXPECT_EQ(expect_as_on_linux("childs-signal"), 0); }

TEST_P(Signals, ASignalFileShowsOnlyTheCallersSignals) { EXPECT_EQ(expect_as_on_linux("workers-signal"), 0); }

TEST_P(Signals, AKilledWorkerPassesOnItsWakeForAMutex) {
  EXPECT_EQ(run_in_vm("killed-at-mutex", 0).console, "done\n");
}

TEST_P(Signals, UnreadTimersLeaveTimeForTheProgram) { EXPECT_EQ(expect_as_on_linux("unread-timers"), 0); }

}  // namespace
}  // namespace keel::vm

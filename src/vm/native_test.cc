// A guest computes what it would on Linux, however it is moved. The scenarios are in
// lab/guests/testing/native*.
#include <csignal>

#include "vm/testing/native_test.h"

namespace keel::vm {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class Native : public NativeTest {};
INSTANTIATE_TEST_SUITE_P(, Native, kBothTrackers, tracker_name);

TEST_P(Native, NoStackFrameReachesTheHeap) {
  EXPECT_EQ(run_in_vm("large-frame", 900 * KiB, 16 * MiB).exit, GuestExit{});
  for (const size_t size : {1200 * KiB, 2 * MiB, 11 * MiB, GiB, 1024 * GiB}) {
    EXPECT_EQ(run_in_vm("large-frame", size, 16 * MiB).exit, (GuestExit{0, SIGSEGV})) << size;
    EXPECT_THAT(vm->console, HasSubstr("its stack of 1024 KiB overflowed"));
  }
}

TEST_P(Native, EachKindOfPageAllowsWhatItDoesOnLinux) {
  int faults = 0;
  for (int kind = 0; kind < 14; ++kind) {
    for (const int action_and_move : {0, 1, 10, 11, 20, 21}) {
      faults += expect_as_on_linux("touch", 100 * kind + action_and_move) == SIGSEGV ? 1 : 0;
    }
  }
  EXPECT_EQ(faults, 54);
}

TEST_P(Native, AllMemoryComesBack) {
  EXPECT_THAT(run_in_vm("malloc-blocks", 5000, GiB).console, EndsWith("lost 0 MiB\ndone\n"));
  // More holes than the host has mappings to spare.
  EXPECT_THAT(run_in_vm("map-pages", 100'000, 512 * MiB).console, EndsWith("lost 0 MiB\ndone\n"));
  EXPECT_THAT(run_in_vm("reserve-pages", 30'000, 256 * MiB).console, EndsWith("lost 0 MiB\ndone\n"));
}

TEST_P(Native, AReservationCostsOnlyWhatIsTouched) {
  expect_as_on_linux("reserve", 20);
  expect_as_on_linux("reserve", 20, 64 * GiB);
  const Ending too_much = run_in_vm("reserve", 40);
  EXPECT_EQ(too_much.exit, (GuestExit{0, SIGKILL}));
  EXPECT_THAT(too_much.console, HasSubstr("ran out of memory"));
}

TEST_P(Native, AMappingThatCannotBeMovedStaysAsItIs) {
  EXPECT_EQ(run_in_vm("grown-table", 10).console, "error = 0\ndone\n");
  EXPECT_THAT(run_in_vm("grown-table", 18).console,
              EndsWith("does not fit in the memory\nerror = 12\ndone\n"));
}

TEST_P(Native, MemoryCallsGiveLinuxsResults) {
  expect_as_on_linux("bad-arguments");
  expect_as_on_linux("remap");
  expect_as_on_linux("remap", MAP_NORESERVE);
}

TEST_P(Native, RandomMemoryCallsGiveLinuxsResults) {
  for (const int seed : {1, 2}) EXPECT_EQ(expect_as_on_linux("random-calls", seed), 0);
  for (const int seed : {3, 4}) EXPECT_EQ(expect_as_on_linux("random-calls", seed, 4 * GiB), 0);
}

TEST_P(Native, ProcessorStateSurvivesEachKindOfStop) {
  for (const char* scenario : {"floating-point", "flags", "segments"}) {
    for (int stop = 0; stop < 3; ++stop) EXPECT_EQ(expect_as_on_linux(scenario, stop), 0);
  }
  EXPECT_EQ(expect_as_on_linux("compatibility-mode"), 0);
}

TEST_P(Native, TrapsThatTheGuestAsksForAreItsOwn) {
  EXPECT_EQ(expect_as_on_linux("unaligned"), SIGBUS);
  EXPECT_EQ(expect_as_on_linux("single-step"), SIGTRAP);
  EXPECT_EQ(expect_as_on_linux("unmasked-exceptions"), 0);
  EXPECT_EQ(expect_as_on_linux("blocked-signal"), SIGUSR1);
}

TEST_P(Native, Avx512RegistersThatHoldZerosDoNotEndTheGuest) {
  EXPECT_EQ(expect_as_on_linux("zeroed-avx512"), 0);
}

}  // namespace
}  // namespace keel::vm

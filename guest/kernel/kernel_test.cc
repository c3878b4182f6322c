// Programs that need the kernel compute what they would on Linux, however they are moved.
#include <asm/prctl.h>
#include <cpuid.h>
#include <keel/guest.h>
#include <sys/syscall.h>

#include <csignal>

#include "vm/testing/native_test.h"

namespace keel::vm {
namespace {

using testing::HasSubstr;

class Kernel : public NativeTest {};
INSTANTIATE_TEST_SUITE_P(, Kernel, kBothTrackers, tracker_name);

TEST_P(Kernel, ThreadsKeepTheirOwnStateAndShareLocks) {
  for (const int threads : {1, 20}) EXPECT_EQ(expect_as_on_linux("workers", threads), 0);
  EXPECT_EQ(expect_as_on_linux("futexes"), 0);
}

// The first way is the runner's own sleep.
TEST_P(Kernel, NoWaitForATimeOfDayEndsEarlyWhenTheWallClockGoesBack) {
  for (const char* way : {"0", "1", "2", "3", "4"}) {
    start({.guest = "native", .arguments = {"time-of-day", way}});
    ASSERT_TRUE(vm->run_until([&] { return vm->console.ends_with("waiting\n"); }));
    vm->run_for(50ms);
    vm->machine->finish();
    ASSERT_TRUE(ends());
    // Against the monotonic clock, the next host's date is then behind the last one's.
    StatePage page;
    std::memcpy(page.bytes(), vm->memory.read(0).data(), kPageSize);
    EXPECT_EQ(page.state.kernel.heap_start == 0, std::string_view(way) == "0");
    page.state.monotonic_ns += Duration(1500ms).count();
    vm->memory.apply({{.sum = page_sum(page.bytes())}, {page.bytes(), kPageSize}});
    vm->resume();
    ASSERT_TRUE(ends());
    EXPECT_THAT(vm->console, testing::EndsWith("in time\ndone\n")) << way;
  }
}

TEST_P(Kernel, AThreadThatOnlyComputesIsPreempted) { EXPECT_EQ(expect_as_on_linux("spinning"), 0); }

TEST_P(Kernel, ThreadsGiveBackTheirMemory) { EXPECT_EQ(expect_as_on_linux("many-threads", 3000), 0); }

TEST_P(Kernel, ThreadsEndInEachWay) {
  EXPECT_EQ(expect_as_on_linux("first-thread-exits"), 0);
  EXPECT_EQ(expect_as_on_linux("cancelled"), 0);
}

TEST_P(Kernel, ARobustMutexReportsItsDeadOwner) { EXPECT_EQ(expect_as_on_linux("robust-mutexes"), 0); }

TEST_P(Kernel, HandlersSeeFaultsAndCanChangeRegisters) {
  EXPECT_EQ(expect_as_on_linux("faults"), SIGSEGV);
  EXPECT_EQ(expect_as_on_linux("stepping"), 0);
}

TEST_P(Kernel, SignalsAreBlockedQueuedAndAwaited) {
  EXPECT_EQ(expect_as_on_linux("masks"), SIGTERM);
  EXPECT_EQ(expect_as_on_linux("signal-file"), 0);
}

TEST_P(Kernel, TimersInterruptCallsOrRestartThem) {
  for (const char* scenario : {"interrupted", "timer-thread", "timer-file"}) {
    EXPECT_EQ(expect_as_on_linux(scenario), 0);
  }
}

TEST_P(Kernel, PipesCarryEveryByte) {
  EXPECT_EQ(expect_as_on_linux("stream"), 0);
  EXPECT_EQ(expect_as_on_linux("broken-pipe"), SIGPIPE);
}

TEST_P(Kernel, AProgramCanPutItsTerminalBack) { EXPECT_EQ(expect_as_on_linux("restore-terminal"), 0); }

TEST_P(Kernel, RandomCallsOnDescriptorsGiveLinuxsResults) {
  EXPECT_EQ(expect_as_on_linux("too-many"), 0);
  for (int seed = 1; seed <= 10; ++seed) ASSERT_EQ(expect_as_on_linux("random-descriptors", seed), 0);
}

TEST_P(Kernel, AGuestPaysForTheKernelOnlyOnceItNeedsIt) {
  ask("unmap", 1000);
  const int64_t before = ask("gate", KEEL_CALL_MEMORY_FREE);
  EXPECT_EQ(ask("sleep", 1), 0);
  EXPECT_EQ(ask("gate", KEEL_CALL_MEMORY_FREE), before);
  EXPECT_EQ(ask("syscall", SYS_dup, 1), 3);
  EXPECT_LT(ask("gate", KEEL_CALL_MEMORY_FREE), before);
  vm->resume();
  EXPECT_EQ(ask("syscall", SYS_dup, 1), 4);
  EXPECT_EQ(ask("write", 0, 1000, 1), 0);
}

TEST_P(Kernel, ItIsNeverLoadedOverAMapping) {
  EXPECT_EQ(run_in_vm("grown-before-kernel", 0).console, "done\n");
}

TEST_P(Kernel, CpuidHidesWhatTheNextHostMayLack) {
  if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1L) != 0) GTEST_SKIP() << "this processor cannot trap cpuid";
  const int64_t vendor = ask("cpuid", 0);
  ASSERT_EQ(ask("syscall", SYS_dup, 1), 3);
  for (int host = 0; host < 2; ++host, vm->move()) {
    EXPECT_EQ(ask("cpuid", 7) & (bit_AVX2 | bit_AVX512F | bit_SHA | bit_ADX), bit_AVX2);
    EXPECT_EQ(ask("cpuid", 0), vendor);
  }
}

TEST_P(Kernel, AProgramThatIsNotAmongTheVmsFilesIsNamed) {
  start({.guest = "/no/such/app"});
  ASSERT_TRUE(ends());
  EXPECT_EQ(vm->exit, (GuestExit{127, 0}));
  EXPECT_EQ(vm->console, "keel: cannot run /no/such/app: No such file or directory\n");
}

TEST_P(Kernel, AGuestWithNoRoomForTheKernelIsToldAndGoesOn) {
  while (const size_t size = ask("gate", KEEL_CALL_MEMORY_FREE) / MiB * MiB) {
    ASSERT_GT(ask("syscall", SYS_mmap, 0, size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS), 0);
  }
  EXPECT_EQ(ask("syscall", SYS_dup, 1), -ENOSYS);
  EXPECT_THAT(vm->console, HasSubstr("KiB of free memory"));
  EXPECT_THAT(vm->console, HasSubstr("refused dup"));
}

}  // namespace
}  // namespace keel::vm

#include "files/rooted_test.h"

namespace keel::vm {
namespace {

class ProcessMemory : public RootedTest {};
INSTANTIATE_TEST_SUITE_P(, ProcessMemory, kBothTrackers, tracker_name);

TEST_P(ProcessMemory, AHeapThatCannotGrowChangesNothing) {
  for (const int child_lives : {0, 1}) EXPECT_EQ(run_in_vm("refused-heap", child_lives).console, "done\n");
}

TEST_P(ProcessMemory, ProcessesThatOnlyReadShareTheirPages) {
  EXPECT_EQ(run_in_vm("read-after-fork", 36, 64 * MiB).console, "done\n");
}

TEST_P(ProcessMemory, ScatteredWritesDoNotFillThePageTable) {
  EXPECT_EQ(run_in_vm("scattered-after-fork", 280, GiB).console, "done\n");
}

TEST_P(ProcessMemory, NorDoesFreeingEveryOtherPage) {
  for (const int way : {0, 1, 2, 4, 5})
    EXPECT_EQ(run_in_vm("combed-after-fork", way).console, "done\n") << way;
}

TEST_P(ProcessMemory, EachKeepsItsOwnBytesAmongManyRegions) {
  for (const int seed : {1, 2})
    EXPECT_EQ(run_in_vm("shredded-after-fork", seed, 64 * MiB).console, "done\n") << seed;
}

TEST_P(ProcessMemory, AMappingTooManyIsRefusedAfterAFork) {
  for (const int way : {3, 6})
    EXPECT_EQ(run_in_vm("combed-after-fork", way).console, "refused\ndone\n") << way;
}

TEST_P(ProcessMemory, ANewMappingShowsWhatWasStoredThroughAnother) {
  EXPECT_EQ(expect_as_on_linux("renewed-view"), 0);
}

TEST_P(ProcessMemory, TheConsoleSaysWhyAnOversizedMappingIsRefused) {
  const std::string console = run_in_vm("oversized", 0).console;
  EXPECT_THAT(console, testing::StartsWith(
                           "keel: refused a mapping of 8192 GiB: a guest can reserve under 4 TiB in all\n"));
  EXPECT_THAT(console,
              testing::HasSubstr("keel: refused a mapping of a file that is larger than the VM's memory"));
  const std::string refused = "8 TiB = 12\nfile = 12\nfile = 12\n";
  EXPECT_EQ(std::regex_replace(console, std::regex("keel: refused.*\n"), ""),
            refused + refused + "3 TiB = 0\npart = 0\ndone\n");
}

TEST_P(ProcessMemory, ADraftThatCannotBeDiscardedIsRefused) {
  for (const int forks : {0, 1}) {
    const std::string console = run_in_vm("discarded-draft", forks).console;
    EXPECT_THAT(console, testing::StartsWith("keel: refused madvise(MADV_DONTNEED)"));
    EXPECT_THAT(console, testing::EndsWith("discarded = -22\ndone\n"));
  }
}

TEST_P(ProcessMemory, WhatAForkCopiedComesBackWhenTheChildEnds) {
  for (const int way : {0, 1, 2}) EXPECT_EQ(expect_as_on_linux("after-snapshot", way), 0);
}

TEST_P(ProcessMemory, WhatIsFreedPageByPageComesBack) { EXPECT_EQ(expect_as_on_linux("freed-in-pieces"), 0); }

TEST_P(ProcessMemory, WhatIsFreedLazilyComesBack) {
  for (const int forks : {0, 1}) EXPECT_EQ(expect_as_on_linux("freed-lazily", forks), 0);
}

TEST_P(ProcessMemory, FramesMakeWayForABlock) { EXPECT_EQ(expect_as_on_linux("block-after-block"), 0); }

TEST_P(ProcessMemory, FramesMakeWayForAFixedMapping) {
  EXPECT_EQ(run_in_vm("fixed-after-peak", 0).exit.code, 0);
  EXPECT_THAT(vm->console, testing::MatchesRegex("[^\n]* = 1\nmove me\n[^\n]* = 1\ndone\n"));
}

TEST_P(ProcessMemory, AVastUnmappingSparesTheKernel) {
  EXPECT_EQ(expect_as_on_linux("vast-unmapping", 1), 0);
}

TEST_P(ProcessMemory, AWriteReachesAnothersMappingInACrowdedTable) {
  EXPECT_EQ(expect_as_on_linux("mapped-in-gap"), 0);
}

TEST_P(ProcessMemory, NewRegionsLeaveRoomForAnothersGuardPages) {
  for (const int way : {0, 1, 2}) {
    EXPECT_THAT(run_in_vm("regions-after-guards", way).console,
                testing::MatchesRegex("error == ENOMEM = 1\ncan_read[^\n]* = 0\nstatus_of[^\n]* = 0\ndone\n"))
        << way;
  }
}

}  // namespace
}  // namespace keel::vm

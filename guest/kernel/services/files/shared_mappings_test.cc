#include "files/rooted_test.h"

namespace keel::vm {
namespace {

class MappedFiles : public RootedTest {};
INSTANTIATE_TEST_SUITE_P(, MappedFiles, kBothTrackers, tracker_name);

TEST_P(MappedFiles, KeepTheirLocksUntilTheLastPageIsUnmapped) {
  EXPECT_EQ(expect_as_on_linux("mapped-locks"), 0);
}

TEST_P(MappedFiles, CanBeReadIntoAndWrittenFromThemselves) {
  EXPECT_EQ(expect_as_on_linux("own-mapping"), 0);
}

// Not all of Linux's file systems do this.
TEST_P(MappedFiles, GetANewTimeOnceAStoreIsPublished) {
  const std::string console = run_in_vm("mapped-times", 0).console;
  EXPECT_THAT(console, testing::MatchesRegex("([^\n]* = 1\n){3}done\n"));
}

}  // namespace
}  // namespace keel::vm

// In a VM with files and processes, calls give what they would on Linux.
#include "files/rooted_test.h"

namespace keel::vm {
namespace {

class AsOnLinux : public RootedTest {};
INSTANTIATE_TEST_SUITE_P(, AsOnLinux, kBothTrackers, tracker_name);

// Each of --gtest_repeat's rounds goes on to new seeds.
TEST_P(AsOnLinux, RandomCallsBeforeAndAfterAFork) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can run this on Linux";
  static int seed = 0;
  for (int i = 0; i < 10 && !HasFailure(); ++i) EXPECT_EQ(expect_as_on_linux("random-mixture", ++seed), 0);
}

TEST_P(AsOnLinux, ADescriptorsNameOpensItsFileAfresh) { EXPECT_EQ(expect_as_on_linux("reopened"), 0); }

// Some of Linux's file systems do this, such as ext4, and the host's need not be one.
TEST_P(AsOnLinux, AListingHasEachFileThatIsReplacedOnce) {
  EXPECT_EQ(run_in_vm("listed-while-saved", 0).console, "done\n");
}

TEST_P(AsOnLinux, LoopbackAddressesAreApart) { EXPECT_EQ(expect_as_on_linux("loopback-addresses"), 0); }

TEST_P(AsOnLinux, ASocketsPermissionsKeepUsersOut) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can run this on Linux";
  EXPECT_EQ(expect_as_on_linux("private-sockets"), 0);
}

TEST_P(AsOnLinux, AChangedFileLosesItsSetIdBits) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can run this on Linux";
  EXPECT_EQ(expect_as_on_linux("set-ids"), 0);
}

TEST_P(AsOnLinux, NamedSemaphoresNeedNoFolderInTheRoot) {
  EXPECT_EQ(expect_as_on_linux("named-semaphore"), 0);
}

TEST_P(AsOnLinux, AProcessCanSeeThatAnotherIsAlive) { EXPECT_EQ(expect_as_on_linux("others-status"), 0); }

TEST_P(AsOnLinux, ABatchOfMessagesIsSentWhole) { EXPECT_EQ(expect_as_on_linux("batches"), 0); }

TEST_P(AsOnLinux, NoLockIsLeftBehindAClosedDescriptor) {
  EXPECT_EQ(run_in_vm("lock-of-closed", 0).console, fmt::format("waiter = {}\nnext = 0\ndone\n", -EBADF));
}

TEST_P(AsOnLinux, SelectLooksNoFurtherThanTheDescriptors) {
  EXPECT_EQ(expect_as_on_linux("select-by-limit"), 0);
}

TEST_P(AsOnLinux, FlagsThatCannotBeObeyedAreRefusedAndNamed) {
  const std::string console = run_in_vm("unobeyed-flags", 0).console;
  EXPECT_THAT(console, testing::HasSubstr("refused CLOSE_RANGE_UNSHARE"));
  EXPECT_THAT(console, testing::HasSubstr("refused clone3 with a chosen id"));
  EXPECT_EQ(std::regex_replace(console, std::regex("keel: refused.*\n"), ""),
            fmt::format("unshared = {0}\nstill open = 0\nchosen = {0}\ndone\n", -EINVAL));
}

}  // namespace
}  // namespace keel::vm

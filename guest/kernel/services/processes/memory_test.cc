#include "files/rooted_test.h"

namespace keel::vm {
namespace {

class ProcessMemory : public RootedTest {};
INSTANTIATE_TEST_SUITE_P(, ProcessMemory, kBothTrackers, tracker_name);

TEST_P(ProcessMemory, AHeapThatCannotGrowChangesNothing) {
  for (const int child_lives : {0, 1}) EXPECT_EQ(run_in_vm("refused-heap", child_lives).console, "done\n");
}

}  // namespace
}  // namespace keel::vm

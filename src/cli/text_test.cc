#include "cli/text.h"

#include <gtest/gtest.h>

namespace keel::cli {
namespace {

TEST(Table, ALineBreakInACellMakesNoRow) {
  EXPECT_EQ(table({{"ID", "KEY"}, {"1", "alice\n2   bob"}}), "ID  KEY\n1   alice\\x0a2   bob\n");
}

}  // namespace
}  // namespace keel::cli

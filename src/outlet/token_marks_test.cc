#include "outlet/token_marks.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

TEST(TokenMarks, HideTheirTokensAnywhereAndNothingElse) {
  std::string text = "secret-12 secret-21 \xff a-longer-token,secret-12";
  hide_marked(text, {mark_of("secret-12"), mark_of("a-longer-token"), mark_of(std::string(99, 'x')), {}});
  EXPECT_EQ(text, "********* secret-21 \xff **************,*********");
}

}  // namespace
}  // namespace keel

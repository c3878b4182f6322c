#include "protocol/calls/call_print.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

CallRequest with(const char* a, const char* b, const char* c) {
  return {"POST", "/pay", {{"A", a}, {"B", b}, {"C", c}}};
}

TEST(CallPrint, KnowsARetryByItsSumsAloneAfterTheTermsHaveChanged) {
  CallPrint first = print_of(with("1", "1", "1"), {.varying_headers = {"A"}});
  first.fields.clear();
  const auto is_retry = [&](const CallRequest& request, std::vector<std::string> varying) {
    return difference(first, true, request, {.varying_headers = std::move(varying)}).empty();
  };
  EXPECT_TRUE(is_retry(with("1", "1", "1"), {}));
  EXPECT_TRUE(is_retry(with("1", "1", "1"), {"B"}));
  EXPECT_TRUE(is_retry(with("2", "1", "1"), {"A"}));
  EXPECT_TRUE(is_retry(with("2", "1", "1"), {"A", "B"}));
  EXPECT_FALSE(is_retry(with("2", "1", "1"), {}));
  EXPECT_FALSE(is_retry(with("1", "1", "2"), {"A", "B"}));
}

TEST(CallPrint, ABalancersCookieCountsOnlyIfItNamesAUser) {
  const auto differs = [](const std::string& name) {
    const CallPrint first = print_of({"POST", "/pay", {{"Cookie", name + "=1"}}}, {});
    return !difference(first, true, {"POST", "/pay", {{"Cookie", name + "=2"}}}, {}).empty();
  };
  EXPECT_FALSE(differs("AWSELBCORS"));
  EXPECT_TRUE(differs("AWSELBAuthSessionCookie-0"));
  EXPECT_TRUE(differs("NSC_AAAC"));
}

TEST(CallPrint, OnlyAPrintWithoutTheMarkMayHaveLeftOutALogin) {
  const CallRequest anonymous{"POST", "/pay", {{"A", "1"}}};
  const CallRequest retry{"POST", "/pay", {{"A", "1"}, {"Cookie", "NSC_AAAC=bob"}}};
  for (const bool is_in_table : {false, true}) {
    for (const bool is_marked : {false, true}) {
      CallPrint first = print_of(anonymous, {}, is_marked);  // Unmarked, it is also 0.7.0's of `retry`.
      if (is_in_table) first.fields.clear();
      EXPECT_EQ(difference(first, true, anonymous, {}), "");
      EXPECT_EQ(difference(first, true, retry, {}).empty(), !is_marked);
    }
  }
}

TEST(CallPrint, AKeysIdIsACredential) {
  EXPECT_TRUE(has_own_credentials({"POST", "/pay", {{"X-ApiKeyId", "7"}}}, {}));
  EXPECT_FALSE(has_own_credentials({"POST", "/pay", {{"Idempotency-Key", "7"}}}, {}));
}

}  // namespace
}  // namespace keel

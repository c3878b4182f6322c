#include "outlet/oauth_text.h"

#include <gmock/gmock.h>

namespace keel {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

Result<Grant> read(const std::string& body, uint32_t status = 200) {
  return read_grant({Delivery::answered, "", status, Bytes("HTTP/1.1 200 OK\r\nA: b\r\n\r\n" + body)});
}

TEST(OauthText, AClientProvesItselfInOneWay) {
  const OauthConfig oauth{.target = "/token", .client_id = "a:b", .scope = "pay read&write"};
  const CallRequest with_secret = token_request(oauth, "c+d");
  EXPECT_THAT(with_secret.fields,
              Contains(CallField{"Authorization", "Basic YSUzQWI6YyUyQmQ="}));  // a%3Ab:c%2Bd
  EXPECT_EQ(with_secret.body, "grant_type=client_credentials&scope=pay%20read%26write");
  const CallRequest without = token_request({.client_id = "a:b"}, std::nullopt);
  EXPECT_EQ(std::ranges::count(without.fields, "Authorization", &CallField::name), 0);
  EXPECT_EQ(without.body, "grant_type=client_credentials&client_id=a%3Ab");
}

TEST(OauthText, TakesAGrantAsServersReallyWriteIt) {
  EXPECT_EQ(read(R"({"access_token": "t", "token_type": "bearer", "expires_in": 60})")->lifetime, 60s);
  EXPECT_EQ(read(R"({"access_token": "t", "token_type": "Bearer", "expires_in": "3599"})")->lifetime, 3599s);
  EXPECT_EQ(read(R"({"access_token": "t", "expires_in": 1e300})")->lifetime, 24h * 365);
  EXPECT_EQ(read(R"({"access_token": "t", "expires_in": null})")->lifetime, std::nullopt);
  EXPECT_EQ(read(R"({"access_token": "t", "token_type": "BearerToken", "expires_in": 0})")->lifetime, 0s);
  EXPECT_EQ(read(R"({"access_token": "a\/b"})")->token, "a/b");
}

TEST(OauthText, RefusesAGrantThatItCannotUse) {
  for (const char* body :
       {"", "t", "[]", "null", R"({"access_token": 5})", R"({"access_token": "a\r\nHost: b"})",
        R"({"access_token": "t", "token_type": "DPoP"})", R"({"access_token": "t", "expires_in": -1})",
        R"({"access_token": "t", "expires_in": "soon"})", R"({"access_token": "t", "expires_in": "nan"})",
        R"({"access_token": "t", "expires_in": [1]})"})
    EXPECT_FALSE(read(body)) << body;
  EXPECT_FALSE(read(R"({"access_token": "t"})", 302));
}

TEST(OauthText, AnErrorQuotesOnlyTheStandardsOwnWords) {
  const std::string known =
      read(R"({"error": "invalid_client", "error_description": "hunter2"})", 401).error().message;
  EXPECT_THAT(known, AllOf(HasSubstr("401"), HasSubstr("invalid_client"), Not(HasSubstr("hunter2"))));
  EXPECT_THAT(read(R"({"error": "hunter2"})", 400).error().message, Not(HasSubstr("hunter2")));
}

}  // namespace
}  // namespace keel

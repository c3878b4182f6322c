#include "protocol/calls/call_kind.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

CallKind kind(std::string body, bool has_key = false, std::string method = "POST") {
  return kind_of({std::move(method), "/anywhere", {}, std::move(body)}, has_key, {});
}

TEST(CallKind, OnlyAClientsOwnGrantMayBeRepeated) {
  for (const char* body : {"grant_type=client_credentials", "scope=a+b c&grant_type=client_credentials&\r\n",
                           "client_id=a&client_secret=b%3D=&grant_type=client%5Fcredentials"})
    EXPECT_EQ(kind(body), CallKind::repeatable) << body;
  for (const char* body : {"grant_type=refresh_token&refresh_token=a", "grant_type=password&username=a",
                           "code=a&code_verifier=b&redirect_uri=c&grant_type=authorization_code",
                           "grant_type=urn%3Aietf%3Aparams%3Aoauth%3Agrant-type%3Ajwt-bearer&assertion=a"})
    EXPECT_EQ(kind(body), CallKind::single_use) << body;
}

TEST(CallKind, APaymentThatMentionsAGrantIsAPayment) {
  for (const char* body :
       {"", "scope=a", "grant_type=", "grant_type=research", "grant_type=client_credentials&amount=5",
        "amount=5&grant_type=client_credentials", R"({"grant_type":"client_credentials"})",
        "grant_type=client_credentials\namount=5", "grant_type=client_credentials&scope=a\namount=5",
        "grant_type=client_credentials;amount=5", "grant_type=password&grant_type=client_credentials",
        "note=grant_type=client_credentials", "Grant_Type=client_credentials"})
    EXPECT_EQ(kind(body), CallKind::payment) << body;
  EXPECT_EQ(kind("grant_type=client_credentials", true), CallKind::payment);
  EXPECT_EQ(kind("grant_type=client_credentials", false, "PUT"), CallKind::payment);
}

TEST(CallKind, ADeclarationIsOfOneMethodAndPath) {
  const auto declared = [](const char* method, const char* target) {
    return kind_of({method, target}, true, {"POST /search"}) == CallKind::repeatable;
  };
  EXPECT_TRUE(declared("POST", "/search"));
  EXPECT_TRUE(declared("POST", "/search?page=2"));
  EXPECT_FALSE(declared("PUT", "/search"));
  for (const char* target : {"/search/", "/search/pay", "/searches", "/Search", "/pay?/search", ""})
    EXPECT_FALSE(declared("POST", target)) << target;
}

}  // namespace
}  // namespace keel

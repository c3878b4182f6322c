#include "protocol/network/rules.h"

#include <gmock/gmock.h>

#include "protocol/network/test_packets.h"

namespace keel::network::test {
namespace {

using testing::HasSubstr;

template <class T>
std::string refusal(const Result<T>& result) {
  return result ? "accepted" : result.error().message;
}

TEST(Rules, EachFormIsReadAndWrittenBack) {
  for (const std::string text :
       {"6379", "9878:from=10.9.0.0/24", "1:from=0.0.0.0/0,10.8.0.7,client:branch-7"})
    EXPECT_EQ(to_text(rules({text}, {}).listen.at(0)), text);
  for (const std::string text :
       {"bank.example:9443", "10.9.0.7:65535", "10.9.0.0/24:5432", "queue:5672:via=tunnel", "3m.example:443",
        "10.9.0.7:22:via=client:a,client:b"})
    EXPECT_EQ(to_text(rules({}, {text}).connect.at(0)), text);
  EXPECT_EQ(rules({"9878:from=10.9.0.0/24,client:a"}, {}).listen.at(0),
            (ListenRule{9878, {{0x0a090000, 24}}, {"client:a"}}));
  EXPECT_EQ(rules({}, {"Bank.EXAMPLE.:443"}).connect.at(0), (ConnectRule{{"bank.example", {}, 443}}));
}

TEST(Rules, AWrongListenSaysWhy) {
  const std::map<std::string, std::string> cases{
      {"", "is not a port"},
      {"0", "is not a port"},
      {"65536", "is not a port"},
      {"+80", "is not a port"},
      {"4", "the guest's outlets"},
      {"80:", "only :from= may follow"},
      {"80:form=10.0.0.0/8", "only :from= may follow"},
      {"80:from=", "is not an IPv4 address"},
      {"80:from=10.0.0.0/8,", "is not an IPv4 address"},
      {"80:from=010.0.0.1", "is not an IPv4 address"},
      {"80:from=10.0.0.256", "is not an IPv4 address"},
      {"80:from=10.0.0.1.2", "is not an IPv4 address"},
      {"80:from=10.0.0.0/33", "from 0 to 32"},
      {"80:from=10.9.0.5/24", "write 10.9.0.5 for the one address, or 10.9.0.0/24"},
      {"80:from=127.0.0.1", "loopback"},
      {"80:from=host:h1", "is not a client"},
      {"80:from=client:", "is not a client"}};
  for (const auto& [text, why] : cases) EXPECT_THAT(refusal(parse_rules({text}, {})), HasSubstr(why)) << text;
}

TEST(Rules, AWrongConnectSaysWhy) {
  const std::map<std::string, std::string> cases{
      {"bank.example", "needs a host and a port"},
      {":443", "is not a host's name"},
      {"https://bank.example", "is not a port"},
      {"[2001:db8::1]:443", "no IPv6"},
      {"*.example:443", "is not a host's name"},
      {"a..example:443", "is not a host's name"},
      {"-a.example:443", "is not a host's name"},
      {std::string(64, 'a') + ".example:443", "is not a host's name"},
      {"localhost:5672", "the VM itself"},
      {"127.1:80", "is not an IPv4 address"},
      {"2130706433:80", "is not an IPv4 address"},
      {"0x7f000001:80", "is not an IPv4 address"},
      {"0.0.0.0:80", "unspecified"},
      {"169.254.169.254:80", "link-local"},
      {"224.0.0.1:80", "multicast"},
      {"255.255.255.255:80", "reserved"},
      {"bank.example:443:tunnel", "only :via= may follow"},
      {"bank.example:443:via=me", "via=tunnel admits"},
      {"10.9.0.0/24:443:via=tunnel", "one address or name"}};
  for (const auto& [text, why] : cases) EXPECT_THAT(refusal(parse_rules({}, {text})), HasSubstr(why)) << text;
  EXPECT_THAT(refusal(parse_rules({}, {"bank:1", "bank:2:via=tunnel"})),
              HasSubstr("both go by a tunnel, or neither"));
}

TEST(Rules, AnErrorQuotesItsOptionAsPlainText) {
  EXPECT_EQ(refusal(parse_rules({}, {"\x1b[2J\n:1"})),
            R"(--connect "?[2J?:1": "?[2J?" is not a host's name, such as bank.example)");
  EXPECT_LT(refusal(parse_rules({std::string(MiB, '7')}, {})).size(), 300);
}

TEST(Rules, HaveLimits) {
  std::vector<std::string> many(Rules::kMostRules, "80");
  EXPECT_TRUE(parse_rules(many, {}));
  many.emplace_back("80");
  EXPECT_EQ(parse_rules(many, {}).error().code, Errc::too_large);
  std::string sources = "80:from=10.0.0.1";
  for (size_t count = 1; count < Rules::kMostSources; ++count) sources += ",10.0.0.1";
  EXPECT_TRUE(parse_rules({sources}, {}));
  EXPECT_EQ(parse_rules({sources + ",10.0.0.1"}, {}).error().code, Errc::too_large);
}

TEST(Rules, TwoNamesWithOneStandInAreRefused) {
  std::map<Ipv4, std::string> seen;
  for (int number = 0;; ++number) {
    const std::string name = fmt::format("bank-{}.example", number);
    const auto [other, is_new] = seen.emplace(stand_in_for(name), name);
    if (is_new) continue;
    EXPECT_THAT(refusal(parse_rules({}, {name + ":1", other->second + ":1"})), HasSubstr("could not tell"));
    return;
  }
}

TEST(Rules, ThoseThatCouldPassNothingAreRefused) {
  const ClusterAddresses cluster{ip("10.0.0.1")};
  const auto check = [&](const Rules& each) { return refusal(check_rules(each, 8080, cluster)); };
  EXPECT_EQ(check(rules({"80:from=10.0.0.0/8"}, {"10.0.0.0/8:443", "bank:1"})), "accepted");
  EXPECT_EQ(check(rules({"80"}, {"10.0.0.2:443", "bank:1"}, 0)), "accepted");
  EXPECT_THAT(check(rules({"8080"}, {})), HasSubstr("the --http port"));
  EXPECT_THAT(check(rules({"80:from=10.0.0.1"}, {})), HasSubstr("a host's or etcd's"));
  EXPECT_THAT(check(rules({}, {"10.0.0.1:2379"})), HasSubstr("a host's or etcd's"));
  EXPECT_THAT(check(rules({"80:from=10.0.0.2"}, {}, 0)), HasSubstr("needs the VM to have an address"));
  EXPECT_THAT(check(rules({}, {"10.0.0.0/8:443"}, 0)), HasSubstr("needs the VM to have an address"));
}

TEST(Rules, AreStoredAsJsonThatKeepsLaterFields) {
  const std::string stored =
      R"({"address":"10.40.0.7","connect":["bank.example:9443"],"later":[1],"listen":["9878:from=10.9.0.0/24"]})";
  Rules expected = rules({"9878:from=10.9.0.0/24"}, {"bank.example:9443"});
  expected.unknown = R"({"later":[1]})";
  EXPECT_EQ(decode_rules(stored).value(), expected);
  EXPECT_EQ(encode_rules(expected), stored);
  EXPECT_EQ(decode_rules("{}").value(), Rules{});
  for (const char* text : {"", "[]", R"({"listen":"80"})", R"({"listen":[80]})",
                           R"({"listen":["80:rate=1"]})", R"({"address":"127.0.0.1"})", R"({"address":7})"})
    EXPECT_EQ(decode_rules(text).error().code, Errc::corrupt) << text;
}

// Guests keep these in their memory, and commands of other releases compute them too.
TEST(TunnelAddresses, NeverChange) {
  EXPECT_EQ(to_text(tunnel_source(1, false)), "241.210.55.30");
  EXPECT_EQ(to_text(tunnel_source(1, true)), "243.210.55.30");
  EXPECT_EQ(to_text(stand_in_for("bank.example")), "242.52.173.142");
}

}  // namespace
}  // namespace keel::network::test

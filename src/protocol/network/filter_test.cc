#include "protocol/network/filter.h"

#include <gmock/gmock.h>

#include "protocol/network/test_packets.h"
#include "tcp/checksum.h"

namespace keel::network::test {
namespace {

const TunnelId kOperators{7, "operator:ann"};
const TunnelId kBranch{8, "client:branch"};

bool passes(const Filter& filter, const std::string& bytes, const TunnelId& tunnel = {}) {
  const auto arrival = read_arrival(bytes);
  return arrival && filter.may_concern_guest(*arrival, tunnel);
}

bool opens(const Filter& filter, Ipv4 from, uint16_t port, const TunnelId& tunnel = {}) {
  return passes(filter, packet({from, 50000}, {filter.rules().guest_address(), port}, tcp::kSyn), tunnel);
}

bool dials(const Filter& filter, Ipv4 to, uint16_t port, bool names_mean_it = false) {
  return filter.rule_to_dial({to, port, 40000}, [=](const std::string&) { return names_mean_it; }) != nullptr;
}

TEST(Filter, AllowsNothingByDefault) {
  for (const Ipv4 address : {kGuest, Ipv4{0}}) {
    const Filter filter(rules({}, {}, address), 0, {});
    EXPECT_FALSE(opens(filter, ip("10.9.0.1"), 80));
    EXPECT_FALSE(passes(filter, packet(at("10.9.0.1", 80), {kGuest, 40000}, tcp::kAck)));
    EXPECT_FALSE(opens(filter, kOperators.source(), 80, kOperators));
    EXPECT_FALSE(dials(filter, ip("10.9.0.1"), 80, true));
    EXPECT_EQ(filter.way_to("bank.example"), Way::none);
  }
  EXPECT_FALSE(opens(Filter(rules({"80"}, {}), 0, {}), ip("10.9.0.1"), 80));
}

TEST(Filter, AdmitsOnlyARulesSourcesAtItsPort) {
  const Filter filter(rules({"80:from=10.9.0.0/24", "81:from=10.8.0.7"}, {}), 0, {});
  EXPECT_TRUE(opens(filter, ip("10.9.0.0"), 80));
  EXPECT_TRUE(opens(filter, ip("10.9.0.255"), 80));
  EXPECT_TRUE(opens(filter, ip("10.8.0.7"), 81));
  EXPECT_FALSE(opens(filter, ip("10.9.1.0"), 80));
  EXPECT_FALSE(opens(filter, ip("10.8.255.255"), 80));
  EXPECT_FALSE(opens(filter, ip("10.8.0.7"), 80));
  EXPECT_FALSE(opens(filter, ip("10.9.0.1"), 81));
  EXPECT_FALSE(passes(filter, packet(at("10.9.0.1", 50000), {kGuest + 1, 80}, tcp::kSyn)));
  EXPECT_FALSE(dials(filter, ip("10.9.0.1"), 80));
}

TEST(Filter, APeerThatIsDialledCannotDialBack) {
  const Filter filter(rules({}, {"10.9.0.0/24:443"}), 0, {});
  EXPECT_TRUE(dials(filter, ip("10.9.0.1"), 443));
  EXPECT_FALSE(dials(filter, ip("10.9.0.1"), 444));
  EXPECT_FALSE(dials(filter, ip("10.9.1.1"), 443, true));
  EXPECT_TRUE(passes(filter, packet(at("10.9.0.1", 443), {kGuest, 22}, kSynAck)));
  for (const int more : {0, int{tcp::kFin}, int{tcp::kRst}, int{tcp::kPsh}})
    EXPECT_FALSE(passes(filter, packet(at("10.9.0.1", 443), {kGuest, 22}, tcp::kSyn | more))) << more;
}

TEST(Filter, NoRuleOrNameOpensTheWayToSpecialAddresses) {
  const Filter filter(rules({"80:from=0.0.0.0/0"}, {"0.0.0.0/0:80", "bank.example:81"}), 0, {ip("10.0.0.1")});
  EXPECT_TRUE(opens(filter, ip("10.0.0.2"), 80));
  EXPECT_TRUE(dials(filter, ip("10.0.0.2"), 80));
  EXPECT_TRUE(dials(filter, ip("10.0.0.2"), 81, true));
  for (const Ipv4 address :
       {ip("0.0.0.0"), ip("0.1.2.3"), ip("127.0.0.1"), ip("127.255.255.254"), ip("169.254.169.254"),
        ip("224.0.0.1"), ip("239.255.255.255"), ip("255.255.255.255"), ip("10.0.0.1"), kGuest, kUnroutedGuest,
        kOperators.source(), stand_in_for("bank.example")}) {
    SCOPED_TRACE(to_text(address));
    EXPECT_FALSE(opens(filter, address, 80));
    EXPECT_FALSE(passes(filter, packet({address, 81}, {kGuest, 40000}, tcp::kAck)));
    EXPECT_FALSE(dials(filter, address, 80));
    EXPECT_FALSE(dials(filter, address, 81, true));
  }
}

TEST(Filter, NothingReachesTheHttpPort) {
  const Filter filter(rules({"8080:from=10.9.0.0/24"}, {"10.9.0.1:443"}), 8080, {});
  EXPECT_FALSE(opens(filter, ip("10.9.0.1"), 8080));
  EXPECT_FALSE(opens(filter, kOperators.source(), 8080, kOperators));
  EXPECT_FALSE(filter.check_tunnel(kOperators.holder, {{8080}}));
  EXPECT_EQ(filter.rule_to_dial({ip("10.9.0.1"), 443, 8080}, {}), nullptr);
}

TEST(Filter, AVmWithNoAddressHasOnlyTunnels) {
  const Filter filter(
      rules({"80:from=10.9.0.0/24"}, {"bank.example:443", "10.9.0.1:22", "10.8.0.0/24:22"}, 0), 0, {});
  EXPECT_FALSE(opens(filter, ip("10.9.0.1"), 80));
  EXPECT_TRUE(opens(filter, kOperators.source(), 80, kOperators));
  EXPECT_EQ(filter.way_to("bank.example"), Way::tunnel);
  EXPECT_TRUE(dials(filter, stand_in_for("bank.example"), 443));
  EXPECT_FALSE(dials(filter, ip("10.9.0.2"), 443, true));
  EXPECT_FALSE(dials(filter, ip("10.8.0.0"), 22));
  const std::string reply = packet(at("10.9.0.1", 22), {kUnroutedGuest, 40000}, kSynAck);
  EXPECT_TRUE(passes(filter, reply, kOperators));
  EXPECT_FALSE(passes(filter, reply, kBranch));
  EXPECT_FALSE(passes(filter, reply));
}

TEST(Filter, ATunnelNeedsAnOperatorOrAHolderThatTheRuleNames) {
  const Filter filter(rules({"80:from=client:branch,10.9.0.0/24", "81"},
                            {"near:1:via=client:branch", "far:1:via=tunnel", "direct:1"}),
                      0, {});
  const auto may = [&](const std::string& holder, std::vector<uint16_t> ports, const char* target = nullptr) {
    TunnelUses uses{std::move(ports)};
    if (target != nullptr) uses.targets.push_back(parse_target(target).value());
    return filter.check_tunnel(holder, uses).has_value();
  };
  EXPECT_TRUE(may("operator:ann", {80, 81}, "far:1"));
  EXPECT_TRUE(may("client:branch", {80}, "near:1"));
  EXPECT_FALSE(may("operator:ann", {}));
  EXPECT_FALSE(may("operator:ann", {82}));
  EXPECT_FALSE(may("operator:ann", {}, "direct:1"));
  EXPECT_FALSE(may("client:branch", {80, 81}));
  EXPECT_FALSE(may("client:branch", {80}, "far:1"));
  EXPECT_FALSE(may("client:branch", {}, "near:2"));
  for (const char* other : {"client:branch-2", "client:operator", "viewer:branch", "host:h1", ""})
    EXPECT_FALSE(may(other, {80})) << other;

  EXPECT_TRUE(opens(filter, kBranch.source(), 80, kBranch));
  EXPECT_FALSE(opens(filter, kBranch.source(), 81, kBranch));
  EXPECT_FALSE(opens(filter, tunnel_source(kBranch.session, true), 80, kBranch));
  EXPECT_FALSE(opens(filter, kOperators.source(), 80, kBranch));
  EXPECT_FALSE(opens(filter, ip("10.9.0.1"), 80, kBranch));
}

TEST(Filter, ReadsOnlyWholeAndPlainTcp) {
  const std::string good = packet({kGuest, 40000}, at("10.9.0.1", 443), tcp::kAck, "data");
  const auto with = [&](size_t place, char value) {
    std::string bytes = good;
    bytes[place] = value;
    bytes[10] = bytes[11] = 0;
    tcp::Checksum sum;
    sum.add(std::string_view(bytes).substr(0, (bytes[0] & 15) * 4));
    bytes.replace(10, 2, {static_cast<char>(sum.finish() >> 8), static_cast<char>(sum.finish())});
    return bytes;
  };
  ASSERT_TRUE(read_departure(with(8, 5)) && read_arrival(with(8, 5)));
  const std::map<std::string, std::string> cases{
      {"IPv6", with(0, 0x65)},
      {"IP's options", with(0, 0x46)},
      {"a first fragment", with(6, 0x20)},
      {"a later fragment", with(7, 1)},
      {"UDP", with(9, 17)},
      {"cut short", good.substr(0, good.size() - 1)},
      {"port 0", packet({kGuest, 0}, at("10.9.0.1", 443), tcp::kAck)},
      {"empty", ""}};
  for (const auto& [name, bytes] : cases) EXPECT_FALSE(read_departure(bytes) || read_arrival(bytes)) << name;

  const std::string error =
      tcp::build({ip("10.1.0.1"), tcp::Unreachable::kTooLarge, 1400, {kGuest, 40000}, at("10.9.0.1", 443)});
  EXPECT_FALSE(read_departure(error));
  EXPECT_TRUE(passes(Filter(rules({}, {"10.9.0.1:443"}), 0, {}), error));
  EXPECT_FALSE(passes(Filter(rules({}, {"10.9.0.2:443"}), 0, {}), error));
}

TEST(Rations, OnePeersFloodOfSynsLeavesRoomForOthersAndForData) {
  Rations rations;
  int64_t flood = 0;
  for (Time now{}; now < Time(10s); now += 10us) {
    flood += rations.allow(now, ip("10.9.0.1"), true, 60) ? 1 : 0;
    if (now.time_since_epoch() % 10ms != 0s) continue;
    ASSERT_TRUE(rations.allow(now, ip("10.9.0.2"), true, 60));
    ASSERT_TRUE(rations.allow(now, ip("10.9.0.1"), false, 1500));
  }
  EXPECT_NEAR(flood, (10 * Rations::kOpeningsPerSecond + Rations::kOpeningsAtOnce) / 2.0, 2);
}

TEST(Rations, BoundFloodsFromManyPeersAndOfAnySize) {
  const auto passed_in_a_second = [](bool is_syn, size_t bytes) {
    Rations rations;
    int64_t passed = 0;
    Ipv4 peer = 0;
    for (Time now{}; now < Time(1s); now += 1us) passed += rations.allow(now, ++peer, is_syn, bytes) ? 1 : 0;
    return passed;
  };
  EXPECT_NEAR(passed_in_a_second(true, 60), Rations::kOpeningsPerSecond + Rations::kOpeningsAtOnce, 2);
  EXPECT_NEAR(passed_in_a_second(false, 1500), Rations::kPacketsPerSecond + Rations::kPacketsAtOnce, 2);
  EXPECT_LT(passed_in_a_second(false, 65'535) * 65'535, GiB);
}

}  // namespace
}  // namespace keel::network::test

// Each test has a network namespace of its own, with nothing in it but loopback and the device.
#include "tunnel/tun_device.h"

#include <gmock/gmock.h>
#include <net/if.h>

#include <fstream>

#include "protocol/network/test_packets.h"
#include "tunnel/bundle.h"
#include "tunnel/test_peer.h"

namespace keel::tunnel::test {
namespace {

using keel::test::run_until;
using network::test::at;
using network::test::batch;
using network::test::kGuest;
using testing::HasSubstr;

constexpr const char* kName = "keel-test";
constexpr const char* kNotPermitted = "this needs the right to make a network namespace and a TUN device";

// Linux answers a SYN to a closed port with a reset, which shows when it was written.
struct Probe {
  static std::string syn(uint16_t port) {
    return network::test::packet({kGuest, port}, at("10.9.0.1", 1), tcp::kSyn);
  }

  boost::asio::io_context context;
  std::vector<uint16_t> answered;
  TunDevice device{context.get_executor(), kName, [this](std::string_view packets) {
                     while (const auto packet = network::take_record(packets)) {
                       if (const auto arrival = network::read_arrival(*packet))
                         answered.push_back(arrival->ends.port);
                     }
                   }};
};

TEST(Tun, LinuxKeepsItsConnectionsToAndFromAGuestThroughFailovers) {
  const auto test = [] {
    make_tun(kName);
    const Peer bank = Peer::listen("10.9.0.1");
    const keel::test::Authority authority;
    Cluster cluster(
        authority,
        {.rules = network::test::rules({"7:from=10.9.0.0/24"}, {to_string(bank.address())}), .tun = kName});
    const auto fail_over = [&](const std::function<void()>& await_progress) {
      for (int round = 0; round < 4; ++round) {
        await_progress();
        cluster.fail_over(round * 20ms);
      }
      await_progress();
    };
    EXPECT_TRUE(Peer::connect({"10.40.0.7", kEcho}).echo_during(fail_over).is_whole);
    cluster.with_guest(
        [&](Guest& guest) { guest.dial(at("10.9.0.1", bank.address().port), kEcho, steady_now()); });
    EXPECT_TRUE(bank.accept().echo_during(fail_over).is_whole);
    EXPECT_TRUE(eventually([&] { return cluster.open_connections() == 0; }));
  };
  if (!in_own_network(test)) GTEST_SKIP() << kNotPermitted;
}

TEST(Tun, IsOpenedOnceItExistsAndAgainAfterItsDeletion) {
  const auto test = [] {
    Probe probe;
    EXPECT_EQ(probe.device.trouble(), "cannot use the TUN device keel-test: it does not exist");
    EXPECT_EQ(::if_nametoindex(kName), 0);
    for (const uint16_t port : {1, 2}) {
      make_tun(kName);
      ASSERT_TRUE(run_until(probe.context, [&] { return probe.device.trouble().empty(); }));
      // Linux takes a moment to start the device's queue, and drops what it would send until then.
      ASSERT_TRUE(run_until(probe.context, [&] {
        probe.device.write(VmId{1}, batch({Probe::syn(port)}));
        return std::ranges::count(probe.answered, port) > 0;
      }));
      EXPECT_THAT(Probe().device.trouble(), HasSubstr("another process has it open"));
      run_ip("link delete keel-test");
      ASSERT_TRUE(run_until(probe.context, [&] { return !probe.device.trouble().empty(); }));
    }
    const TunDevice other(probe.context.get_executor(), "lo", {});
    EXPECT_THAT(other.trouble(), HasSubstr("not a TUN device"));
  };
  if (!in_own_network(test)) GTEST_SKIP() << kNotPermitted;
}

// Linux checks no sum of a bundle that it delivers itself, so these go on to a second device.
TEST(Tun, RunsOfSegmentsGoAsBundlesAndAreCutIntoTheSameSegments) {
  std::vector<std::string> sent;
  uint32_t sequence = UINT32_MAX - 2000;
  const auto add = [&](size_t size, uint8_t flags = tcp::kAck, uint16_t port = 1) {
    const std::string payload(size, static_cast<char>(sent.size()));
    sent.push_back(network::test::packet({kGuest, port}, at("10.8.0.1", 1), flags, payload, sequence));
    sequence += size;
  };
  for (int count = 0; count < 70; ++count) add(1001);  // Too many for one.
  add(500);
  add(500), add(500, tcp::kAck | tcp::kPsh);
  add(500), sequence += 7;
  add(500);
  add(600);
  add(600, tcp::kAck, 2);
  add(600, tcp::kAck | tcp::kFin, 2);
  const Bytes all = batch(sent);
  int bundles = 0;
  std::string bundle;
  for (std::string_view rest = all.view(); take_bundle(rest, bundle);) ++bundles;
  EXPECT_EQ(bundles, 8);

  const auto test = [&] {
    make_tun(kName);
    for (const char* command :
         {"tuntap add keel-far mode tun", "link set keel-far up", "route add 10.8.0.1 dev keel-far"})
      run_ip(command);
    std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1;
    Probe probe;
    std::vector<std::string> got;
    const TunDevice far(probe.context.get_executor(), "keel-far", [&](std::string_view packets) {
      while (const auto packet = network::take_record(packets)) {
        if (network::read_departure(*packet)) got.emplace_back(*packet);
      }
    });
    // Linux takes a moment to start a device's queue.
    ASSERT_TRUE(run_until(probe.context, [&] {
      probe.device.write(VmId{1}, batch({sent[0]}));
      return !got.empty();
    }));
    probe.device.write(VmId{1}, all);
    ASSERT_TRUE(
        run_until(probe.context, [&] { return network::test::segment_of(got.back()).has(tcp::kFin); }));
    ASSERT_GT(got.size(), sent.size());
    for (size_t back = 1; back <= sent.size(); ++back)
      EXPECT_TRUE(tcp::parse(got[got.size() - back]) == tcp::parse(sent[sent.size() - back])) << back;
  };
  if (!in_own_network(test)) GTEST_SKIP() << kNotPermitted;
}

TEST(Tun, AVmThatFloodsIsBoundedAndDelaysNoOther) {
  const auto test = [] {
    make_tun(kName);
    Probe probe;
    ASSERT_TRUE(run_until(probe.context, [&] {
      probe.device.write(VmId{1}, batch({Probe::syn(1)}));
      return !probe.answered.empty();
    }));
    probe.answered.clear();
    const Bytes flood = batch(std::vector<std::string>(MiB / 42, Probe::syn(1)));
    for (int count = 0; count < 32; ++count) probe.device.write(VmId{1}, flood);
    EXPECT_NEAR(32 * flood.size() - probe.device.dropped_bytes(), TunDevice::kMostQueued, flood.size());
    probe.device.write(VmId{2}, batch({"not a packet", Probe::syn(2)}));
    ASSERT_TRUE(run_until(probe.context, [&] { return std::ranges::count(probe.answered, 2) > 0; }));
    EXPECT_LT(probe.answered.size(), 1000);
  };
  if (!in_own_network(test)) GTEST_SKIP() << kNotPermitted;
}

}  // namespace
}  // namespace keel::tunnel::test

// Each fault is measured with real sockets. Times have lower bounds only, which a busy machine cannot break.
#include "cluster/network_faults.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <numeric>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "cluster/private_network.h"
#include "cluster/process.h"

namespace keel::cluster {
namespace {

namespace ip = boost::asio::ip;

// Before main, as no thread may have started.
const Result<> kEntered = enter_private_network();

class NetworkFaultsTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!kEntered) GTEST_SKIP() << kEntered.error().message;
    ASSERT_TRUE(in_private_network());
    network_.emplace(subnets_);
    for (const Result<>& prepared : {network_->prepare_rates(), network_->prepare_delays()}) {
      ASSERT_TRUE(prepared) << prepared.error().message;
    }
  }

  void apply(std::initializer_list<Fault> faults) {
    Effects effects;
    for (const Fault& fault : faults) effects.add(fault);
    Result<> applied = network_->apply(effects);
    ASSERT_TRUE(applied) << applied.error().message;
  }

  // The numbers, of those from 0 to `count` - 1, that arrive.
  std::vector<int> datagrams(const std::string& from, const std::string& to, int count) {
    ip::udp::socket sender(io_, {subnets_.at(from).address(), 0});
    ip::udp::socket receiver(io_, {subnets_.at(to).address(), 0});
    for (int number = 0; number < count; ++number) {
      sender.send_to(boost::asio::buffer(&number, sizeof number), receiver.local_endpoint());
    }
    std::vector<int> arrived;
    pollfd readable{.fd = receiver.native_handle(), .events = POLLIN};
    while (std::ssize(arrived) < count && poll(&readable, 1, kSilenceMs) == 1) {
      receiver.receive(boost::asio::buffer(&arrived.emplace_back(), sizeof(int)));
    }
    return arrived;
  }

  bool reaches(const std::string& from, const std::string& to) { return !datagrams(from, to, 1).empty(); }

  // Sends `size` bytes over TCP on each link at once.
  Duration transfer(const std::vector<std::pair<std::string, std::string>>& links, size_t size) {
    Time start = Time::clock::now();
    std::string data(size, 0);
    std::ranges::generate(data, std::minstd_rand());
    std::vector<std::jthread> threads;
    for (const auto& [from, to] : links) {
      ip::tcp::acceptor acceptor(io_, {subnets_.at(to).address(), 0});
      ip::tcp::socket sender(io_, {subnets_.at(from).address(), 0});
      sender.connect(acceptor.local_endpoint());
      threads.emplace_back(
          [&, socket = std::move(sender)]() mutable { write(socket, boost::asio::buffer(data)); });
      threads.emplace_back([&, socket = acceptor.accept()]() mutable {
        std::string received(size, 0);
        read(socket, boost::asio::buffer(received));
        EXPECT_TRUE(received == data);
      });
    }
    threads.clear();
    return Time::clock::now() - start;
  }

  static constexpr int kSilenceMs = 1000;
  const std::map<std::string, Subnet> subnets_{{"a", ip::make_network_v4("127.9.9.1/32")},
                                               {"b", ip::make_network_v4("127.9.9.2/32")},
                                               {"c", ip::make_network_v4("127.9.9.8/29")}};
  boost::asio::io_context io_;
  std::optional<NetworkFaults> network_;
};

TEST_F(NetworkFaultsTest, APartitionCutsOnlyItsLinksAndDirections) {
  apply({Partition{{{"a"}, {"b"}}}, Partition{{{"c"}, {"a"}}, true}});
  EXPECT_FALSE(reaches("a", "b"));
  EXPECT_FALSE(reaches("b", "a"));
  EXPECT_FALSE(reaches("c", "a"));
  EXPECT_TRUE(reaches("a", "c"));
  EXPECT_TRUE(reaches("c", "b"));
  apply({});
  EXPECT_TRUE(reaches("a", "b"));
}

TEST_F(NetworkFaultsTest, TheDelayBetweenSitesOutlastsFaultsAndSparesWhatStaysInOne) {
  ASSERT_TRUE(network_->separate({{"a", "one"}, {"b", "two"}, {"c", "one"}}, 1h));
  apply({SlowNet{{"b"}, 1ms}});
  apply({});
  EXPECT_FALSE(reaches("a", "b"));
  EXPECT_TRUE(reaches("a", "c"));
  ASSERT_TRUE(network_->separate({{"a", "one"}, {"b", "two"}}, 50ms));
  EXPECT_GE(transfer({{"a", "b"}}, 1), 150ms);
}

TEST_F(NetworkFaultsTest, ANewDelayBetweenSitesAppliesInEveryLane) {
  ASSERT_TRUE(network_->separate({{"a", "one"}, {"b", "two"}}, 1h));
  EXPECT_FALSE(reaches("a", "b"));
  ASSERT_TRUE(network_->separate({{"a", "one"}, {"b", "two"}}, 1ms));
  for (int flow = 0; flow < 100; ++flow) ASSERT_TRUE(reaches("a", "b")) << flow;
}

TEST_F(NetworkFaultsTest, AServerInNoSiteDoesNotPassTheRelay) {
  ASSERT_TRUE(network_->separate({{"a", "one"}, {"b", "two"}}, 1h));
  EXPECT_TRUE(reaches("a", "c"));
  EXPECT_TRUE(reaches("c", "b"));
  EXPECT_EQ(network_->relayed().released, 0);
}

TEST_F(NetworkFaultsTest, ACrashedServerSendsNoReset) {
  auto knock = [&] {
    ip::tcp::socket socket(io_);
    boost::system::error_code outcome;
    socket.async_connect({subnets_.at("a").address(), 9}, [&](auto error) { outcome = error; });
    io_.restart();
    io_.run_for(1s);
    socket.close();
    io_.run();
    return outcome;
  };
  EXPECT_EQ(knock(), boost::asio::error::connection_refused);
  apply({Crash{{"a"}}});
  EXPECT_EQ(knock(), boost::asio::error::operation_aborted);
}

TEST_F(NetworkFaultsTest, LossDropsItsShareInEachDirection) {
  apply({SlowNet{.targets = {"a"}, .loss = 0.75}});
  EXPECT_NEAR(datagrams("a", "b", 200).size(), 50, 40);
  EXPECT_NEAR(datagrams("b", "a", 200).size(), 50, 40);
  EXPECT_EQ(datagrams("b", "c", 200).size(), 200);
  apply({SlowNet{.targets = {"a"}, .loss = 1}});
  EXPECT_FALSE(reaches("a", "b"));
}

TEST_F(NetworkFaultsTest, BothEndsAddTheirDelay) {
  apply({SlowNet{{"a"}, 30ms}, SlowNet{{"c"}, 50ms}});
  EXPECT_GE(transfer({{"a", "b"}}, 1), 3 * 30ms);  // Two trips to connect, and one for the byte.
  EXPECT_GE(transfer({{"a", "c"}}, 1), 3 * 80ms);
}

TEST_F(NetworkFaultsTest, JitterDelaysPacketsAndKeepsTheirOrder) {
  apply({SlowNet{.targets = {"a"}, .jitter = 100ms}});
  std::vector<int> all(200);
  std::iota(all.begin(), all.end(), 0);
  Time start = Time::clock::now();
  EXPECT_EQ(datagrams("a", "b", 200), all);
  EXPECT_GE(Time::clock::now() - start, 80ms);
}

TEST_F(NetworkFaultsTest, ARateIsAServersTotalInEachDirection) {
  apply({SlowNet{.targets = {"a"}, .mbit_s = 80}});
  EXPECT_GE(transfer({{"a", "b"}, {"a", "c"}}, 2'500'000), 470ms);
  EXPECT_GE(transfer({{"b", "a"}, {"c", "a"}}, 2'500'000), 470ms);
}

TEST_F(NetworkFaultsTest, ARateAndADelayCombine) {
  apply({SlowNet{.targets = {"a", "b"}, .delay = 1ms, .mbit_s = 400}});
  EXPECT_GE(transfer({{"a", "b"}}, 25'000'000), 490ms);
}

TEST_F(NetworkFaultsTest, HealingLeavesNoRuleOrQueue) {
  auto installed = [] {
    return run({.arguments = {"sh", "-c", "PATH=$PATH:/usr/sbin; nft list ruleset; tc qdisc show dev lo"}})
        .value();
  };
  std::string before = installed();
  apply({SlowNet{{"a"}, 1ms, 1ms, 0.1, 10}, Partition{{{"a"}, {"b"}}}});
  EXPECT_NE(installed(), before);
  apply({});
  EXPECT_EQ(installed(), before);
}

}  // namespace
}  // namespace keel::cluster

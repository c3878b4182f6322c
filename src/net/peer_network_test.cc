#include "net/peer_network.h"

#include <gmock/gmock.h>

#include <thread>

#include "net/greeter.h"
#include "net/test_support.h"

namespace keel {
namespace {

// A host with an event loop of its own, which stands still unless the test runs it.
struct Host {
  Host(const test::Authority& authority, const std::string& name, const Address& listen) : id{name} {
    const auto take = [this](const HostId& from, Message message) {
      got.emplace_back(from, std::move(message));
    };
    const PacketExit exit{edge.get_executor(),
                          [this](network::Outbound outbound) { left.push_back(std::move(outbound)); }};
    network = PeerNetwork::start(context.get_executor(), context.get_executor(),
                                 authority.tls({name, Role::host}), {listen, {}, take, exit})
                  .value();
  }

  HostId id;
  boost::asio::io_context context;
  std::vector<std::pair<HostId, Message>> got;
  boost::asio::io_context edge;
  std::vector<network::Outbound> left;
  std::unique_ptr<PeerNetwork> network;
};

Append append(uint64_t vm, uint64_t round, size_t size) {
  std::string bytes(size, 0);
  for (size_t i = 0; i < size; i += 509) bytes[i] = static_cast<char>(i + round);
  return {.route = {VmId{vm}}, .round = round, .checkpoints = {Checkpoint::seal({}, Bytes(bytes), {})}};
}

class Peers : public testing::Test {
 protected:
  Peers() {
    a.network->set_peer(b->id, b->network->address());
    b->network->set_peer(a.id, a.network->address());
  }

  bool run_until(const std::function<bool()>& done, Duration limit = 60s) {
    return test::run_until(
        a.context,
        [&] {
          a.context.poll();
          b->context.poll();
          return done();
        },
        limit);
  }

  void connect_both_lanes() {
    a.network->send(b->id, DataProbe{});
    a.network->send(b->id, DataEcho{});
    ASSERT_TRUE(run_until([&] { return b->got.size() == 2; }));
    b->got.clear();
  }

  bool gets_through(Duration limit = 60s) {
    b->got.clear();
    return run_until(
        [&] {
          a.network->send(b->id, DataProbe{});
          std::this_thread::sleep_for(5ms);
          return !b->got.empty() && std::holds_alternative<DataProbe>(b->got.back().second);
        },
        limit);
  }

  // Whether b ends a connection on which `who` says this.
  bool turned_away(const Identity& who, const Hello& hello, std::string_view rest = "") {
    std::unique_ptr<TlsStream> stream;
    const TlsDial dial(a.context.get_executor(), authority.tls(who), b->network->address(), "", {},
                       [&](auto opened) { stream = std::move(opened.value()); });
    KEEL_ASSERT(run_until([&] { return stream != nullptr; }));
    stream->write({reinterpret_cast<const char*>(&hello), sizeof hello});
    stream->write(rest);
    char byte = 0;
    return run_until([&] { return !stream->flush() || !stream->read({&byte, 1}); }, 1s);
  }

  test::Authority authority;
  Host a{authority, "a", {"127.0.0.1", 0}};
  std::optional<Host> b{std::in_place, authority, "b", Address{"127.0.0.2", 0}};
};

TEST_F(Peers, TheSenderIsNamedByItsCertificate) {
  b->network->send(a.id, Where{"ledger"});
  ASSERT_TRUE(run_until([&] { return a.got.size() == 1; }));
  a.network->send(a.id, Where{"self"});
  EXPECT_EQ(a.got.size(), 1);
  ASSERT_TRUE(run_until([&] { return a.got.size() == 2; }));
  EXPECT_EQ(a.got[0].first, b->id);
  EXPECT_EQ(std::get<Where>(a.got[0].second).name, "ledger");
  EXPECT_EQ(a.got[1].first, a.id);
  EXPECT_THAT(a.network->hosts(), testing::ElementsAre(a.id, b->id));
  EXPECT_EQ(a.network->counters().received_bytes, b->network->counters().sent_bytes);
}

TEST_F(Peers, FlowsKeepTheirOrderAsPumpsChangeThreads) {
  constexpr uint64_t kCount = 600;
  for (uint64_t i = 0; i < kCount; ++i) {
    a.network->send(b->id, append(100 + i % 3, i / 3, i % 7 == 0 ? i * 3000 : i));
    if (i % 5 == 0) run_until([&] { return b->got.size() + 3 >= i; });
  }
  ASSERT_TRUE(run_until([&] { return b->got.size() == kCount; }));
  std::map<VmId, uint64_t> next;
  for (const auto& [from, message] : b->got) {
    const auto& arrived = std::get<Append>(message);
    EXPECT_EQ(arrived.round, next[arrived.route.vm]++);
    EXPECT_EQ(arrived.checkpoints[0].checksum, arrived.checkpoints[0].compute_checksum());
  }
}

TEST_F(Peers, AConnectionOutlivesItsFirstKey) {
  const Append megabyte = append(100, 0, MiB);
  for (int round = 0; round < 12; ++round) {
    b->got.clear();
    for (int i = 0; i < 50; ++i) a.network->send(b->id, megabyte);
    ASSERT_TRUE(run_until([&] { return b->got.size() == 50; }));
  }
}

TEST_F(Peers, SmallMessagesOvertakeABurstWhichSurvivesAPause) {
  connect_both_lanes();
  a.network->send(b->id, append(100, 0, 200 * MiB));
  test::run_for(a.context, 900ms);
  a.network->send(b->id, append(200, 0, 2 * KiB));
  ASSERT_TRUE(run_until([&] { return b->got.size() == 2; }));
  EXPECT_EQ(std::get<Append>(b->got[0].second).route.vm, VmId{200});
  const Checkpoint& burst = std::get<Append>(b->got[1].second).checkpoints.at(0);
  EXPECT_EQ(burst.checksum, burst.compute_checksum());
  EXPECT_EQ(a.network->counters().dropped_messages, 0);
}

TEST_F(Peers, AFrozenPeerLosesItsQueueAndIsReachedWhenItWakes) {
  connect_both_lanes();
  a.network->send(b->id, append(100, 0, 100 * MiB));
  ASSERT_TRUE(test::run_until(a.context, [&] { return a.network->counters().dropped_messages == 1; }));
  EXPECT_TRUE(test::run_until(a.context, [&] { return a.network->counters().queued_bytes == 0; }));
  EXPECT_TRUE(gets_through());
}

TEST_F(Peers, ARestartedOrMovedPeerIsReachedAgain) {
  for (const Address& address : {b->network->address(), Address{"127.0.0.3", 0}}) {
    ASSERT_TRUE(gets_through());
    a.network->send(b->id, append(100, 0, 100 * MiB));
    run_until([&] { return b->network->counters().received_bytes > MiB; });
    b.emplace(authority, "b", address);
    a.network->set_peer(b->id, b->network->address());
  }
  EXPECT_TRUE(gets_through());
}

TEST_F(Peers, APumpThatRestsOnItsBulkThreadCanLoseItsPeerOrBeRetired) {
  for (const bool restarts : {true, false}) {
    ASSERT_TRUE(gets_through());
    a.network->send(b->id, append(100, 0, MiB));
    ASSERT_TRUE(run_until([&] {
      return std::ranges::any_of(b->got,
                                 [](const auto& got) { return std::holds_alternative<Append>(got.second); });
    }));
    restarts ? void(b.emplace(authority, "b", Address{"127.0.0.2", 0})) : a.network->remove_peer(b->id);
    ASSERT_TRUE(run_until(
        [&] { return a.network->counters().connections + b->network->counters().connections == 0; }));
    a.network->set_peer(b->id, b->network->address());
  }
  EXPECT_TRUE(gets_through());
}

// By the end TCP has backed off to 3 s, and would be silent for another second.
TEST_F(Peers, TrafficResumesOnANewConnectionAfterASilentPartition) {
  ASSERT_TRUE(gets_through());
  test::set_deaf(b->network->address(), true);
  EXPECT_FALSE(gets_through(1800ms));
  test::set_deaf(b->network->address(), false);
  EXPECT_TRUE(gets_through(1s));
}

TEST_F(Peers, NothingGoesToAnotherHostAtTheAddress) {
  a.network->set_peer(HostId{"c"}, b->network->address());
  a.network->send(HostId{"c"}, DataProbe{});
  a.network->send(HostId{"unknown"}, DataProbe{});
  EXPECT_TRUE(run_until([&] { return a.network->counters().dropped_messages == 2; }));
  EXPECT_TRUE(b->got.empty());
}

TEST_F(Peers, OnlyHostsThatShareAVersionAreHeard) {
  EXPECT_FALSE(turned_away({"c", Role::host}, {}));
  EXPECT_TRUE(turned_away({"c", Role::client, {"*"}}, {}));
  EXPECT_TRUE(turned_away({"c", Role::operator_}, {}));
  const auto [oldest, newest] = own_versions();
  EXPECT_FALSE(turned_away({"c", Role::host}, {.newest = newest + 1, .oldest = newest}));
  EXPECT_TRUE(turned_away({"c", Role::host}, {.newest = newest + 1, .oldest = newest + 1}));
  EXPECT_TRUE(turned_away({"c", Role::host}, {.newest = oldest - 1, .oldest = 0}));
  EXPECT_TRUE(turned_away({"c", Role::host}, {.lane = 3}));
  EXPECT_TRUE(turned_away({"c", Role::host}, {}, std::string(100, '\xff')));
  EXPECT_TRUE(b->got.empty());
}

TEST_F(Peers, PacketsGoToTheEdgeAndAreDroppedWhileItStandsStill) {
  const network::Outbound outbound{.vm = {7}, .packets = Bytes(std::string(MiB, 'p'))};
  for (size_t sent = 1; sent <= 64; ++sent) {
    a.network->send(b->id, outbound);
    ASSERT_TRUE(run_until([&] { return b->network->counters().received_bytes > sent * MiB; }));
  }
  connect_both_lanes();
  b->edge.poll();
  EXPECT_EQ(b->left.size(), 32);
  EXPECT_EQ(b->left.front().packets.view(), outbound.packets.view());
  EXPECT_EQ(b->network->counters().dropped_messages, 32);
}

}  // namespace
}  // namespace keel

// The stack against Linux's TCP. tcp_bench compares their speeds.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "tcp_rig/linux_rig.h"

namespace keel::tcp {
namespace {

const Result<> kEntered = enter_own_network();  // Before main, as no thread may have started.

class WithLinux : public testing::Test {
 protected:
  void SetUp() override {
    if (!kEntered) GTEST_SKIP() << kEntered.error().message;
  }

  // Linux may remember a port from an earlier test.
  static uint16_t new_port() {
    static uint16_t port = 1000;
    return ++port;
  }

  void open(const LinuxRig::Link& link = {}, bool keel_dials = true) {
    rig.emplace(link);
    if (keel_dials) {
      const uint16_t port = new_port();
      const Descriptor listener = LinuxRig::listen(port);
      rig->users.connect(rig->stack, {{LinuxRig::kKeel, 0}, {LinuxRig::kLinux, port}}, LinuxRig::now());
      peer.socket = rig->accept(listener);
    } else {
      peer.socket = LinuxRig::dial({LinuxRig::kKeel, new_port()});
      ASSERT_TRUE(rig->run_until([&] { return !rig->users.all.empty(); }));
    }
  }

  Recorder& ours() { return rig->users.all.front(); }
  void step() {
    feed(*ours().connection, unsent);
    peer.step();
  }

  void expect_a_clean_end() {
    ASSERT_TRUE(rig->run_until([&] {
      step();
      const bool is_over = ours()->state() == State::time_wait || ours()->state() == State::closed;
      return peer.error != 0 || ours()->failure() || (peer.got_end && is_over);
    }));
    EXPECT_EQ(peer.error, 0);
    EXPECT_EQ(ours()->failure(), std::nullopt);
    EXPECT_TRUE(ours()->peer_finished() && ours()->all_acknowledged());
  }

  template <class Value>
  void set_option(int level, int name, Value value) {
    ASSERT_EQ(setsockopt(*peer.socket, level, name, &value, sizeof value), 0);
  }

  std::optional<LinuxRig> rig;
  LinuxEnd peer;
  std::string_view unsent;
};

struct Case {
  std::string name;
  LinuxRig::Link link;
  size_t size = 0;
};
void PrintTo(const Case& one, std::ostream* out) { *out << one.name; }

// Each that has loss is long enough that some of our segments are all but certain to be lost.
const std::vector<Case> kCases{
    {"Clean", {}, 20 * MiB},
    {"LargeSegments", {.mtu = kLargestPacket}, 20 * MiB},
    {"Loss", {{.delay = 500us, .loss = 2}}, 2 * MiB},
    {"Reordering", {{.delay = 500us, .repeats = 5, .reordering = 20}}, 2 * MiB},
    {"AllTroubles", {{.delay = 500us, .loss = 3, .repeats = 3, .reordering = 5, .damage = 1}}, 500 * KiB},
    {"LargeSegmentsWithLoss", {{.loss = 3, .reordering = 2}, kLargestPacket}, 40 * MiB},
    {"NoSack", {{.loss = 1, .reordering = 1, .hides_sack = true}}, 3 * MiB},
    {"NoOptions", {{.loss = 1, .hides_sack = true, .hides_timestamps = true, .hides_scale = true}}, 3 * MiB},
    {"ANarrowPath", {.mtu = 9000, .path_mtu = 1200}, 2 * MiB},
};

class StreamsWithLinux : public WithLinux, public testing::WithParamInterface<std::tuple<Case, bool>> {};
INSTANTIATE_TEST_SUITE_P(, StreamsWithLinux, testing::Combine(testing::ValuesIn(kCases), testing::Bool()),
                         [](const auto& info) {
                           return std::get<0>(info.param).name + (std::get<1>(info.param) ? "Out" : "In");
                         });

TEST_P(StreamsWithLinux, BothDirectionsCarryEveryByte) {
  const auto& [one, keel_dials] = GetParam();
  const std::string out = Chance(1).bytes(one.size);
  const std::string in = Chance(2).bytes(one.size);
  open(one.link, keel_dials);
  unsent = out;
  peer.unsent = in;
  expect_a_clean_end();
  EXPECT_TRUE(peer.received == out);
  EXPECT_TRUE(ours().received == in);
  if (one.link.troubles.loss > 0) {
    EXPECT_GT(rig->stack.totals().repeated_segments, 0);
  }
}

TEST_F(WithLinux, ShutWindowsHoldBothEndsBackAndOpenAgain) {
  const std::string bytes = Chance(1).bytes(20 * MiB);
  open();
  unsent = peer.unsent = bytes;
  ours().reads = peer.reads = false;
  const auto stalls = [&] {
    step();
    return false;
  };
  rig->run_until(stalls, 1s);
  EXPECT_FALSE(unsent.empty() || peer.unsent.empty());
  EXPECT_LE(ours().received.size(), 256 * KiB);

  ours().reads = peer.reads = true;
  ours().read_all();
  expect_a_clean_end();
  EXPECT_TRUE(peer.received == bytes && ours().received == bytes);
}

TEST_F(WithLinux, AClosedConnectionStillDeliversAllToASlowReader) {
  const std::string bytes = Chance(1).bytes(200'011);
  open();
  ASSERT_EQ(ours()->write(bytes), bytes.size());
  ours()->close();
  rig->run_for(500ms);
  ASSERT_TRUE(rig->run_until([&] {
    peer.step();
    return peer.error != 0 || (peer.got_end && rig->stack.totals().unacknowledged_fins == 0);
  }));
  EXPECT_TRUE(peer.received == bytes);
  EXPECT_EQ(rig->stack.totals().unacknowledged + rig->stack.totals().abandoned_bytes, 0);
}

TEST_F(WithLinux, EachEndAnswersTheOthersKeepAlives) {
  open();
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 2);
  rig->run_for(3500ms);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 0);
  ours()->set_options({.keep_alive = KeepAlive{.idle = 600ms, .interval = 200ms, .tries = 3}});
  rig->run_for(1500ms);
  expect_a_clean_end();
}

TEST_F(WithLinux, AnAbortReachesLinuxAsAReset) {
  open();
  peer.shuts_down = false;
  rig->stack.abort_all();
  ASSERT_TRUE(rig->run_until([&] { return peer.step(), peer.error != 0 || peer.got_end; }));
  EXPECT_EQ(peer.error, ECONNRESET);
}

TEST_F(WithLinux, LinuxsAbortIsAReset) {
  open();
  set_option(SOL_SOCKET, SO_LINGER, linger{1, 0});
  peer.socket = {};
  ASSERT_TRUE(rig->run_until([&] { return ours()->state() == State::closed; }));
  EXPECT_EQ(ours()->failure(), Failure::reset);
  EXPECT_FALSE(ours()->peer_finished());
}

TEST_F(WithLinux, EachEndRefusesAClosedPort) {
  rig.emplace(LinuxRig::Link{});
  rig->users.answer = Listener::Answer::refuse;
  rig->users.connect(rig->stack, {{LinuxRig::kKeel, 0}, {LinuxRig::kLinux, new_port()}}, LinuxRig::now());
  peer = {.socket = LinuxRig::dial({LinuxRig::kKeel, new_port()}), .shuts_down = false};
  ASSERT_TRUE(rig->run_until([&] { return peer.step(), peer.error != 0 && ours()->failure(); }));
  EXPECT_EQ(peer.error, ECONNREFUSED);
  EXPECT_EQ(ours()->failure(), Failure::refused);
}

TEST_F(WithLinux, ManyConnectionsEachGetTheirOwnAnswer) {
  rig.emplace(LinuxRig::Link{{.loss = 1, .reordering = 5}});
  const uint16_t port = new_port();
  std::vector<std::string> requests;
  std::vector<LinuxEnd> clients(200);
  for (size_t index = 0; index < clients.size(); ++index)
    requests.push_back(Chance(index).bytes(1 + 20 * index));
  for (size_t index = 0; index < clients.size(); ++index)
    clients[index] = {.socket = LinuxRig::dial({LinuxRig::kKeel, port}), .unsent = requests[index]};
  ASSERT_TRUE(rig->run_until([&] {
    for (Recorder& server : rig->users.all) {
      if (server.connection == nullptr || !server->peer_finished()) continue;
      server->write(server.received);
      std::exchange(server.connection, nullptr)->close();
    }
    for (LinuxEnd& client : clients) client.step();
    return std::ranges::all_of(clients,
                               [](const LinuxEnd& client) { return client.got_end || client.error != 0; });
  }));
  for (size_t index = 0; index < clients.size(); ++index)
    EXPECT_TRUE(clients[index].received == requests[index]);
}

}  // namespace
}  // namespace keel::tcp

// A real guest behind a real device, with a second stack as its peer.
#include "protocol/network/test_holder.h"
#include "tcp/testing/path.h"
#include "tcp/testing/recorder.h"
#include "vm/testing/machine_test.h"

namespace keel::vm {
namespace {

using namespace network;
using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Ipv4 kGuest = 0x0a280001;
constexpr Ipv4 kPeer = 0x0a090001;
constexpr size_t kWritten = 200'000;

Time now() { return std::chrono::steady_clock::now(); }

class Outside : public testing::Test {
 protected:
  void start(std::vector<std::string> arguments) {
    vm = std::make_unique<TestVm>(TestVmOptions{.guest = "talker", .arguments = std::move(arguments)});
    Rules rules = parse_rules({"80:from=10.9.0.0/24"}, {"bank.example:443"}).value();
    rules.address = kGuest;
    holder.emplace(Journal(), Device::Holder{VmId{1}, Generation{1}, HostId{"a"}}, Filter(rules, 0, {}),
                   hooks());
    vm->on_resume = [this] { device().guest_started(); };
    vm->on_epoch = [this](const Epoch& epoch) {
      holder->take_epoch(epoch.packets);
      if (epoch.exit) device().end_connections();
      holder->commit();
    };
    vm->resume();
  }

  // The program writes to a peer that reads nothing, until a test lets it.
  void start_ending(std::initializer_list<const char*> steps, size_t bytes = kWritten) {
    std::vector<std::string> arguments{"end", "bank.example", "443", std::to_string(bytes)};
    arguments.insert(arguments.end(), steps.begin(), steps.end());
    peers.reads = false;
    start(std::move(arguments));
    ASSERT_TRUE(run_until([this] { return !peers.all.empty(); })) << vm->console;
  }

  bool run_until(const std::function<bool()>& done, Duration timeout = 60s) {
    for (const Time deadline = now() + timeout; !done(); vm->run_for(1ms)) {
      if (now() > deadline) return false;
      std::string batch;
      while (const auto packet = peer.next_packet(now())) add_record(batch, packet->bytes());
      device().on(HostId{"a"}, Inbound{VmId{1}, {}, Bytes(std::move(batch))});
    }
    return true;
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }
  void await_step(const std::string& step) {
    ASSERT_TRUE(run_until([&] { return vm->console.find("did " + step) != std::string::npos; }))
        << vm->console;
  }
  void await_exit() {
    ASSERT_TRUE(run_until([this] { return vm->exit.has_value(); })) << vm->console;
  }

  void let_peer_read() {
    theirs().reads = true;
    theirs().read_all();
  }
  void expect_all_written() {
    ASSERT_EQ(theirs().received.size(), kWritten);
    for (size_t place = 0; place < kWritten; ++place)
      ASSERT_EQ(uint8_t(theirs().received[place]), place % 251);
  }
  static auto lost(testing::Matcher<uint32_t> unacknowledged, uint32_t unread) {
    return FieldsAre(_, "bank.example", true, std::move(unacknowledged), unread);
  }

  Device& device() { return holder->device(); }
  const Traffic& traffic() { return device().traffic(); }
  tcp::Recorder& theirs() { return peers.all.back(); }

  bool loses_fins = false;
  int lost_fins = 0;
  tcp::Recorders peers;
  tcp::Stack peer{{.receive_buffer = 32 * KiB}, &peers};
  std::optional<test::TestHolder> holder;
  std::unique_ptr<TestVm> vm;

 private:
  Device::Hooks hooks() {
    return {.now = now,
            .deliver = [this](const Bytes& batch) { vm->machine->deliver_packets(batch); },
            .send =
                [this](const HostId&, const Outbound& outbound) {
                  for (std::string_view rest = outbound.packets.view();
                       const auto packet = take_record(rest);)
                    loses_fins&& read_departure(*packet)->has(tcp::kFin) ? void(++lost_fins)
                                                                         : peer.receive(*packet, now());
                },
            .announce = [](const Announcement&) {},
            .is_leased = [] { return true; },
            .is_up = [](const HostId&) { return true; },
            .look_up = [](const std::string&, const auto& done) { done(std::vector{kPeer}); }};
  }
};

TEST_F(Outside, AnEchoOutlivesCrashesAndMoves) {
  start({"serve", "80"});
  ASSERT_TRUE(run_until([this] { return vm->console == "listening\n"; })) << vm->console;
  tcp::Recorder& client = peers.connect(peer, {{kPeer, 0}, {kGuest, 80}}, now());
  const std::string bytes = tcp::Chance(1).bytes(2 * MiB);
  std::string_view unsent = bytes;
  client->write("e");
  for (size_t part = 1; part <= 16; ++part) {
    ASSERT_TRUE(run_until([&] {
      unsent.remove_prefix(client->write(unsent));
      return client.received.size() >= part * bytes.size() / 16;
    }));
    part % 2 == 0 ? vm->move() : vm->resume();
  }
  EXPECT_TRUE(client.received == bytes);
}

// The runner holds a guest that may cut no epoch, so its kernel never meets a full ring.
TEST_F(Outside, AGuestThatIsHeldOnlyDelaysItsPackets) {
  start_ending({"peek", "write", "hang"});
  let_peer_read();
  run_for(50ms);
  vm->window = 0;
  vm->send_pace();
  theirs()->write("go");
  run_for(1s);  // The least timeout is 0.2 s.
  EXPECT_EQ(theirs().received, "");
  vm->window = 16;
  vm->send_pace();
  ASSERT_TRUE(run_until([this] { return theirs().received.size() >= kWritten; })) << vm->console;
  expect_all_written();
  EXPECT_FALSE(theirs()->failure());
}

TEST_F(Outside, AProgramLearnsAtOnceThatANameOrAnAddressIsNotAllowed) {
  for (const auto& [host, error] : {std::pair{"other.example", "Name or service not known"},
                                    {"10.9.0.2", "connect failed: ECONNREFUSED"}}) {
    start({"pay", host, "443"});
    await_exit();
    EXPECT_THAT(vm->console, HasSubstr(error));
    EXPECT_THAT(peers.all, IsEmpty());
  }
}

TEST_F(Outside, AnEndWaitsForASlowReaderThroughCrashesOfItsHost) {
  for (const auto& steps :
       {std::initializer_list<const char*>{"write"}, {"write", "close"}, {"write", "crash"}}) {
    peers.all.clear();
    start_ending(steps);
    await_step("write");
    for (int crashes = 0; crashes < 3; ++crashes, vm->resume()) run_for(50ms);
    EXPECT_FALSE(vm->exit);
    let_peer_read();
    await_exit();
    expect_all_written();
    EXPECT_TRUE(theirs()->peer_finished() && !theirs()->failure());
    EXPECT_FALSE(traffic().may_have_lost_bytes());
    theirs()->abort();
  }
}

TEST_F(Outside, ALingeringCloseReturnsOnceThePeerHasAll) {
  start_ending({"write", "linger", "hang"});
  await_step("write");
  run_for(100ms);
  EXPECT_THAT(vm->console, testing::Not(HasSubstr("did linger")));
  let_peer_read();
  await_step("linger");
  expect_all_written();
}

TEST_F(Outside, UnreadBytesAreReportedAndCostNoWrittenOne) {
  start_ending({"peek", "write"});
  theirs()->write("unread");
  await_step("write");
  let_peer_read();
  await_exit();
  expect_all_written();
  EXPECT_EQ(theirs()->failure(), tcp::Failure::reset);
  EXPECT_THAT(traffic().unfinished, ElementsAre(lost(0, 6)));
}

TEST_F(Outside, WhatACloseLosesJustBeforeTheEndIsReported) {
  start_ending({"peek", "write", "close"});
  theirs()->write("unread");
  await_exit();
  EXPECT_THAT(traffic().unfinished, testing::UnorderedElementsAre(lost(0, 6), lost(testing::Gt(0), 0)));
}

TEST_F(Outside, APeersResetIsReportedBeforeTheDrainOrDuringIt) {
  for (const auto& steps :
       {std::initializer_list<const char*>{"write"}, {"write", "close"}, {"write", "reset"}}) {
    peers.all.clear();
    start_ending(steps);
    await_step("write");
    run_for(50ms);
    theirs()->abort();
    await_exit();
    EXPECT_EQ(vm->exit, GuestExit{});
    EXPECT_THAT(traffic().unfinished, ElementsAre(lost(kWritten - theirs().received.size(), 0)));
  }
}

TEST_F(Outside, TheEndOfAStreamIsWaitedForAndReportedLikeItsBytes) {
  for (const bool is_killed : {false, true}) {
    peers.all.clear();
    start_ending({"write", "peek", "close"}, 10);
    ASSERT_TRUE(run_until([this] { return theirs().received.size() == 10; }));
    loses_fins = true;
    theirs()->shut_down();
    ASSERT_TRUE(run_until([this] { return lost_fins > 3; }));  // By then 0.7.0 had given up.
    loses_fins = vm->kill = is_killed;
    lost_fins = 0;
    vm->move();
    await_exit();
    EXPECT_EQ(theirs()->peer_finished(), !is_killed);
    EXPECT_EQ(traffic().may_have_lost_bytes(), is_killed);
    theirs()->abort();
  }
}

TEST_F(Outside, AKillEndsTheDrainAndIsReported) {
  for (const auto& steps : {std::initializer_list<const char*>{"write"}, {"write", "hang"}}) {
    peers.all.clear();
    start_ending(steps);
    await_step("write");
    vm->kill = true;
    vm->move();
    ASSERT_TRUE(run_until([this] { return vm->exit.has_value(); }, 20s));
    EXPECT_THAT(traffic().unfinished, ElementsAre(lost(kWritten - theirs().received.size(), 0)));
    theirs()->abort();
  }
}

TEST_F(Outside, AnEndThatTheKernelCannotSeeToCountsAsALoss) {
  start_ending({"write", "grow"});
  await_exit();
  EXPECT_THAT(vm->console, HasSubstr("ran out of memory"));
  EXPECT_THAT(traffic().unfinished, ElementsAre(FieldsAre(_, "bank.example", false, 0, 0)));
  EXPECT_TRUE(run_until([this] { return theirs()->failure() == tcp::Failure::reset; }));
}

}  // namespace
}  // namespace keel::vm

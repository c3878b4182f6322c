#include "protocol/network/edge.h"

#include <gmock/gmock.h>

#include "protocol/network/test_packets.h"
#include "tcp/checksum.h"

namespace keel::network::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Lines = std::vector<std::string>;

const TunnelId kTunnel{7, "client:branch"};

struct Mouth final : TunnelMouth {
  void send(Bytes packets) override { heard.push_back(records(packets).at(0)); }
  void resume() override { heard.emplace_back("resume"); }
  void close(const Error& why) override { heard.push_back(why.message); }

  Lines heard;
};

// VM 1 has the first address, VM 2 the next, and so on.
std::string to_vm(uint32_t vm, std::string_view text, uint8_t flags = tcp::kAck) {
  return packet(at("10.9.0.1", 50000), {kGuest - 1 + vm, 80}, flags, text);
}

class TheEdge : public testing::Test {
 protected:
  void announce(uint64_t vm, const char* host, uint64_t generation, uint64_t starts = 1) {
    Rules own = rules_;
    if (own.address == kGuest) own.address += vm - 1;
    edge_.on(HostId{host}, Announcement{VmId{vm}, Generation{generation}, starts, own, lap_});
  }
  Result<Ipv4> open(Mouth& mouth, uint64_t attempt = 1, const TunnelId& tunnel = kTunnel) {
    return edge_.open_tunnel({VmId{1}, tunnel, attempt, {{80}}}, mouth);
  }
  void arrive(const Bytes& packets) { edge_.from_network(packets.view()); }
  Lines seen() { return std::exchange(seen_, {}); }

  Rules rules_ = rules({"80:from=10.9.0.0/24,client:branch"}, {});
  uint64_t lap_ = 1;
  Time now_{};
  Lines seen_;
  Edge edge_{
      {.now = [this] { return now_; },
       .send =
           [this](const HostId& primary, const Inbound& in) {
             for (const std::string& each : records(in.packets))
               seen_.push_back(fmt::format("{} at {}: {}", in.vm, primary, segment_of(each).payload));
           },
       .attach =
           [this](const HostId& primary, const Attachment& each) {
             seen_.push_back(
                 fmt::format("{} {} at {}", each.has_hung_up ? "hang up" : "attach", each.attempt, primary));
           },
       .write = [this](VmId, const Bytes& packets) { seen_.push_back("write " + records(packets).at(0)); }}};
};

TEST_F(TheEdge, PassesEachVmsPacketsToItsPrimaryAndDropsTheRestInSilence) {
  announce(1, "a", 1);
  announce(2, "b", 1);
  arrive(batch({to_vm(1, "one"), to_vm(3, "nobody's"), to_vm(2, "two"), "junk", to_vm(1, "three"),
                packet(at("10.9.0.1", 1), {kGuest, 81}, tcp::kSyn),
                packet(at("10.9.1.1", 1), {kGuest, 80}, tcp::kAck),
                packet({kTunnel.source(), 1}, {kGuest, 80}, tcp::kSyn)}));
  EXPECT_THAT(seen(), ElementsAre("1 at a: one", "1 at a: three", "2 at b: two"));
}

TEST_F(TheEdge, JoinsFragmentsUnlessTheyOverlapOrAreOld) {
  const std::string text = "a payment that is cut in three";
  const std::string whole = to_vm(1, text);
  const auto part = [&](uint8_t begin, uint8_t end = 0) {
    std::string bytes = whole.substr(0, 20) + whole.substr(20 + begin, end == 0 ? whole.size() : end - begin);
    bytes[3] = static_cast<char>(bytes.size());
    bytes[6] = end == 0 ? 0 : 0x20;
    bytes[7] = static_cast<char>(begin / 8);
    bytes[10] = bytes[11] = 0;
    const uint16_t sum = tcp::checksum_of(std::string_view(bytes).substr(0, 20));
    return bytes.replace(10, 2, {static_cast<char>(sum >> 8), static_cast<char>(sum)});
  };
  announce(1, "a", 1);
  arrive(batch({part(32), part(0, 8), to_vm(1, "between"), part(8, 32)}));
  EXPECT_THAT(seen(), ElementsAre("1 at a: between", "1 at a: " + text));
  arrive(batch({part(0, 32), part(24)}));
  now_ += Fragments::kLasts + 1ms;
  arrive(batch({part(32)}));
  EXPECT_THAT(seen(), IsEmpty());
}

TEST_F(TheEdge, HeedsNoOlderGeneration) {
  announce(1, "b", 2);
  announce(1, "a", 1, 9);
  arrive(batch({to_vm(1, "in")}));
  for (const uint64_t generation : {1, 2, 3})
    edge_.on(Outbound{VmId{1}, Generation{generation}, {}, batch({std::to_string(generation)})});
  edge_.on(Outbound{VmId{2}, Generation{1}, {}, batch({"unannounced"})});
  EXPECT_THAT(seen(), ElementsAre("1 at b: in", "write 2", "write 3"));
}

TEST_F(TheEdge, GivesTheLastPacketsAgainToEachGuestThatStarts) {
  announce(1, "a", 1);
  arrive(batch({to_vm(1, "one")}));
  arrive(batch({to_vm(1, "two")}));
  seen();
  announce(1, "a", 1);
  announce(1, "b", 2, 0);
  EXPECT_THAT(seen(), IsEmpty());
  announce(1, "b", 2);
  EXPECT_THAT(seen(), ElementsAre("1 at b: one", "1 at b: two"));
  // It is stopped for a long time, and then started on the same host.
  for (int minute = 0; minute < 100; ++minute, now_ += 1min) {
    announce(1, "b", 2);
    edge_.tick();
  }
  announce(1, "b", 2, 2);
  EXPECT_THAT(seen(), ElementsAre("1 at b: one", "1 at b: two"));
}

TEST_F(TheEdge, ButNoneFromSomeLapsAgoThoughItHasMissedThoseBetween) {
  announce(1, "a", 1);
  arrive(batch({to_vm(1, "old")}));
  lap_ = 2;
  announce(1, "a", 1);
  arrive(batch({to_vm(1, "recent")}));
  seen();
  lap_ = 5;
  announce(1, "b", 2);
  EXPECT_THAT(seen(), ElementsAre("1 at b: recent"));
  lap_ = kUnknownLap;  // A primary of 0.7.0 does not say how far the stream has gone.
  announce(1, "c", 3);
  arrive(batch({to_vm(1, "once")}));
  announce(1, "c", 3, 2);
  EXPECT_THAT(seen(), ElementsAre("1 at c: once"));
}

TEST_F(TheEdge, AVmThatTakesOverAnAddressGetsNoneOfTheOthersPackets) {
  rules_.address = kGuest + 8;
  announce(1, "a", 5);
  arrive(batch({to_vm(9, "old")}));
  announce(2, "b", 1);
  arrive(batch({to_vm(9, "new")}));
  edge_.on(Outbound{VmId{1}, Generation{5}, {}, batch({"late"})});
  EXPECT_THAT(seen(), ElementsAre("1 at a: old", "2 at b: new"));

  now_ += Edge::kForgetAfter + 1s;
  announce(2, "b", 1);
  edge_.tick();
  arrive(batch({to_vm(9, "still")}));
  EXPECT_THAT(seen(), ElementsAre("2 at b: still"));
  now_ += Edge::kForgetAfter + 1s;
  edge_.tick();
  arrive(batch({to_vm(9, "gone")}));
  EXPECT_THAT(seen(), IsEmpty());
  EXPECT_EQ(edge_.kept_bytes(), 0);
}

TEST_F(TheEdge, AFloodTakesNothingFromAnotherVm) {
  announce(1, "a", 1);
  announce(2, "a", 1);
  arrive(batch({to_vm(2, "before")}));
  arrive(batch(Lines(50'000, to_vm(1, "", tcp::kSyn))));
  EXPECT_THAT(seen(), SizeIs(1 + Rations::kOpeningsAtOnce / 2));
  arrive(batch(Lines(200'000, to_vm(1, ""))));
  EXPECT_LE(seen().size(), Rations::kPacketsAtOnce);
  EXPECT_LE(edge_.kept_bytes(), Edge::kMostKeptBytes + KiB);
  arrive(batch({to_vm(2, "after", tcp::kSyn)}));
  announce(2, "b", 2);
  EXPECT_THAT(seen(), ElementsAre("2 at a: after", "2 at b: before", "2 at b: after"));
}

TEST_F(TheEdge, WhatIsKeptIsBoundedHoweverManyVmsThereAre) {
  const std::string payload(60'000, 'x');
  for (uint32_t vm = 1; vm <= 300; ++vm) {
    announce(vm, "a", 1);
    arrive(batch(Lines(10, to_vm(vm, payload))));
    seen();
  }
  edge_.tick();
  EXPECT_LE(edge_.kept_bytes(), Edge::kMostKeptInAll);
  EXPECT_GE(edge_.kept_bytes(), 300 * payload.size());
}

TEST_F(TheEdge, ATunnelFollowsItsVm) {
  Mouth mouth;
  EXPECT_EQ(open(mouth).error().code, Errc::unavailable);
  announce(1, "a", 1);
  EXPECT_EQ(open(mouth, 1, {7, "client:other"}).error().code, Errc::forbidden);
  EXPECT_EQ(open(mouth), kGuest);
  edge_.from_tunnel(
      VmId{1}, kTunnel,
      batch({to_vm(1, "forged"), packet({kTunnel.source(), 1}, {kGuest, 80}, tcp::kAck, "in")}));
  edge_.on(Outbound{VmId{1}, Generation{1}, kTunnel, batch({"out"})});
  edge_.on(Outbound{VmId{1}, Generation{1}, {7, "client:other"}, batch({"another's"})});
  announce(1, "a", 1);
  announce(1, "b", 2);
  edge_.on(Outbound{VmId{1}, Generation{1}, kTunnel, batch({"stale"})});
  EXPECT_THAT(seen(), ElementsAre("attach 1 at a", "1 at a: in", "attach 1 at a", "attach 1 at b"));
  edge_.close_tunnel(VmId{1}, kTunnel);
  announce(1, "c", 3);
  EXPECT_THAT(mouth.heard, ElementsAre("out", "resume"));
}

TEST_F(TheEdge, ClosesATunnelThatIsDialledAgainCutOffOrNoLongerAllowed) {
  std::array<Mouth, 3> mouths;
  announce(1, "a", 1);
  ASSERT_TRUE(open(mouths[0], 1));
  ASSERT_TRUE(open(mouths[1], 3));
  EXPECT_FALSE(open(mouths[2], 2));
  EXPECT_THAT(mouths[0].heard, ElementsAre("the tunnel has been dialled again"));

  now_ += Edge::kTunnelsLeaveAfter + 1ms;
  edge_.tick();
  EXPECT_THAT(mouths[1].heard, ElementsAre("this host does not hear the VM's primary"));
  // A VM with no tunnel is announced less often, so a new one gets its own time.
  ASSERT_TRUE(open(mouths[2], 4));
  edge_.tick();
  EXPECT_THAT(mouths[2].heard, IsEmpty());
  edge_.close_tunnel(VmId{1}, kTunnel);
  now_ += Edge::kTunnelsRefusedAfter;
  EXPECT_FALSE(open(mouths[2], 4));

  announce(1, "a", 1);
  ASSERT_TRUE(open(mouths[2], 4));
  rules_.listen[0].holders.clear();
  announce(1, "a", 1);
  EXPECT_THAT(mouths[2].heard, ElementsAre("the VM has no rule --listen 80:from=client:branch"));
}

TEST_F(TheEdge, TunnelsAreBoundedForEachHolderAndThoseOfAFailedHostStillFit) {
  Mouth mouth;
  announce(1, "a", 1);
  for (uint64_t session = 100; session < 100 + Edge::kMostTunnels; ++session)
    ASSERT_TRUE(open(mouth, 1, {session, kTunnel.holder}));
  EXPECT_EQ(open(mouth).error().code, Errc::busy);
  EXPECT_TRUE(open(mouth, 1, {1, "operator:ann"}));
  const auto come_back = [&](uint64_t session) {
    return edge_.open_tunnel({VmId{1}, {session, kTunnel.holder}, 2, {{80}}}, mouth, true);
  };
  for (uint64_t count = Edge::kMostTunnels; count < Edge::kMostOldTunnels; ++count)
    ASSERT_TRUE(come_back(100 + count));
  EXPECT_EQ(come_back(kTunnel.session).error().code, Errc::busy);
}

TEST_F(TheEdge, ATunnelNeedsAllItsUsesToBeginAndAnyToGoOn) {
  Mouth mouth;
  rules_ = rules({"80:from=client:branch", "81:from=client:branch"}, {});
  announce(1, "a", 1);
  ASSERT_TRUE(edge_.open_tunnel({VmId{1}, kTunnel, 1, {{80, 81}}}, mouth));
  rules_.listen.pop_back();
  announce(1, "a", 1);
  EXPECT_THAT(mouth.heard, IsEmpty());
  EXPECT_FALSE(edge_.open_tunnel({VmId{1}, {8, kTunnel.holder}, 1, {{80, 81}}}, mouth));
  EXPECT_TRUE(edge_.open_tunnel({VmId{1}, kTunnel, 2, {{80, 81}}}, mouth, true));
}

TEST_F(TheEdge, TellsEachPrimaryOfATunnelThatHasHungUp) {
  Mouth mouth;
  announce(1, "a", 1);
  ASSERT_TRUE(open(mouth));
  seen();
  edge_.close_tunnel(VmId{1}, kTunnel, true);
  announce(1, "a", 1);
  announce(1, "b", 2);
  now_ += Edge::kHangUpIsToldFor + 1s;
  edge_.tick();
  announce(1, "c", 3);
  EXPECT_THAT(seen(), ElementsAre("hang up 1 at a", "hang up 1 at b"));
}

}  // namespace
}  // namespace keel::network::test

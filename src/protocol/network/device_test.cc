#include "protocol/network/device.h"

#include <gmock/gmock.h>

#include "protocol/network/test_holder.h"
#include "protocol/network/test_packets.h"

namespace keel::network::test {
namespace {

using tcp::kAck;
using tcp::kRst;
using tcp::kSyn;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using Records = std::vector<std::string>;

const HostId kSelf{"self"};
const HostId kNear{"near"};
const HostId kFar{"far"};
constexpr tcp::Endpoint kListener{kGuest, 9878};
constexpr tcp::Endpoint kDialler{kGuest, 40000};
const tcp::Endpoint kClient = at("10.9.0.1", 50000);
const tcp::Endpoint kBank = at("10.8.0.1", 443);
const tcp::Endpoint kQueue{stand_in_for("queue.example"), 5672};
const TunnelId kTunnel{7, "operator:ann"};
const TunnelUses kUses{{9878}, {parse_target("queue.example:5672").value()}};

std::string ended(tcp::Endpoint guest, tcp::Endpoint peer) {
  return std::string(guest_notes::bytes_of(
      guest_notes::Ended{.port = guest.port, .peer = peer.address, .peer_port = peer.port}));
}

std::string lost(tcp::Endpoint guest, tcp::Endpoint peer, uint32_t unacknowledged, uint32_t unread) {
  return std::string(guest_notes::bytes_of(guest_notes::Lost{.port = guest.port,
                                                             .peer = peer.address,
                                                             .peer_port = peer.port,
                                                             .unacknowledged = unacknowledged,
                                                             .unread = unread}));
}

std::string resumed(Ipv4 address = kGuest) {
  return std::string(guest_notes::bytes_of(guest_notes::Resumed{.address = address}));
}

std::string reset_for(const std::string& packet) {
  return tcp::Packet(tcp::reset_for(segment_of(packet))).bytes();
}

class NetworkDevice : public testing::Test {
 protected:
  NetworkDevice() { start({}); }

  void start(Journal journal) {
    const Device::Hooks hooks{
        .now = [this] { return now_; },
        .deliver =
            [this](const Bytes& all) { std::ranges::move(records(all), std::back_inserter(delivered_)); },
        .send =
            [this](const HostId& edge, const Outbound& out) {
              EXPECT_EQ(out.vm, vm_);
              EXPECT_EQ(out.generation, generation_);
              const std::string exit =
                  edge.value + (out.tunnel ? fmt::format("/{}", out.tunnel.session) : "");
              for (const std::string& each : records(out.packets)) sent_.emplace_back(exit, each);
              last_sent_ = out.packets;
            },
        .announce = [this](Announcement each) { announced_.push_back(std::move(each)); },
        .is_leased = [this] { return is_leased_; },
        .is_up = [this](const HostId& host) { return host != down_; },
        .look_up = [this](const std::string&, const auto& done) { done(std::vector{bank_address_}); },
        .hosts =
            [] {
              return std::vector{kFar, kNear, kSelf};
            },
        .life_of = [this](const HostId&) { return life_; }};
    ++generation_.value;
    holder_.emplace(std::move(journal), Device::Holder{vm_, generation_, kSelf}, Filter(rules_, 0, {}),
                    hooks);
    device().guest_started();
    EXPECT_EQ(delivered(), rules_.empty() ? Records{} : Records{resumed(rules_.guest_address())});
    holder_->commit();
  }
  void fail_over() {
    delivered_.clear();
    start(holder_->committed_journal());
  }

  Device& device() { return holder_->device(); }
  Records delivered() { return std::exchange(delivered_, {}); }
  std::vector<std::pair<std::string, std::string>> sent() { return std::exchange(sent_, {}); }
  // These two give what reaches the guest, and what leaves.
  Records receive(const Records& packets, const HostId& edge = kNear, const TunnelId& tunnel = {}) {
    delivered_.clear();
    device().on(edge, Inbound{vm_, tunnel, batch(packets)});
    return delivered();
  }
  std::vector<std::pair<std::string, std::string>> emit(const Records& records) {
    holder_->take_epoch(batch(records));
    holder_->commit();
    return sent();
  }
  void accept_client() {
    ASSERT_THAT(receive({packet(kClient, kListener, kSyn)}), SizeIs(1));
    ASSERT_THAT(emit({packet(kListener, kClient, kSynAck, "", 999)}), SizeIs(1));
  }
  void dial(tcp::Endpoint peer) { ASSERT_THAT(emit({packet(kDialler, peer, kSyn, "", 999)}), SizeIs(1)); }
  void attach(const TunnelId& tunnel, const HostId& edge, uint64_t attempt = 1) {
    device().on(edge, Attachment{vm_, tunnel, attempt, kUses});
  }
  void look_up_bank() {
    const std::string note(guest_notes::bytes_of(guest_notes::Lookup{.port = 5353}));
    emit({note + dns_query("bank.example")});
    ASSERT_THAT(delivered(), ElementsAre(testing::StartsWith(note + "\x12\x34")));
  }
  void expect_refused(const std::string& from_guest) {
    delivered_.clear();
    EXPECT_THAT(emit({from_guest}), IsEmpty());
    EXPECT_THAT(delivered(), testing::Contains(reset_for(from_guest)));
  }

  Rules rules_ = rules({"9878:from=10.9.0.0/24"},
                       {"10.8.0.1:443", "bank.example:9443", "queue.example:5672:via=tunnel"});
  VmId vm_{1};
  Generation generation_;
  Time now_{};
  bool is_leased_ = true;
  HostId down_;
  Life life_;
  Ipv4 bank_address_ = ip("10.7.0.1");
  Records delivered_;
  std::vector<std::pair<std::string, std::string>> sent_;
  Bytes last_sent_;
  std::vector<Announcement> announced_;
  std::optional<TestHolder> holder_;
};

TEST_F(NetworkDevice, NothingLeavesBeforeItsCheckpointCommits) {
  accept_client();
  holder_->take_epoch(batch({packet(kListener, kClient, kAck, "one")}));
  holder_->take_epoch(batch({packet(kListener, kClient, kAck, "two")}));
  EXPECT_THAT(sent(), IsEmpty());
  holder_->commit();
  EXPECT_THAT(sent(),
              ElementsAre(Pair("near", testing::EndsWith("one")), Pair("near", testing::EndsWith("two"))));
  EXPECT_EQ(device().held_bytes(), 0);
}

TEST_F(NetworkDevice, NothingReleasesAnEpochsPacketsBeforeItIsCut) {
  accept_client();
  device().take(batch({packet(kListener, kClient, kAck)}));
  ASSERT_FALSE(holder_->journal().changed());
  receive({packet(kClient, kListener, kAck)});
  device().set_filter(Filter(rules_, 0, {}));
  EXPECT_THAT(sent(), IsEmpty());
  holder_->cut();
  device().release();
  holder_->commit();
  EXPECT_THAT(sent(), SizeIs(1));
}

TEST_F(NetworkDevice, NothingLeavesWithoutALease) {
  accept_client();
  holder_->take_epoch(batch({packet(kListener, kClient, kAck, "late")}));
  is_leased_ = false;
  holder_->commit();
  receive({packet(at("10.9.0.2", 1), kListener, kAck)});
  device().tick();
  EXPECT_THAT(sent(), IsEmpty());
}

TEST_F(NetworkDevice, WhatHasCommittedLeavesInOrderWhenTheLeaseReturns) {
  accept_client();
  const Records all{packet(kListener, kClient, kAck, "pay", 1000),
                    packet(kListener, kClient, kAck, "it", 1003),
                    packet(kListener, kClient, kAck, "now", 1005)};
  is_leased_ = false;
  EXPECT_THAT(emit({all[0]}), IsEmpty());
  is_leased_ = true;
  device().tick();
  EXPECT_THAT(sent(), ElementsAre(Pair("near", all[0])));
  is_leased_ = false;
  EXPECT_THAT(emit({all[1]}), IsEmpty());
  is_leased_ = true;
  EXPECT_THAT(emit({all[2]}), ElementsAre(Pair("near", all[1]), Pair("near", all[2])));
  EXPECT_EQ(device().held_bytes(), 0);
}

TEST_F(NetworkDevice, TheGuestRepeatsWhatLeftByAnEdgeThatHasGoneOrRestarted) {
  accept_client();
  const auto after_tick = [this] {
    delivered_.clear();
    device().tick();
    return delivered();
  };
  down_ = kFar;
  EXPECT_THAT(after_tick(), IsEmpty());
  down_ = kNear;
  EXPECT_THAT(after_tick(), ElementsAre(resumed()));
  EXPECT_THAT(after_tick(), IsEmpty());
  down_ = {};
  ASSERT_THAT(emit({packet(kListener, kClient, kAck, "pay", 1000)}), SizeIs(1));
  ++life_.value;
  EXPECT_THAT(after_tick(), ElementsAre(resumed()));
}

TEST_F(NetworkDevice, HeldPacketsAreBoundedInBytesAndInReleases) {
  accept_client();
  const Bytes bulk = batch(Records(16, packet(kListener, kClient, kAck, std::string(60'000, 'x'))));
  for (int epoch = 0; epoch < 40; ++epoch) holder_->take_epoch(bulk);
  EXPECT_LE(device().held_bytes(), Device::kMostHeldBytes);
  device().tick();
  EXPECT_THAT(delivered(), IsEmpty());
  holder_->commit();
  device().tick();
  EXPECT_THAT(delivered(), ElementsAre(resumed())) << "the guest repeats what found no room";
  EXPECT_NEAR(sent().size(), Device::kMostHeldBytes / 60'000.0, 4);
  for (int epoch = 0; epoch < 5000; ++epoch) holder_->take_epoch(batch({packet(kListener, kClient, kAck)}));
  EXPECT_LE(holder_->held_actions(), 2048);
  holder_->commit();
  Records stream;
  for (uint32_t count = 1; count <= 16; ++count)
    stream.push_back(packet(kListener, kClient, kAck, std::string(60'000, 'x'), count * 60'000));
  const Bytes fresh = batch(stream);
  holder_->take_epoch(fresh);
  holder_->commit();
  EXPECT_EQ(last_sent_.data(), fresh.data()) << "a batch that passes whole is not copied";
}

TEST_F(NetworkDevice, ConnectionsOutliveAFailoverThoughTheirNameHasMoved) {
  accept_client();
  look_up_bank();
  const tcp::Endpoint bank{bank_address_, 9443};
  dial(bank);
  for (size_t count = 0; count < Names::kMostKept; ++count) {
    ++bank_address_;
    look_up_bank();
  }
  expect_refused(packet({kGuest, 40001}, bank, kSyn));
  fail_over();
  EXPECT_THAT(emit({packet(kListener, kClient, kAck, "a"), packet(kDialler, bank, kAck, "b")}),
              ElementsAre(Pair("self", testing::EndsWith("a")), Pair("self", testing::EndsWith("b"))));
  EXPECT_THAT(receive({packet(kClient, kListener, kAck, "c"), packet(bank, kDialler, kAck, "d")}), SizeIs(2));
  EXPECT_THAT(emit({packet({kGuest, 40001}, {bank_address_, 9443}, kSyn)}), SizeIs(1));
}

TEST_F(NetworkDevice, AGuestReachesOnlyWhatItWasGiven) {
  accept_client();
  expect_refused(packet(kDialler, at("10.8.0.2", 443), kSyn));
  EXPECT_EQ(device().refusal(), "the guest dialled 10.8.0.2:443, but no rule allows that");
  EXPECT_EQ(device().trouble(), "");
  expect_refused(packet(kDialler, {bank_address_, 9443}, kSyn));  // It has not been told that address.
  expect_refused(packet(kDialler, kBank, kAck, "with no SYN"));
  expect_refused(packet({kGuest + 1, 40000}, kBank, kSyn));
  expect_refused(packet({kGuest + 1, 9878}, kClient, kAck, "in another's name"));
  expect_refused(packet(kListener, kClient, kSyn));
  // These peers may dial the guest, but have not.
  expect_refused(packet(kListener, at("10.9.0.2", 50000), kSynAck));
  expect_refused(packet(kListener, at("10.9.0.1", 22), kAck, "uninvited"));
  EXPECT_THAT(emit({packet(kListener, at("10.9.0.2", 50000), kRst), "junk", "", std::string(40, '\x45')}),
              IsEmpty());
  EXPECT_EQ(device().open_connections(), 1);
}

TEST_F(NetworkDevice, OnlyAllowedSynsAndKnownConnectionsReachTheGuest) {
  dial(kBank);
  const std::string allowed = packet(kBank, kDialler, kSynAck);
  const std::string too_large =
      tcp::build({ip("10.1.0.1"), tcp::Unreachable::kTooLarge, 1400, kDialler, kBank});
  EXPECT_THAT(
      receive({packet(at("10.9.1.1", 1), kListener, kSyn), allowed, packet(kClient, {kGuest, 22}, kSyn),
               packet(kBank, kDialler, kSyn), packet(kBank, {kGuest + 1, 40000}, kAck), resumed(), too_large,
               tcp::build({ip("10.1.0.1"), tcp::Unreachable::kHost, 0, kListener, kClient})}),
      ElementsAre(allowed, too_large));
  device().on(kNear, Inbound{VmId{2}, {}, batch({allowed})});
  EXPECT_THAT(delivered(), IsEmpty());
  EXPECT_THAT(sent(), IsEmpty());
}

TEST_F(NetworkDevice, AClosedPortIsRefusedOnceAndWritesNothing) {
  const std::string syn = packet(kClient, kListener, kSyn);
  receive({syn});
  device().take(batch({reset_for(syn), reset_for(syn)}));
  EXPECT_FALSE(holder_->journal().changed());
  EXPECT_THAT(emit({}), ElementsAre(Pair("near", reset_for(syn))));
}

TEST_F(NetworkDevice, APeerIsResetOnlyOnceItsConnectionsEndHasCommitted) {
  accept_client();
  holder_->take_epoch(batch({ended(kListener, kClient)}));
  const std::string late = packet(kClient, kListener, kAck, "late");
  EXPECT_THAT(receive({late, packet(kClient, kListener, kRst), packet(at("10.9.1.1", 1), kListener, kAck),
                       packet(at("10.6.0.1", 9443), kDialler, kAck)}),
              IsEmpty());
  EXPECT_THAT(sent(), IsEmpty());
  holder_->commit();
  EXPECT_THAT(sent(), ElementsAre(Pair("near", reset_for(late))));
}

TEST_F(NetworkDevice, EndsMayBeUsedAgainWithinOneEpoch) {
  accept_client();
  ASSERT_THAT(receive({packet(kClient, kListener, kSyn, "", 90'000)}), SizeIs(1));
  EXPECT_THAT(emit({ended(kListener, kClient), packet(kListener, kClient, kSynAck)}), SizeIs(1));
  EXPECT_EQ(device().open_connections(), 1);
}

TEST_F(NetworkDevice, AStoppedGuestsPeersHearNothing) {
  accept_client();
  device().guest_stopped();
  EXPECT_THAT(receive({packet(kClient, kListener, kAck, "data"), packet(at("10.9.0.2", 1), kListener, kSyn)}),
              IsEmpty());
  holder_->commit();
  EXPECT_THAT(sent(), IsEmpty());
  EXPECT_FALSE(device().traffic().has_exchanged_data);
  device().guest_started();
  EXPECT_EQ(announced_.back().starts, 2);
}

TEST_F(NetworkDevice, RepliesLeaveWhereTheirConnectionCameInWhileThatHostIsUp) {
  accept_client();
  dial(kBank);
  const Records replies{packet(kListener, kClient, kAck), packet(kDialler, kBank, kAck)};
  EXPECT_THAT(emit(replies), ElementsAre(Pair("near", replies[0]), Pair("self", replies[1])));
  receive({packet(kClient, kListener, kAck)}, kFar);
  EXPECT_THAT(emit({replies[0]}), ElementsAre(Pair("far", replies[0])));
  down_ = kFar;
  EXPECT_THAT(emit({replies[0]}), ElementsAre(Pair("self", replies[0])));
}

TEST_F(NetworkDevice, ACopyCannotGoOnWithItsOriginalsConnections) {
  accept_client();
  dial(kBank);
  vm_ = VmId{2};
  fail_over();
  EXPECT_THAT(sent(), IsEmpty());
  expect_refused(packet(kDialler, kBank, kAck, "pay"));
  EXPECT_THAT(receive({packet(kClient, kListener, kAck, "more")}), IsEmpty());
  EXPECT_THAT(device().traffic().unfinished, SizeIs(2));
}

TEST_F(NetworkDevice, ARuleThatGoesResetsItsConnectionsAtBothEnds) {
  accept_client();
  dial(kBank);
  emit({packet(kListener, kClient, kAck, "12345", 1000, 2000),
        packet(kListener, kClient, kAck, "1", 1000, 2007)});
  receive({packet(at("10.9.0.2", 1), kListener, kSyn)});
  rules_.listen.clear();
  device().set_filter(Filter(rules_, 0, {}));
  EXPECT_THAT(delivered(), ElementsAre(packet(kClient, kListener, kRst | kAck, "", 2007, 1005)));
  EXPECT_THAT(sent(), IsEmpty());
  EXPECT_THAT(emit({}), ElementsAre(Pair("near", packet(kListener, kClient, kRst | kAck, "", 1005, 2007))));
  EXPECT_EQ(announced_.back().rules, rules_);
  expect_refused(packet(kListener, at("10.9.0.2", 1), kSynAck));
  EXPECT_EQ(device().open_connections(), 1);

  device().set_filter(Filter(rules_, 0, {kBank.address}));  // A host has joined at that address.
  EXPECT_EQ(device().open_connections(), 0);
}

TEST_F(NetworkDevice, AnyDataCountsAsExchangedUntilThatIsCleared) {
  accept_client();
  EXPECT_FALSE(holder_->take_epoch(batch({packet(kListener, kClient, kAck)})));
  receive({packet(kClient, kListener, kAck)});
  EXPECT_FALSE(device().traffic().has_exchanged_data);

  const Bytes data = batch({packet(kListener, kClient, kAck, "pay")});
  EXPECT_TRUE(holder_->take_epoch(data));
  EXPECT_FALSE(holder_->take_epoch(data)) << "a repeat is not new";
  holder_->commit();
  fail_over();
  EXPECT_TRUE(device().traffic().has_exchanged_data);
  device().clear_traffic();
  holder_->commit();
  fail_over();
  EXPECT_FALSE(device().traffic().has_exchanged_data);
  receive({packet(kClient, kListener, kAck, "request")});
  EXPECT_TRUE(device().traffic().has_exchanged_data);
  EXPECT_TRUE(holder_->take_epoch(data)) << "a new holder cannot know that it is a repeat";
}

TEST_F(NetworkDevice, AProgramsEndListsTheConnectionsThatDidNotFinish) {
  accept_client();
  look_up_bank();
  dial(kBank);
  const tcp::Endpoint bank{bank_address_, 9443};
  dial(bank);
  // The kernel drains one, gives one up, and dies before it has seen to the third.
  device().take(batch({ended(kListener, kClient), lost(kDialler, kBank, 30, 4), ended(kDialler, kBank),
                       packet(kDialler, bank, kAck, "last")}));
  device().guest_stopped();
  device().end_connections();
  EXPECT_THAT(emit({}), ElementsAre(Pair("self", testing::EndsWith("last")),
                                    Pair("self", packet(kDialler, bank, kRst | kAck, "", 1004, 2000))));
  fail_over();
  EXPECT_EQ(device().open_connections(), 0);
  EXPECT_THAT(device().traffic().unfinished,
              ElementsAre(testing::FieldsAre(ends_of(kDialler, kBank), "", true, 30, 4),
                          testing::FieldsAre(ends_of(kDialler, bank), "bank.example", false, 0, 0)));
}

TEST_F(NetworkDevice, OnlyTheKernelsLastWordShowsThatNothingWasLost) {
  accept_client();
  dial(kBank);
  emit({packet(kDialler, kBank, kAck, "pay"), ended(kDialler, kBank)});
  EXPECT_TRUE(device().traffic().may_have_lost_bytes());
  emit({std::string(guest_notes::bytes_of(guest_notes::Drained{}))});
  fail_over();
  device().end_connections();
  EXPECT_THAT(emit({}), IsEmpty()) << "a reset could cost the peer what it has yet to read";
  EXPECT_FALSE(device().traffic().may_have_lost_bytes());
}

TEST_F(NetworkDevice, LossesBeforeASigtermCountOnlyIfTheProgramNeverGotIt) {
  for (const bool was_asked : {true, false}) {
    dial(kBank);
    emit({packet(kDialler, kBank, kAck, "pay"), lost(kDialler, kBank, 3, 0), ended(kDialler, kBank)});
    device().forget_unfinished();
    emit({});
    fail_over();
    if (!was_asked) emit({std::string(guest_notes::bytes_of(guest_notes::Unasked{}))});
    emit({std::string(guest_notes::bytes_of(guest_notes::Drained{}))});
    device().end_connections();
    EXPECT_THAT(device().traffic().unfinished, SizeIs(was_asked ? 0 : 1));
    device().clear_traffic();
  }
}

TEST_F(NetworkDevice, APacketIsTooOldLongBeforeItsNumbersComeRoundWhicheverWayTheBytesGo) {
  const std::string bytes(60'000, 'x');
  const auto lap = [this] { return announced_.back().lap; };
  accept_client();
  for (const bool is_inbound : {true, false}) {
    const uint64_t first = lap();
    const Inbound kept{vm_, {}, batch({packet(kClient, kListener, kAck, "pay")}), first};
    const Bytes in = batch(Records(is_inbound ? 100 : 1, packet(kClient, kListener, kAck, bytes)));
    const Bytes out = batch(Records(is_inbound ? 1 : 100, packet(kListener, kClient, kAck, bytes)));
    size_t moved = 0;
    for (device().on(kFar, kept); !delivered().empty(); device().on(kFar, kept)) {
      ASSERT_LT(moved += in.size() + out.size(), GiB + GiB / 4);
      now_ += 10ms;
      device().on(kNear, Inbound{vm_, {}, in, lap()});
      holder_->take_epoch(out);
      holder_->commit();
      sent_.clear();
      ASSERT_FALSE(delivered().empty());
    }
    fail_over();
    EXPECT_FALSE(is_recent(first, lap()));
  }
}

TEST_F(NetworkDevice, NoLapEndsWithoutACommit) {
  accept_client();
  now_ += 1min;
  device().tick();
  const uint64_t lap = announced_.back().lap;
  for (int repeats = 0; repeats < 9; ++repeats, now_ += 1min) {
    holder_->take_epoch(batch({packet(kListener, kClient, kAck, "again")}));
    device().tick();
    EXPECT_EQ(announced_.back().lap, lap);
  }
  holder_->commit();
  device().tick();
  EXPECT_EQ(announced_.back().lap, lap + 1);
}

TEST_F(NetworkDevice, TheTableAndTheListAreBounded) {
  for (uint16_t port = 1; port <= Connections::kMost; ++port, now_ += 1ms)
    holder_->take_epoch(batch({packet({kGuest, port}, kBank, kSyn)}));
  emit({});
  expect_refused(packet(kDialler, kBank, kSyn));
  EXPECT_THAT(device().trouble(), HasSubstr("too many connections"));
  receive({packet(kClient, kListener, kSyn)});
  expect_refused(packet(kListener, kClient, kSynAck));
  device().end_connections();
  EXPECT_THAT(device().traffic().unfinished, SizeIs(Traffic::kMostListed));
  EXPECT_EQ(device().traffic().unlisted, Connections::kMost - Traffic::kMostListed);
  EXPECT_THAT(holder_->journal().state().extensions, SizeIs(3));  // Its owner, its traffic and its laps.
}

TEST_F(NetworkDevice, FloodsAreRationedBothWaysAndWriteNothing) {
  Records syns;
  Records strays;
  Records dials;
  for (uint16_t port = 1; port <= 20'000; ++port) {
    syns.push_back(packet({kClient.address, port}, kListener, kSyn));
    strays.push_back(packet({kClient.address, port}, kListener, kAck));
    dials.push_back(packet({kGuest, port}, kBank, kSyn));
  }
  EXPECT_THAT(receive(syns), SizeIs(Rations::kOpeningsAtOnce / 2));
  EXPECT_THAT(receive(strays), IsEmpty());
  EXPECT_THAT(sent(), SizeIs(2048));
  EXPECT_FALSE(holder_->journal().changed());
  EXPECT_THAT(emit(dials), SizeIs(Rations::kOpeningsAtOnce / 2));

  // The oldest invitations give way.
  for (int round = 0; round < 5; ++round, now_ += 3s) receive({syns.begin() + 3000 * round, syns.end()});
  expect_refused(packet(kListener, {kClient.address, 1}, kSynAck));
  EXPECT_THAT(emit({packet(kListener, {kClient.address, 12'001}, kSynAck)}), SizeIs(1));
}

TEST_F(NetworkDevice, ATunnelKeepsItsConnectionsFromHostToHostAndThroughAFailover) {
  const tcp::Endpoint client{kTunnel.source(), 50000};
  EXPECT_THAT(receive({packet(client, kListener, kSyn)}, kNear, kTunnel), IsEmpty());
  attach(kTunnel, kNear);
  ASSERT_THAT(receive({packet(client, kListener, kSyn)}, kNear, kTunnel), SizeIs(1));
  const std::string reply = packet(kListener, client, kSynAck);
  EXPECT_THAT(emit({reply}), ElementsAre(Pair("near/7", reply)));

  attach(kTunnel, kFar, 2);
  attach(kTunnel, kFar, 2);
  attach(kTunnel, kNear, 1);
  EXPECT_THAT(delivered(), ElementsAre(resumed()));
  EXPECT_THAT(emit({reply}), ElementsAre(Pair("far/7", reply)));

  fail_over();
  EXPECT_THAT(emit({reply}), IsEmpty());
  attach(kTunnel, kFar, 2);
  EXPECT_THAT(delivered(), ElementsAre(resumed()));
  EXPECT_THAT(emit({reply}), ElementsAre(Pair("far/7", reply)));
}

TEST_F(NetworkDevice, ATunnelThatStaysAwayLosesItsConnections) {
  struct Row {
    std::optional<uint64_t> hung_up;  // Which attempt.
    bool fails_over;
    Duration lasts;
  };
  for (const Row& row : {Row{2, false, Tunnels::kWaitAfterHangUp},
                         {2, true, Tunnels::kWaitAfterHangUp},
                         {1, false, Tunnels::kWaitAfterSilence},
                         {{}, true, Tunnels::kWaitAfterSilence}}) {
    attach(kTunnel, kNear, 2);
    dial(kQueue);
    if (row.fails_over) fail_over();
    if (row.hung_up) device().on(kNear, Attachment{vm_, kTunnel, *row.hung_up, {}, true});
    is_leased_ = false;  // No tunnel could return.
    for (int count = 0; count < 1000; ++count, now_ += 1s) device().tick();
    is_leased_ = true;
    delivered();
    const Time start = now_;
    for (; device().open_connections() > 0 && now_ - start < 1h; now_ += 1s) device().tick();
    EXPECT_EQ(now_ - start, row.lasts);
    EXPECT_THAT(delivered(), ElementsAre(resumed()));
    expect_refused(packet(kDialler, kQueue, kAck));
  }
}

TEST_F(NetworkDevice, ButNotOneThatHangsUpAndDialsAgain) {
  attach(kTunnel, kNear);
  dial(kQueue);
  device().on(kNear, Attachment{vm_, kTunnel, 1, {}, true});
  for (int count = 0; count < 1000; ++count, now_ += 1s) {
    attach(kTunnel, kFar, 2);
    device().on(kNear, Attachment{vm_, kTunnel, 1, {}, true});
    device().tick();
  }
  EXPECT_THAT(emit({packet(kDialler, kQueue, kAck)}), ElementsAre(Pair("far/7", testing::_)));
}

TEST_F(NetworkDevice, EveryTunnelThatAnEdgeHasWelcomedIsServedWhileItHasAUse) {
  rules_.connect.clear();
  device().set_filter(Filter(rules_, 0, {}));
  for (uint64_t session = 1; session <= 200; ++session) {
    const TunnelId tunnel{session, "operator:ann"};
    attach(tunnel, kNear);
    EXPECT_THAT(receive({packet({tunnel.source(), 1}, kListener, kSyn)}, kNear, tunnel), SizeIs(1));
  }
}

TEST_F(NetworkDevice, WhenTheLastRuleGoesEdgesHearOfThatOnlyAfterTheResets) {
  accept_client();
  device().set_filter({});
  now_ += 1min;
  device().tick();
  device().announce_if_due();
  EXPECT_THAT(emit({}), ElementsAre(Pair("near", packet(kListener, kClient, kRst | kAck, "", 1000, 2000))));
  EXPECT_EQ(announced_.back().rules, rules_);
  now_ += Device::kPartingLasts;
  device().tick();
  EXPECT_EQ(announced_.back().rules, Rules{});
}

TEST_F(NetworkDevice, ASegmentThatGetsNoAnswerIsAlsoTriedByEachOtherHost) {
  accept_client();
  receive({packet(kClient, kListener, kAck)});
  const Records segments{packet(kListener, kClient, kAck, "pay", 1000),
                         packet(kListener, kClient, kAck, "pay", 1003)};
  const auto exits = [&] {
    std::string all;
    for (const auto& [exit, packet] : emit(segments)) all += exit + " ";
    return all;
  };
  for (int count = 0; count < 3; ++count) EXPECT_EQ(exits(), "near near ");
  EXPECT_EQ(exits(), "near near self ");
  EXPECT_EQ(exits(), "near near far ");
  receive({packet(kClient, kListener, kAck)}, kFar);
  EXPECT_EQ(exits(), "far far ");
}

TEST_F(NetworkDevice, AKernelThatReportsWritesDatesItsPaymentsByThose) {
  const std::string wrote(guest_notes::bytes_of(guest_notes::Wrote{}));
  dial(kBank);
  EXPECT_TRUE(holder_->take_epoch(batch({packet(kDialler, kBank, kAck, "old", 1000)})));
  EXPECT_TRUE(holder_->take_epoch(batch({wrote})));
  holder_->commit();
  fail_over();
  EXPECT_FALSE(holder_->take_epoch(batch({packet(kDialler, kBank, kAck, "new", 1003)})));
  device().clear_traffic();  // The next program's kernel has yet to say so.
  EXPECT_TRUE(holder_->take_epoch(batch({packet(kDialler, kBank, kAck, "old", 1006)})));
}

TEST_F(NetworkDevice, AGuestIsToldWhileItsPacketsWaitLongForTheirCommit) {
  const std::string delayed(guest_notes::bytes_of(guest_notes::Delayed{}));
  holder_->take_epoch(batch({packet(kDialler, kBank, kSyn)}));
  for (int count = 0; count < 4; ++count) {
    if (count == 2) holder_->commit();
    now_ += Device::kDelayedAfter;
    device().tick();
  }
  EXPECT_THAT(delivered(), ElementsAre(delayed, delayed));
}

TEST_F(NetworkDevice, AnAddressThatTheProgramKnowsNeverLeadsToAnotherName) {
  std::map<Ipv4, std::string> names;
  std::string second;
  do second = fmt::format("bank{}.example", names.size());
  while (names.emplace(stand_in_for(second), second).second);
  const tcp::Endpoint bank{stand_in_for(second), 443};
  const auto lead_to = [&](const std::string& name) {
    rules_ = rules({}, {name + ":443:via=tunnel"});
    fail_over();
    device().on(kNear, Attachment{vm_, kTunnel, 1, {{}, {rules_.connect[0].target}}});
  };
  lead_to(names[bank.address]);
  emit({std::string(guest_notes::bytes_of(guest_notes::Lookup{})) + dns_query(names[bank.address])});
  lead_to(second);
  expect_refused(packet(kDialler, bank, kSyn));
  EXPECT_THAT(device().trouble(), HasSubstr(names[bank.address]));
  emit({std::string(guest_notes::bytes_of(guest_notes::Drained{}))});
  dial(bank);
}

TEST_F(NetworkDevice, AResetAfterTheGuestsFinDoesNotPassForThePeersOwn) {
  accept_client();
  emit({packet(kListener, kClient, kAck | tcp::kFin, "", 1000, 2000)});
  rules_.listen.clear();
  device().set_filter(Filter(rules_, 0, {}));
  EXPECT_THAT(delivered(), ElementsAre(packet(kClient, kListener, kRst, "", 2000, 1001)));
}

TEST_F(NetworkDevice, NobodyElseCanSpeakOnATunnelsConnection) {
  attach(kTunnel, kNear);
  dial(kQueue);
  const std::string answer = packet(kQueue, kDialler, kSynAck);
  for (const TunnelId& other : {TunnelId{8, "operator:ann"}, TunnelId{7, "operator:bob"}, TunnelId{}}) {
    attach(other, kNear);
    EXPECT_THAT(receive({answer}, kNear, other), IsEmpty());
  }
  EXPECT_THAT(receive({answer}, kNear, kTunnel), SizeIs(1));
  dial(kBank);
  EXPECT_THAT(receive({packet(kBank, kDialler, kSynAck)}, kNear, kTunnel), IsEmpty());
}

TEST_F(NetworkDevice, AComplaintLastsOnlyWhileTheGuestKeepsTrying) {
  for (int tries = 0; tries < 2; ++tries) {
    emit({packet(kDialler, kQueue, kSyn)});
    now_ += Complaint::kLasts - 1s;
    EXPECT_THAT(device().trouble(), HasSubstr("no tunnel"));
  }
  now_ += 1s;
  EXPECT_EQ(device().trouble(), "");
}

TEST_F(NetworkDevice, ADialWaitsForATunnelAndTakesTheNewest) {
  const std::string syn = packet(kDialler, kQueue, kSyn);
  attach({5, "client:stranger"}, kNear);
  EXPECT_THAT(emit({syn}), IsEmpty());
  EXPECT_THAT(delivered(), IsEmpty());
  EXPECT_EQ(device().trouble(),
            "the guest dialled queue.example:5672, but no tunnel is open for it; "
            "see `keel connect --reverse`");
  attach({9, "operator:ann"}, kFar);
  now_ += 1s;
  attach(kTunnel, kNear);
  EXPECT_THAT(emit({syn}), ElementsAre(Pair("near/7", syn)));
  EXPECT_EQ(device().trouble(), "");

  // That command has died.
  now_ += Tunnels::kAttachmentLasts + 1ms;
  attach({9, "operator:ann"}, kFar);
  device().tick();
  EXPECT_THAT(emit({syn}), ElementsAre(Pair("far/9", syn)));
}

TEST_F(NetworkDevice, AnnouncesItselfAgainAndAgainWhileItHasRulesAndALease) {
  ASSERT_THAT(announced_, SizeIs(1));
  for (int tick = 0; tick < 30; ++tick) {
    now_ += 100ms;
    device().tick();
  }
  EXPECT_THAT(announced_,
              testing::AllOf(SizeIs(4), testing::Each(testing::FieldsAre(vm_, generation_, 1, rules_, 1))));
  attach(kTunnel, kNear);
  now_ += kAnnounceToTunnelsEvery;
  device().tick();
  EXPECT_THAT(std::exchange(announced_, {}), SizeIs(5));
  is_leased_ = false;
  now_ += 1s;
  device().tick();
  is_leased_ = true;
  delivered_.clear();
  rules_ = {};
  start({});
  now_ += 1h;
  device().tick();
  EXPECT_THAT(announced_, IsEmpty());
  EXPECT_TRUE(holder_->journal().state().extensions.empty());
}

}  // namespace
}  // namespace keel::network::test

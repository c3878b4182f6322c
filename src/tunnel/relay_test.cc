// Real sockets on loopback, through a relay and a tunnel, to a guest behind the real edge and device.
#include "tunnel/relay.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <csignal>

#include "net/descriptors.h"
#include "protocol/network/test_packets.h"
#include "tunnel/splice.h"
#include "tunnel/test_peer.h"

namespace keel::tunnel::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

const network::Target kBank = network::parse_target("bank.example:9443").value();
const tcp::Endpoint kBankInGuest{kBank.address_in_tunnel(), kBank.port};

class Tunnel : public testing::Test {
 protected:
  static network::Rules rules(const std::string& echo = "7:from=client:branch") {
    return network::test::rules({echo, "9", "11", "13", "19", "21", "23"}, {"bank.example:9443"}, 0);
  }

  Client::Options as(const Identity& identity) const {
    return {authority_.tls(identity), cluster_.addresses(), Cluster::kVm};
  }
  Client::Options as_operator() const { return as({"ann", Role::operator_}); }
  Client::Options as_branch() const { return as({"branch", Role::client, {Cluster::kVm}}); }

  size_t host_with_tunnel() {
    std::optional<size_t> host;
    EXPECT_TRUE(eventually([&] { return (host = cluster_.host_with_tunnel()).has_value(); }));
    return host.value_or(0);
  }
  std::vector<std::string> guests_endings(size_t count = 1) {
    const auto endings = [this] { return cluster_.with_guest([](Guest& guest) { return guest.endings; }); };
    eventually([&] { return endings().size() >= count; });
    return endings();
  }
  bool guest_comes_to(const std::function<bool(Guest&)>& holds) {
    return eventually([&] { return cluster_.with_guest(holds); });
  }
  void guest_dials_bank() {
    cluster_.with_guest([](Guest& guest) { guest.dial(kBankInGuest, kEcho, steady_now()); });
  }
  static bool echoes(const Peer& peer, const std::string& text = "ping") {
    return peer.write(text) && peer.read(text.size()) == text;
  }

  // Each fault meets a stream at full speed.
  void cause_faults(const std::function<void()>& await_progress) {
    for (int round = 0; round < 7; ++round) {
      await_progress();
      const size_t host = host_with_tunnel();
      if (round == 3) cluster_.freeze(host);
      if (round % 3 != 0 || round == 0) cluster_.kill(host);
      if (round % 2 == 0) cluster_.fail_over(round * 10ms);
      await_progress();
      if (round < 6) cluster_.revive(host);
    }
  }

  keel::test::Authority authority_;
  Cluster cluster_{authority_, {rules()}};
};

TEST_F(Tunnel, AForwardCarriesEachByteOnceThroughKillsFreezesAndFailovers) {
  Command command(as_operator(), {kEcho});
  const Peer::Echo echo = command.connect(kEcho).echo_during([this](auto& await) { cause_faults(await); });
  EXPECT_TRUE(echo.is_whole);
  EXPECT_THAT(guests_endings(), ElementsAre(fmt::format("read {}", echo.bytes)));
  EXPECT_THAT(command.notices(), Contains(HasSubstr("connected to")).Times(testing::Ge(6)));
  EXPECT_THAT(command.notices(), Contains(HasSubstr("it has fallen silent")));
}

TEST_F(Tunnel, SoDoesAReverse) {
  const Peer bank = Peer::listen("127.0.0.1");
  guest_dials_bank();  // Before the tunnel is open.
  Command command(as_operator(), {}, {{kBank, bank.address()}});
  const Peer::Echo echo = bank.accept().echo_during([this](auto& await) { cause_faults(await); });
  EXPECT_TRUE(echo.is_whole);
  EXPECT_THAT(guests_endings(), ElementsAre(fmt::format("read {}", echo.bytes)));
}

TEST_F(Tunnel, AThousandConnectionsOutliveTheirHostAndTheirPrimary) {
  reserve_descriptors(4096);
  Command command(as_operator(), {kEcho});
  std::vector<Peer> peers;
  peers.reserve(1000);
  for (int count = 0; count < 1000; ++count) peers.push_back(command.connect(kEcho));
  for (int round = 0; round < 4; ++round) {
    const auto text = [&](size_t index) { return fmt::format("{} {:01000}", round, index); };
    for (size_t index = 0; index < peers.size(); ++index) ASSERT_TRUE(peers[index].write(text(index)));
    const size_t host = host_with_tunnel();
    cluster_.kill(host);
    if (round % 2 == 1) cluster_.fail_over(20ms);
    for (size_t index = 0; index < peers.size(); ++index) ASSERT_EQ(peers[index].read(1002), text(index));
    cluster_.revive(host);
  }
  peers.clear();
  EXPECT_THAT(guests_endings(1000), testing::AllOf(testing::SizeIs(1000), testing::Each("read 4008")));
  EXPECT_TRUE(eventually([&] { return cluster_.open_connections() == 0; }));
}

TEST_F(Tunnel, LeavesAHostThatIsCutOffFromThePrimary) {
  Command command(as_operator(), {kEcho});
  const Peer peer = command.connect(kEcho);
  ASSERT_TRUE(echoes(peer));
  cluster_.cut_off(host_with_tunnel());
  EXPECT_TRUE(echoes(peer));
}

TEST_F(Tunnel, WaitsOutTheLossOfEveryHost) {
  Client::Options options = as_operator();
  options.first_patience = 2s;
  const Time start = steady_now();
  Command command(options, {kEcho});
  const Peer old = command.connect(kEcho);
  ASSERT_TRUE(echoes(old));
  cluster_.kill(0);
  cluster_.freeze(1);
  cluster_.kill(2);
  const Peer fresh = command.connect(kEcho);
  ASSERT_TRUE(old.write("old") && fresh.write("fresh"));
  std::this_thread::sleep_until(start + options.first_patience + 200ms);
  cluster_.revive(2);
  EXPECT_EQ(old.read(3) + fresh.read(5), "oldfresh");
}

TEST_F(Tunnel, StaysWithAHostThatIsFurtherAwayThanItsPatience) {
  const Peer link = Peer::listen("127.0.0.1");
  const std::jthread carrier([&] {
    const Peer near = link.accept();
    const Peer far = Peer::connect(cluster_.addresses()[0]);
    const std::jthread up([&] { near.pass_to(far, 0s); });
    far.pass_to(near, Client::kPatience + 2 * Channel::kBeat);
  });
  Client::Options options = as_operator();
  options.hosts = {link.address()};
  Command command(options, {kEcho});
  ASSERT_TRUE(command.await_ready());
  EXPECT_TRUE(echoes(command.connect(kEcho)));
  EXPECT_THAT(command.notices(), testing::IsEmpty());
}

TEST_F(Tunnel, EachDirectionEndsByItself) {
  Command command(as_operator(), {kSink, kSpeaksFirst});
  const Peer first = command.connect(kSink);
  ASSERT_TRUE(first.write(std::string(3 * MiB, 'x')));
  first.shut_down();
  EXPECT_EQ(first.read(99), "3145728<end>");

  const Peer second = command.connect(kSpeaksFirst);
  EXPECT_EQ(second.read(99), "hello<end>");
  ASSERT_TRUE(second.write(std::string(5 * MiB, 'x')));
  second.shut_down();
  EXPECT_THAT(guests_endings(2), ElementsAre("read 3145728", "read 5242880"));
}

// More than Linux holds for a reader that has stopped, and less than the guest does.
constexpr size_t kBeyondASocket = 250 * KiB;

TEST_F(Tunnel, AllThatCameBeforeAnEndReachesASlowReaderAndIsAcknowledgedNoSooner) {
  Command command(as_operator(), {kEcho});
  const Peer peer = command.connect(kEcho);
  const std::string text(kBeyondASocket, 'x');
  ASSERT_TRUE(peer.write(text));
  peer.shut_down();
  ASSERT_THAT(guests_endings(), ElementsAre(fmt::format("read {}", text.size())));
  ASSERT_TRUE(guest_comes_to([](Guest& guest) { return guest.totals().timeouts > 0; }));
  EXPECT_GT(cluster_.with_guest([](Guest& guest) { return guest.totals().unacknowledged; }), 0);
  EXPECT_TRUE(peer.read(MiB) == text + "<end>");
  EXPECT_TRUE(eventually([&] { return cluster_.open_connections() == 0; }));
}

TEST_F(Tunnel, AnAcknowledgedEndStaysCleanThoughTheGuestForgetsTheConnection) {
  Command command(as_operator(), {kEcho});
  const Peer peer = command.connect(kEcho);
  const std::string text(20 * KiB, 'x');
  ASSERT_TRUE(peer.write(text));
  ASSERT_TRUE(guest_comes_to([&](Guest& guest) { return guest.acknowledged_bytes() == text.size(); }));
  cluster_.with_guest([](Guest& guest) { guest.first_connection().shut_down(); });
  ASSERT_TRUE(guest_comes_to([](Guest& guest) { return guest.first_connection().all_acknowledged(); }));
  cluster_.with_guest([](Guest& guest) { guest.abort_all(); });
  ASSERT_TRUE(eventually([&] { return cluster_.open_connections() == 0; }));
  ASSERT_TRUE(echoes(command.connect(kEcho)));  // So the reset has come.
  EXPECT_TRUE(peer.read(MiB) == text + "<end>");
}

TEST_F(Tunnel, AllThatWasAcknowledgedBeforeAResetReachesASlowReader) {
  Command command(as_operator(), {kSource, kEcho});
  const Peer peer = command.connect(kSource);
  ASSERT_TRUE(guest_comes_to(
      [](Guest& guest) { return guest.acknowledged_bytes() > 0 && guest.totals().timeouts > 0; }));
  const uint64_t acknowledged = cluster_.with_guest([](Guest& guest) {
    const uint64_t bytes = guest.acknowledged_bytes();
    guest.abort_all();
    return bytes;
  });
  ASSERT_TRUE(eventually([&] { return cluster_.open_connections() == 0; }));
  ASSERT_TRUE(echoes(command.connect(kEcho)));  // So the reset has come.
  EXPECT_TRUE(peer.read(acknowledged) == std::string(acknowledged, '\0'));
  EXPECT_THAT(peer.read(64 * MiB), testing::EndsWith("<reset>"));
}

TEST_F(Tunnel, BytesForAPeerThatHasClosedAreNeverAcknowledged) {
  Command command(as_operator(), {kDeaf});
  command.connect(kDeaf);
  ASSERT_TRUE(guest_comes_to(
      [](Guest& guest) { return guest.has_connection() && guest.first_connection().peer_finished(); }));
  cluster_.with_guest([](Guest& guest) { guest.first_connection().write("pay"); });
  ASSERT_THAT(guests_endings(), ElementsAre(to_string(tcp::Failure::reset)));
  EXPECT_EQ(cluster_.with_guest([](Guest& guest) { return guest.totals().abandoned_bytes; }), 3);
}

// A greeting that comes after the reset makes a write find it first, and then a read shows a plain end.
TEST_F(Tunnel, AllThatLinuxHasAcknowledgedReachesTheGuestBeforeItsPeersReset) {
  Command command(as_operator(), {kDeaf});
  size_t rounds = 0;
  for (const bool greets : {false, true}) {
    Peer peer = command.connect(kDeaf);
    const size_t acknowledged = peer.write_until_stuck(256 * MiB) - peer.unacknowledged();
    peer.reset();
    ASSERT_TRUE(guest_comes_to([](Guest& guest) { return guest.has_connection(); }));
    if (greets) cluster_.with_guest([](Guest& guest) { guest.first_connection().write("hello"); });
    cluster_.fail_over(10ms);
    cluster_.with_guest([](Guest& guest) { guest.read_first_connection(); });
    EXPECT_EQ(guests_endings(++rounds).back(), to_string(tcp::Failure::reset));
    EXPECT_GE(cluster_.with_guest([](Guest& guest) { return guest.received_before_failure; }), acknowledged);
  }
}

TEST_F(Tunnel, AnIdlePeerIsProbedSoonOnlyIfTheGuestProbes) {
  Command command(as_operator(), {kEcho});
  const Peer peer = command.connect(kEcho);
  ASSERT_TRUE(echoes(peer));
  // The relay is in this process, so its socket is the one whose peer has that address.
  const auto idle_time = [port = htons(peer.address().port)] {
    int seconds = 0;
    for (int descriptor = 0; descriptor < 1024; ++descriptor) {
      sockaddr_in far{};
      socklen_t size = sizeof far;
      if (::getpeername(descriptor, reinterpret_cast<sockaddr*>(&far), &size) != 0 || far.sin_port != port)
        continue;
      size = sizeof seconds;
      ::getsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &size);
    }
    return seconds * 1s;
  };
  EXPECT_EQ(idle_time(), 2h);
  cluster_.with_guest(
      [](Guest& guest) { guest.first_connection().set_options({.keep_alive = {{.idle = 10ms}}}); });
  EXPECT_TRUE(eventually([&] { return idle_time() == 30s; }));
}

TEST_F(Tunnel, AnAbortIsAResetAtTheOtherEnd) {
  Command command(as_operator(), {kAborts, kClosed, kEcho});
  const Peer aborted = command.connect(kAborts);
  ASSERT_TRUE(echoes(aborted) && aborted.write("!"));
  EXPECT_EQ(aborted.read(99), "<reset>");
  EXPECT_EQ(command.connect(kClosed).read(99), "<reset>");

  Peer leaving = command.connect(kEcho);
  ASSERT_TRUE(echoes(leaving));
  leaving.reset();
  EXPECT_THAT(guests_endings(2),
              ElementsAre(to_string(tcp::Failure::aborted), to_string(tcp::Failure::reset)));
}

TEST_F(Tunnel, AResetThatIsLostWithItsHostStillArrives) {
  Command command(as_operator(), {kEcho});
  std::vector<Peer> peers;
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(echoes(peers.emplace_back(command.connect(kEcho))));
  cluster_.freeze(host_with_tunnel());
  for (Peer& peer : peers) peer.reset();
  EXPECT_THAT(guests_endings(200), Contains(to_string(tcp::Failure::reset)).Times(200));
}

TEST_F(Tunnel, ACommandThatStopsResetsBothEnds) {
  Command command(as_operator(), {kEcho});
  const Peer peer = command.connect(kEcho);
  ASSERT_TRUE(echoes(peer));
  command.stop();
  EXPECT_EQ(peer.read(99), "<reset>");
  EXPECT_THAT(guests_endings(), ElementsAre(to_string(tcp::Failure::reset)));
}

TEST_F(Tunnel, AnEndThatDoesNotReadHoldsUpOnlyItsOwnWriter) {
  Command command(as_operator(), {kDeaf, kSource, kEcho});
  const Peer unheard = command.connect(kDeaf);
  const Peer deaf = command.connect(kSource);
  EXPECT_LT(unheard.write_until_stuck(256 * MiB), 64 * MiB);
  EXPECT_TRUE(echoes(command.connect(kEcho)));
  const auto sent = [this] {
    return cluster_.with_guest([](Guest& guest) { return guest.acknowledged_bytes(); });
  };
  EXPECT_LT(sent(), 64 * MiB);
  EXPECT_EQ(deaf.read(80 * MiB).size(), 80 * MiB);
}

TEST_F(Tunnel, AServerThatIsDownRefusesTheGuest) {
  const Address nobody = Peer::listen("127.0.0.1").address();
  Command command(as_operator(), {}, {{kBank, nobody}});
  ASSERT_TRUE(command.await_ready());
  guest_dials_bank();
  EXPECT_THAT(guests_endings(), ElementsAre(to_string(tcp::Failure::refused)));
  EXPECT_THAT(command.notices(), Contains(HasSubstr("cannot connect to " + to_string(nobody))));
}

TEST_F(Tunnel, IsRefusedWithTheReason) {
  EXPECT_THAT(
      Command(as_branch(), {kEcho, kSink}).await_end(),
      testing::FieldsAre(Errc::forbidden, "the VM has no rule --listen 9:from=client:branch", "no_rule"));
  Client::Options options = as_operator();
  options.vm = "other\r\nhost: x";
  EXPECT_EQ(Command(options, {kEcho}).await_end().code, Errc::not_found);

  options = as_operator();
  options.first_patience = 300ms;
  for (size_t host = 0; host < Cluster::kHosts; ++host) cluster_.kill(host);
  EXPECT_THAT(Command(options, {kEcho}).await_end().message, HasSubstr("Connection refused"));
}

TEST_F(Tunnel, OneHostsRefusalEndsNothing) {
  const Cluster stale(authority_, {rules("7")});
  Client::Options options = as_branch();
  options.hosts[0] = stale.addresses()[0];
  EXPECT_TRUE(echoes(Command(options, {kEcho}).connect(kEcho)));
}

TEST_F(Tunnel, CarriesNothingWithoutItsRuleAndGoesOnWhenThatReturns) {
  Command command(as_branch(), {kEcho});
  const Peer peer = command.connect(kEcho);
  ASSERT_TRUE(echoes(peer));
  const auto notices = [&](const std::string& text) {
    return std::ranges::count_if(command.notices(), [&](auto& line) { return line.find(text) != line.npos; });
  };
  cluster_.set_rules(rules("7"));
  EXPECT_EQ(peer.read(99), "<reset>");
  ASSERT_TRUE(eventually([&] { return notices("Waiting for it") == 1; }));
  const auto before = notices("connected to");
  cluster_.set_rules(rules());
  ASSERT_TRUE(eventually([&] { return notices("connected to") > before; }));
  EXPECT_TRUE(echoes(command.connect(kEcho)));
}

TEST_F(Tunnel, EndsWithItsCertificateOrItsVmOrIfToldToWithItsRule) {
  const auto end_after = [](const Client::Options& options, const std::function<void()>& change) {
    Command command(options, {kEcho});
    const Peer peer = command.connect(kEcho);
    EXPECT_TRUE(echoes(peer));
    change();
    EXPECT_EQ(peer.read(99), "<reset>");
    return command.await_end().message;
  };
  Client::Options impatient = as_branch();
  impatient.awaits_rules = false;
  EXPECT_THAT(end_after(impatient, [this] { cluster_.set_rules(rules("7")); }), HasSubstr("no rule"));
  EXPECT_THAT(end_after(as({"bob", Role::operator_}), [this] { cluster_.revoke("operator:bob"); }),
              HasSubstr("revoked"));
  EXPECT_EQ(end_after(as_operator(), [this] { cluster_.replace_vm(); }), "another VM now has the name payer");
}

// What holds for a killed process holds for a crashed one.
TEST(KilledCommand, LeavesItsLocalSocketsReset) {
  const Peer listener = Peer::listen("127.0.0.1");
  const Address address = listener.address();
  const auto dial_and_die = [&] {
    boost::asio::io_context context;
    std::unique_ptr<Dial> dial;
    auto socket = keel::test::await<std::unique_ptr<Socket>>(context, [&](auto done) {
      dial = Dial::start(context.get_executor(), address, "", std::move(done));
    });
    Splice::Buffers buffers;
    const Splice splice(std::move(socket.value()), buffers, {});
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(dial_and_die(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(listener.accept().read(99), "<reset>");
}

}  // namespace
}  // namespace keel::tunnel::test

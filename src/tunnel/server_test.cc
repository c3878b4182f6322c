// A host's end of a tunnel, with a command that misbehaves.
#include "tunnel/server.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "net/test_support.h"
#include "protocol/network/test_packets.h"
#include "tunnel/channel.h"

namespace keel::tunnel {
namespace {

using keel::test::run_until;
using network::test::batch;

const VmId kVm{1};
const network::TunnelId kTunnel{7, "operator:ann"};

class TunnelServer : public testing::Test {
 protected:
  TunnelServer() {
    edge_.on(HostId{"a"}, {kVm, Generation{1}, 1, network::test::rules({"80"}, {})});
    std::array<int, 2> pair{};
    KEEL_ASSERT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()) == 0);
    const auto stream = [&](const Identity& identity, int descriptor) {
      return std::make_unique<TlsStream>(authority_.tls(identity),
                                         std::make_unique<Socket>(executor_, descriptor));
    };
    auto hosts = stream({"h1", Role::host}, pair[0]);
    stream_ = stream({"ann", Role::operator_}, pair[1]);
    int greeted = 0;
    hosts->accept(false, [&](const Result<>& done) { greeted += done ? 1 : 0; });
    stream_->connect({}, [&](const Result<>& done) { greeted += done ? 1 : 0; });
    KEEL_ASSERT(run_until(context_, [&] { return greeted == 2; }));
    hosts->socket().detach();
    server_.take(std::move(hosts), kVm, kTunnel.holder);
    std::array<char, 256> answer{};
    KEEL_ASSERT(run_until(context_, [&] { return stream_->read(answer).value() > 0; }));
    EXPECT_THAT(answer.data(), testing::StartsWith("HTTP/1.1 101 "));
  }

  void send(const std::vector<Frame>& frames) {
    if (!channel_) {
      channel_.emplace(std::move(stream_), 60s, Channel::Hooks{.on_frame = [this](Frame frame) {
                         heard_.push_back(std::move(frame));
                       }});
    }
    for (const Frame& frame : frames) channel_->send(frame);
  }
  Frame next_frame() {
    KEEL_ASSERT(run_until(context_, [this] { return !heard_.empty(); }));
    Frame frame = std::move(heard_.front());
    heard_.pop_front();
    return frame;
  }
  void open() {
    send({to_frame(Hello{kTunnel.session, 1, {{80}}})});
    ASSERT_EQ(next_frame().kind, Kind::welcome);
  }
  static Frame syn() {
    return {Kind::packets,
            batch({network::test::packet({kTunnel.source(), 1}, {network::test::kGuest, 80}, tcp::kSyn)})};
  }

  boost::asio::io_context context_;
  const Executor executor_ = context_.get_executor();
  keel::test::Authority authority_;
  size_t passed_ = 0;
  network::Edge edge_{{.now = [] { return Time{}; },
                       .send = [this](const HostId&, const network::Inbound&) { ++passed_; },
                       .attach = [](const HostId&, const network::Attachment&) {}}};
  Server server_{executor_, edge_};
  std::unique_ptr<TlsStream> stream_;
  std::optional<Channel> channel_;
  std::deque<Frame> heard_;
};

TEST_F(TunnelServer, SendsNothingBeforeTheHello) {
  keel::test::run_for(context_, 3 * Channel::kBeat);
  EXPECT_TRUE(stream_->is_quiet());
}

TEST_F(TunnelServer, PassesNothingBeforeAHelloOrAfterAFarewell) {
  send({syn(), to_frame(Hello{kTunnel.session, 1, {{80}}}), syn()});
  EXPECT_EQ(read_farewell(next_frame().body.view()).message, "a tunnel begins with a hello");
  channel_.reset();
  EXPECT_TRUE(run_until(context_, [this] { return server_.size() == 0; }));
  EXPECT_EQ(passed_, 0);
}

TEST_F(TunnelServer, SkipsFramesOfLaterKinds) {
  open();
  send({{static_cast<Kind>(99), Bytes("later")}, syn()});
  EXPECT_TRUE(run_until(context_, [this] { return passed_ == 1; }));
}

TEST_F(TunnelServer, HangsUpOnWhatIsNoFrame) {
  stream_->write("GET / HTTP/1.1\r\n\r\n");
  ASSERT_EQ(stream_->flush(), true);
  EXPECT_TRUE(run_until(
      context_, [this] { return server_.size() == 0; }, 5s));
}

TEST_F(TunnelServer, CutsBatchesBetweenPacketsAndDropsWhatTheCommandCannotTake) {
  open();
  const std::string packet(60'001, 'x');
  const Bytes large = batch(std::vector<std::string>(100, packet));
  for (int count = 0; count < 10; ++count) edge_.on({kVm, Generation{1}, kTunnel, large});
  edge_.on(HostId{"b"}, {kVm, Generation{2}, 1, network::test::rules({"80"}, {})});
  size_t packets = 0;
  for (Frame frame; (frame = next_frame()).kind != Kind::resume;) {
    for (const std::string& each : network::test::records(frame.body)) packets += each == packet ? 1 : 0;
  }
  EXPECT_NEAR(packets * packet.size(), Server::kMostBacklog, kLargestFrame + packet.size());
}

}  // namespace
}  // namespace keel::tunnel

// The kernel's real sockets and network, with the test as the program, and a second stack as the peer.
#include "kernel/sockets/network/network.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include "tcp/testing/path.h"
#include "tcp/testing/recorder.h"

namespace {
bool lacks_large_blocks = false;
}

// As the kernel's own does when memory is short.
void* operator new(size_t size) {
  void* memory = lacks_large_blocks && size > 4096 ? nullptr : std::malloc(size);
  return memory != nullptr ? memory : throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }

namespace keel::kernel {
namespace {

constexpr uint32_t kOurs = 0x0a000001;
constexpr uint32_t kTheirs = 0x0a000002;
constexpr uint16_t kPort = 80;

using Losses = std::vector<std::pair<size_t, size_t>>;  // Unacknowledged and unread bytes.

class GuestNetwork : public testing::Test, Network::Device {
 protected:
  GuestNetwork() { network.resume(kOurs, now); }

  void wrote() override {}
  void ended(const tcp::Ends&) override {}
  void lost(const tcp::Ends&, size_t unacknowledged, size_t unread) override {
    losses.emplace_back(unacknowledged, unread);
  }
  void send(const tcp::Packet& packet) override {
    ++packets_sent;
    if (!is_cut) peer.receive(packet.bytes(), now);
  }
  void flush_soon() override { due_ = kLongAgo; }

  // It flushes only when the network has asked, so a lost wake-up shows.
  void settle() {
    while (due_ <= now || peer.deadline() <= now) {
      if (due_ <= now) due_ = network.flush(now);
      while (const auto packet = peer.next_packet(now))
        if (!is_cut) network.receive(packet->bytes(), now);
    }
  }
  void pass(Duration time) {
    for (const Time end = now + time; settle(), now < end;) now = std::min({end, due_, peer.deadline()});
  }

  static SocketPointer listen(int backlog = 9,
                              Address address = {.family = AF_INET, .port = kPort, .ipv4 = true}) {
    auto listener = std::make_shared<Socket>(address.family, 0);
    EXPECT_EQ(listener->bind(std::move(address)), 0);
    EXPECT_EQ(listener->listen(backlog), 0);
    return listener;
  }

  tcp::Recorder& dial_in(uint32_t from = kTheirs) {
    tcp::Recorder& caller = peers.connect(peer, {{from, 0}, {kOurs, kPort}}, now);
    settle();
    return caller;
  }

  void dial_out() {
    socket = std::make_shared<Socket>(AF_INET, O_NONBLOCK);
    ASSERT_EQ(network.connect(*socket, address_of({kTheirs, kPort}), now), 0);
  }
  void open() {
    dial_out();
    settle();
  }

  tcp::Recorder& theirs() { return peers.all.back(); }

  std::string read(size_t most = 64 * KiB) {
    std::string bytes(most, '\0');
    result = socket->read(bytes);
    return bytes.substr(0, std::max<int64_t>(result, 0));
  }
  std::string read_all() {
    std::string all;
    do all += read();
    while (result > 0);
    return all;
  }

  // Until the window is several times what a socket holds, and full.
  std::string fill_a_wide_window() {
    const std::string bytes = tcp::Chance(1).bytes(4 * MiB);
    std::string_view unsent = bytes;
    for (size_t got = 0; got < MiB; got += read_all().size()) {
      unsent.remove_prefix(theirs()->write(unsent));
      pass(10ms);
    }
    const size_t begin = network.stack().table()[0].received;
    for (int turn = 0; turn < 20; ++turn, pass(10ms)) unsent.remove_prefix(theirs()->write(unsent));
    EXPECT_GT(network.stack().totals().unread, MiB);
    return bytes.substr(begin, network.stack().totals().unread);
  }

  template <class T>
  void set_option(int level, int name, T value) {
    socket->options[{level, name}].assign(reinterpret_cast<const char*>(&value), sizeof value);
    socket->note_new_option();
  }

  Time now{1h};
  bool is_cut = false;
  int packets_sent = 0;
  tcp::Recorders peers;
  tcp::Stack peer{{}, &peers};
  Losses losses;
  Network network{{}, *this};
  SocketPointer socket;
  int64_t result = 0;

 private:
  Time due_ = Time::max();
};

TEST_F(GuestNetwork, AListenerGetsAConnectionWithThePeersAddressAndAReplyIsOnePacket) {
  const SocketPointer listener = listen();
  dial_in();
  socket = listener->accept();
  ASSERT_TRUE(socket);
  EXPECT_EQ(socket->remote->host, kTheirs);
  EXPECT_EQ(socket->remote->port, theirs()->status().ends.local.port);
  EXPECT_EQ(socket->local.host, kOurs);

  packets_sent = 0;
  theirs()->write("request");
  settle();
  EXPECT_EQ(read(), "request");
  EXPECT_EQ(socket->write("reply"), 5);
  pass(1s);
  EXPECT_EQ(theirs().received, "reply");
  EXPECT_EQ(packets_sent, 1);
}

TEST_F(GuestNetwork, AListenerForBothFamiliesGetsItToo) {
  const SocketPointer listener = listen(9, {.family = AF_INET6, .port = kPort});
  dial_in();
  socket = listener->accept();
  ASSERT_TRUE(socket);
  EXPECT_TRUE(socket->remote->family == AF_INET6 && socket->remote->ipv4);
}

TEST_F(GuestNetwork, NeitherAClosedPortNorLoopbackNorTheKernelsOwnListenerIsReached) {
  EXPECT_EQ(dial_in()->failure(), tcp::Failure::refused);
  SocketPointer listener = listen(9, loopback(kPort));
  EXPECT_EQ(dial_in()->failure(), tcp::Failure::refused);
  listener.reset();
  listener = listen();
  for (const uint32_t pretended : {INADDR_LOOPBACK, kOurs}) EXPECT_FALSE(dial_in(pretended)->opened());
  listener->on_connection = [](SocketPointer) { ADD_FAILURE(); };  // NOLINT(*-unnecessary-value-param)
  EXPECT_EQ(dial_in()->failure(), tcp::Failure::refused);
}

TEST_F(GuestNetwork, OnlyAnOperatorsTunnelReachesLoopbackAndSeemsToComeFromThere) {
  const SocketPointer listener = listen(9, loopback(kPort));
  EXPECT_EQ(dial_in(0xf2000001)->failure(), tcp::Failure::refused);
  dial_in(0xf3000001);
  socket = listener->accept();
  ASSERT_TRUE(socket);
  EXPECT_EQ(socket->remote->host, INADDR_LOOPBACK);
}

TEST_F(GuestNetwork, NoTwoOpenConnectionsSeemToHaveTheSameEnds) {
  const SocketPointer listener = listen();
  const auto connect = [&] {
    Socket client(AF_INET, 0);
    EXPECT_EQ(client.connect(loopback(kPort)), 0);
    return listener->accept();
  };
  const SocketPointer first = connect();
  for (int count = 0; count < 30'000; ++count) ASSERT_NE(connect()->remote->port, first->remote->port);
  // An operator's tunnel chooses its own port, and seems to come from loopback too.
  peers.connect(peer, {{0xf3000001, first->remote->port}, {kOurs, kPort}}, now);
  settle();
  EXPECT_NE(listener->accept()->remote->port, first->remote->port);
}

TEST_F(GuestNetwork, ButAResetFreesAConnectionsEnds) {
  const SocketPointer listener = listen();
  for (int count = 0; count < 2; ++count) {
    socket = std::make_shared<Socket>(AF_INET, 0);
    ASSERT_EQ(socket->bind(loopback(kPort + 1)), 0);
    ASSERT_EQ(socket->connect(loopback(kPort)), 0);
    set_option(SOL_SOCKET, SO_LINGER, linger{1, 0});
    socket.reset();
  }
}

TEST_F(GuestNetwork, ABurstBeyondTheBacklogIsQueuedAndLaterSynsWait) {
  const SocketPointer listener = listen(0);
  for (int count = 0; count < 300; ++count)
    peers.connect(peer, {{kTheirs, 0}, {kOurs, kPort}}, now)->write("early");
  while (const auto packet = peer.next_packet(now)) network.receive(packet->bytes(), now);
  settle();
  const tcp::Recorder& late = dial_in();
  EXPECT_FALSE(late->opened());
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(socket = listener->accept());
    EXPECT_EQ(read(), "early");
  }
  pass(2s);
  EXPECT_TRUE(late->opened() && listener->accept());
}

TEST_F(GuestNetwork, ALongBacklogHasRoomForAsManyHandshakes) {
  const SocketPointer listener = listen(3000);
  for (int count = 0; count < 3000; ++count) peers.connect(peer, {{kTheirs, 0}, {kOurs, kPort}}, now);
  while (const auto packet = peer.next_packet(now)) network.receive(packet->bytes(), now);
  settle();
  EXPECT_EQ(listener->queued(), 3000);
}

TEST_F(GuestNetwork, AWriterThatFindsNoMemoryWaitsAndIsWoken) {
  const std::string bytes(50 * KiB, 'x');
  open();
  bool is_woken = false;
  Watch watch;
  watch.on_change = [&](uint32_t events) { is_woken |= (events & POLLOUT) != 0; };
  socket->changed.add(watch);
  lacks_large_blocks = true;
  result = socket->write(bytes);
  lacks_large_blocks = false;
  EXPECT_EQ(result, -EAGAIN);
  settle();
  EXPECT_FALSE(is_woken || socket->events() != 0U);  // It would spin.
  pass(1s);
  EXPECT_TRUE(is_woken);
  EXPECT_EQ(socket->write(bytes), bytes.size());
}

TEST_F(GuestNetwork, AConnectionThatIsNeverAcceptedIsReset) {
  SocketPointer listener = listen();
  dial_in();
  listener.reset();
  settle();
  EXPECT_EQ(theirs()->failure(), tcp::Failure::reset);
}

TEST_F(GuestNetwork, AnOutgoingSocketIsWritableOnlyAfterItsHandshake) {
  dial_out();
  EXPECT_EQ(socket->events(), 0);
  EXPECT_EQ(socket->write("x"), -EAGAIN);
  uint32_t woken = 0;
  Watch watch;
  watch.on_change = [&](uint32_t events) { woken |= events; };
  socket->changed.add(watch);
  settle();
  EXPECT_EQ(woken, POLLOUT);
  EXPECT_EQ(socket->events(), POLLOUT);
  EXPECT_EQ(socket->local.port, theirs()->status().ends.remote.port);
}

TEST_F(GuestNetwork, AFailedHandshakeGivesItsReason) {
  peers.answer = tcp::Listener::Answer::refuse;
  open();
  EXPECT_EQ(*socket->events() & (POLLERR | POLLOUT), POLLERR | POLLOUT);
  EXPECT_EQ(socket->take_error(), ECONNREFUSED);
  is_cut = true;
  open();
  pass(4min);
  EXPECT_EQ(socket->take_error(), ETIMEDOUT);
}

TEST_F(GuestNetwork, EachDirectionEndsByItself) {
  open();
  socket->write("last");
  socket->shutdown(SHUT_WR);
  settle();
  EXPECT_TRUE(theirs()->peer_finished());
  theirs()->write("answer");
  theirs()->shut_down();
  settle();
  EXPECT_EQ(read_all(), "answer");
  EXPECT_EQ(result, 0);
}

TEST_F(GuestNetwork, AWriterThatFindsNoRoomIsWokenAndItsCloseLosesNothing) {
  const std::string bytes = tcp::Chance(1).bytes(10 * MiB);
  open();
  bool may_write = true;
  Watch watch;
  watch.on_change = [&](uint32_t events) { may_write |= (events & POLLOUT) != 0; };
  socket->changed.add(watch);
  for (std::string_view unsent = bytes; !unsent.empty();) {
    if (!may_write) pass(10ms);
    ASSERT_TRUE(may_write);
    result = socket->write(unsent);
    may_write = result != -EAGAIN;
    unsent.remove_prefix(std::max<int64_t>(result, 0));
  }
  socket.reset();
  EXPECT_GT(network.stack().totals().unacknowledged, 0);
  pass(1s);
  EXPECT_TRUE(theirs().received == bytes && theirs()->peer_finished());
  EXPECT_EQ(network.stack().totals().unacknowledged + network.stack().totals().unacknowledged_fins, 0);
}

TEST_F(GuestNetwork, AcknowledgedBytesBeyondASocketsSizeAreReadBeforeAReset) {
  open();
  const std::string unread = fill_a_wide_window();
  peer.abort_all();
  settle();
  EXPECT_EQ(socket->write("x"), -ECONNRESET);
  EXPECT_TRUE(read_all() == unread);
  settle();
  read();
  EXPECT_EQ(result, -ECONNRESET);
}

TEST_F(GuestNetwork, AProgramThatLeavesAFewBytesInItsSocketStillGetsMore) {
  open();
  const std::string unread = fill_a_wide_window();
  std::string got;
  while (got.size() < unread.size()) {
    ASSERT_GT(socket->unread().size(), 3);
    got += read(socket->unread().size() - 3);
    settle();
  }
  EXPECT_TRUE(got.starts_with(unread));
}

TEST_F(GuestNetwork, AnUncleanCloseIsAReset) {
  const std::array<std::function<void()>, 4> closes{
      [this] { theirs()->write("unread"), settle(), socket.reset(); },
      [this] {
        socket.reset(), theirs()->write("late"), network.receive(peer.next_packet(now)->bytes(), now);
      },
      [this] { socket->shutdown(SHUT_RDWR), theirs()->write("unwanted"); },
      [this] {
        set_option(SOL_SOCKET, SO_LINGER, linger{1, 0}), socket.reset();
      }};
  for (const auto& close : closes) {
    open();
    close();
    pass(1s);
    EXPECT_EQ(theirs()->failure(), tcp::Failure::reset);
    EXPECT_EQ(network.stack().totals().connections + network.stack().totals().unread, 0);
  }
}

TEST_F(GuestNetwork, AbortingAllNeverLooksLikeACleanEnd) {
  open();
  network.stack().abort_all();
  settle();
  read();
  EXPECT_EQ(result, -ECONNABORTED);
  EXPECT_EQ(theirs()->failure(), tcp::Failure::reset);
}

TEST_F(GuestNetwork, TheSocketsOptionsTakeEffect) {
  open();
  for (const char* piece : {"a", "b"}) socket->write(piece), settle();
  EXPECT_EQ(theirs().received, "a");
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  socket->write("c");
  settle();
  EXPECT_EQ(theirs().received, "abc");
  pass(1s);
  is_cut = true;
  pass(12s);
  EXPECT_EQ(socket->take_error(), 0);
  pass(1s);
  EXPECT_EQ(socket->take_error(), ETIMEDOUT);
}

TEST_F(GuestNetwork, AProgramThatGivesUpBytesThatStillWaitResetsThePeer) {
  open();
  fill_a_wide_window();
  read(socket->unread().size() - 1);
  socket->shutdown(SHUT_RDWR);
  settle();
  EXPECT_EQ(theirs()->failure(), tcp::Failure::reset);
}

TEST_F(GuestNetwork, TheDeviceLearnsWhatWentWithAClosedSocket) {
  open();
  is_cut = true;
  socket->write("never");
  socket.reset();
  pass(1h);
  EXPECT_EQ(losses, (Losses{{5, 0}}));
}

TEST_F(GuestNetwork, AResumeSendsWhatWasLostAndOnlyNewConnectionsGetANewAddress) {
  open();
  is_cut = true;
  socket->write("again");
  settle();
  is_cut = false;
  network.resume(kOurs + 9, now);
  settle();
  EXPECT_EQ(theirs().received, "again");
  open();
  EXPECT_EQ(theirs()->status().ends.remote.address, kOurs + 9);
}

// While its ring is full, the runner holds the whole guest.
TEST_F(GuestNetwork, AnHourInWhichTheGuestIsHeldOnlyDelaysPackets) {
  open();
  socket->write("held");
  now += 1h;
  settle();
  EXPECT_EQ(theirs().received, "held");

  is_cut = true;
  socket->write(" again");
  pass(100ms);
  is_cut = false;
  now += 1h;
  settle();
  EXPECT_EQ(theirs().received, "held again");
}

TEST_F(GuestNetwork, BytesThatOutlastTheirConnectionAreLostOnlyIfTheProgramNeverReadsThem) {
  for (const bool reads : {true, false}) {
    open();
    theirs()->write("reply");
    settle();
    theirs()->abort();
    settle();
    if (reads) read_all();
    socket.reset();
    settle();
    EXPECT_EQ(losses, (reads ? Losses{} : Losses{{0, 5}}));
  }
}

TEST_F(GuestNetwork, ADrainDeliversWhatWasWrittenThoughSomeBytesAreUnread) {
  open();
  theirs()->write("unread");
  settle();
  is_cut = true;
  socket->write("last");
  network.begin_to_drain();
  pass(1s);
  EXPECT_FALSE(network.is_drained());
  is_cut = false;
  pass(5s);
  EXPECT_TRUE(network.is_drained());
  EXPECT_EQ(theirs().received, "last");
  EXPECT_EQ(theirs()->failure(), tcp::Failure::reset);
  EXPECT_EQ(losses, (Losses{{0, 6}}));
}

TEST_F(GuestNetwork, ALingeringCloseWaitsForThePeer) {
  open();
  set_option(SOL_SOCKET, SO_LINGER, linger{1, 9});
  is_cut = true;
  socket->write("last");
  EXPECT_EQ(socket->linger_at_close(), Duration(9s).count());
  pass(1s);
  bool is_woken = false;
  Watch watch;
  watch.on_change = [&](uint32_t) { is_woken = true; };
  socket->changed.add(watch);
  is_cut = false;
  pass(5s);
  EXPECT_TRUE(is_woken && !socket->linger_at_close() && theirs()->peer_finished());
}

}  // namespace
}  // namespace keel::kernel

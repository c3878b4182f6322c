// Times tunnels and the TUN device, on loopback and in a namespace of its own. The hosts and the guest share
// one thread, the relay has another, and each checkpoint commits within 0.2 ms.
#include <atomic>

#include "net/descriptors.h"
#include "protocol/network/test_packets.h"
#include "tunnel/test_peer.h"

namespace keel::tunnel::test {
namespace {

using Connect = std::function<Peer(Service)>;

constexpr Duration kEach = 2s;

double seconds(Duration time) { return to_ms(time) / 1000; }

double per_second(const std::function<size_t()>& step) {
  const Time start = steady_now();
  size_t done = 0;
  while (steady_now() - start < kEach) done += step();
  return static_cast<double>(done) / seconds(steady_now() - start);
}

void time_streams(const Connect& connect) {
  const std::string piece(256 * KiB, 'x');
  const Peer sink = connect(kSink);
  const double in = per_second([&] { return sink.write(piece) ? piece.size() : 0; });
  sink.shut_down();
  KEEL_ASSERT(sink.read(99).ends_with("<end>"));
  Peer source = connect(kSource);
  const double out = per_second([&] { return source.read(piece.size()).size(); });
  source.reset();
  const Peer echo = connect(kEcho);
  const double trips = per_second([&] { return echo.write("x") && echo.read(1) == "x" ? 1 : 0; });
  fmt::print("  one connection: {:.0f} MB/s in, {:.0f} MB/s out, a round trip of {:.2f} ms\n", in / 1e6,
             out / 1e6, 1000 / trips);
}

void time_crowd(const Connect& connect) {
  std::vector<Peer> peers;
  const auto round = [&](const std::string& text) {
    for (const Peer& peer : peers) KEEL_ASSERT(peer.write(text));
    for (const Peer& peer : peers) KEEL_ASSERT(peer.read(text.size()) == text);
    return peers.size();
  };
  const Time start = steady_now();
  while (peers.size() < 1000) peers.push_back(connect(kEcho));
  round("x");
  const Duration opening = steady_now() - start;
  const double small = per_second([&, text = std::string(64, 'x')] { return round(text); });
  const double large =
      per_second([&, text = std::string(64 * KiB, 'x')] { return round(text) * text.size(); });
  fmt::print(
      "  1,000 connections: open in {:.0f} ms, {:.0f} echoes of 64 bytes a second, {:.0f} MB/s each way\n",
      to_ms(opening), small, large / 1e6);
}

void print_losses(Cluster& cluster) {
  const tcp::Totals totals = cluster.with_guest([](const Guest& guest) { return guest.totals(); });
  fmt::print("  the guest has repeated {} segments, after {} timeouts\n", totals.repeated_segments,
             totals.timeouts);
}

// The longest wait of one client that sends a byte at a time.
void time_stalls(
    const Connect& connect, std::string_view name, const std::function<void()>& fault,
    const std::function<void()>& repair = [] {}) {
  const Peer echo = connect(kEcho);
  std::vector<double> stalls;
  for (int count = 0; count < 7; ++count) {
    std::atomic<bool> is_over = false;
    std::thread nemesis([&] {
      std::this_thread::sleep_for(Client::kStagger + count * 17ms);
      fault();
      is_over = true;
    });
    Duration longest{};
    for (bool is_last = false; !is_last;) {
      is_last = is_over;
      const Time start = steady_now();
      KEEL_ASSERT(echo.write("x") && echo.read(1) == "x");
      longest = std::max(longest, steady_now() - start);
    }
    nemesis.join();
    repair();
    stalls.push_back(to_ms(longest));
  }
  std::ranges::sort(stalls);
  fmt::print("  {}: a stall of {:.0f} ms, and at worst {:.0f}\n", name, stalls[stalls.size() / 2],
             stalls.back());
}

network::Rules rules() {
  return network::test::rules({"7:from=10.9.0.1", "9:from=10.9.0.1", "19:from=10.9.0.1"}, {});
}

void time_tunnel(const keel::test::Authority& authority, size_t mtu) {
  fmt::print("A tunnel, to a guest with an MTU of {}\n", mtu);
  Cluster cluster(authority, {rules(), mtu});
  Command command({authority.tls({"ann", Role::operator_}), cluster.addresses(), Cluster::kVm},
                  {kEcho, kSink, kSource});
  const Connect connect = [&](Service service) { return command.connect(service); };
  time_streams(connect);
  time_crowd(connect);
  print_losses(cluster);
  size_t host = 0;
  const auto revive = [&] { cluster.revive(host); };
  time_stalls(
      connect, "its host is killed", [&] { cluster.kill(host = cluster.host_with_tunnel().value()); },
      revive);
  time_stalls(
      connect, "its host is frozen", [&] { cluster.freeze(host = cluster.host_with_tunnel().value()); },
      revive);
  time_stalls(
      connect, "its host is cut off", [&] { cluster.cut_off(host = cluster.host_with_tunnel().value()); },
      revive);
  time_stalls(connect, "a failover of 250 ms", [&] { cluster.fail_over(250ms); });
}

void time_tun(const keel::test::Authority& authority) {
  fmt::print("A TUN device, with an MTU of 1500\n");
  make_tun("keel-test");
  Cluster cluster(authority, {.rules = rules(), .tun = "keel-test"});
  const Connect connect = [](Service service) { return Peer::connect({"10.40.0.7", service}); };
  time_streams(connect);
  time_crowd(connect);
  print_losses(cluster);
  time_stalls(connect, "a failover of 250 ms", [&] { cluster.fail_over(250ms); });
}

}  // namespace
}  // namespace keel::tunnel::test

int main() {
  using namespace keel::tunnel::test;
  keel::reserve_descriptors(4096);
  const keel::test::Authority authority;
  for (const size_t mtu : {1500, 65'535}) time_tunnel(authority, mtu);
  if (!in_own_network([&] { time_tun(authority); })) fmt::print("No TUN device can be made here\n");
}

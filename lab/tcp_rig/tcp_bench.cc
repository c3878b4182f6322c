// Times the TCP stack with no VM.
//
//   tcp_bench [checksum] [stream] [requests] [checkpoints] [linux]      All of them by default.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <set>

#include "tcp/checksum.h"
#include "tcp/testing/image.h"
#include "tcp_rig/linux_rig.h"

namespace keel::tcp {
namespace {

constexpr size_t kRequest = 100;

double seconds_of(const std::function<void()>& work) {
  const Time start = LinuxRig::now();
  work();
  return std::chrono::duration<double>(LinuxRig::now() - start).count();
}

const std::string& noise() {
  static const std::string kNoise = Chance(1).bytes(MiB);
  return kNoise;
}

// Bytes that differ from call to call, so that a reused buffer does not seem unchanged.
std::string_view fresh_bytes(size_t size) {
  static size_t offset = 0;
  offset = (offset + 4099) % (noise().size() - size);
  return std::string_view(noise()).substr(offset, size);
}

// It reads at once, and copies nothing.
struct Sink final : User {
  bool take(std::string_view bytes) override {
    received += bytes.size();
    connection->note_read(bytes.size());
    if (echoes) connection->write(bytes);
    return true;
  }
  void changed() override {}

  Connection* connection = nullptr;
  size_t received = 0;
  bool echoes = false;
};

// Two stacks, with a simulated clock. Only the server's memory is in an image.
struct Pair final : Listener {
  Pair(size_t mtu, size_t connections)
      : client({.mtu = mtu, .most_connections = connections}),
        server({.mtu = mtu, .most_connections = connections, .memory = &image}, this) {
    for (uint32_t index = 0; index < connections; ++index) {
      Sink& sink = clients.emplace_back();
      sink.connection = *client.connect({{100 + index, 0}, {1, 1}}, sink, now);
      for (int turn = 0; turn < 2; ++turn) exchange();
    }
  }

  Answer consider(const Ends&) override { return Answer::admit; }
  User* accept(Connection& connection) override {
    servers.emplace_back().connection = &connection;
    return &servers.back();
  }

  // The copy stands for the runner's.
  void carry(Stack& from, Stack& to) {
    while (const auto packet = from.next_packet(now)) {
      packet->copy_to(wire.data());
      to.receive({wire.data(), packet->size()}, now);
    }
  }
  void exchange() {
    carry(client, server);
    carry(server, client);
  }

  Image image{512 * MiB};
  Stack client;
  Stack server;
  std::deque<Sink> clients;
  std::deque<Sink> servers;
  std::string wire = std::string(kLargestPacket, '\0');
  Time now{1h};
};

void time_checksum() {
  constexpr size_t kBytes = 8 * GiB;
  std::string copy(64 * KiB, '\0');
  for (const size_t size : {size_t{1448}, 64 * KiB}) {
    const std::string_view bytes = fresh_bytes(size);
    Checksum sum;
    const double summing = seconds_of([&] {
      for (size_t done = 0; done < kBytes; done += size) sum.add(bytes);
    });
    const double copying = seconds_of([&] {
      for (size_t done = 0; done < kBytes; done += size) {
        bytes.copy(copy.data(), size);
        asm volatile("" : : "r"(copy.data()) : "memory");
      }
    });
    fmt::print("{:6} bytes: checksum {:.1f} GB/s, copy {:.1f} GB/s\n", size, kBytes / summing / 1e9,
               kBytes / copying / 1e9);
  }
}

// One round trip, in which the server sends all that it can.
void stream_once(Pair& pair, Duration round_trip) {
  while (pair.servers[0].connection->write(fresh_bytes(64 * KiB)) > 0) {
  }
  pair.carry(pair.server, pair.client);
  pair.now += round_trip;
  pair.carry(pair.client, pair.server);
}

void time_stream() {
  for (const size_t mtu : {size_t{1500}, size_t{9000}, kLargestPacket}) {
    Pair pair(mtu, 1);
    const Time start = pair.now;
    const double seconds = seconds_of([&] {
      while (pair.clients[0].received < 4 * GiB) stream_once(pair, 5ms);
    });
    const auto bytes = static_cast<double>(pair.clients[0].received);
    fmt::print("MTU {:5}: {:.0f} MB/s for both ends on one core; a round trip of 5 ms allows {:.0f} MB/s\n",
               mtu, bytes / seconds / 1e6, bytes / to_ms(pair.now - start) / 1e3);
  }
}

// So many connections, drawn at random, each get a request and answer it.
void request_once(Pair& pair, size_t count, Chance& chance) {
  for (size_t asked = 0; asked < count; ++asked)
    pair.clients[chance.below(pair.clients.size())].connection->write(fresh_bytes(kRequest));
  pair.exchange();
}

void time_requests() {
  constexpr size_t kRequests = 2'000'000;
  for (const size_t connections : {1, 1000, 100'000}) {
    Pair pair(1500, connections);
    const size_t memory = pair.image.bytes().size();
    for (Sink& server : pair.servers) server.echoes = true;
    Chance chance(1);
    const double seconds = seconds_of([&] {
      for (size_t count = 0; count < kRequests; ++count, pair.now += 2us) request_once(pair, 1, chance);
    });
    fmt::print(
        "{:6} connections: {:.0f} ns for a request and its reply, at both ends; {} bytes a connection\n",
        connections, seconds / kRequests * 1e9, memory / connections);
  }
}

// Prints what a checkpoint after each `step` would carry of the server's stack.
void count_changes(Pair& pair, std::string_view name, const std::function<void()>& step) {
  constexpr size_t kSteps = 200;
  for (size_t warming = 0; warming < 10 * kSteps; ++warming) step();
  size_t pages = 0;
  size_t changed = 0;
  const size_t received = pair.clients[0].received;
  for (size_t count = 0; count < kSteps; ++count) {
    std::string before(pair.image.bytes());
    step();
    const std::string_view after = pair.image.bytes();
    before.resize(after.size());
    for (size_t page = 0; page < after.size(); page += Image::kPage) {
      const std::string_view old = std::string_view(before).substr(page, Image::kPage);
      size_t here = 0;
      for (size_t at = 0; at < old.size(); ++at) here += old[at] != after[page + at] ? 1 : 0;
      pages += here > 0 ? 1 : 0;
      changed += here;
    }
  }
  fmt::print("{}: {:.1f} pages and {} bytes change", name, static_cast<double>(pages) / kSteps,
             changed / kSteps);
  if (pair.clients.size() == 1)
    fmt::print(", for {} bytes sent", (pair.clients[0].received - received) / kSteps);
  fmt::print("\n");
}

void count_checkpoints() {
  for (const auto& [connections, requests] : {std::pair{1, 1}, {1000, 1}, {1000, 100}}) {
    Pair pair(1500, connections);
    for (Sink& server : pair.servers) server.echoes = true;
    Chance chance(1);
    count_changes(pair, fmt::format("{} requests among {} connections", requests, connections),
                  [&, count = requests] {
                    pair.now += 1ms;
                    request_once(pair, count, chance);
                  });
  }
  Pair pair(kLargestPacket, 1);
  count_changes(pair, "a stream", [&] { stream_once(pair, 5ms); });
}

// In MB/s, from the first byte to the end. Either end may be Linux's.
double time_transfer(const LinuxRig::Link& link, std::string_view bytes, bool keel_sends,
                     bool keel_receives) {
  static uint16_t port = 1000;
  std::string touched(bytes.size(), '\0');  // Page faults would slow the transfer.
  LinuxRig rig(link);
  const Descriptor listener = LinuxRig::listen(++port);
  // Linux's own tuning can leave its window at 80 KB for a sender of bursts, and this would then time only
  // that.
  const int buffer = static_cast<int>(Settings().receive_buffer);
  KEEL_ASSERT(setsockopt(*listener, SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer) == 0);
  LinuxEnd sender{.unsent = bytes};
  LinuxEnd receiver{.shuts_down = false};
  if (keel_sends) {
    rig.users.connect(rig.stack, {{LinuxRig::kKeel, 0}, {LinuxRig::kLinux, port}}, LinuxRig::now());
  } else {
    sender.socket = LinuxRig::dial({keel_receives ? LinuxRig::kKeel : LinuxRig::kMirror, port});
    const std::string_view like_ours = "reno";
    KEEL_ASSERT(setsockopt(*sender.socket, IPPROTO_TCP, TCP_CONGESTION, like_ours.data(), like_ours.size()) ==
                0);
  }
  if (keel_receives) {
    KEEL_ASSERT(rig.run_until([&] { return !rig.users.all.empty(); }));
  } else {
    receiver.socket = rig.accept(listener);
  }
  std::string& received = keel_receives ? rig.users.all[0].received : receiver.received;
  received.swap(touched);
  received.clear();
  const double seconds = seconds_of([&] {
    KEEL_ASSERT(rig.run_until([&] {
      keel_sends ? feed(*rig.users.all[0].connection, sender.unsent) : sender.step();
      if (!keel_receives) receiver.step();
      return received.size() == bytes.size();
    }));
  });
  KEEL_ASSERT(received == bytes);
  return static_cast<double>(bytes.size()) / seconds / 1e6;
}

void compare_with_linux() {
  if (const Result<> entered = enter_own_network(); !entered)
    return fmt::print("{}\n", entered.error().message);
  const std::string bytes = Chance(1).bytes(200 * MiB);
  const std::vector<std::tuple<std::string_view, LinuxRig::Link, size_t>> links{
      {"clean", {{.delay = 1ms}}, 200 * MiB},
      {"clean, MTU 65535", {{.delay = 1ms}, kLargestPacket}, 200 * MiB},
      {"1% loss", {{.delay = 1ms, .loss = 1}}, 20 * MiB},
      {"5% loss", {{.delay = 1ms, .loss = 5}}, 5 * MiB},
      {"5% reordering", {{.delay = 1ms, .reordering = 5, .detour = 1ms}}, 50 * MiB},
      {"1% loss and reordering", {{.delay = 1ms, .loss = 1, .reordering = 1}}, 20 * MiB},
      {"1% loss, no SACK", {{.delay = 1ms, .loss = 1, .hides_sack = true}}, 10 * MiB}};
  fmt::print("MB/s, with a round trip of 2 ms: Keel to Linux, Linux to Keel, Linux to Linux\n");
  for (const auto& [name, link, size] : links) {
    const std::string_view some = std::string_view(bytes).substr(0, size);
    fmt::print("{:24} {:7.1f} {:7.1f} {:7.1f}\n", name, time_transfer(link, some, true, false),
               time_transfer(link, some, false, true), time_transfer(link, some, false, false));
  }
}

}  // namespace
}  // namespace keel::tcp

int main(int count, char** words) {
  using namespace keel::tcp;
  std::set<std::string_view> wanted(words + 1, words + count);
  const bool all = wanted.empty();
  for (const auto& [name, run] : {std::pair{"checksum", &time_checksum},
                                  {"stream", &time_stream},
                                  {"requests", &time_requests},
                                  {"checkpoints", &count_checkpoints},
                                  {"linux", &compare_with_linux}}) {
    if (wanted.erase(name) > 0 || all) run();
  }
  for (const std::string_view name : wanted) fmt::print(stderr, "tcp_bench has no part called {}\n", name);
  return wanted.empty() ? 0 : 2;
}

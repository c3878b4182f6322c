// The programs at the other end from a test's guest: plain blocking sockets of Linux.
#pragma once

#include "tunnel/relay.h"
#include "tunnel/test_cluster.h"

namespace keel::tunnel::test {

inline constexpr Duration kTestPatience = 60s;

bool eventually(const std::function<bool()>& holds);

// Any call that waits gives up after kTestPatience.
class Peer {
 public:
  static Peer connect(const Address& address);
  static Peer listen(const std::string& host);
  Peer accept() const;
  Address address() const;

  bool write(std::string_view bytes) const;
  size_t write_until_stuck(
      size_t most) const;  // Gives how many were taken before a quarter of a second's stall.
  size_t unacknowledged() const;
  // So many bytes. If fewer come, "<end>", "<reset>" or "<silence>" follows them.
  std::string read(size_t count) const;
  void pass_to(const Peer& other, Duration delay) const;  // All that it reads, each piece after the delay.
  void shut_down() const;
  void reset();

  struct Echo {
    bool is_whole = false;  // Each byte came back once and in order, and then the end.
    uint64_t bytes = 0;
    Duration longest_stall{};
  };
  // Sends bytes that never repeat to an echo, as fast as it takes them, for as long as `meanwhile` runs. That
  // is given a function which waits until bytes written from then on have come back.
  Echo echo_during(const std::function<void(const std::function<void()>& await_progress)>& meanwhile) const;

 private:
  explicit Peer(int descriptor);

  Descriptor socket_;
};

// A relay on a thread of its own, with a forward for each of `ports`.
class Command {
 public:
  Command(Client::Options tunnel, const std::vector<uint16_t>& ports, std::vector<Reverse> reverses = {});
  ~Command();

  bool await_ready();  // False if it ends instead.
  Error await_end();
  Peer connect(uint16_t port);
  std::vector<std::string> notices();
  void stop();

 private:
  IoThread thread_{"test-relay"};
  const std::vector<uint16_t> ports_;
  std::optional<std::vector<Address>> listening_;
  std::optional<Error> end_;
  std::vector<std::string> notices_;
  std::unique_ptr<Relay> relay_;
};

// Runs the function on a thread that has a new, empty network namespace, as have the threads that it starts.
// False if this process may not make one, or may not make a TUN device there.
bool in_own_network(const std::function<void()>& function);
// There: makes the device, with Linux at 10.9.0.1, and routes 10.40.0.0/20 to it.
void make_tun(const std::string& name, size_t mtu = 1500);
void run_ip(const std::string& arguments);

}  // namespace keel::tunnel::test

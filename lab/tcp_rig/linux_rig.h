// A stack and Linux's TCP, joined by a TUN device and two bad paths. No packet can leave the rig's own
// network namespace, which has no other device that is up.
#pragma once

#include "base/result.h"
#include "os/descriptor.h"
#include "tcp/testing/path.h"
#include "tcp/testing/recorder.h"

namespace keel::tcp {

// Call it before any thread has started. It fails where user namespaces or TUN devices are forbidden.
Result<> enter_own_network();

class LinuxRig {
 public:
  static constexpr uint32_t kLinux = 0xc0000201;  // 192.0.2.1
  static constexpr uint32_t kKeel = 0xc0000202;
  static constexpr uint32_t kMirror = 0xc0000203;  // Linux reaches itself there, over the same paths.

  struct Link {
    Troubles troubles;
    size_t mtu = 1500;
    uint16_t path_mtu = kLargestPacket;  // Larger packets get ICMP's answer.
    uint64_t seed = 1;
  };

  explicit LinuxRig(const Link& link);

  static Time now();
  // Moves packets until `done`, which does the programs' work. False if that takes too long.
  bool run_until(const std::function<bool()>& done, Duration limit = 120s);
  void run_for(Duration time);

  // Linux's sockets, none of which blocks.
  static Descriptor listen(uint16_t port);
  static Descriptor dial(Endpoint remote);
  Descriptor accept(const Descriptor& listener);

  Recorders users;
  Stack stack;

 private:
  bool move_packets();
  void send(std::string packet, Path& forth, Path& back);

  const Link link_;
  Chance chance_;
  Path from_linux_;
  Path to_linux_;
  Descriptor device_;
};

// What the program at one end has to send, and what it has got. Each `step` does all that it can without
// blocking.
struct LinuxEnd {
  void step();

  Descriptor socket;
  std::string_view unsent;
  bool reads = true;
  bool shuts_down = true;  // After its last byte.
  std::string received;
  bool has_shut_down = false;
  bool got_end = false;
  int error = 0;
};

// Writes what there is room for, and shuts down after the last byte.
void feed(Connection& connection, std::string_view& unsent);

}  // namespace keel::tcp

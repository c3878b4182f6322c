// Delays packets, since many kernels are built without netem. Traffic control diverts packets from the
// loopback device to a veth pair, where threads pick them up, hold them and put them back. A TUN device
// would be simpler, but on some machines only root may open one.
#pragma once

#include <boost/asio/ip/network_v4.hpp>
#include <memory>
#include <vector>

#include "base/time.h"
#include "setup/files.h"

namespace keel::cluster {

using Subnet = boost::asio::ip::network_v4;

// Thread-safe.
class Relay {
 public:
  // Applies to what a subnet sends, and again to what it receives.
  struct Delay {
    Subnet subnet;
    Duration fixed{};
    Duration jitter{};
    std::string site;  // Empty for none.
  };

  // Of packets, since it started.
  struct Counts {
    uint64_t released = 0;
    uint64_t late = 0;  // Of those, by more than kLate.
    uint64_t lost = 0;
  };
  static constexpr Duration kLate = 5ms;

  // A u32 selector for the loopback packets that have not yet been through the relay, which marks their
  // otherwise empty Ethernet source address.
  static constexpr std::string_view kNotRelayed = "match u32 0 0xffffffff at -8";

  // `device` is the end of the veth pair where diverted packets arrive.
  static Result<std::unique_ptr<Relay>> start(const std::string& device);
  ~Relay();

  void set_delays(const std::vector<Delay>& delays, Duration between_sites);
  Counts counts() const;

 private:
  class Lane;

  Relay();

  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace keel::cluster

// Delays packets, since many kernels are built without netem. Traffic control diverts packets from the
// loopback device to a veth pair, where a thread picks them up, holds them and puts them back. A TUN device
// would be simpler, but on some machines only root may open one.
#pragma once

#include <netinet/in.h>

#include <boost/asio/ip/network_v4.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <thread>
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
  };

  // A u32 selector for the loopback packets that have not yet been through the relay, which marks their
  // otherwise empty Ethernet source address.
  static constexpr std::string_view kNotRelayed = "match u32 0 0xffffffff at -8";

  // `device` is the end of the veth pair where diverted packets arrive.
  static Result<std::unique_ptr<Relay>> start(const std::string& device);
  ~Relay();

  void set_delays(std::vector<Delay> delays);

 private:
  Relay() = default;
  void run(const std::stop_token& stop);
  void collect();
  void hold(std::string_view packet);
  void release_due();

  Descriptor input_;
  Descriptor output_;
  char* ring_ = nullptr;

  std::mutex mutex_;
  std::vector<Delay> delays_;

  // Only the thread uses these.
  size_t next_frame_ = 0;
  std::multimap<Time, std::string> held_;
  size_t held_bytes_ = 0;
  std::map<std::pair<in_addr_t, in_addr_t>, Time> last_release_;
  std::mt19937_64 random_{std::random_device()()};
  std::jthread thread_;
};

}  // namespace keel::cluster

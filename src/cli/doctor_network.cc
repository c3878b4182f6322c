// keel doctor: whether packets for VMs' addresses would reach this host's edge.
#include <arpa/inet.h>
#include <net/if.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <sstream>

#include "cli/doctor_finding.h"
#include "protocol/network/ipv4.h"

namespace keel::cli {
namespace {

bool is_routed_to(const std::string& device, network::Prefix prefix) {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::istringstream fields(line);
    std::string name, unused;
    uint32_t destination = 0, mask = 0;
    fields >> name >> std::hex >> destination >> unused >> unused >> unused >> unused >> unused >> mask;
    if (fields && name == device && network::Prefix{ntohl(destination), std::popcount(mask)}.contains(prefix))
      return true;
  }
  return false;
}

bool forwards_packets() {
  int forwards = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_forward") >> forwards;
  return forwards != 0;
}

}  // namespace

// It does not open the device, which a running keeld has to itself.
Finding check_tun_device(const std::string& device, const std::string& prefix) {
  if (device.empty()) {
    return {Verdict::failed,
            fmt::format("VMs have addresses in {}, and could dial nothing from this host", prefix),
            "Set network.tun_device, as connections.md shows"};
  }
  const Result<network::Prefix> routed = network::parse_prefix(prefix);
  std::string instance = routed ? prefix : "PREFIX";
  std::ranges::replace(instance, '/', '-');
  const std::string fix = "systemctl enable keel-tun@" + instance + ", and restart that";
  if (::if_nametoindex(device.c_str()) == 0) return {Verdict::failed, device + " does not exist", fix};
  if (!forwards_packets()) return {Verdict::failed, "Linux forwards no packets", fix};
  if (!routed)
    return {Verdict::warning, "the cluster has no prefix that is known here", "Run `keel network set`"};
  if (!is_routed_to(device, *routed))
    return {Verdict::failed, fmt::format("{} is not routed to {}", prefix, device), fix};
  return {Verdict::ok, fmt::format("{} is routed to {}", prefix, device)};
}

}  // namespace keel::cli

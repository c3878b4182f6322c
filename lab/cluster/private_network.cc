#include "cluster/private_network.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <memory>

#include "setup/files.h"

namespace keel::cluster {

Result<> enter_private_network() {
  std::string users = fmt::format("0 {} 1", geteuid());
  std::string groups = fmt::format("0 {} 1", getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return os_error("create a user and network namespace");
  KEEL_TRY(write_text("/proc/self/setgroups", "deny"));
  KEEL_TRY(write_text("/proc/self/uid_map", users));
  KEEL_TRY(write_text("/proc/self/gid_map", groups));

  Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::strcpy(request.ifr_name, "lo");
  request.ifr_flags = IFF_UP;
  if (ioctl(*control, SIOCSIFFLAGS, &request) != 0) return os_error("bring the loopback device up");
  return {};
}

bool in_private_network() {
  uint64_t inside = 0;
  uint64_t outside = 0;
  uint64_t users = 0;
  std::ifstream("/proc/self/uid_map") >> inside >> outside >> users;
  if (inside != 0 || users != 1) return false;

  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return false;
  std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> devices(first, freeifaddrs);
  for (const ifaddrs* device = first; device != nullptr; device = device->ifa_next) {
    bool ours = (device->ifa_flags & IFF_LOOPBACK) != 0 ||
                std::string_view(device->ifa_name).starts_with(kDevicePrefix);
    if (!ours && (device->ifa_flags & IFF_UP) != 0) return false;
  }
  return true;
}

}  // namespace keel::cluster

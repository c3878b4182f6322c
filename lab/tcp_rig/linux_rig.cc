#include "tcp_rig/linux_rig.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>

namespace keel::tcp {
namespace {

constexpr const char* kTunPath = "/dev/net/tun";
bool has_own_network = false;

sockaddr address_of(Endpoint end) {
  return std::bit_cast<sockaddr>(sockaddr_in{AF_INET, htons(end.port), {htonl(end.address)}});
}

Descriptor new_socket() {
  KEEL_ASSERT(has_own_network);
  return Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Descriptor make_device(size_t mtu) {
  const Descriptor control = new_socket();
  Descriptor device(open(kTunPath, O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  KEEL_ASSERT(ioctl(*device, TUNSETIFF, &request) == 0);
  const auto set = [&](unsigned long what) { KEEL_ASSERT(ioctl(*control, what, &request) == 0); };
  request.ifr_addr = address_of({LinuxRig::kLinux, 0});
  set(SIOCSIFADDR);
  request.ifr_netmask = address_of({0xffffff00, 0});
  set(SIOCSIFNETMASK);
  request.ifr_mtu = static_cast<int>(mtu);
  set(SIOCSIFMTU);
  request.ifr_flags = IFF_UP;
  set(SIOCSIFFLAGS);
  return device;
}

}  // namespace

Result<> enter_own_network() {
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0)
    return fail(Errc::forbidden, "cannot make a user and network namespace: {}", std::strerror(errno));
  if (const Descriptor device(open(kTunPath, O_RDWR | O_CLOEXEC)); *device < 0)
    return fail(Errc::forbidden, "cannot open {}: {}", kTunPath, std::strerror(errno));
  has_own_network = true;
  return {};
}

LinuxRig::LinuxRig(const Link& link)
    : stack({.secret = {link.seed, static_cast<uint64_t>(now().time_since_epoch().count())}, .mtu = link.mtu},
            &users),
      link_(link),
      chance_(link.seed),
      from_linux_(link.troubles, chance_),
      to_linux_(link.troubles, chance_),
      device_(make_device(link.mtu)) {}

Time LinuxRig::now() { return std::chrono::steady_clock::now(); }

void LinuxRig::send(std::string packet, Path& forth, Path& back) {
  if (auto error = too_large(packet, link_.path_mtu)) return back.send(*std::move(error), now());
  forth.send(std::move(packet), now());
}

bool LinuxRig::move_packets() {
  bool moved = false;
  static std::array<char, kLargestPacket> buffer;
  for (ssize_t size = 0; (size = read(*device_, buffer.data(), buffer.size())) > 0; moved = true) {
    std::string packet(buffer.data(), size);
    const Parsed parsed = parse(packet, Verify::headers);
    if (const auto* segment = std::get_if<Segment>(&parsed);
        segment && segment->destination.address == kMirror) {
      std::swap_ranges(&packet[12], &packet[16], &packet[16]);  // The addresses. That changes no checksum.
      to_linux_.send(std::move(packet), now());
    } else {
      send(std::move(packet), from_linux_, to_linux_);
    }
  }
  const Time time = now();
  while (const auto packet = stack.next_packet(time)) send(packet->bytes(), to_linux_, from_linux_);
  for (; from_linux_.next_arrival() <= now(); moved = true) stack.receive(from_linux_.take(), now());
  for (; to_linux_.next_arrival() <= now(); moved = true) {
    const std::string packet = to_linux_.take();
    KEEL_ASSERT(write(*device_, packet.data(), packet.size()) > 0 || link_.troubles.damage > 0);
  }
  return moved;
}

bool LinuxRig::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Time end = now() + limit; !done();) {
    if (now() >= end) return false;
    if (move_packets()) continue;
    const Time next =
        std::min({now() + 10ms, stack.deadline(), from_linux_.next_arrival(), to_linux_.next_arrival()});
    const timespec wait{.tv_nsec = std::max(next - now(), 0ns).count()};
    pollfd readable{.fd = *device_, .events = POLLIN};
    ppoll(&readable, 1, &wait, nullptr);
  }
  return true;
}

void LinuxRig::run_for(Duration time) {
  run_until([] { return false; }, time);
}

Descriptor LinuxRig::listen(uint16_t port) {
  Descriptor listener = new_socket();
  const sockaddr address = address_of({kLinux, port});
  KEEL_ASSERT(bind(*listener, &address, sizeof address) == 0 && ::listen(*listener, SOMAXCONN) == 0);
  return listener;
}

Descriptor LinuxRig::dial(Endpoint remote) {
  Descriptor socket = new_socket();
  const sockaddr address = address_of(remote);
  KEEL_ASSERT(connect(*socket, &address, sizeof address) == -1 && errno == EINPROGRESS);
  return socket;
}

Descriptor LinuxRig::accept(const Descriptor& listener) {
  int socket = -1;
  KEEL_ASSERT(run_until([&] { return (socket = accept4(*listener, nullptr, nullptr, SOCK_NONBLOCK)) >= 0; }));
  return Descriptor(socket);
}

void LinuxEnd::step() {
  const auto note = [this](ssize_t result) {
    if (result < 0 && errno != EAGAIN && error == 0) error = errno;
    return result;
  };
  if (!unsent.empty())
    unsent.remove_prefix(
        std::max<ssize_t>(note(::send(*socket, unsent.data(), unsent.size(), MSG_NOSIGNAL)), 0));
  static std::array<char, 256 * KiB> buffer;
  while (reads && !got_end && error == 0) {
    const ssize_t size = note(read(*socket, buffer.data(), buffer.size()));
    if (size < 0) break;
    received.append(buffer.data(), size);
    got_end = size == 0;
  }
  if (unsent.empty() && shuts_down && !std::exchange(has_shut_down, true)) note(shutdown(*socket, SHUT_WR));
}

void feed(Connection& connection, std::string_view& unsent) {
  unsent.remove_prefix(connection.write(unsent));
  if (unsent.empty() && connection.can_write()) connection.shut_down();
}

}  // namespace keel::tcp

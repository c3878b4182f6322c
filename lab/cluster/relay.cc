#include "cluster/relay.h"

#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <atomic>

namespace keel::cluster {
namespace {

// A ring, because without privilege a socket's buffer may hold only three of loopback's 64 KiB packets.
constexpr unsigned kFrameBytes = 128 << 10;
constexpr unsigned kFrames = 512;
constexpr size_t kMaxHeldBytes = 512 << 20;  // Beyond this, packets are lost.
constexpr Duration kStopCheck = 100ms;

// Each packet comes behind a virtio_net_hdr, which carries its unfinished checksum and segmentation.
constexpr size_t kOffloadHeaderBytes = 10;
constexpr size_t kSourceMark = kOffloadHeaderBytes + offsetof(ether_header, ether_shost) + 1;
constexpr size_t kIpHeader = kOffloadHeaderBytes + sizeof(ether_header);

template <class Value>
bool set_option(const Descriptor& socket, int option, const Value& value) {
  return setsockopt(*socket, SOL_PACKET, option, &value, sizeof value) == 0;
}

bool attach(const Descriptor& socket, const std::string& device, uint16_t protocol) {
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = htons(protocol),
                      .sll_ifindex = static_cast<int>(if_nametoindex(device.c_str()))};
  return bind(*socket, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
}

bool contains(const Subnet& subnet, in_addr_t address) {
  return (ntohl(address) & subnet.netmask().to_uint()) == subnet.network().to_uint();
}

}  // namespace

Result<std::unique_ptr<Relay>> Relay::start(const std::string& device) {
  std::unique_ptr<Relay> relay(new Relay);
  const Descriptor& input = relay->input_ = Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const Descriptor& output = relay->output_ = Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  tpacket_req ring{kFrameBytes, kFrames, kFrameBytes, kFrames};
  bool ready = input && set_option(input, PACKET_VNET_HDR, 1) &&
               set_option(input, PACKET_VERSION, int{TPACKET_V2}) &&
               set_option(input, PACKET_RX_RING, ring) && attach(input, device, ETH_P_IP) &&
               // A packet has been through the rate limits once already.
               output && set_option(output, PACKET_VNET_HDR, 1) &&
               set_option(output, PACKET_QDISC_BYPASS, 1) && attach(output, "lo", 0);
  if (!ready) return os_error("open the relay's packet sockets");
  void* mapped = mmap(nullptr, kFrameBytes * kFrames, PROT_READ | PROT_WRITE, MAP_SHARED, *input, 0);
  if (mapped == MAP_FAILED) return os_error("map the relay's ring");
  relay->ring_ = static_cast<char*>(mapped);
  relay->thread_ = std::jthread(std::bind_front(&Relay::run, relay.get()));
  return relay;
}

Relay::~Relay() {
  thread_ = {};
  if (ring_ != nullptr) munmap(ring_, kFrameBytes * kFrames);
}

void Relay::set_delays(std::vector<Delay> delays) {
  std::lock_guard lock(mutex_);
  delays_ = std::move(delays);
}

void Relay::run(const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 1);
  while (!stop.stop_requested()) {
    Duration wait = held_.empty() ? kStopCheck : held_.begin()->first - Time::clock::now();
    timespec timeout{.tv_nsec = std::clamp(wait, 0ns, kStopCheck).count()};
    pollfd input{.fd = *input_, .events = POLLIN};
    ppoll(&input, 1, &timeout, nullptr);
    collect();
    release_due();
  }
}

void Relay::collect() {
  for (unsigned taken = 0; taken < kFrames; ++taken, next_frame_ = (next_frame_ + 1) % kFrames) {
    char* start = ring_ + next_frame_ * kFrameBytes;
    auto* frame = reinterpret_cast<tpacket2_hdr*>(start);
    std::atomic_ref status(frame->tp_status);
    if ((status.load() & TP_STATUS_USER) == 0) return;
    hold({start + frame->tp_mac - kOffloadHeaderBytes, kOffloadHeaderBytes + frame->tp_snaplen});
    status.store(TP_STATUS_KERNEL);
  }
}

void Relay::hold(std::string_view packet) {
  if (packet.size() < kIpHeader + sizeof(iphdr) || held_bytes_ + packet.size() > kMaxHeldBytes) return;
  iphdr header{};
  std::memcpy(&header, packet.data() + kIpHeader, sizeof header);

  Time due = Time::clock::now();
  std::lock_guard lock(mutex_);
  for (const Delay& delay : delays_) {
    if (!contains(delay.subnet, header.saddr) && !contains(delay.subnet, header.daddr)) continue;
    due += delay.fixed + Duration(std::uniform_int_distribution<int64_t>(0, delay.jitter.count())(random_));
  }
  Time& last = last_release_[{header.saddr, header.daddr}];
  last = std::max(last, due);
  held_.emplace(last, packet)->second[kSourceMark] = 1;
  held_bytes_ += packet.size();
}

void Relay::release_due() {
  for (Time now = Time::clock::now(); !held_.empty() && held_.begin()->first <= now;
       held_.erase(held_.begin())) {
    const std::string& packet = held_.begin()->second;
    held_bytes_ -= packet.size();
    send(*output_, packet.data(), packet.size(), 0);
  }
}

}  // namespace keel::cluster

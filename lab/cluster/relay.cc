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
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <unordered_map>

namespace keel::cluster {
namespace {

// Putting a packet back runs its receiver's side of TCP too, so one thread cannot carry a whole cluster. The
// kernel deals connections out to the lanes, which keeps each in order.
constexpr size_t kMostLanes = 8;
// A ring, because without privilege a socket's buffer may hold only three of loopback's 64 KiB packets.
constexpr unsigned kFrameBytes = 128 << 10;
constexpr unsigned kFrames = 384;
constexpr size_t kMaxHeldBytes = 256 << 20;  // In a lane. Beyond this, packets are lost.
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

struct Delays {
  std::unordered_map<in_addr_t, Relay::Delay> by_address;
  Duration between_sites{};

  Duration draw(const iphdr& header, std::mt19937_64& random) const {
    Duration total{};
    std::array<std::string_view, 2> sites;
    for (size_t end = 0; const in_addr_t address : {header.saddr, header.daddr}) {
      const auto found = by_address.find(address);
      if (found == by_address.end() || (end > 0 && header.saddr == header.daddr)) continue;
      const Relay::Delay& delay = found->second;
      total +=
          delay.fixed + Duration(std::uniform_int_distribution<int64_t>(0, delay.jitter.count())(random));
      sites.at(end++) = delay.site;
    }
    const bool crosses = !sites[0].empty() && !sites[1].empty() && sites[0] != sites[1];
    return crosses ? total + between_sites : total;
  }
};

// The kernel stamps a frame by the wall clock.
Time arrival_of(const tpacket2_hdr& frame) {
  const Duration stamped = std::chrono::seconds(frame.tp_sec) + Duration(frame.tp_nsec);
  const Duration waited = std::chrono::system_clock::now().time_since_epoch() - stamped;
  return Time::clock::now() - std::max(waited, Duration{});
}

}  // namespace

class Relay::Lane {
 public:
  Lane() = default;
  Lane(const Lane&) = delete;
  ~Lane() {
    thread_ = {};
    if (ring_ != nullptr) munmap(ring_, kFrameBytes * kFrames);
  }

  Result<> start(const std::string& device);
  void set_delays(std::shared_ptr<const Delays> delays) {
    const std::lock_guard lock(mutex_);
    // Otherwise a link would keep its old length for as long as this lane held one of its packets.
    if (delays->between_sites != delays_->between_sites) last_release_.clear();
    delays_ = std::move(delays);
  }
  void add_to(Counts& counts);

 private:
  void run(const std::stop_token& stop);
  void collect();
  void hold(std::string_view packet, Time arrived);
  void release_due();

  Descriptor input_{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
  Descriptor output_{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
  char* ring_ = nullptr;
  std::atomic<uint64_t> released_ = 0;
  std::atomic<uint64_t> late_ = 0;
  std::atomic<uint64_t> lost_ = 0;

  std::mutex mutex_;
  std::shared_ptr<const Delays> delays_ = std::make_shared<Delays>();
  std::map<std::pair<in_addr_t, in_addr_t>, Time> last_release_;

  // Only the thread uses these.
  size_t next_frame_ = 0;
  std::multimap<Time, std::string> held_;
  size_t held_bytes_ = 0;
  std::mt19937_64 random_{std::random_device()()};
  std::jthread thread_;
};

Result<> Relay::Lane::start(const std::string& device) {
  const tpacket_req ring{kFrameBytes, kFrames, kFrameBytes, kFrames};
  const uint32_t fanout = PACKET_FANOUT_HASH << 16 | (if_nametoindex(device.c_str()) & 0xffff);
  const bool ready = input_ && set_option(input_, PACKET_VNET_HDR, 1) &&
                     set_option(input_, PACKET_VERSION, int{TPACKET_V2}) &&
                     set_option(input_, PACKET_RX_RING, ring) && attach(input_, device, ETH_P_IP) &&
                     set_option(input_, PACKET_FANOUT, fanout) &&
                     // A packet has been through the rate limits once already.
                     output_ && set_option(output_, PACKET_VNET_HDR, 1) &&
                     set_option(output_, PACKET_QDISC_BYPASS, 1) && attach(output_, "lo", 0);
  if (!ready) return os_error("open the relay's packet sockets");
  void* mapped = mmap(nullptr, kFrameBytes * kFrames, PROT_READ | PROT_WRITE, MAP_SHARED, *input_, 0);
  if (mapped == MAP_FAILED) return os_error("map the relay's ring");
  ring_ = static_cast<char*>(mapped);
  thread_ = std::jthread(std::bind_front(&Lane::run, this));
  return {};
}

void Relay::Lane::add_to(Counts& counts) {
  tpacket_stats since_last{};
  socklen_t size = sizeof since_last;
  getsockopt(*input_, SOL_PACKET, PACKET_STATISTICS, &since_last, &size);
  counts.lost += lost_ += since_last.tp_drops;
  counts.released += released_;
  counts.late += late_;
}

void Relay::Lane::run(const std::stop_token& stop) {
  prctl(PR_SET_NAME, "relay");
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

void Relay::Lane::collect() {
  for (unsigned taken = 0; taken < kFrames; ++taken, next_frame_ = (next_frame_ + 1) % kFrames) {
    char* start = ring_ + next_frame_ * kFrameBytes;
    auto* frame = reinterpret_cast<tpacket2_hdr*>(start);
    std::atomic_ref status(frame->tp_status);
    if ((status.load() & TP_STATUS_USER) == 0) return;
    hold({start + frame->tp_mac - kOffloadHeaderBytes, kOffloadHeaderBytes + frame->tp_snaplen},
         arrival_of(*frame));
    status.store(TP_STATUS_KERNEL);
  }
}

void Relay::Lane::hold(std::string_view packet, Time arrived) {
  if (packet.size() < kIpHeader + sizeof(iphdr)) return;
  if (held_bytes_ + packet.size() > kMaxHeldBytes) return void(++lost_);
  iphdr header{};
  std::memcpy(&header, packet.data() + kIpHeader, sizeof header);

  const std::lock_guard lock(mutex_);
  Time& last = last_release_[{header.saddr, header.daddr}];
  last = std::max(last, arrived + delays_->draw(header, random_));
  held_.emplace(last, packet)->second[kSourceMark] = 1;
  held_bytes_ += packet.size();
}

void Relay::Lane::release_due() {
  for (Time now = Time::clock::now(); !held_.empty() && held_.begin()->first <= now;
       held_.erase(held_.begin())) {
    const auto& [due, packet] = *held_.begin();
    held_bytes_ -= packet.size();
    if (Time::clock::now() - due > kLate) ++late_;
    ++(send(*output_, packet.data(), packet.size(), 0) < 0 ? lost_ : released_);
  }
}

Relay::Relay() = default;
Relay::~Relay() = default;

Result<std::unique_ptr<Relay>> Relay::start(const std::string& device) {
  std::unique_ptr<Relay> relay(new Relay);
  const size_t lanes = std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMostLanes);
  while (relay->lanes_.size() < lanes)
    KEEL_TRY(relay->lanes_.emplace_back(std::make_unique<Lane>())->start(device));
  return relay;
}

void Relay::set_delays(const std::vector<Delay>& delays, Duration between_sites) {
  const auto all = std::make_shared<Delays>(Delays{.between_sites = between_sites});
  for (const Delay& delay : delays) {
    const uint32_t first = delay.subnet.network().to_uint();
    for (uint32_t offset = 0; offset <= ~delay.subnet.netmask().to_uint(); ++offset)
      all->by_address.emplace(htonl(first + offset), delay);
  }
  for (const auto& lane : lanes_) lane->set_delays(all);
}

Relay::Counts Relay::counts() const {
  Counts counts;
  for (const auto& lane : lanes_) lane->add_to(counts);
  return counts;
}

}  // namespace keel::cluster

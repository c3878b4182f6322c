#include "host/beat_network.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/udp.hpp>

#include "base/codec.h"
#include "host/last_words.h"
#include "host/signed_beat.h"
#include "net/io_thread.h"
#include "net/timer.h"
#include "os/descriptor.h"

namespace keel::host {
namespace {

using boost::asio::ip::udp;

constexpr size_t kSecretBytes = 32;
constexpr size_t kMostBytes = 512;
constexpr int kMostReads =
    2000;  // In one tick, so that a flood cannot keep this host's own beats from leaving.
constexpr Duration kResolveAgain = 1min;

std::string bytes_of(const udp::endpoint& endpoint) {
  return {reinterpret_cast<const char*>(endpoint.data()), endpoint.size()};
}

// It does not wake for each datagram. On an idle host that would cost more than all its other work.
class UdpBeats final : public BeatNetwork {
 public:
  UdpBeats(Network& beneath, Pulse& pulse, BeatOptions options)
      : beneath_(beneath), pulse_(pulse), options_(std::move(options)) {
    KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(secret_.data()), kSecretBytes) == 1);
    if (const char* descriptor = secure_getenv(kSupervisorVariable))
      supervisor_ = static_cast<int>(std::strtol(descriptor, nullptr, 10));
    listen();
    run_soon(thread_.executor(), [this] { tick(); });
  }

  ~UdpBeats() override { thread_.stop(); }

  void send(const HostId& to, Message message) override {
    std::visit(
        [&](auto& chosen) {
          if constexpr (requires { chosen.beat_key; }) chosen.beat_key = key_for(to);
        },
        message);
    beneath_.send(to, std::move(message));
  }

  std::vector<HostId> hosts() const override { return beneath_.hosts(); }

  void notice(const HostId& from, const std::string& at, const Message& message) override {
    std::visit(
        [&](const auto& chosen) {
          if constexpr (requires { chosen.beat_key; }) learn(from, at, chosen.beat_key);
        },
        message);
  }

 private:
  // As the core thread knows it.
  struct Introduced {
    std::string own_key;
    std::string key;
    std::string address;
    Time at;
  };
  // As the pulse's thread does.
  struct Peer {
    std::string own_key;
    std::string key;
    udp::endpoint endpoint;
  };

  void listen() {
    try {
      const Address& address = options_.listen;
      local_ = *resolver_.resolve(address.host, std::to_string(address.port)).begin();
      // Asio would wake for each datagram on a socket of its own.
      socket_ = Descriptor(udp::socket(thread_.executor(), local_).release());
    } catch (const boost::system::system_error& error) {
      spdlog::warn("a failover will take a second, as UDP is not available at {}: {}", options_.listen,
                   error.code().message());
    }
  }

  const std::string& key_for(const HostId& host) {
    std::string& key = introduced_[host].own_key;
    return key.empty() ? key = beat_key(secret_, host) : key;
  }

  void learn(const HostId& host, const std::string& at, const std::string& key) {
    Introduced& known = introduced_[host];
    const Time now = steady_now();
    if (host == options_.self || (known.key == key && known.address == at && now - known.at < kResolveAgain))
      return;
    known = {key_for(host), key, at, now};
    const Result<Address> address = parse_address(at);
    if (!address) return;
    run_soon(thread_.executor(), [this, host, address = *address, peer = Peer{known.own_key, key}] {
      resolver_.async_resolve(local_.protocol(), address.host, std::to_string(address.port),
                              [this, host, peer](auto error, const auto& found) {
                                if (error) return;
                                (peers_[host] = peer).endpoint = *found.begin();
                                told_.clear();
                              });
    });
  }

  void tick() {
    receive();
    const Time now = steady_now();
    const Pulse::Ticked ticked = pulse_.tick(now);
    for (const auto& [host, beat] : ticked.beats) {
      if (const auto peer = peers_.find(host); peer != peers_.end()) {
        const std::string datagram = sign_beat(options_.self, beat, peer->second.own_key);
        const udp::endpoint& to = peer->second.endpoint;
        ::sendto(*socket_, datagram.data(), datagram.size(), MSG_DONTWAIT, to.data(), to.size());
      }
    }
    if (ticked.news) options_.on_news();
    if (supervisor_) leave_last_words();
    ticker_.at(now + timing::kBeat, [this] { tick(); });
  }

  void receive() {
    std::array<char, kMostBytes> buffer{};
    for (int count = 0; count < kMostReads; ++count) {
      const ssize_t size = ::recv(*socket_, buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size < 0) return;
      const std::string_view datagram(buffer.data(), size);
      const auto peer = peers_.find(sender_of(datagram));
      if (peer == peers_.end()) continue;
      if (const auto beat = verify_beat(datagram, peer->second.key))
        pulse_.receive(peer->first, *beat, steady_now());
    }
  }

  void leave_last_words() {
    Pulse::Beats beats = pulse_.last_beats();
    if (beats == told_) return;
    LastWords words{bytes_of({local_.address(), 0})};
    for (const auto& [host, beat] : beats) {
      if (const auto peer = peers_.find(host); peer != peers_.end()) {
        words.datagrams.push_back(
            {bytes_of(peer->second.endpoint), sign_beat(options_.self, beat, peer->second.own_key)});
      }
    }
    const std::string bytes = encode(words);
    if (::send(*supervisor_, bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) told_ = std::move(beats);
  }

  Network& beneath_;
  Pulse& pulse_;
  const BeatOptions options_;
  std::string secret_ = std::string(kSecretBytes, '\0');
  std::map<HostId, Introduced> introduced_;

  IoThread thread_{"keel-pulse"};
  udp::resolver resolver_{thread_.executor()};
  udp::endpoint local_;
  Descriptor socket_;
  Timer ticker_{thread_.executor()};
  std::map<HostId, Peer> peers_;
  std::optional<int> supervisor_;
  Pulse::Beats told_;  // To the supervisor.
};

}  // namespace

std::unique_ptr<BeatNetwork> BeatNetwork::start(Network& beneath, Pulse& pulse, BeatOptions options) {
  return std::make_unique<UdpBeats>(beneath, pulse, std::move(options));
}

}  // namespace keel::host

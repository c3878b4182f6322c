#include "net/peer_network.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <mutex>

#include "net/peer_link.h"
#include "net/receiver.h"

namespace keel {
namespace {

class TlsPeerNetwork final : public PeerNetwork {
 public:
  TlsPeerNetwork(const Executor& core, const Executor& wire, const Tls& tls, HostId self, PeerOptions options)
      : wire_(wire),
        self_(std::move(self)),
        options_(std::move(options)),
        addresses_(options_.peers),
        station_(core, wire, options_.on_message, options_.exit),
        greeter_(wire, tls, std::bind_front(&TlsPeerNetwork::greeted, this)),
        ticker_(wire) {}

  ~TlsPeerNetwork() override { station_.stop(); }

  Result<> listen() {
    return greeter_.listen(options_.listen).map([this](const Address& bound) {
      options_.listen = bound;
      options_.peers[self_] = bound;
      tick();
    });
  }

  void send(const HostId& to, Message message) override {
    if (to == self_) return station_.deliver(self_, std::move(message), 0);
    on_wire([this, to, message = std::move(message)] {
      const auto peer = addresses_.find(to);
      if (peer == addresses_.end()) return void(++station_.dropped_messages);
      const Flow flow = flow_of(message);
      links_.try_emplace({to, flow.lane}, station_, greeter_, to, peer->second, flow.lane)
          .first->second.send(flow, encode_message(message));
    });
  }

  std::vector<HostId> hosts() const override {
    std::vector<HostId> hosts;
    hosts.reserve(options_.peers.size());
    for (const auto& [host, address] : options_.peers) hosts.push_back(host);
    return hosts;
  }

  Address address() const override { return options_.listen; }

  void set_peer(const HostId& host, const Address& address) override {
    if (options_.peers[host] != address) remove_peer(host);
    options_.peers[host] = address;
    on_wire([this, host, address] { addresses_[host] = address; });
  }

  void remove_peer(const HostId& host) override {
    options_.peers.erase(host);
    on_wire([this, host] {
      addresses_.erase(host);
      for (const Lane lane : {Lane::control, Lane::data, Lane::packets}) links_.erase({host, lane});
    });
  }

  std::set<HostId> dialled_since(Time since) const override {
    std::set<HostId> hosts;
    const std::lock_guard lock(mutex_);
    for (const auto& [host, time] : dials_) {
      if (time >= since) hosts.insert(host);
    }
    return hosts;
  }

  PeerCounters counters() const override {
    return {station_.sent_bytes, station_.received_bytes, station_.dropped_messages, connections_,
            queued_bytes_};
  }

 private:
  using Key = std::pair<HostId, Lane>;

  template <class Task>
  void on_wire(Task task) {
    boost::asio::post(wire_, lifetime_.guard(std::move(task)));
  }

  // A peer makes a new connection only when it has given up its last.
  void greeted(const HostId& from, Lane lane, std::unique_ptr<TlsStream> stream) {
    const Key key{from, lane};
    station_.retire(std::move(receivers_[key]));
    receivers_[key] =
        std::make_unique<Receiver>(station_, std::move(stream), lane, from, [this, key](const Error& error) {
          if (error.code == Errc::invalid || error.code == Errc::too_large) {
            spdlog::warn("dropped a connection from {}: {}", key.first, error.message);
          }
          station_.retire(std::move(receivers_.extract(key).mapped()));
        });
  }

  void tick() {
    const Time now = steady_now();
    std::erase_if(links_, [now](const auto& entry) { return entry.second.long_idle(now); });
    size_t connections = receivers_.size();
    size_t queued = 0;
    std::vector<std::pair<HostId, Time>> dials;
    for (auto& [key, link] : links_) {
      link.tick(now);
      dials.emplace_back(key.first, link.dialled_at());
      connections += link.connected() ? 1 : 0;
      queued += link.queued_bytes();
    }
    connections_ = connections;
    queued_bytes_ = queued;
    ticker_.after(PeerLink::kTick, [this] { tick(); });
    const std::lock_guard lock(mutex_);
    dials_.swap(dials);
  }

  const Executor wire_;
  const HostId self_;
  PeerOptions options_;  // On the core.

  // On the wire's thread.
  std::map<HostId, Address> addresses_;
  PumpStation station_;
  Greeter greeter_;
  std::map<Key, PeerLink> links_;
  std::map<Key, std::unique_ptr<Receiver>> receivers_;
  Timer ticker_;

  // As of its last tick.
  std::atomic<uint64_t> connections_ = 0;
  std::atomic<uint64_t> queued_bytes_ = 0;
  mutable std::mutex mutex_;
  std::vector<std::pair<HostId, Time>> dials_;

  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<PeerNetwork>> PeerNetwork::start(const Executor& core, const Executor& wire,
                                                        const Tls& tls, PeerOptions options) {
  const auto self = tls.identity();
  if (!self) return pass_on(self);
  if (self->role != Role::host) {
    return fail(Errc::forbidden, "the certificate's role is {}, not host", to_string(self->role));
  }
  auto network = std::make_unique<TlsPeerNetwork>(core, wire, tls, HostId{self->name}, std::move(options));
  if (const auto listening = network->listen(); !listening) return pass_on(listening);
  return network;
}

}  // namespace keel

#include "tunnel/relay.h"

#include <openssl/rand.h>

#include <algorithm>

#include "protocol/network/batch.h"
#include "tcp/stack.h"
#include "tunnel/splice.h"

namespace keel::tunnel {
namespace {

// No wire is in the way, so packets may be as large as the guest's own MSS allows.
constexpr size_t kMtu = tcp::kLargestPacket;
constexpr size_t kFrameTarget = 128 * KiB;
static_assert(kFrameTarget + network::kRecordHead + kMtu <= kLargestFrame);
// With this much waiting for the tunnel, the stack is asked for no more, and so loses nothing.
constexpr size_t kMostBacklog = 256 * KiB;
// The stack keeps only so many resets for segments of no connection, so it is asked for packets in between.
constexpr int kPacketsPerStep = 64;
constexpr size_t kMostDials = 1024;
constexpr Duration kDialPatience = 10s;
constexpr Duration kLastWords = 200ms;

tcp::Settings stack_settings() {
  tcp::Settings settings{.unrouted_from = 0, .most_handshakes = kMostDials, .acknowledges_when_read = true};
  KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&settings.secret), sizeof settings.secret) == 1);
  return settings;
}

network::TunnelUses uses_of(const Relay::Options& options) {
  network::TunnelUses uses;
  for (const Forward& each : options.forwards) uses.ports.push_back(each.port);
  for (const Reverse& each : options.reverses) uses.targets.push_back(each.target);
  return uses;
}

class StackRelay final : public Relay, tcp::Listener {
 public:
  StackRelay(const Executor& executor, Options options)
      : executor_(executor),
        options_(std::move(options)),
        stack_(stack_settings(), this),
        timer_(executor),
        last_timer_(executor),
        client_(executor, options_.tunnel, uses_of(options_),
                {.on_open = std::bind_front(&StackRelay::opened, this),
                 .on_lost =
                     [this](const Address& host, const Error& why) {
                       options_.on_notice(fmt::format("lost {}: {}", host, why.message));
                     },
                 .on_barred = std::bind_front(&StackRelay::barred, this),
                 .on_end = std::bind_front(&StackRelay::end, this),
                 .on_packets = std::bind_front(&StackRelay::receive, this),
                 .on_resume = std::bind_front(&StackRelay::resume, this),
                 .on_drained = std::bind_front(&StackRelay::step, this)}) {}

  void stop(std::function<void()> done) override {
    reset_all();
    last_timer_.after(kLastWords, std::move(done));
  }

 private:
  // The guest's SYN waits for the local dial. So a server that is down refuses the guest, whose program then
  // knows that nothing was sent.
  struct Opening {
    enum class Phase : uint8_t { dialling, refused, dialled, answered };

    explicit Opening(const Executor& executor) : deadline(executor) {}

    Phase phase = Phase::dialling;
    std::string syn;
    std::unique_ptr<Dial> dial;
    Timer deadline;
    std::unique_ptr<Socket> socket;
  };

  void opened(const Address& host, const Welcome& welcome) {
    if (is_over_) return resume();
    const std::optional<Welcome> before = std::exchange(welcome_, welcome);
    if (!before) return listen();
    options_.on_notice(fmt::format("connected to {}", host));
    if (welcome != *before) stack_.abort_all();
    resume();
  }

  void barred(const Error& why) {
    reset_connections();
    options_.on_notice(fmt::format("{}. Waiting for it to return", why.message));
  }

  void listen() {
    std::vector<Address> addresses;
    for (const Forward& forward : options_.forwards) {
      auto listener = keel::Listener::start(
          executor_, forward.listen,
          [this, port = forward.port](auto socket) { dial_guest(std::move(socket), port); });
      if (!listener) return end(listener.error());
      addresses.push_back(listeners_.emplace_back(std::move(*listener))->address());
    }
    options_.on_ready(addresses);
  }

  void dial_guest(std::unique_ptr<Socket> socket, uint16_t port) {
    if (client_.is_barred()) return reset_when_closed(*socket);
    Splice& splice = add_splice(std::move(socket));
    const auto connection =
        stack_.connect({{welcome_->source, 0}, {welcome_->guest, port}}, splice, steady_now());
    connection ? splice.join(**connection) : void(splices_.erase(&splice));
  }

  Splice& add_splice(std::unique_ptr<Socket> socket) {
    auto splice = std::make_unique<Splice>(std::move(socket), buffers_, [this](Splice& stirred) {
      stirred_.push_back(&stirred);
      step_soon();
    });
    Splice* key = splice.get();
    return *(splices_[key] = std::move(splice));
  }

  Answer consider(const tcp::Ends& ends) override {
    const auto reverse = std::ranges::find(options_.reverses, ends.local, [](const Reverse& each) {
      return tcp::Endpoint{each.target.address_in_tunnel(), each.target.port};
    });
    if (is_over_ || reverse == options_.reverses.end()) return Answer::refuse;
    if (const auto known = openings_.find(ends); known != openings_.end()) {
      if (known->second.phase == Opening::Phase::refused) return Answer::refuse;
      if (known->second.phase != Opening::Phase::dialling) return Answer::admit;
      known->second.syn = arriving_;
    } else if (openings_.size() < kMostDials) {
      Opening& opening = openings_.try_emplace(ends, executor_).first->second;
      opening.syn = arriving_;
      opening.dial =
          Dial::start(executor_, reverse->dial, "", std::bind_front(&StackRelay::dialled, this, ends));
      opening.deadline.after(kDialPatience, [this, ends, to = reverse->dial] {
        dialled(ends, fail(Errc::unavailable, "cannot connect to {}: it does not answer", to));
      });
    }
    return Answer::ignore;
  }

  // NOLINTNEXTLINE(performance-unnecessary-value-param): the original may go with its opening.
  void dialled(tcp::Ends ends, Result<std::unique_ptr<Socket>> socket) {
    Opening& opening = openings_.at(ends);
    opening.dial.reset();
    opening.deadline.cancel();
    opening.phase = socket ? Opening::Phase::dialled : Opening::Phase::refused;
    if (socket) reset_when_closed(*(opening.socket = std::move(*socket)));
    stack_.receive(opening.syn, steady_now());
    opening.phase = Opening::Phase::answered;
    step();
    if (socket) return;
    openings_.erase(ends);
    options_.on_notice(socket.error().message);
  }

  tcp::User* accept(tcp::Connection& connection) override {
    const auto opening = openings_.extract(connection.status().ends);
    if (!opening || !opening.mapped().socket) {
      connection.abort();
      return nullptr;
    }
    Splice& splice = add_splice(std::move(opening.mapped().socket));
    splice.join(connection);
    return &splice;
  }

  // Before the answer, this is about an earlier connection with the same ends.
  void gone(const tcp::Ends& ends) override {
    const auto opening = openings_.find(ends);
    if (opening != openings_.end() && opening->second.phase == Opening::Phase::answered)
      openings_.erase(opening);
  }

  void receive(const Bytes& packets) {
    const Time now = steady_now();
    int count = 0;
    for (std::string_view rest = packets.view(); const auto packet = network::take_record(rest);) {
      stack_.receive(arriving_ = *packet, now);
      if (++count % kPacketsPerStep == 0) send_packets();
    }
    arriving_ = {};
    step();
  }

  void resume() {
    stack_.resume(steady_now());
    step();
  }

  void step_soon() {
    if (std::exchange(is_step_due_, true)) return;
    run_soon(executor_, life_.guard([this] {
      is_step_due_ = false;
      step();
    }));
  }

  void step() {
    for (Splice* splice : std::exchange(stirred_, {})) {
      if (!splice->work()) splices_.erase(splice);
    }
    send_packets();
  }

  // The stack's timers stand still while the tunnel is down or full, so an outage uses up none of its tries.
  void send_packets() {
    const Time now = steady_now();
    for (bool has_more = true; has_more;) {
      if (!client_.is_open() || client_.backlog() >= kMostBacklog) return;
      batch_.clear();
      while (has_more && batch_.size() < kFrameTarget) {
        const std::optional<tcp::Packet> packet = stack_.next_packet(now);
        has_more = packet.has_value();
        if (packet) add_packet(*packet);
      }
      if (!batch_.empty()) client_.send(Bytes(std::string(batch_)));
    }
    // Setting a timer can cost a system call, and one that rings early does no harm.
    if (stack_.deadline() >= timer_set_for_) return;
    timer_.at(timer_set_for_ = stack_.deadline(), [this] {
      timer_set_for_ = Time::max();
      step();
    });
  }

  void add_packet(const tcp::Packet& packet) {
    std::array<char, network::kRecordHead> head;
    network::write_record_head(head.data(), packet.size());
    batch_.append(head.data(), head.size()).append(packet.headers());
    for (const std::string_view piece : packet.payload()) batch_ += piece;
  }

  void reset_connections() {
    openings_.clear();
    stirred_.clear();
    splices_.clear();
    stack_.abort_all();
  }

  void reset_all() {
    is_over_ = true;
    listeners_.clear();
    reset_connections();
    send_packets();
  }

  void end(const Error& error) {
    if (is_over_) return;
    reset_all();
    options_.on_end(error);
  }

  const Executor executor_;
  const Options options_;
  tcp::Stack stack_;
  Splice::Buffers buffers_;
  std::map<const Splice*, std::unique_ptr<Splice>> splices_;
  std::vector<Splice*> stirred_;
  std::map<tcp::Ends, Opening> openings_;
  std::vector<std::unique_ptr<keel::Listener>> listeners_;
  std::optional<Welcome> welcome_;
  std::string_view arriving_;  // The packet that the stack is being given.
  std::string batch_;
  bool is_step_due_ = false;
  bool is_over_ = false;
  Timer timer_;
  Time timer_set_for_ = Time::max();
  Timer last_timer_;
  Client client_;
  Lifetime life_;
};

}  // namespace

Result<std::unique_ptr<Relay>> Relay::start(const Executor& executor, Options options) {
  if (options.tunnel.hosts.empty()) return fail(Errc::invalid, "a tunnel needs a host to dial");
  std::set<network::Target> targets;
  for (const Reverse& each : options.reverses) {
    if (each.target.addresses.length < 32)
      return fail(Errc::invalid, "a tunnel leads to one address or name");
    if (!targets.insert(each.target).second)
      return fail(Errc::invalid, "{} is given twice", network::to_text(each.target));
  }
  return std::make_unique<StackRelay>(executor, std::move(options));
}

}  // namespace keel::tunnel

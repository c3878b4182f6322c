#include "tunnel/server.h"

#include "protocol/network/batch.h"
#include "tunnel/channel.h"

namespace keel::tunnel {
namespace {

// A host is in no hurry: the command is the one that dials again.
constexpr Duration kPatience = 10s;

// Takes as many whole records as fit in a frame.
Bytes take_frameful(Bytes& batch) {
  size_t size = batch.size();
  if (size > kLargestFrame) {
    std::string_view rest = batch.view().substr(0, kLargestFrame);
    while (network::take_record(rest)) continue;
    size = kLargestFrame - rest.size();
  }
  return std::exchange(batch, batch.slice(size)).slice(0, size);
}

}  // namespace

class Server::End final : network::TunnelMouth {
 public:
  End(Server& server, std::unique_ptr<TlsStream> stream, VmId vm, std::string holder)
      : server_(server),
        vm_(vm),
        id_{.holder = std::move(holder)},
        channel_(std::move(stream), kPatience,
                 {.on_frame = [this](const Frame& frame) { take(frame); },
                  .on_end =
                      [this](const Error&) {
                        has_hung_up_ = !channel_.has_fallen_silent();
                        leave();
                      }}),
        deadline_(server.executor_) {
    deadline_.after(kPatience, [this] { leave(); });
  }

  ~End() {
    if (phase_ == Phase::open) server_.edge_.close_tunnel(vm_, id_, has_hung_up_);
  }

 private:
  enum class Phase : uint8_t { greeting, open, parting };

  void take(const Frame& frame) {
    if (phase_ == Phase::greeting) return greet(frame);
    if (phase_ == Phase::open && frame.kind == Kind::packets) server_.edge_.from_tunnel(vm_, id_, frame.body);
  }

  void greet(const Frame& frame) {
    const Result<Hello> hello = frame.kind == Kind::hello
                                    ? read_hello(frame.body.view())
                                    : fail(Errc::invalid, "a tunnel begins with a hello");
    if (!hello) return close(hello.error());
    id_.session = hello->session;
    const auto guest =
        server_.edge_.open_tunnel({vm_, id_, hello->attempt, hello->uses}, *this, hello->is_old);
    if (!guest) return close(guest.error());
    phase_ = Phase::open;
    deadline_.cancel();
    channel_.send(to_frame(Welcome{vm_, *guest, id_.source()}));
  }

  void send(Bytes packets) override {
    const size_t most = std::min(kMostBacklog, kMostBacklogInAll / server_.size());
    while (!packets.empty() && channel_.backlog() < most)
      channel_.send({Kind::packets, take_frameful(packets)});
  }

  void resume() override { channel_.send({Kind::resume}); }

  // The command hangs up. If the host did, with bytes unread, a reset could overtake the farewell.
  void close(const Error& why) override {
    phase_ = Phase::parting;
    channel_.send(to_frame(why));
    deadline_.after(kPatience, [this] { leave(); });
  }

  void leave() { server_.ends_.extract(this); }

  Server& server_;
  const VmId vm_;
  network::TunnelId id_;
  Phase phase_ = Phase::greeting;
  bool has_hung_up_ = false;
  Channel channel_;
  Timer deadline_;
};

Server::Server(Executor executor, network::Edge& edge) : executor_(std::move(executor)), edge_(edge) {}

Server::~Server() = default;

void Server::take(std::unique_ptr<TlsStream> stream, VmId vm, std::string holder) {
  if (ends_.size() >= kMostTunnels) return;
  stream->socket().attach(executor_);
  stream->write(fmt::format("HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: {}\r\n\r\n",
                            kProtocol));
  // The answers to earlier requests have been read, so there is room for this one.
  if (stream->flush() != true) return;
  auto end = std::make_unique<End>(*this, std::move(stream), vm, std::move(holder));
  const End* key = end.get();
  ends_.emplace(key, std::move(end));
}

}  // namespace keel::tunnel

#include "net/greeter.h"

#include <spdlog/spdlog.h>

#include "net/descriptors.h"

namespace keel {
namespace {

constexpr size_t kMaxVisitors = 1024;
constexpr size_t kDescriptorsPerVisitor =
    16;  // Anybody can be one, so the rest of the process keeps the others.
constexpr Duration kComplaintInterval = 10s;

Result<HostId> host_of(const TlsStream& stream) {
  return stream.peer().and_then([](const Identity& peer) -> Result<HostId> {
    if (peer.role == Role::host) return HostId{peer.name};
    return fail(Errc::forbidden, "{} has the role {}, not host", peer.name, to_string(peer.role));
  });
}

}  // namespace

Greeter::Greeter(Executor executor, Tls tls, Greeted greeted)
    : executor_(std::move(executor)), tls_(std::move(tls)), greeted_(std::move(greeted)) {}

Result<Address> Greeter::listen(const Address& address) {
  return Listener::start(executor_, address, [this](auto socket) { admit(std::move(socket)); })
      .map([this](auto listener) { return (listener_ = std::move(listener))->address(); });
}

std::unique_ptr<TlsDial> Greeter::connect(const HostId& host, const Address& address, Lane lane,
                                          Callback<std::unique_ptr<TlsStream>> done) {
  const auto check = [=](std::unique_ptr<TlsStream> stream) -> Result<std::unique_ptr<TlsStream>> {
    const auto found = host_of(*stream);
    if (!found) return pass_on(found);
    if (*found != host) return fail(Errc::forbidden, "the host at {} is {}", address, *found);
    const Hello hello{.lane = static_cast<uint32_t>(lane)};
    stream->write({reinterpret_cast<const char*>(&hello), sizeof hello});
    return stream;
  };
  return std::make_unique<TlsDial>(
      executor_, tls_, address, listener_->address().host, TlsClient{},
      [check, done = std::move(done)](auto stream) { done(std::move(stream).and_then(check)); });
}

void Greeter::admit(std::unique_ptr<Socket> socket) {
  const size_t most = std::min(kMaxVisitors, descriptor_limit() / kDescriptorsPerVisitor);
  if (visitors_.size() >= most) visitors_.erase(visitors_.begin());
  const uint64_t id = ++last_id_;
  auto stream = std::make_unique<TlsStream>(tls_, std::move(socket));
  stream->expect_bulk();
  Visitor& visitor = visitors_.try_emplace(id, executor_, std::move(stream)).first->second;
  visitor.deadline.after(TlsDial::kDeadline, [this, id] { visitors_.erase(id); });
  visitor.stream->accept(
      false, [this, id](const Result<>& done) { done ? read_hello(id) : void(visitors_.erase(id)); });
}

void Greeter::read_hello(uint64_t id) {
  Visitor& visitor = visitors_.at(id);
  const auto host = host_of(*visitor.stream);
  if (!host) return turn_away(id, host.error().message);
  const Hello& hello = visitor.hello;
  while (visitor.filled < sizeof hello) {
    const auto got = visitor.stream->read(
        std::span(reinterpret_cast<char*>(&visitor.hello), sizeof hello).subspan(visitor.filled));
    if (!got) return void(visitors_.erase(id));
    if (*got == 0) return visitor.stream->socket().when_readable([this, id] { read_hello(id); });
    visitor.filled += *got;
  }
  if (hello.magic != Hello{}.magic || hello.lane > static_cast<uint32_t>(Lane::packets)) {
    return turn_away(id, fmt::format("{} does not speak the replica protocol", *host));
  }
  if (const Versions own = own_versions(); !own.overlap({hello.oldest, hello.newest})) {
    return turn_away(id, fmt::format("{} has wire version {}, which shares no level with this host's {}",
                                     *host, hello.newest, own.newest));
  }
  greeted_(*host, static_cast<Lane>(hello.lane), std::move(visitor.stream));
  visitors_.erase(id);
}

void Greeter::turn_away(uint64_t id, const std::string& reason) {
  visitors_.erase(id);
  if (steady_now() - complained_at_ < kComplaintInterval) return;
  complained_at_ = steady_now();
  spdlog::warn("refused a peer: {}", reason);
}

}  // namespace keel

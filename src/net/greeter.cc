#include "net/greeter.h"

namespace keel {
namespace {

constexpr size_t kMaxThreads = 4;
// A thread is given this many handshakes in a period before the next is given any.
constexpr size_t kShare = 16;
constexpr Duration kPeriod = 20ms;

}  // namespace

Result<Address> Greeter::listen(const Address& address) {
  return Listener::start(core_, address, [this](auto socket) { next_thread().accept(std::move(socket)); })
      .map([this](auto listener) { return (listener_ = std::move(listener))->address(); });
}

void Greeter::connect(const HostId& host, const Address& address, Lane lane,
                      Callback<std::unique_ptr<TlsStream>> done) {
  next_thread().connect(host, address, listener_->address().host, lane, std::move(done));
}

GreeterThread& Greeter::next_thread() {
  if (const Time now = steady_now(); now - rush_began_ > kPeriod) {
    rush_began_ = now;
    rush_ = 0;
  }
  const size_t index = rush_++ / kShare % kMaxThreads;
  return index < threads_.size() ? threads_[index] : threads_.emplace_back(core_, tls_, greeted_);
}

}  // namespace keel

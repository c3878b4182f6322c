#include "net/pump.h"

#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "net/timer.h"

namespace keel {
namespace {

// A burst goes to two peers, while two others may be sending theirs.
constexpr size_t kBulkThreads = 4;
// With this much waiting for the core thread, nothing more is read.
constexpr size_t kMostUndelivered = 32 * MiB;

}  // namespace

// Guests' packets are dropped where other messages are held back, so that they never hold up a heartbeat.
template <class Task>
void PumpStation::post_or_drop(const Executor& executor, std::atomic<size_t>& waiting, size_t size,
                               Task task) {
  if (waiting > kMostUndelivered) return void(++dropped_messages);
  size += sizeof(Message);
  waiting += size;
  boost::asio::post(executor, lifetime_.guard([&waiting, size, task = std::move(task)]() mutable {
    waiting -= size;
    task();
  }));
}

void PumpStation::deliver(const HostId& from, Message message, size_t size) {
  if (auto* outbound = exit_ ? std::get_if<network::Outbound>(&message) : nullptr) {
    const size_t bytes = outbound->packets.size();
    return post_or_drop(exit_->executor, undelivered_outbound_, bytes,
                        [this, taken = std::move(*outbound)]() mutable { exit_->take(std::move(taken)); });
  }
  if (auto* inbound = std::get_if<network::Inbound>(&message)) {
    const size_t bytes = inbound->packets.size();
    return post_or_drop(
        core_, undelivered_inbound_, bytes,
        [this, from, taken = std::move(*inbound)]() mutable { deliver_(from, std::move(taken)); });
  }
  size += sizeof message;
  undelivered_ += size;
  boost::asio::post(core_, lifetime_.guard([this, from, size, message = std::move(message)]() mutable {
    undelivered_ -= size;
    deliver_(from, std::move(message));
  }));
}

bool PumpStation::core_is_behind() const { return undelivered_ > kMostUndelivered; }

void PumpStation::retire(std::unique_ptr<Pump> pump) {
  if (!pump) return;
  const int descriptor = pump->stream_->socket().descriptor();
  const linger discard{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  if (pump->at_home()) return;
  ::shutdown(descriptor, SHUT_RDWR);  // Wakes it with an error, which sends it home.
  Pump* key = pump.get();
  retired_[key] = std::move(pump);
}

void PumpStation::stop() {
  for (BulkThread& bulk : threads_) bulk.thread.stop();
}

PumpStation::BulkThread& PumpStation::least_busy() {
  const auto best = std::ranges::min_element(threads_, {}, &BulkThread::pumps);
  const bool enough = best != threads_.end() && (best->pumps == 0 || threads_.size() == kBulkThreads);
  if (enough) return *best;
  try {
    return threads_.emplace_back();
  } catch (const boost::system::system_error&) {
    return *best;  // No descriptors are left for another.
  }
}

Pump::Pump(PumpStation& station, std::unique_ptr<TlsStream> stream, Lane lane, Ended ended)
    : station_(station), stream_(std::move(stream)), lane_(lane), ended_(std::move(ended)) {
  stream_->socket().attach(station_.home_);
  run_at_home([this] { came_home(); });
}

void Pump::run_at_home(std::function<void()> task) {
  run_soon(station_.home_, lifetime_.guard(std::move(task)));
}

void Pump::go_out() {
  stream_->socket().detach();
  away_ = &station_.least_busy();
  ++away_->pumps;
  run_soon(away_->thread.executor(), [this] {
    stream_->socket().attach(away_->thread.executor());
    run();
  });
}

void Pump::leave_bulk_thread(std::function<void()> next) {
  stream_->socket().detach();
  run_at_home([this, next = std::move(next)] {
    --std::exchange(away_, nullptr)->pumps;
    if (station_.retired_.extract(this)) return;
    stream_->socket().attach(station_.home_);
    next();
  });
}

void Pump::go_home() {
  leave_bulk_thread([this] { came_home(); });
}

void Pump::yield() {
  run_soon(at_home() ? station_.home_ : away_->thread.executor(), lifetime_.guard([this] { run(); }));
}

void Pump::await_core() {
  run_soon(station_.core_,
           [home = station_.home_, resume = lifetime_.guard([this] { run(); })] { run_soon(home, resume); });
}

void Pump::end(const Error& error) {
  if (at_home()) return Ended{ended_}(error);
  leave_bulk_thread([this, error] { end(error); });
}

}  // namespace keel

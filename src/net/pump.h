// A pump moves bytes one way over one peer connection. Its home is the thread that all pumps share, and it
// goes out to a bulk thread for as long as it has much to encrypt or decrypt.
#pragma once

#include <atomic>
#include <list>
#include <map>

#include "base/lifetime.h"
#include "net/io_thread.h"
#include "net/peer_network.h"
#include "net/timer.h"
#include "net/tls_stream.h"
#include "protocol/wire/wire.h"

namespace keel {

class Pump;

// What a host's pumps share. For the home thread, but for the counters.
class PumpStation {
 public:
  using Deliver = std::function<void(const HostId& from, Message)>;

  PumpStation(Executor core, Executor home, Deliver deliver, std::optional<PacketExit> exit)
      : core_(std::move(core)),
        home_(std::move(home)),
        deliver_(std::move(deliver)),
        exit_(std::move(exit)) {}

  // Both are for any thread. `size` is what the message took on the wire.
  void deliver(const HostId& from, Message message, size_t size);
  bool core_is_behind() const;

  // The only way to be rid of a pump before `stop`. Resets its connection.
  void retire(std::unique_ptr<Pump> pump);
  void stop();

  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> dropped_messages = 0;

 private:
  friend class Pump;
  struct BulkThread {
    IoThread thread{"keel-net-bulk"};
    size_t pumps = 0;
  };

  BulkThread& least_busy();
  template <class Task>
  void post_or_drop(const Executor& executor, std::atomic<size_t>& waiting, size_t size, Task task);

  const Executor core_;
  const Executor home_;
  const Deliver deliver_;
  const std::optional<PacketExit> exit_;
  std::atomic<size_t> undelivered_ = 0;
  std::atomic<size_t> undelivered_inbound_ = 0;
  std::atomic<size_t> undelivered_outbound_ = 0;
  std::list<BulkThread> threads_ = std::list<BulkThread>(1);  // The others start when first needed.
  std::map<Pump*, std::unique_ptr<Pump>> retired_;            // Still out on a bulk thread.
  Lifetime lifetime_;
};

class Pump {
 public:
  using Ended = std::function<void(const Error&)>;  // Runs on the home thread, and retires the pump.

  virtual ~Pump() = default;

 protected:
  // What is worth two hand-offs, and the most that a pump does before others on its thread get a turn.
  static constexpr size_t kHeavy = 128 * KiB;

  Pump(PumpStation& station, std::unique_ptr<TlsStream> stream, Lane lane, Ended ended);

  // Does some work and arranges to be called again, directly or through one of the calls below. After
  // those it must touch nothing, since another thread may be running it.
  virtual void run() = 0;
  virtual void came_home() { run(); }

  bool at_home() const { return !away_; }
  bool may_go_out() const { return at_home() && lane_ != Lane::control; }
  // Going out and home again costs four hand-offs, so it stays out between large messages that follow
  // closely.
  void note_heavy_work() { heavy_at_ = steady_now(); }
  bool should_go_home() const { return !at_home() && steady_now() - heavy_at_ > kStay; }
  void go_out();
  void go_home();
  void yield();
  void end(const Error& error);
  // For one at home: runs again once the core has done all that was posted to it so far.
  void await_core();

  PumpStation& station_;
  const std::unique_ptr<TlsStream> stream_;

 private:
  friend class PumpStation;
  static constexpr Duration kStay = 20ms;

  void run_at_home(std::function<void()> task);
  void leave_bulk_thread(std::function<void()> next);

  const Lane lane_;
  const Ended ended_;
  PumpStation::BulkThread* away_ = nullptr;  // Only the home thread changes it, while it has the pump.
  Time heavy_at_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace keel

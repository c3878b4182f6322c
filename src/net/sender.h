#pragma once

#include <mutex>

#include "net/frames.h"
#include "net/pump.h"

namespace keel {

// Writes messages to one peer. Its public calls are for the home thread.
class Sender final : public Pump {
 public:
  Sender(PumpStation& station, std::unique_ptr<TlsStream> stream, Lane lane, FrameQueue queue, Ended ended);
  ~Sender() override;

  bool send(const Flow& flow, std::vector<Bytes> message);  // False if the queue is full.
  size_t queued_bytes() const;
  int descriptor() const { return stream_->socket().descriptor(); }

 private:
  void run() override;
  void came_home() override;
  void watch_for_close();
  void watch_while_out();
  void write(const std::vector<Frame>& frames);

  mutable std::mutex mutex_;  // Guards the next two.
  FrameQueue queue_;
  bool running_ = true;
  size_t batch_ = kHeavy;
  bool watched_while_out_ = false;
};

}  // namespace keel

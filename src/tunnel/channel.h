// Frames, both ways, on one TLS connection. Both ends of a tunnel use it.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "net/timer.h"
#include "net/tls_stream.h"
#include "tunnel/frames.h"

namespace keel::tunnel {

class Channel {
 public:
  // TCP cannot tell a frozen process from a quiet one, so each end sends something this often.
  static constexpr Duration kBeat = 100ms;

  // Any of these may destroy the channel. None runs inside a call on it.
  struct Hooks {
    std::function<void(Frame)> on_frame;
    std::function<void(const Error&)> on_end;  // Nothing follows it.
    std::function<void()> on_drained = [] {};
  };

  // It ends when nothing has come for `patience`. It sends no heartbeat before its first frame.
  Channel(std::unique_ptr<TlsStream> stream, Duration patience, Hooks hooks);

  void set_patience(Duration patience) { patience_ = patience; }
  bool has_fallen_silent() const { return silent_beats_ * kBeat > patience_; }
  void send(Frame frame);                      // It takes any amount, so the sender must heed `backlog`.
  size_t backlog() const { return backlog_; }  // The bytes that have not been given to TLS yet.

 private:
  void read();
  void write();
  void beat();
  void end(const Error& error);

  const Executor executor_;
  std::unique_ptr<TlsStream> stream_;  // Null after the end.
  Duration patience_;
  const Hooks hooks_;
  FrameReader reader_;
  std::deque<Frame> queue_;
  size_t backlog_ = 0;
  bool is_writing_ = false;
  bool has_spoken_ = false;
  int silent_beats_ = 0;  // Not a time, so that a pause of this process counts as one beat.
  Timer timer_;
  Lifetime life_;
};

}  // namespace keel::tunnel

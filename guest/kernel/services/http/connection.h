// The kernel's end of an HTTP connection with the program.
#pragma once

#include "kernel/services/http/hang_up.h"
#include "kernel/services/http/messages.h"

namespace keel::kernel {

// Calls a function between system calls, soon after a queue is woken. The function may destroy it.
class Reaction {
 public:
  Reaction(WaitQueue& queue, std::function<void()> react) : soon_(std::move(react)) {
    watch_.on_change = [this](uint32_t) { soon(); };
    queue.add(watch_);
  }

  void soon() { soon_.set(0); }
  void later() { soon_.set(now() + Timer::kRetryAfter); }

 private:
  Timer soon_;
  Watch watch_;
};

// Reads the program's response to a request. `on_change` is called once at first.
// Nothing is lost when a method throws std::bad_alloc: call it again.
class HttpConnection {
 public:
  HttpConnection(SocketPointer socket, size_t body_limit, bool heads_only, std::function<void()> on_change)
      : socket(std::move(socket)),
        reader(body_limit, heads_only),
        reaction(this->socket->changed, std::move(on_change)) {
    reaction.soon();
  }

  // Once a response is no longer `waiting`, the connection sees to its own end: destroy this object.
  Progress receive() {
    if (progress_ == Progress::waiting) progress_ = read();
    if (progress_ != Progress::waiting && !finishing_) {
      hang_up(socket, !reader.message().keep_alive());
      finishing_ = true;
    }
    return progress_;
  }

  SocketPointer socket;
  HttpReader<false> reader;
  Reaction reaction;

 private:
  Progress read() {
    Progress progress = reader.read();
    for (; progress == Progress::waiting; progress = reader.read()) {
      std::array<char, 4 * KiB> bytes;
      reader.add(socket->unread().substr(0, bytes.size()));  // If this fails, the socket keeps them.
      const int64_t count = socket->read(bytes);
      if (count == -EAGAIN) break;
      // Other resets only say that the program closed with some input unread.
      if (count < 0 && socket->peer_aborted()) return Progress::broken;
      if (count <= 0) reader.end();
    }
    return progress;
  }

  Progress progress_ = Progress::waiting;
  bool finishing_ = false;
};

}  // namespace keel::kernel

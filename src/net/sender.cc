#include "net/sender.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace keel {
namespace {

// Nothing can overtake bytes that are already encrypted, here or in the kernel. So the kernel takes few
// that it cannot send yet, and batches shrink while the link is what holds them up.
constexpr int kUnsentInKernel = 32 * KiB;
constexpr size_t kSmallestBatch = 16 * KiB;

}  // namespace

Sender::Sender(PumpStation& station, std::unique_ptr<TlsStream> stream, Lane lane, FrameQueue queue,
               Ended ended)
    : Pump(station, std::move(stream), lane, std::move(ended)), queue_(std::move(queue)) {
  stream_->socket().set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentInKernel);
}

Sender::~Sender() { station_.dropped_messages += queue_.messages(); }

bool Sender::send(const Flow& flow, std::vector<Bytes> message) {
  const std::lock_guard lock(mutex_);
  if (!queue_.push(flow, std::move(message))) return false;
  // Not at once, so that the messages of one turn share a write.
  if (!std::exchange(running_, true)) yield();
  return true;
}

size_t Sender::queued_bytes() const {
  const std::lock_guard lock(mutex_);
  return queue_.bytes();
}

void Sender::came_home() {
  watched_while_out_ = false;
  watch_for_close();
  run();
}

void Sender::watch_for_close() {
  stream_->socket().when_readable([this] {
    char unexpected = 0;
    const auto got = stream_->read({&unexpected, 1});
    if (got == size_t{0}) return watch_for_close();
    end(got ? Error{Errc::invalid, "it spoke out of turn"} : got.error());
  });
}

// Only an end makes the socket readable, and that is seen to at home. A sender that runs finds it by itself.
void Sender::watch_while_out() {
  if (std::exchange(watched_while_out_, true)) return;
  stream_->socket().when_readable([this] {
    watched_while_out_ = false;
    std::unique_lock lock(mutex_);
    if (std::exchange(running_, true)) return;
    lock.unlock();
    go_home();
  });
}

void Sender::run() {
  for (size_t written = 0;;) {
    const auto flushed = stream_->flush();
    if (!flushed) return end(flushed.error());
    if (!*flushed) {
      batch_ = kSmallestBatch;
      return stream_->socket().when_writable([this] { run(); });
    }
    std::unique_lock lock(mutex_);
    const size_t queued = queue_.bytes();
    if (queued == 0 && !should_go_home()) {
      running_ = false;
      if (!at_home()) watch_while_out();
      return;
    }
    if (queued > kHeavy) note_heavy_work();
    const bool leave = queued > kHeavy && may_go_out();
    const auto frames = queue_.take(leave || written >= kHeavy ? 0 : batch_);
    lock.unlock();
    if (leave) return go_out();
    if (frames.empty()) return queued == 0 ? go_home() : yield();
    write(frames);
    written += batch_;
    batch_ = std::min(2 * batch_, kHeavy);
  }
}

void Sender::write(const std::vector<Frame>& frames) {
  size_t size = 0;
  for (const Frame& frame : frames) size += sizeof frame.header + frame.payload.size();
  stream_->reserve(size);
  for (const Frame& frame : frames) {
    stream_->write({reinterpret_cast<const char*>(&frame.header), sizeof frame.header});
    stream_->write(frame.payload.view());
  }
  station_.sent_bytes += size;
}

}  // namespace keel

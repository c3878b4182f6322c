#include "tunnel/channel.h"

namespace keel::tunnel {
namespace {

// What one connection moves before the others on its loop get a turn.
constexpr size_t kTurn = 192 * KiB;
constexpr size_t kFrameCharge = 256;  // So that empty frames count too.

}  // namespace

Channel::Channel(std::unique_ptr<TlsStream> stream, Duration patience, Hooks hooks)
    : executor_(stream->socket().executor()),
      stream_(std::move(stream)),
      patience_(patience),
      hooks_(std::move(hooks)),
      timer_(executor_) {
  run_soon(executor_, life_.guard([this] { read(); }));
  timer_.after(kBeat, [this] { beat(); });
}

void Channel::read() {
  bool goes_on = true;
  auto note_alive = life_.guard([&] { goes_on = true; });
  for (size_t done = 0; goes_on && done < kTurn;) {
    const Result<size_t> count = stream_->read(reader_.space());
    if (!count) return end({Errc::unavailable, "the connection has ended: " + count.error().message});
    if (*count == 0) {
      return stream_->socket().when_readable([this] {
        silent_beats_ = 0;  // On a slow link, one record of TLS may take many beats.
        read();
      });
    }
    silent_beats_ = 0;
    done += *count + kFrameCharge;
    auto frame = reader_.filled(*count);
    if (!frame) return end(frame.error());
    if (!*frame || (*frame)->kind == Kind::heartbeat) continue;
    goes_on = false;
    std::function{hooks_.on_frame}(std::move(**frame));
    note_alive();
  }
  if (goes_on) run_soon(executor_, life_.guard([this] { read(); }));
}

void Channel::send(Frame frame) {
  if (!stream_) return;
  has_spoken_ = true;
  backlog_ += frame.body.size() + kFrameCharge;
  queue_.push_back(std::move(frame));
  if (!std::exchange(is_writing_, true)) run_soon(executor_, life_.guard([this] { write(); }));
}

void Channel::write() {
  Result<bool> flushed = stream_->flush();
  if (flushed == true && !queue_.empty()) {
    for (size_t done = 0; !queue_.empty() && done < kTurn; queue_.pop_front()) {
      const Frame& frame = queue_.front();
      const auto head = frame.head();
      stream_->write({head.data(), head.size()});
      stream_->write(frame.body.view());
      done += frame.body.size() + kFrameCharge;
      backlog_ -= frame.body.size() + kFrameCharge;
    }
    flushed = stream_->flush();
  }
  if (flushed == false) return stream_->socket().when_writable([this] { write(); });
  // After a failure the reader ends the channel, once it has had what came before: perhaps a farewell.
  if (!flushed) return;
  if (!queue_.empty()) return run_soon(executor_, life_.guard([this] { write(); }));
  is_writing_ = false;
  std::function{hooks_.on_drained}();
}

void Channel::beat() {
  ++silent_beats_;
  if (has_fallen_silent()) return end({Errc::unavailable, "it has fallen silent"});
  if (has_spoken_ && !is_writing_) send({Kind::heartbeat});
  timer_.after(kBeat, [this] { beat(); });
}

void Channel::end(const Error& error) {
  stream_.reset();
  timer_.cancel();
  life_.renew();
  std::function{hooks_.on_end}(error);
}

}  // namespace keel::tunnel

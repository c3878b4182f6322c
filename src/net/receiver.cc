#include "net/receiver.h"

#include <spdlog/spdlog.h>

#include "net/tcp_health.h"

namespace keel {

Receiver::Receiver(PumpStation& station, std::unique_ptr<TlsStream> stream, Lane lane, HostId from,
                   Ended ended)
    : Pump(station, std::move(stream), lane, std::move(ended)),
      from_(std::move(from)),
      frames_(queue_limits(lane)) {}

void Receiver::run() {
  if (station_.core_is_behind()) return at_home() ? await_core() : go_home();
  for (size_t read = 0; read < kHeavy;) {
    if (frames_.awaited() > kHeavy) {
      note_heavy_work();
      if (may_go_out()) return go_out();
    }
    const auto got = read_some();
    if (!got) return end(got.error());
    if (*got == 0) {
      if (frames_.awaited() == 0 && should_go_home()) return go_home();
      return stream_->socket().when_readable([this] { run(); });
    }
    read += *got;
  }
  narrow_receive_window(stream_->socket().descriptor());
  note_heavy_work();
  may_go_out() ? go_out() : yield();
}

Result<size_t> Receiver::read_some() {
  auto got = stream_->read(frames_.space());
  if (got.value_or(0) == 0) return got;
  station_.received_bytes.fetch_add(*got, std::memory_order_relaxed);
  return frames_.filled(*got)
      .and_then([this](const std::optional<Bytes>& bytes) { return bytes ? deliver(*bytes) : Result<>(); })
      .map([&] { return *got; });
}

Result<> Receiver::deliver(const Bytes& bytes) {
  Result<Message> decoded = decode_message(bytes);
  if (!decoded && decoded.error().code == Errc::not_found) {
    if (!std::exchange(has_skipped_, true)) spdlog::info("skipping a peer's messages of a later version");
    return {};
  }
  return std::move(decoded).map(
      [&](Message message) { station_.deliver(from_, std::move(message), bytes.size()); });
}

}  // namespace keel

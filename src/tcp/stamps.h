// A connection's timestamps (RFC 7323). Its own tick each millisecond, from a secret offset.
#pragma once

#include "base/time.h"
#include "tcp/packet.h"

namespace keel::tcp {

class Stamps {
 public:
  static constexpr size_t kOptionBytes = 12;

  explicit Stamps(uint32_t offset) : offset_(offset) {}

  bool in_use() const { return in_use_; }
  void agree(const Segment& syn, Time now) {
    in_use_ = syn.timestamps.has_value();
    note(syn, now);
  }
  std::optional<Timestamps> for_sending(Time now) const {
    return in_use_ ? std::optional(Timestamps{value_at(now), recent_}) : std::nullopt;
  }

  // PAWS. After 24 days the peer's clock may have turned half way, so an idle connection takes any value.
  // As on Linux, and against RFC 7323, 3.2, a segment may lack them. Windows' keep-alives do.
  bool is_stale(const Segment& segment, Time now) const {
    return in_use_ && segment.timestamps && age_of(segment) > 0 && now - recent_at_ <= 24 * 24h;
  }
  int32_t age_of(const Segment& segment) const {
    return static_cast<int32_t>(recent_ - segment.timestamps->value);
  }
  void note(const Segment& segment, Time now) {
    if (!in_use_ || !segment.timestamps) return;
    recent_ = segment.timestamps->value;
    recent_at_ = now;
  }

  // The end of the tick in which this end sent the value that the segment echoes.
  std::optional<Time> echoed(const Segment& segment, Time now) const {
    if (!in_use_ || !segment.timestamps) return std::nullopt;
    const std::chrono::milliseconds ago(static_cast<int32_t>(value_at(now) - segment.timestamps->echo));
    return std::chrono::floor<std::chrono::milliseconds>(now) - ago + 1ms;
  }

 private:
  uint32_t value_at(Time now) const {
    return offset_ + std::chrono::floor<std::chrono::milliseconds>(now).time_since_epoch().count();
  }

  uint32_t offset_;
  uint32_t recent_ = 0;  // TS.Recent
  Time recent_at_;
  bool in_use_ = true;  // They are offered until the peer's SYN has come.
};

}  // namespace keel::tcp

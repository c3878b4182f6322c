// A fixture in which the test plays the peer, segment by segment. Sequence numbers count from each end's SYN.
//
// What the stack sends reads "FLAGS BEGIN:END ack N sack A:B", with S, F and R for the flags, or else a dot.
#pragma once

#include <gmock/gmock.h>

#include "tcp/testing/image.h"
#include "tcp/testing/recorder.h"

namespace keel::tcp {

using Lines = std::vector<std::string>;

class Script : public testing::Test {
 protected:
  static constexpr size_t kMss = 1000;
  static constexpr Duration kRoundTrip = 20ms;

  struct In {
    uint8_t flags = kAck;
    int64_t seq = 1;
    size_t size = 0;
    int64_t ack = 1;
    uint16_t window = 60'000;
    SackBlocks sacks;
    std::optional<uint32_t> stamp;  // By default, the present.
    std::optional<uint32_t> echo;   // By default, the latest.
    uint16_t urgent = 0;
  };

  // The peer's bytes, which depend on their place.
  static std::string stream(int64_t begin, size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>('a' + (begin++ + 260'000) % 26);
    return bytes;
  }

  Stack& stack() {
    settings.memory = &memory;
    return stack_ ? *stack_ : stack_.emplace(settings, &users);
  }
  Recorder& user() { return users.all.back(); }

  void in(const In& what) {
    const std::string payload = stream(what.seq, what.size);
    Segment segment{.source = ends.remote,
                    .destination = ends.local,
                    .sequence = static_cast<uint32_t>(peers_first + what.seq),
                    .acknowledgment = static_cast<uint32_t>(first + what.ack),
                    .flags = what.flags,
                    .window = what.window,
                    .payload = payload,
                    .urgent = what.urgent};
    if (segment.has(kSyn)) {
      segment.mss = peers_mss.value_or(kMss + (uses_stamps ? 12 : 0));
      segment.window_scale = peers_scale;
      segment.sack_permitted = uses_sack;
    }
    if (uses_stamps)
      segment.timestamps = {what.stamp.value_or(peers_stamp()), what.echo.value_or(latest_stamp)};
    for (const SackBlock& block : what.sacks)
      segment.sacks.push_back({first + block.begin, first + block.end});
    stack().receive(Packet(segment).bytes(), now);
  }

  void icmp(uint8_t code, uint32_t seq, uint16_t mtu = 0) {
    stack().receive(build({9, code, mtu, ends.local, ends.remote, first + seq}), now);
  }

  Lines out() {
    Lines lines;
    while (const auto packet = stack().next_packet(now)) {
      latest_packet_ = packet->bytes();
      latest = std::get<Segment>(parse(latest_packet_));
      if (latest.has(kSyn)) first = latest.sequence;
      if (latest.timestamps) latest_stamp = latest.timestamps->value;
      lines.push_back(describe(latest));
    }
    EXPECT_GT(stack().deadline(), now);
    return lines;
  }

  Lines after(Duration time) {
    now += time;
    return out();
  }

  // Goes to the next deadline, and says how far that was.
  Duration wait() {
    EXPECT_NE(stack().deadline(), Time::max());
    const Time before = std::exchange(now, stack().deadline());
    return now - before;
  }

  void dial() {
    users.connect(stack(), ends, now);
    EXPECT_EQ(out(), Lines{"S 0"});
  }

  // The handshake takes kRoundTrip, so the first timeout is that and 200 ms.
  void establish(uint16_t window = 60'000) {
    dial();
    now += kRoundTrip;
    in({.flags = kSyn | kAck, .seq = 0, .window = window});
    EXPECT_EQ(out(), Lines{". 1 ack 1"});
  }

  Lines write(size_t size) {
    EXPECT_EQ(user()->write(stream(0, size)), size);
    return out();
  }

  // Whole segments, from one number up to another.
  static Lines segments(size_t begin, size_t end, size_t mss = kMss) {
    Lines lines;
    for (; begin < end; begin += mss)
      lines.push_back(fmt::format(". {}:{} ack 1", begin, std::min(begin + mss, end)));
    return lines;
  }

  uint32_t peers_stamp() const { return now.time_since_epoch() / 1ms; }

  ScarceMemory memory;
  Settings settings{.secret = {1, 2}};
  Recorders users;
  Time now{100h};
  Ends ends{{0x0a000001, 5000}, {0x0a000002, 6000}};
  uint32_t first = 0;
  uint32_t peers_first = UINT32_MAX - 1500;  // So that every test wraps.
  std::optional<uint16_t> peers_mss;
  std::optional<uint8_t> peers_scale = 0;
  bool uses_sack = true;
  bool uses_stamps = true;
  Segment latest;
  uint32_t latest_stamp = 0;

 private:
  std::string describe(const Segment& segment) const {
    const auto ours = static_cast<int32_t>(segment.sequence - first);
    std::string line = segment.has(kSyn) ? "S" : segment.has(kFin) ? "F" : segment.has(kRst) ? "R" : ".";
    line += fmt::format(" {}", ours);
    if (!segment.payload.empty()) line += fmt::format(":{}", ours + segment.payload.size());
    if (segment.has(kAck)) line += fmt::format(" ack {}", segment.acknowledgment - peers_first);
    for (const SackBlock& block : segment.sacks)
      line += fmt::format(" sack {}:{}", block.begin - peers_first, block.end - peers_first);
    return line;
  }

  std::optional<Stack> stack_;
  std::string latest_packet_;
};

}  // namespace keel::tcp

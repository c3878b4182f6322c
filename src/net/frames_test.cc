#include "net/frames.h"

#include <gtest/gtest.h>

#include <cstring>
#include <map>
#include <random>

namespace keel {
namespace {

constexpr QueueLimits kRoomy{GiB, 10000};

std::vector<Bytes> filler(size_t size) { return {Bytes(std::string(size, 'x'))}; }

std::string wire_of(const FrameHeader& header, std::string_view payload) {
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) += payload;
}

Result<std::vector<std::string>> feed(FrameReader& reader, std::string_view wire, size_t step = SIZE_MAX) {
  std::vector<std::string> messages;
  while (!wire.empty()) {
    const size_t count = wire.copy(reader.space().data(), std::min(step, reader.space().size()));
    wire.remove_prefix(count);
    const auto message = reader.filled(count);
    if (!message) return pass_on(message);
    if (*message) messages.emplace_back((*message)->view());
  }
  return messages;
}

std::map<uint64_t, size_t> shares(const std::vector<Frame>& frames) {
  std::map<uint64_t, size_t> bytes;
  for (const Frame& frame : frames) bytes[frame.header.flow] += frame.payload.size();
  return bytes;
}

TEST(Frames, EachFlowArrivesWholeAndInOrder) {
  std::mt19937 random(1);
  FrameQueue queue(kRoomy);
  FrameReader reader(kRoomy);
  std::map<char, std::vector<std::string>> sent;
  std::map<char, std::vector<std::string>> received;
  for (int round = 0; round < 2000 || queue.bytes() > 0; ++round) {
    if (round < 2000) {
      const auto flow = static_cast<char>(random() % 8);
      const std::string head = flow + std::to_string(round);
      const std::string tail(random() % (1U << random() % 19), static_cast<char>(round));
      ASSERT_TRUE(
          queue.push({Lane::data, static_cast<uint64_t>(flow), flow > 5}, {Bytes(head), Bytes(tail)}));
      sent[flow].push_back(head + tail);
    }
    for (const Frame& frame : queue.take(random() % 30000)) {
      const auto messages = feed(reader, wire_of(frame.header, frame.payload.view()), 1 + random() % 100);
      for (const std::string& message : messages.value()) received[message[0]].push_back(message);
    }
  }
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(queue.messages(), 0);
  EXPECT_EQ(reader.awaited(), 0);
}

TEST(Frames, ANewFlowOvertakesBusyOnesWhichShareEqually) {
  FrameQueue queue(kRoomy);
  for (const uint64_t flow : {1, 2}) queue.push({Lane::data, flow}, filler(10 * MiB));
  EXPECT_EQ(shares(queue.take(MiB)), (std::map<uint64_t, size_t>{{1, MiB / 2}, {2, MiB / 2}}));
  queue.push({Lane::data, 3}, filler(2 * KiB));
  EXPECT_EQ(queue.take(MiB).front().header.flow, 3);
}

TEST(Frames, AHurriedMessageTakesItsFlowPastTheOthersUntilItHasLeft) {
  FrameQueue queue(kRoomy);
  queue.push({Lane::data, 1}, filler(10 * MiB));
  queue.push({Lane::data, 2}, filler(128 * KiB));
  queue.take(64 * KiB);
  queue.push({.lane = Lane::data, .id = 2, .hurried = true}, filler(32 * KiB));
  queue.push({Lane::data, 2}, filler(10 * MiB));
  EXPECT_EQ(shares(queue.take(128 * KiB)), (std::map<uint64_t, size_t>{{2, 128 * KiB}}));
  EXPECT_EQ(shares(queue.take(MiB)), (std::map<uint64_t, size_t>{{1, MiB / 2}, {2, MiB / 2}}));
}

TEST(Frames, NoClassStarves) {
  FrameQueue queue(kRoomy);
  queue.push({Lane::data, 1}, filler(50 * MiB));
  queue.push({Lane::data, 2, true}, filler(50 * MiB));
  EXPECT_NEAR(shares(queue.take(8 * MiB))[2], MiB, 100 * KiB);

  for (uint64_t flow = 10; flow < 1000; ++flow) queue.push({Lane::data, flow}, filler(20 * KiB));
  auto bytes = shares(queue.take(8 * MiB));
  EXPECT_NEAR(bytes[1], MiB, 100 * KiB);
  EXPECT_NEAR(bytes[2], MiB, 100 * KiB);
}

TEST(Frames, AClassThatIsOwedATurnMayLoseItsLastFlow) {
  FrameQueue queue({.bytes = 8 * MiB, .messages = 100});
  queue.push({.id = 1}, filler(48 * KiB));
  queue.take(32 * KiB);
  queue.push({.id = 2, .hurried = true}, filler(512 * KiB));
  queue.take(192 * KiB);
  queue.push({.id = 1, .hurried = true}, filler(KiB));

  auto bytes = shares(queue.take(8 * MiB));
  EXPECT_EQ(bytes[1], 17 * KiB);
  EXPECT_EQ(bytes[2], 320 * KiB);
  for (int round = 0; round < 200; ++round) {
    queue.push({.id = 3, .hurried = true}, filler(512 * KiB));
    ASSERT_EQ(shares(queue.take(MiB))[3], 512 * KiB);
  }
}

TEST(Frames, TheQueueIsBounded) {
  FrameQueue queue({.bytes = 100, .messages = 2});
  EXPECT_TRUE(queue.push({}, filler(60)));
  EXPECT_FALSE(queue.push({}, filler(41)));
  EXPECT_TRUE(queue.push({}, filler(1)));
  EXPECT_FALSE(queue.push({}, filler(1)));
}

TEST(Frames, AFullFlowLeavesRoomForOthers) {
  FrameQueue queue({.bytes = 1000, .messages = 100, .flow_bytes = 100});
  EXPECT_TRUE(queue.push({.id = 1}, filler(120)));
  EXPECT_FALSE(queue.push({.id = 1}, filler(1)));
  EXPECT_TRUE(queue.push({.id = 2}, filler(60)));
  queue.take(21);
  EXPECT_TRUE(queue.push({.id = 1}, filler(1)));
}

TEST(Frames, BadFramesAreRefused) {
  const std::string begun = wire_of({1, 60, 1}, "x");
  for (const std::string& wire :
       {wire_of({1, 5, 0}, ""), wire_of({1, 5, 6}, ""), begun + wire_of({1, 60, 1}, ""),
        begun + wire_of({2, 41, 1}, ""), begun + wire_of({2, 2, 1}, "x") + wire_of({3, 2, 1}, "")}) {
    FrameReader reader({.bytes = 100, .messages = 2});
    EXPECT_FALSE(feed(reader, wire));
  }
}

}  // namespace
}  // namespace keel

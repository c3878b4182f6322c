#include "tcp/packet.h"

#include <gtest/gtest.h>

#include <random>

#include "tcp/checksum.h"

namespace keel::tcp {
namespace {

using namespace std::string_view_literals;

uint16_t plain_checksum(std::string_view bytes) {
  uint64_t sum = 0;
  for (size_t at = 0; at < bytes.size(); ++at)
    sum += static_cast<uint8_t>(bytes[at]) << (at % 2 == 0 ? 8 : 0);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

// With one byte of IP's header changed, and that header's checksum made right again.
std::string with_ip_byte(std::string packet, size_t at, uint8_t value) {
  packet[at] = static_cast<char>(value);
  packet[10] = packet[11] = 0;
  const uint16_t sum = plain_checksum(packet.substr(0, 20));
  packet[10] = static_cast<char>(sum >> 8);
  packet[11] = static_cast<char>(sum);
  return packet;
}

const Segment kData{.source = {0xc0000201, 40'000},
                    .destination = {0xc0000202, 443},
                    .sequence = 0xfffffff0,
                    .acknowledgment = 7,
                    .flags = kAck | kPsh,
                    .window = 512,
                    .timestamps = Timestamps{1, 2},
                    .sacks = {{10, 20}, {30, 40}, {50, 60}},
                    .payload = "hello"};

TEST(Checksum, MatchesTheExampleOfRfc1071) {
  Checksum sum;
  sum.add("\x00\x01\xf2\x03\xf4\xf5\xf6\xf7"sv);
  EXPECT_EQ(sum.finish(), 0xffff - 0xddf2);
}

TEST(Checksum, MatchesThePlainSumForAnyLengthAlignmentAndSplit) {
  std::mt19937 random(1);
  std::string noise(kLargestPacket + 64, '\0');
  for (char& byte : noise) byte = static_cast<char>(random());
  for (const std::string& all : {noise, std::string(noise.size(), '\xff'), std::string(noise.size(), '\0')}) {
    for (size_t size = 0; size <= kLargestPacket; size += size < 300 ? 1 : 4349) {
      const std::string_view bytes = std::string_view(all).substr(random() % 64, size);
      const size_t split = random() % (size + 1);
      Checksum sum;
      sum.add(bytes.substr(0, split));
      sum.add(bytes.substr(split));
      ASSERT_EQ(sum.finish(), plain_checksum(bytes)) << size;
    }
  }
}

TEST(Packet, ReadsBackAsItWasBuilt) {
  const Segment syn{
      .flags = kSyn, .mss = 1460, .window_scale = 7, .sack_permitted = true, .timestamps = {{5, 0}}};
  for (const Segment& segment : {kData, syn}) EXPECT_EQ(parse(Packet(segment).bytes()), Parsed(segment));
  EXPECT_EQ(Packet(kData, {"h", "", "ell", "o"}).bytes(), Packet(kData).bytes());
  EXPECT_EQ(parse(Packet(kData).bytes() + "padding"), Parsed(kData));

  const Unreachable error{9, Unreachable::kTooLarge, 1400, kData.source, kData.destination, 77};
  EXPECT_EQ(parse(build(error)), Parsed(error));
  EXPECT_EQ(to_string(kData.source), "192.0.2.1:40000");
}

TEST(Packet, AnyFlippedBitOrMissingByteIsNoticed) {
  for (const std::string& packet : {Packet(kData).bytes(), build({.source = kData.source})}) {
    for (size_t bit = 0; bit < packet.size() * 8; ++bit) {
      std::string damaged = packet;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
      EXPECT_TRUE(std::holds_alternative<Unusable>(parse(damaged))) << bit;
      EXPECT_EQ(parse(packet.substr(0, bit / 8)), Parsed(Unusable::malformed));
    }
  }
}

TEST(Packet, FragmentsOptionsAndOtherProtocolsAreUnsupported) {
  const std::string packet = Packet(kData).bytes();
  for (const auto& [at, value] : {std::pair{0, 0x46}, {0, 0x60}, {6, 0x20}, {7, 1}, {9, 17}})
    EXPECT_EQ(parse(with_ip_byte(packet, at, value)), Parsed(Unusable::unsupported)) << at;
}

TEST(Packet, AnErrorAboutAnotherHostsPacketIsMalformed) {
  EXPECT_EQ(parse(with_ip_byte(build({.source = kData.source}), 19, 99)), Parsed(Unusable::malformed));
}

TEST(Packet, AnOptionWithAnImpossibleLengthIsMalformedAndAnUnknownOneIsPassedOver) {
  std::string packet = Packet(Segment{.mss = 1460, .sack_permitted = true}).bytes();
  for (const char length : {'\0', '\1', '\11'}) {
    packet[41] = length;
    EXPECT_EQ(parse(packet, Verify::headers), Parsed(Unusable::malformed));
  }
  packet[40] = 99;
  packet[41] = 4;
  EXPECT_EQ(parse(packet, Verify::headers), Parsed(Segment{.sack_permitted = true}));
}

TEST(Packet, AResetIsAcceptableToTheSenderOfItsCause) {
  EXPECT_EQ(reset_for(kData), (Segment{kData.destination, kData.source, 7, 0, kRst}));
  EXPECT_EQ(reset_for({.sequence = 5, .flags = kSyn, .payload = "ab"}), (Segment{{}, {}, 0, 8, kRst | kAck}));
}

}  // namespace
}  // namespace keel::tcp

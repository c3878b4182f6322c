#include "tcp/packet.h"

#include <cstring>

#include "base/result.h"
#include "tcp/checksum.h"

namespace keel::tcp {
namespace {

constexpr size_t kIpHeader = 20;
constexpr uint8_t kUrg = 32;
constexpr size_t kTcpHeader = 20;
constexpr size_t kIcmpHeader = 8;
constexpr size_t kQuotedBytes = 8;  // All that ICMP must quote of a segment: its ports and sequence number.
constexpr uint8_t kPlainIpv4 = 0x45;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kFragmentBits = 0x3fff;
constexpr uint8_t kTimeToLive = 64;
constexpr uint8_t kIcmp = 1;
constexpr uint8_t kTcp = 6;
constexpr uint8_t kDestinationUnreachable = 3;

enum Option : uint8_t {
  kEnd = 0,
  kNop = 1,
  kMss = 2,
  kScale = 3,
  kSackPermitted = 4,
  kSack = 5,
  kStamps = 8
};

uint8_t u8(std::string_view bytes, size_t at) { return bytes[at]; }
uint16_t u16(std::string_view bytes, size_t at) { return u8(bytes, at) << 8 | u8(bytes, at + 1); }
uint32_t u32(std::string_view bytes, size_t at) {
  uint32_t word = 0;
  std::memcpy(&word, &bytes[at], sizeof word);
  return __builtin_bswap32(word);
}

// Every header is made of 32-bit words.
char* put(char* out, uint32_t word) {
  word = __builtin_bswap32(word);
  std::memcpy(out, &word, sizeof word);
  return out + sizeof word;
}
uint32_t word_of(uint16_t first, uint16_t second) { return uint32_t{first} << 16 | second; }
uint16_t half_of(uint8_t first, uint8_t second) { return first << 8 | second; }

// Of the pseudo-header, and of as much of the segment as follows IP's header in `packet`.
Checksum begin_tcp_checksum(std::string_view packet, size_t total_size) {
  std::array<char, 4> rest{};
  put(rest.data(), word_of(kTcp, total_size - kIpHeader));
  Checksum sum;
  sum.add({rest.data(), rest.size()});
  sum.add(packet.substr(12));
  return sum;
}

// A packet that may not be fragmented needs no identification (RFC 6864).
char* put_ip_header(char* out, uint8_t protocol, uint32_t source, uint32_t destination, size_t total_size) {
  const uint32_t first = word_of(half_of(kPlainIpv4, 0), total_size);
  const uint16_t kind = half_of(kTimeToLive, protocol);
  char* end = put(put(put(put(put(out, first), kDontFragment), word_of(kind, 0)), source), destination);
  put(out + 8, word_of(kind, checksum_of({out, kIpHeader})));
  return end;
}

// An option of a known kind with a wrong length is passed over, like one of an unknown kind.
void read_option(uint8_t kind, std::string_view value, Segment& segment) {
  if (kind == kMss && value.size() == 2) segment.mss = u16(value, 0);
  if (kind == kScale && value.size() == 1) segment.window_scale = u8(value, 0);
  if (kind == kSackPermitted && value.empty()) segment.sack_permitted = true;
  if (kind == kStamps && value.size() == 8) segment.timestamps = {u32(value, 0), u32(value, 4)};
  if (kind == kSack && value.size() % 8 == 0) {
    segment.sacks.clear();
    for (size_t at = 0; at < value.size(); at += 8)
      segment.sacks.push_back({u32(value, at), u32(value, at + 4)});
  }
}

bool read_options(std::string_view options, Segment& segment) {
  while (!options.empty() && u8(options, 0) != kEnd) {
    size_t size = 1;
    if (u8(options, 0) != kNop) {
      size = options.size() < 2 ? 0 : u8(options, 1);
      if (size < 2 || size > options.size()) return false;
      read_option(u8(options, 0), options.substr(2, size - 2), segment);
    }
    options.remove_prefix(size);
  }
  return true;
}

size_t size_of_options(const Segment& segment) {
  return (segment.mss ? 4 : 0) + (segment.window_scale ? 4 : 0) + (segment.sack_permitted ? 4 : 0) +
         (segment.timestamps ? 12 : 0) + (segment.sacks.empty() ? 0 : 4 + 8 * segment.sacks.size());
}

void put_options(char* out, const Segment& segment) {
  const auto padded = [](Option kind, size_t size) {
    return word_of(half_of(kNop, kNop), half_of(kind, size));
  };
  if (segment.mss) out = put(out, word_of(half_of(kMss, 4), *segment.mss));
  if (segment.window_scale) out = put(out, word_of(half_of(kNop, kScale), half_of(3, *segment.window_scale)));
  if (segment.sack_permitted) out = put(out, padded(kSackPermitted, 2));
  if (const auto& stamps = segment.timestamps)
    out = put(put(put(out, padded(kStamps, 10)), stamps->value), stamps->echo);
  if (!segment.sacks.empty()) out = put(out, padded(kSack, 2 + 8 * segment.sacks.size()));
  for (const SackBlock& block : segment.sacks) out = put(put(out, block.begin), block.end);
}

Parsed parse_segment(std::string_view packet, Verify verify) {
  const std::string_view tcp = packet.substr(kIpHeader);
  const size_t header_size = tcp.size() < kTcpHeader ? 0 : (u8(tcp, 12) >> 4) * 4;
  if (header_size < kTcpHeader || header_size > tcp.size()) return Unusable::malformed;
  if (verify == Verify::all && begin_tcp_checksum(packet, packet.size()).finish() != 0)
    return Unusable::wrong_checksum;
  Segment segment{.source = {u32(packet, 12), u16(tcp, 0)},
                  .destination = {u32(packet, 16), u16(tcp, 2)},
                  .sequence = u32(tcp, 4),
                  .acknowledgment = u32(tcp, 8),
                  .flags = static_cast<uint8_t>(u8(tcp, 13) & (kFin | kSyn | kRst | kPsh | kAck)),
                  .window = u16(tcp, 14),
                  .payload = tcp.substr(header_size),
                  .urgent = (u8(tcp, 13) & kUrg) != 0 ? u16(tcp, 18) : uint16_t{0}};
  if (!read_options(tcp.substr(kTcpHeader, header_size - kTcpHeader), segment)) return Unusable::malformed;
  return segment;
}

Parsed parse_icmp(std::string_view packet) {
  const std::string_view icmp = packet.substr(kIpHeader);
  if (icmp.size() < kIcmpHeader) return Unusable::malformed;
  if (checksum_of(icmp) != 0) return Unusable::wrong_checksum;
  if (u8(icmp, 0) != kDestinationUnreachable) return Unusable::unsupported;
  const std::string_view quoted = icmp.substr(kIcmpHeader);
  if (quoted.size() < kIpHeader + kQuotedBytes) return Unusable::malformed;
  if (u8(quoted, 0) != kPlainIpv4 || u8(quoted, 9) != kTcp || (u16(quoted, 6) & kFragmentBits) != 0)
    return Unusable::unsupported;
  if (u32(quoted, 12) != u32(packet, 16)) return Unusable::malformed;  // It is about another host's packet.
  return Unreachable{.reporter = u32(packet, 12),
                     .code = u8(icmp, 1),
                     .mtu = u16(icmp, 6),
                     .source = {u32(quoted, 12), u16(quoted, kIpHeader)},
                     .destination = {u32(quoted, 16), u16(quoted, kIpHeader + 2)},
                     .sequence = u32(quoted, kIpHeader + 4)};
}

}  // namespace

std::string to_string(Endpoint endpoint) {
  std::string text;
  for (const int shift : {24, 16, 8, 0})
    text += std::to_string(endpoint.address >> shift & 0xff) + (shift == 0 ? ':' : '.');
  return text + std::to_string(endpoint.port);
}

Parsed parse(std::string_view packet, Verify verify) {
  if (packet.size() < kIpHeader) return Unusable::malformed;
  if (u8(packet, 0) != kPlainIpv4) return Unusable::unsupported;
  const size_t total_size = u16(packet, 2);
  if (total_size < kIpHeader || total_size > packet.size()) return Unusable::malformed;
  packet = packet.substr(0, total_size);
  if (checksum_of(packet.substr(0, kIpHeader)) != 0) return Unusable::wrong_checksum;
  if ((u16(packet, 6) & kFragmentBits) != 0) return Unusable::unsupported;
  if (u8(packet, 9) == kTcp) return parse_segment(packet, verify);
  if (u8(packet, 9) == kIcmp) return parse_icmp(packet);
  return Unusable::unsupported;
}

Packet::Packet(const Segment& segment, const Pieces& payload)
    : headers_size_(kPlainHeaders + size_of_options(segment)), size_(headers_size_) {
  for (const std::string_view piece : payload) {
    size_ += piece.size();
    if (!piece.empty()) payload_.push_back(piece);
  }
  KEEL_ASSERT(headers_size_ <= headers_.size() && size_ <= kLargestPacket);
  char* out =
      put_ip_header(headers_.data(), kTcp, segment.source.address, segment.destination.address, size_);
  out = put(out, word_of(segment.source.port, segment.destination.port));
  out = put(put(out, segment.sequence), segment.acknowledgment);
  const uint8_t flags = segment.flags | (segment.urgent != 0 ? kUrg : 0);
  out = put(out, word_of(half_of((headers_size_ - kIpHeader) / 4 << 4, flags), segment.window));
  put_options(put(out, segment.urgent), segment);
  Checksum sum = begin_tcp_checksum(headers(), size_);
  for (const std::string_view piece : payload_) sum.add(piece);
  put(out, word_of(sum.finish(), segment.urgent));
}

void Packet::copy_to(char* out) const {
  out += headers().copy(out, headers_size_);
  for (const std::string_view piece : payload_) out += piece.copy(out, piece.size());
}

std::string Packet::bytes() const {
  std::string all;
  all.reserve(size_);
  all += headers();
  for (const std::string_view piece : payload_) all += piece;
  return all;
}

std::string build(const Unreachable& error) {
  std::string packet(kIpHeader + kIcmpHeader + kIpHeader + kQuotedBytes, '\0');
  char* icmp = put_ip_header(packet.data(), kIcmp, error.reporter, error.source.address, packet.size());
  const uint16_t kind = half_of(kDestinationUnreachable, error.code);
  char* out = put(put(icmp, word_of(kind, 0)), error.mtu);
  out = put_ip_header(out, kTcp, error.source.address, error.destination.address, kPlainHeaders);
  put(put(out, word_of(error.source.port, error.destination.port)), error.sequence);
  put(icmp, word_of(kind, checksum_of(std::string_view(packet).substr(kIpHeader))));
  return packet;
}

Segment reset_for(const Segment& segment) {
  Segment reset{.source = segment.destination, .destination = segment.source, .flags = kRst};
  if (segment.has(kAck)) {
    reset.sequence = segment.acknowledgment;
  } else {
    reset.acknowledgment = segment.sequence + segment.length();
    reset.flags |= kAck;
  }
  return reset;
}

}  // namespace keel::tcp

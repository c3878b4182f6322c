// IPv4 packets that carry TCP, or ICMP's errors about it. All numbers here are in the host's byte order.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

namespace keel::tcp {

inline constexpr size_t kLargestPacket = 65'535;
inline constexpr size_t kPlainHeaders = 40;  // IP's and TCP's, with no options.
inline constexpr size_t kMostOptionBytes = 40;

struct Endpoint {
  uint32_t address = 0;
  uint16_t port = 0;
  auto operator<=>(const Endpoint&) const = default;
};

std::string to_string(Endpoint endpoint);  // Such as "192.0.2.1:443".

enum Flag : uint8_t { kFin = 1, kSyn = 2, kRst = 4, kPsh = 8, kAck = 16 };

struct Timestamps {
  uint32_t value = 0;
  uint32_t echo = 0;
  bool operator==(const Timestamps&) const = default;
};

struct SackBlock {
  uint32_t begin = 0;
  uint32_t end = 0;
  bool operator==(const SackBlock&) const = default;
};
using SackBlocks = boost::container::static_vector<SackBlock, 4>;

struct Segment {
  Endpoint source;
  Endpoint destination;
  uint32_t sequence = 0;
  uint32_t acknowledgment = 0;
  uint8_t flags = 0;  // Only those of `Flag`. ECN is never agreed.
  uint16_t window = 0;
  std::optional<uint16_t> mss;
  std::optional<uint8_t> window_scale;
  bool sack_permitted = false;
  std::optional<Timestamps> timestamps;
  SackBlocks sacks;
  std::string_view payload;
  uint16_t urgent = 0;  // If not 0, the urgent byte is that before this offset (RFC 6093).

  bool has(Flag flag) const { return (flags & flag) != 0; }
  bool opens() const { return (flags & (kSyn | kAck | kRst | kFin)) == kSyn; }  // It asks for a connection.
  // How many sequence numbers it takes.
  uint32_t length() const { return payload.size() + (has(kSyn) ? 1 : 0) + (has(kFin) ? 1 : 0); }
  bool operator==(const Segment&) const = default;
};

// ICMP's "destination unreachable". It travels to `source`.
struct Unreachable {
  enum Code : uint8_t { kNetwork = 0, kHost = 1, kProtocol = 2, kPort = 3, kTooLarge = 4, kProhibited = 13 };

  uint32_t reporter = 0;
  uint8_t code = 0;
  uint16_t mtu = 0;  // With kTooLarge. A very old router gives 0.
  // These are of the segment that did not arrive.
  Endpoint source;
  Endpoint destination;
  uint32_t sequence = 0;

  bool operator==(const Unreachable&) const = default;
};

enum class Unusable : uint8_t {
  malformed,
  wrong_checksum,
  unsupported,  // IPv6, IP options, a fragment, another protocol, or another message of ICMP's.
};

using Parsed = std::variant<Unusable, Segment, Unreachable>;

// Whoever only passes a segment on can leave TCP's checksum to its receiver, and so never read the payload.
enum class Verify : uint8_t { all, headers };

// Takes any bytes. A segment's payload points into them, and what follows IP's total length is ignored.
Parsed parse(std::string_view packet, Verify verify = Verify::all);

using Pieces = boost::container::static_vector<std::string_view, 12>;

// A packet to send: its headers, and then a payload that has not been copied from where it lies.
class Packet {
 public:
  // The options must fit in kMostOptionBytes, and the whole in kLargestPacket.
  explicit Packet(const Segment& segment) : Packet(segment, {segment.payload}) {}
  Packet(const Segment& segment, const Pieces& payload);  // In place of the segment's own.

  std::string_view headers() const { return {headers_.data(), headers_size_}; }
  const Pieces& payload() const { return payload_; }
  size_t size() const { return size_; }

  void copy_to(char* out) const;  // It writes `size()` bytes.
  std::string bytes() const;

 private:
  std::array<char, kPlainHeaders + kMostOptionBytes> headers_;
  size_t headers_size_;
  size_t size_;
  Pieces payload_;
};

std::string build(const Unreachable& error);

// The answer to a segment, other than a reset, that belongs to no connection (RFC 9293, 3.10.7.1).
Segment reset_for(const Segment& segment);

}  // namespace keel::tcp

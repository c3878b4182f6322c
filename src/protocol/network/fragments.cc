#include "protocol/network/fragments.h"

#include <algorithm>
#include <vector>

#include "tcp/checksum.h"
#include "tcp/packet.h"

namespace keel::network {
namespace {

// Of a header with no options.
constexpr size_t kHeader = 20;
constexpr char kPlainIpv4 = 0x45;
constexpr char kTcp = 6;
enum Place : uint8_t {
  kSize = 2,
  kId = 4,
  kFlags = 6,
  kProtocol = 9,
  kChecksum = 10,
  kSource = 12,
  kDestination = 16
};
constexpr uint16_t kMore = 0x2000;
constexpr uint16_t kOffsetBits = 0x1fff;
constexpr size_t kOffsetUnit = 8;

uint16_t half_at(std::string_view packet, size_t place) {
  return static_cast<uint8_t>(packet[place]) << 8 | static_cast<uint8_t>(packet[place + 1]);
}

void set_half(std::string& packet, size_t place, uint16_t value) {
  packet[place] = static_cast<char>(value >> 8);
  packet[place + 1] = static_cast<char>(value);
}

}  // namespace

std::optional<Ipv4> Fragments::destination_of(std::string_view packet) {
  if (packet.size() <= kHeader || packet[0] != kPlainIpv4 || packet[kProtocol] != kTcp ||
      (half_at(packet, kFlags) & (kMore | kOffsetBits)) == 0 || half_at(packet, kSize) != packet.size() ||
      tcp::checksum_of(packet.substr(0, kHeader)) != 0)
    return std::nullopt;
  return Ipv4{half_at(packet, kDestination)} << 16 | half_at(packet, kDestination + 2);
}

std::optional<std::string> Fragments::add(std::string_view fragment, Time now) {
  while (!parts_.empty() && (parts_.size() >= kMostParts || now - parts_.front().came_at > kLasts))
    parts_.pop_front();
  const std::string key =
      std::string(fragment.substr(kSource, 2 * sizeof(Ipv4))).append(fragment.substr(kId, 2));
  const uint16_t flags = half_at(fragment, kFlags);
  parts_.push_back(
      {key, (flags & kOffsetBits) * kOffsetUnit, (flags & kMore) == 0, std::string(fragment), now});

  std::vector<const Part*> own;
  for (const Part& part : parts_) {
    if (part.key == key) own.push_back(&part);
  }
  std::ranges::sort(own, {}, &Part::offset);
  // Parts that overlap never make a packet, since stacks differ on what they mean (RFC 1858).
  size_t size = 0;
  for (const Part* part : own) {
    if (part->offset != size || part->is_last != (part == own.back())) return std::nullopt;
    size += part->packet.size() - kHeader;
  }
  if (kHeader + size > tcp::kLargestPacket) return std::nullopt;

  std::string whole = own.front()->packet.substr(0, kHeader);
  for (const Part* part : own) whole.append(part->packet, kHeader);
  set_half(whole, kSize, whole.size());
  set_half(whole, kFlags, 0);
  set_half(whole, kChecksum, 0);
  set_half(whole, kChecksum, tcp::checksum_of(std::string_view(whole).substr(0, kHeader)));
  std::erase_if(parts_, [&](const Part& part) { return part.key == key; });
  return whole;
}

}  // namespace keel::network

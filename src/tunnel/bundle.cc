#include "tunnel/bundle.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>

#include "protocol/network/batch.h"
#include "tcp/checksum.h"
#include "tcp/packet.h"

namespace keel::tunnel {
namespace {

constexpr size_t kIpAt = sizeof(OffloadHeader);
constexpr size_t kTcpAt = kIpAt + sizeof(iphdr);  // No packet with IP options parses.

std::optional<tcp::Segment> plain_data_in(std::string_view packet) {
  const tcp::Parsed parsed = tcp::parse(packet, tcp::Verify::headers);
  const auto* segment = std::get_if<tcp::Segment>(&parsed);
  const bool is_plain = segment != nullptr && (segment->flags & ~tcp::kPsh) == tcp::kAck &&
                        !segment->payload.empty() && segment->payload.end() == packet.end();
  return is_plain ? std::optional(*segment) : std::nullopt;
}

// Linux gives each piece the first one's headers. Only the last may be shorter, or push.
bool follows(tcp::Segment last, const tcp::Segment& next, size_t segment_size) {
  if (last.has(tcp::kPsh) || last.payload.size() != segment_size || next.payload.size() > segment_size)
    return false;
  last.sequence += segment_size;
  last.flags = next.flags;
  last.payload = next.payload;
  return last == next;
}

void put_half(std::string& out, size_t at, size_t value) {
  out[at] = static_cast<char>(value >> 8);
  out[at + 1] = static_cast<char>(value);
}

uint16_t checksum_of(std::string_view bytes) {
  tcp::Checksum sum;
  sum.add(bytes);
  return sum.finish();
}

// TCP's checksum field gets the sum of the pseudo-header alone, to which Linux adds each piece's own.
void rewrite_headers(std::string& out, const OffloadHeader& header, uint8_t flags) {
  std::memcpy(out.data(), &header, sizeof header);
  put_half(out, kIpAt + offsetof(iphdr, tot_len), out.size() - kIpAt);
  put_half(out, kIpAt + offsetof(iphdr, check), 0);
  put_half(out, kIpAt + offsetof(iphdr, check), checksum_of({&out[kIpAt], sizeof(iphdr)}));
  out[kTcpAt + offsetof(tcphdr, th_flags)] = static_cast<char>(flags);
  std::string pseudo =
      out.substr(kIpAt + offsetof(iphdr, saddr), 2 * sizeof(in_addr)) + std::string{0, IPPROTO_TCP, 0, 0};
  put_half(pseudo, pseudo.size() - 2, out.size() - kTcpAt);
  put_half(out, kTcpAt + offsetof(tcphdr, th_sum), ~checksum_of(pseudo));
}

}  // namespace

bool take_bundle(std::string_view& batch, std::string& out) {
  const std::optional<std::string_view> first = network::take_record(batch);
  if (!first) return false;
  out.assign(sizeof(OffloadHeader), '\0').append(*first);
  std::optional<tcp::Segment> last = plain_data_in(*first);
  if (!last) return true;
  const size_t segment_size = last->payload.size();
  for (std::string_view rest = batch; const auto packet = network::take_record(rest); batch = rest) {
    const std::optional<tcp::Segment> next = plain_data_in(*packet);
    if (!next || !follows(*last, *next, segment_size) ||
        out.size() - kIpAt + next->payload.size() > tcp::kLargestPacket)
      break;
    out += next->payload;
    last = next;
  }
  if (out.size() == kIpAt + first->size()) return true;
  rewrite_headers(out,
                  {.flags = OffloadHeader::kNeedsChecksum,
                   .kind = OffloadHeader::kTcpSegments,
                   .headers_size = static_cast<uint16_t>(first->size() - segment_size),
                   .segment_size = static_cast<uint16_t>(segment_size),
                   .checksum_from = sizeof(iphdr),
                   .checksum_offset = offsetof(tcphdr, th_sum)},
                  last->flags);
  return true;
}

}  // namespace keel::tunnel

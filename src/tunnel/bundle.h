// Linux spends several microseconds on each packet that it routes, whatever its size. So a run of one
// connection's segments goes to the TUN device as one large packet, which Linux or the network card cuts up
// again into the same segments.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace keel::tunnel {

// What precedes each packet on a device with IFF_VNET_HDR. Linux's header for it does not compile as C++.
struct OffloadHeader {
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kTcpSegments = 1;

  uint8_t flags = 0;
  uint8_t kind = 0;
  uint16_t headers_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_from = 0;
  uint16_t checksum_offset = 0;
};
static_assert(sizeof(OffloadHeader) == 10);

// Takes one packet or such a run from the batch, and leaves in `out` what to write. False if there is none.
bool take_bundle(std::string_view& batch, std::string& out);

}  // namespace keel::tunnel

// A tunnel carries packets between a command and a host's edge. It begins as a request to the API:
//
//   command                                   host
//   GET /v1/vms/VM/tunnel, with an Upgrade  >
//                                           < 101, or an ordinary error
//   hello                                   >
//                                           < welcome, or farewell
//   packets, heartbeat                     <> packets, heartbeat, resume, and at last farewell
//
// The frames need only a stream of bytes, so they would fit a stream of HTTP/2 (RFC 8441) as they are.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "protocol/network/messages.h"

namespace keel::tunnel {

inline constexpr std::string_view kProtocol = "keel-tunnel";

// A frame is its kind, its size in three bytes with the low one first, and its body. A reader skips the kinds
// and the fields that it does not know.
enum class Kind : uint8_t {
  hello = 1,
  welcome = 2,
  farewell = 3,  // An error, as the API words it.
  heartbeat = 4,
  packets = 5,  // A batch.
  resume = 6,   // Packets to the VM may have been lost.
};

inline constexpr size_t kLargestFrame = 256 * KiB;

struct Frame {
  Kind kind = Kind::heartbeat;
  Bytes body;

  std::array<char, 4> head() const;
};

// Safe on any input. The caller reads straight into `space`.
class FrameReader {
 public:
  std::span<char> space();  // Never empty.
  // `count` bytes were put there. Gives the frame that they complete, if any. An error is final.
  Result<std::optional<Frame>> filled(size_t count);

 private:
  std::array<char, 4> head_{};
  std::shared_ptr<char[]> body_;  // Null while the head is being read.
  size_t size_ = 0;
  size_t filled_ = 0;
};

struct Hello {
  uint64_t session = 0;  // These two are as in TunnelId and Attachment.
  uint64_t attempt = 0;
  network::TunnelUses uses;
  bool is_old = false;  // A host has welcomed this session before.

  bool operator==(const Hello&) const = default;
};

struct Welcome {
  VmId vm;
  network::Ipv4 guest = 0;
  network::Ipv4 source = 0;  // From which the command dials the guest.

  bool operator==(const Welcome&) const = default;
};

Frame to_frame(const Hello& hello);
Frame to_frame(const Welcome& welcome);
Frame to_frame(const Error& farewell);
Result<Hello> read_hello(std::string_view body);
Result<Welcome> read_welcome(std::string_view body);
Error read_farewell(std::string_view body);

}  // namespace keel::tunnel

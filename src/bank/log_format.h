// The bank's log is a run of frames, one for each sync, in segment files of a fixed size that start as zeros.
// A frame is a header and the encoded entries, padded to 8 bytes, and never spans two segments.
#pragma once

#include "bank/audit.h"
#include "base/bytes.h"

namespace keel::bank {

inline constexpr uint32_t kLogFormat = 1;
inline constexpr size_t kFrameAlignment = 8;

struct FrameHeader {
  uint64_t checksum = 0;  // Of the rest of the header, and the entries.
  uint64_t offset = 0;    // In the whole log.
  uint64_t previous_checksum = 0;
  // A frame cannot hold the time of its own sync, so the next one does. That also proves it was not torn.
  int64_t previous_durable_ns = 0;
  uint32_t size = 0;  // Of the entries.
  uint32_t format = kLogFormat;
};

struct Frame {
  FrameHeader header;
  Bytes entries;

  uint64_t end() const;
};

size_t frame_size(size_t entries_size);
// Sets the header's size and checksum.
std::string encode_frame(FrameHeader& header, std::string_view entries);
// The whole frame that was written for this offset of the log, in a segment that starts at `start`.
std::optional<Frame> decode_frame(const Bytes& segment, uint64_t start, uint64_t offset);
Result<std::vector<AuditEntry>> decode_entries(const Frame& frame);

}  // namespace keel::bank

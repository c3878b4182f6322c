#include "bank/log_format.h"

#include "base/codec.h"
#include "base/hash.h"

namespace keel::bank {
namespace {

uint64_t checksum(const FrameHeader& header, std::string_view entries) {
  const std::string_view fields(reinterpret_cast<const char*>(&header), sizeof header);
  return hash64(entries, hash64(fields.substr(sizeof header.checksum)));
}

}  // namespace

uint64_t Frame::end() const { return header.offset + frame_size(header.size); }

size_t frame_size(size_t entries_size) {
  return (sizeof(FrameHeader) + entries_size + kFrameAlignment - 1) / kFrameAlignment * kFrameAlignment;
}

std::string encode_frame(FrameHeader& header, std::string_view entries) {
  header.size = static_cast<uint32_t>(entries.size());
  header.checksum = checksum(header, entries);
  std::string frame = encode(header).append(entries);
  frame.resize(frame_size(entries.size()));
  return frame;
}

std::optional<Frame> decode_frame(const Bytes& segment, uint64_t start, uint64_t offset) {
  FrameHeader header;
  const uint64_t at = offset - start;
  if (at + sizeof header > segment.size()) return std::nullopt;
  std::memcpy(&header, segment.data() + at, sizeof header);
  if (header.offset != offset || at + frame_size(header.size) > segment.size()) return std::nullopt;
  Bytes entries = segment.slice(at + sizeof header, header.size);
  if (header.checksum != checksum(header, entries.view())) return std::nullopt;
  return Frame{header, std::move(entries)};
}

Result<std::vector<AuditEntry>> decode_entries(const Frame& frame) {
  if (frame.header.format != kLogFormat) {
    return fail(Errc::corrupt, "the log has format {}, which this version cannot read", frame.header.format);
  }
  std::vector<AuditEntry> entries;
  for (Decoder decoder(frame.entries); decoder.left() > 0;) {
    decoder.get(entries.emplace_back());
    if (!decoder.ok() || entries.back().kind > AuditKind::stale_attempt) {
      return fail(Errc::corrupt, "the log has a malformed entry at offset {}", frame.header.offset);
    }
  }
  return entries;
}

}  // namespace keel::bank

// The bytes and names of the segment store's files. Safe on any input.
#pragma once

#include "storage/records.h"
#include "storage/segments/settings.h"
#include "storage/segments/stored.pb.h"

namespace keel::storage::segments {

inline constexpr const char* kAcknowledgedName = "acknowledged";
inline constexpr std::array kRootNames{"root-a", "root-b"};

// A frame is one group commit: this header, payloads, and a stored::Frame, padded to a block.
struct FrameHead {
  uint64_t sequence = 0;
  uint64_t acknowledged = 0;  // Every frame before this one was durable when this frame was begun.
  // A crash can leave a frame whose predecessor was lost. So each start draws a random number for its
  // frames, and each frame also has the number of the one before.
  uint32_t run = 0;
  uint32_t run_before = 0;
  uint32_t payload_size = 0;
  uint32_t records_size = 0;
  uint64_t body_sum = 0;
  uint64_t head_sum = 0;

  uint64_t frame_size() const { return round_up_to_block(sizeof(FrameHead) + payload_size + records_size); }
};

// Completes a frame that has its full size, and so far only its payloads. It adds the size of the records and
// the checksums to `head`.
//
// It returns the frame's echo, which tells a start what the frame said even if it is lost. Echoes are stored
// once their frames are acknowledged. Any number of them in a row are a stored::Frame.
std::string finish_frame(std::span<char> frame, uint64_t address, const stored::Frame& records,
                         std::string_view echoes, FrameHead head, uint64_t salt);
std::string encode_echo(uint64_t address, std::string_view frame, std::string records);
// Each reads from the start of `bytes`, and gives nothing unless that part is intact.
std::optional<FrameHead> decode_head(std::string_view bytes, uint64_t salt);
std::optional<stored::Frame> decode_records(const FrameHead& head, std::string_view bytes);

// The checksum of the start of a write, by which a root knows that the data file is of its own age.
inline constexpr size_t kWitnessSize = sizeof(FrameHead);
inline uint64_t witness(std::string_view written) { return hash64(written.substr(0, kWitnessSize)); }

// A record without its body.
stored::Record to_stored(const Record& record);
// Nothing for pages, or for a kind that this release does not know.
std::optional<Record> from_stored(const stored::Record& record);
Checkpoint bodiless(const stored::Record::Append& append);

using StoredExtents = google::protobuf::RepeatedPtrField<stored::Extent>;
void add_extents(StoredExtents& to, std::span<const Extent> extents);
Extents extents_of(const StoredExtents& stored);

struct FoundRoot {
  stored::Root root;
  size_t copy = 0;
  uint32_t format = kFormatWithoutNonces;

  DataLayout layout() const {
    return {root.segment_size(), format > kFormatOfOneFile ? root.spread() : DataLayout::kNoSpread};
  }
};
// The newer intact copy, as the device holds it. Errc::invalid if either is of an unknown version. Errc::io
// if none is intact and one is unreadable: the whole disk may be out of reach, and come back with nothing
// lost.
Result<std::optional<FoundRoot>> read_root(FileSystem& files);
// Writes and syncs one copy and then the other, so that one is always intact if `last` was.
Result<> write_root(FileSystem& files, const stored::Root& root, uint32_t format, size_t last = 1);
// The same, but only if a copy on the device is damaged.
Result<> mend_root(FileSystem& files, const stored::Root& root, uint32_t format);

}  // namespace keel::storage::segments

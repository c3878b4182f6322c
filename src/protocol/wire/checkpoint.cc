#include "protocol/wire/checkpoint.h"

#include <lz4.h>

namespace keel {
namespace {

// Larger ones come from bursts, and would keep the core thread too long. The runner compresses those.
constexpr size_t kLargestPacked = 128 * KiB;
// A block is padded to this share of its content, so that bounds on the log also bound what it unpacks to.
constexpr size_t kMostExpansion = 16;

}  // namespace

Checkpoint Checkpoint::pack(Position position, Bytes guest, Bytes devices) {
  const size_t size = guest.size() + devices.size();
  if (size > kLargestPacked) return seal(position, std::move(guest), std::move(devices));
  std::string plain;
  plain.reserve(size);
  plain.append(guest.view()).append(devices.view());
  std::string block(size * 7 / 8, '\0');
  const size_t packed = LZ4_compress_default(plain.data(), block.data(), static_cast<int>(size),
                                             static_cast<int>(block.size()));
  if (packed == 0) return seal(position, std::move(guest), std::move(devices));

  block.resize(std::max(packed, size / kMostExpansion + 1));
  block.shrink_to_fit();
  Checkpoint checkpoint{position, Bytes(std::move(block)), {}, static_cast<uint32_t>(size)};
  checkpoint.checksum = checkpoint.compute_checksum();
  return checkpoint;
}

std::array<Bytes, 2> Checkpoint::changes() const {
  if (unpacked_size == 0) return {guest, devices};
  if (unpacked_size > std::min(kLargestPacked, kMostExpansion * guest.size()) ||
      guest.size() > unpacked_size) {
    return {};
  }
  std::string plain(unpacked_size, '\0');
  const auto size = static_cast<int>(unpacked_size);
  if (LZ4_decompress_safe_partial(guest.data(), plain.data(), static_cast<int>(guest.size()), size, size) !=
      size) {
    return {};
  }
  return {Bytes(std::move(plain))};
}

bool Checkpoint::intact(const ImageSizes& sizes) const {
  if (checksum != compute_checksum()) return false;
  const auto [first, second] = changes();
  return (unpacked_size == 0 || first.size() == unpacked_size) &&
         valid_changes(first.view(), sizes, Author::daemon) &&
         valid_changes(second.view(), sizes, Author::daemon);
}

}  // namespace keel

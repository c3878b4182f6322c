#include "protocol/wire/checkpoint.h"

#include <lz4.h>

#include <algorithm>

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
  // Kept, so that it is in the cache and need not be cleared.
  thread_local std::string scratch(2 * kLargestPacked, '\0');
  char* const plain = scratch.data();
  guest.view().copy(plain, guest.size());  // GCC 12's ranges::copy would go byte by byte.
  devices.view().copy(plain + guest.size(), devices.size());
  const size_t packed =
      LZ4_compress_default(plain, plain + size, static_cast<int>(size), static_cast<int>(size * 7 / 8));
  if (packed == 0) return seal(position, std::move(guest), std::move(devices));

  std::string block(plain + size, packed);
  block.resize(std::max(packed, size / kMostExpansion + 1));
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
  const auto plain = std::make_shared_for_overwrite<char[]>(unpacked_size);
  const auto size = static_cast<int>(unpacked_size);
  if (LZ4_decompress_safe_partial(guest.data(), plain.get(), static_cast<int>(guest.size()), size, size) !=
      size) {
    return {};
  }
  return {Bytes(plain, {plain.get(), unpacked_size})};
}

bool Checkpoint::intact(const ImageSizes& sizes) const { return fits(reach_of({this, 1}), sizes); }

std::optional<ImageSizes> reach_of(std::span<const Checkpoint> checkpoints) {
  constexpr ImageSizes kLargest{UINT32_MAX, UINT32_MAX, UINT32_MAX - ImageSizes::kFirstKeyPage};
  std::array<uint32_t, kSpaces.size()> ends{0, 0, ImageSizes::kFirstKeyPage};
  for (const Checkpoint& checkpoint : checkpoints) {
    if (checkpoint.checksum != checkpoint.compute_checksum()) return std::nullopt;
    const std::array<Bytes, 2> parts = checkpoint.changes();
    if (checkpoint.unpacked_size != 0 && parts[0].size() != checkpoint.unpacked_size) return std::nullopt;
    for (const Bytes& part : parts) {
      std::string_view rest = part.view();
      if (!valid_changes(rest, kLargest, Author::daemon)) return std::nullopt;
      while (const auto patch = take_patch(rest)) {
        uint32_t& end = ends.at(static_cast<size_t>(patch->header.space));
        if (patch->header.kind != PatchKind::clear &&
            !ImageSizes::is_far(patch->header.space, patch->header.page))
          end = std::max(end, patch->header.page + 1);
      }
    }
  }
  return ImageSizes{ends[0], ends[1], ends[2] - ImageSizes::kFirstKeyPage};
}

bool fits(const std::optional<ImageSizes>& reach, const ImageSizes& sizes) {
  return reach && std::ranges::all_of(kSpaces, [&](Space space) {
           return reach->near_pages(space) <= sizes.near_pages(space);
         });
}

}  // namespace keel

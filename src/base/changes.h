// "Changes" are the body of a checkpoint: a run of patches, each to one page of one of a VM's images.
// A patch stores bytes, never XORs, so applying it twice is harmless. It carries the checksum of the
// whole page as its author saw it, so a page is checked end to end and a replica never blesses damage.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace keel {

inline constexpr size_t kPageSize = 4096;  // A memory page, and a disk block.

enum class Space : uint8_t { memory, disk, state };  // `state` holds the inbox and the output stream.
inline constexpr std::array kSpaces{Space::memory, Space::disk, Space::state};

struct ImageSizes {
  uint32_t memory_pages = 0;
  uint32_t disk_pages = 0;
  uint32_t key_pages = 0;  // The room for idempotency keys and their replies.

  // The state image has the devices' journal, a shelf for executables (program/shelf.h), the console's older
  // text, the inbox's tables (state/table.h) and the room for keys. Only the first two are used below the
  // seventh level.
  static constexpr uint32_t kStatePages = 64 * MiB / kPageSize;
  static constexpr uint32_t kShelfPages = 192 * MiB / kPageSize;
  static constexpr uint32_t kConsolePages = 16 * MiB / kPageSize;
  static constexpr uint32_t kInboxPages = 256 * MiB / kPageSize;
  static constexpr uint32_t kFirstKeyPage = kStatePages + kShelfPages + kConsolePages + kInboxPages;
  // The tables of later levels lie beyond a gap, into which the room for keys can grow.
  static constexpr uint32_t kFirstFarPage = kFirstKeyPage + 16 * GiB / kPageSize;
  static constexpr uint32_t kFarPagesOfEighthLevel = 8704 * MiB / kPageSize;
  static constexpr uint32_t kFarPages = kFarPagesOfEighthLevel + 2048 * MiB / kPageSize;

  // A page's place is its number with the gap left out. A file that holds an image has each page there.
  uint32_t pages(Space space) const { return near_pages(space) + (space == Space::state ? kFarPages : 0); }
  uint32_t near_pages(Space space) const {
    return std::array{memory_pages, disk_pages, kFirstKeyPage + key_pages}[static_cast<size_t>(space)];
  }
  static bool is_far(Space space, uint32_t page) {
    return space == Space::state && page >= kFirstFarPage && page - kFirstFarPage < kFarPages;
  }
  bool has(Space space, uint32_t page) const { return page < near_pages(space) || is_far(space, page); }
  uint32_t place_of(Space space, uint32_t page) const {
    return is_far(space, page) ? page - kFirstFarPage + near_pages(space) : page;
  }
  uint32_t page_at(Space space, uint32_t place) const {
    const uint32_t near = near_pages(space);
    return space == Space::state && place >= near ? place - near + kFirstFarPage : place;
  }
  // How many pages follow one another from this place on.
  uint32_t run_at(Space space, uint32_t place) const {
    return (place < near_pages(space) ? near_pages(space) : pages(space)) - place;
  }

  ImageSizes of_guest() const { return {memory_pages, disk_pages}; }
  bool operator==(const ImageSizes&) const = default;
};

bool all_zeros(const char* page);

// Zero for a page of zeros, so that a table of sums is as sparse as its image.
uint64_t page_sum(const char* page);

enum class PatchKind : uint8_t {
  whole,   // The payload is the page.
  zero,    // No payload: the page becomes zeros.
  ranges,  // The payload is a run of (u16 offset, u16 size, bytes).
  lz4,     // The payload is the page, as one LZ4 block.
  clear,   // No payload: the whole image becomes zeros.
};

struct PatchHeader {
  Space space = Space::memory;
  PatchKind kind = PatchKind::whole;
  uint16_t payload_size = 0;
  uint32_t page = 0;
  uint64_t sum = 0;  // page_sum of the page after this patch.
};

struct Patch {
  PatchHeader header;
  std::string_view payload;
};

inline constexpr size_t kMaxPatchSize = sizeof(PatchHeader) + kPageSize;

// Each writes one patch at `out`, which has room for kMaxPatchSize, and returns its end. None allocates.
// `content` is the whole page after the change.
char* write_page_patch(char* out, Space space, uint32_t page, const char* content);
char* write_range_patch(char* out, Space space, uint32_t page, const char* content, size_t offset,
                        size_t size);
// Only what differs from `before`, and nothing if the page is unchanged. Null if most of it differs.
char* write_diff_patch(char* out, Space space, uint32_t page, const char* before, const char* content);
// Null unless the page shrinks by an eighth.
char* write_lz4_patch(char* out, Space space, uint32_t page, const char* content);
char* write_clear_patch(char* out, Space space);

// Takes the first patch off `changes`; nothing if it is empty or cut short.
std::optional<Patch> take_patch(std::string_view& changes);

// Whether every patch is complete and stays inside its page and its image. The state image is the
// daemon's, so changes from a guest may not touch it.
enum class Author : uint8_t { guest, daemon };
bool valid_changes(std::string_view changes, const ImageSizes& sizes, Author author);

// Applies a valid patch, other than `clear`, to its page. An LZ4 block that does not expand leaves zeros,
// which the page's sum then exposes.
void apply_patch(const Patch& patch, char* page);
// The page that a valid patch makes of zeros; nothing if that fails the patch's sum.
std::optional<std::array<char, kPageSize>> sound_page(const Patch& patch);

// A payload of ranges that sets what a valid patch, other than `clear`, sets. Such payloads can be joined.
std::string as_ranges(const Patch& patch);
// A payload with the same effect, in which no two ranges overlap or touch.
std::string merge_ranges(std::string_view ranges);

// An image's digest is the sum of these over its pages that are not zeros, so their order does not matter.
uint64_t digest_share(uint32_t page, const char* content);

}  // namespace keel

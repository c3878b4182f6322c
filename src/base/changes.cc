#include "base/changes.h"

#include <immintrin.h>
#include <lz4.h>

#include <bit>
#include <cstring>

#include "base/hash.h"
#include "base/ranges.h"

namespace keel {
namespace {

constexpr std::array<char, kPageSize> kZeros{};

template <class Header>
char* write_header(char* out, const Header& header) {
  std::memcpy(out, &header, sizeof header);
  return out + sizeof header;
}

// Writes the header of a patch whose payload is already in place, up to `end`.
char* finish_patch(char* out, char* end, Space space, PatchKind kind, uint32_t page, const char* content) {
  const auto payload_size = static_cast<uint16_t>(end - out - sizeof(PatchHeader));
  write_header(out, PatchHeader{space, kind, payload_size, page, page_sum(content)});
  return end;
}

constexpr size_t kVector = sizeof(__m256i);

// A bit for each of the kVector bytes at `offset` that differs.
uint32_t differing_bytes(const char* before, const char* after, size_t offset) {
  const auto load = [=](const char* page) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(page + offset));
  };
  return ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(load(before), load(after)));
}

bool valid_payload(const Patch& patch) {
  switch (patch.header.kind) {
    case PatchKind::whole:
      return patch.payload.size() == kPageSize;
    case PatchKind::zero:
    case PatchKind::clear:
      return patch.payload.empty();
    case PatchKind::ranges:
      return for_each_range(patch.payload, [](size_t, std::string_view) {});
    case PatchKind::lz4:
      return patch.payload.size() < kPageSize;
  }
  return false;
}

}  // namespace

bool all_zeros(const char* page) { return std::memcmp(page, kZeros.data(), kPageSize) == 0; }

uint64_t page_sum(const char* page) {
  static const uint64_t kOfZeros = hash64({kZeros.data(), kPageSize});
  return hash64({page, kPageSize}) ^ kOfZeros;
}

char* write_page_patch(char* out, Space space, uint32_t page, const char* content) {
  if (all_zeros(content)) {
    return write_header(out, PatchHeader{space, PatchKind::zero, 0, page, 0});
  }
  out = write_header(out, PatchHeader{space, PatchKind::whole, kPageSize, page, page_sum(content)});
  std::memcpy(out, content, kPageSize);
  return out + kPageSize;
}

char* write_range_patch(char* out, Space space, uint32_t page, const char* content, size_t offset,
                        size_t size) {
  if (sizeof(RangeHeader) + size >= kPageSize) return write_page_patch(out, space, page, content);
  char* end = write_range(out + sizeof(PatchHeader), content, offset, size);
  return finish_patch(out, end, space, PatchKind::ranges, page, content);
}

char* write_diff_patch(char* out, Space space, uint32_t page, const char* before, const char* content) {
  // Beyond this, a replica does better to write the page than to read it and patch it.
  constexpr size_t kLargestPatch = kPageSize * 3 / 4;
  if (std::memcmp(before, content, kPageSize) == 0) return out;
  char* end = out + sizeof(PatchHeader);
  for (size_t offset = 0; offset < kPageSize; offset += kVector) {
    uint32_t bytes = differing_bytes(before, content, offset);
    if (bytes == 0) continue;
    const size_t first = offset + std::countr_zero(bytes);
    size_t stop = 0;
    while (bytes != 0) {
      stop = offset + std::bit_width(bytes);
      offset += kVector;
      bytes = offset < kPageSize ? differing_bytes(before, content, offset) : 0;
    }
    if (end - out + stop - first > kLargestPatch) return nullptr;
    end = write_range(end, content, first, stop - first);
  }
  return finish_patch(out, end, space, PatchKind::ranges, page, content);
}

char* write_lz4_patch(char* out, Space space, uint32_t page, const char* content) {
  if (all_zeros(content)) return write_page_patch(out, space, page, content);
  char* payload = out + sizeof(PatchHeader);
  const int size = LZ4_compress_default(content, payload, kPageSize, kPageSize * 7 / 8);
  return size == 0 ? nullptr : finish_patch(out, payload + size, space, PatchKind::lz4, page, content);
}

char* write_clear_patch(char* out, Space space) {
  return write_header(out, PatchHeader{space, PatchKind::clear});
}

std::optional<Patch> take_patch(std::string_view& changes) {
  Patch patch;
  if (changes.size() < sizeof patch.header) return std::nullopt;
  std::memcpy(&patch.header, changes.data(), sizeof patch.header);
  const size_t size = sizeof patch.header + patch.header.payload_size;
  if (changes.size() < size) return std::nullopt;
  patch.payload = changes.substr(sizeof patch.header, patch.header.payload_size);
  changes.remove_prefix(size);
  return patch;
}

bool valid_changes(std::string_view changes, const ImageSizes& sizes, Author author) {
  const Space highest = author == Author::guest ? Space::disk : Space::state;
  while (const auto patch = take_patch(changes)) {
    const PatchHeader& header = patch->header;
    if (header.space > highest || !valid_payload(*patch)) return false;
    const bool allowed =
        header.kind == PatchKind::clear ? author == Author::daemon : sizes.has(header.space, header.page);
    if (!allowed) return false;
  }
  return changes.empty();
}

void apply_patch(const Patch& patch, char* page) {
  const std::string_view payload = patch.payload;
  switch (patch.header.kind) {
    case PatchKind::whole:
      std::memcpy(page, payload.data(), kPageSize);
      return;
    case PatchKind::ranges:
      for_each_range(payload, [page](size_t offset, std::string_view bytes) {
        std::memcpy(page + offset, bytes.data(), bytes.size());
      });
      return;
    case PatchKind::lz4:
      if (LZ4_decompress_safe(payload.data(), page, static_cast<int>(payload.size()), kPageSize) ==
          kPageSize) {
        return;
      }
      [[fallthrough]];
    case PatchKind::zero:
    case PatchKind::clear:
      std::memset(page, 0, kPageSize);
  }
}

std::optional<std::array<char, kPageSize>> sound_page(const Patch& patch) {
  std::array<char, kPageSize> page{};
  apply_patch(patch, page.data());
  return page_sum(page.data()) == patch.header.sum ? std::optional(page) : std::nullopt;
}

std::string as_ranges(const Patch& patch) {
  if (patch.header.kind == PatchKind::ranges) return std::string(patch.payload);
  std::string ranges(sizeof(RangeHeader) + kPageSize, '\0');
  apply_patch(patch, write_header(ranges.data(), RangeHeader{0, kPageSize}));
  return ranges;
}

std::string merge_ranges(std::string_view ranges) {
  PartialPage page;
  page.add(ranges);
  std::string merged;
  page.append_to(merged);
  return merged;
}

uint64_t digest_share(uint32_t page, const char* content) { return hash64({content, kPageSize}, page); }

}  // namespace keel

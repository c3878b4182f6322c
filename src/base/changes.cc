#include "base/changes.h"

#include <lz4.h>

#include <cstring>

#include "base/hash.h"

namespace keel {
namespace {

constexpr std::array<char, kPageSize> kZeros{};

struct RangeHeader {
  uint16_t offset;
  uint16_t size;
};

template <class Header>
char* write_header(char* out, const Header& header) {
  std::memcpy(out, &header, sizeof header);
  return out + sizeof header;
}

// Calls `use(offset, bytes)` for each range; false if one is cut short or leaves the page.
template <class Use>
bool for_each_range(std::string_view payload, Use use) {
  while (payload.size() >= sizeof(RangeHeader)) {
    RangeHeader range{};
    std::memcpy(&range, payload.data(), sizeof range);
    payload.remove_prefix(sizeof range);
    if (range.size > payload.size() || size_t{range.offset} + range.size > kPageSize) return false;
    use(range.offset, payload.substr(0, range.size));
    payload.remove_prefix(range.size);
  }
  return payload.empty();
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
  const auto payload_size = static_cast<uint16_t>(sizeof(RangeHeader) + size);
  if (payload_size >= kPageSize) return write_page_patch(out, space, page, content);
  out = write_header(out, PatchHeader{space, PatchKind::ranges, payload_size, page, page_sum(content)});
  out = write_header(out, RangeHeader{static_cast<uint16_t>(offset), static_cast<uint16_t>(size)});
  std::memcpy(out, content + offset, size);
  return out + size;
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
        header.kind == PatchKind::clear ? author == Author::daemon : header.page < sizes.pages(header.space);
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

}  // namespace keel

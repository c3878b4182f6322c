#include "backup/page_set.h"

namespace keel::backup {

void PageSet::clear(Space space) {
  cleared_.set(static_cast<size_t>(space));
  std::erase_if(chunks_, [space](const auto& chunk) { return chunk.first.first == space; });
}

void PageSet::add(const Checkpoint& checkpoint) {
  for (const Bytes& part : checkpoint.changes()) {
    for (std::string_view rest = part.view(); const std::optional<Patch> patch = take_patch(rest);) {
      const PatchHeader& header = patch->header;
      if (header.kind == PatchKind::clear) {
        clear(header.space);
      } else {
        chunks_[{header.space, header.page / kChunkPages}].set(header.page % kChunkPages);
      }
    }
  }
}

void PageSet::add(const PageSet& later) {
  for (const Space space : kSpaces) {
    if (later.cleared_[static_cast<size_t>(space)]) clear(space);
  }
  for (const auto& [place, pages] : later.chunks_) chunks_[place] |= pages;
}

void PageSet::remove(const std::vector<PageRange>& ranges) {
  for (const auto& [space, first, count] : ranges) {
    for (uint32_t page = first; page < first + count; ++page) {
      const auto chunk = chunks_.find({space, page / kChunkPages});
      if (chunk != chunks_.end() && chunk->second.reset(page % kChunkPages).none()) chunks_.erase(chunk);
    }
  }
}

std::vector<PageRange> PageSet::first(size_t most_pages) const {
  std::vector<PageRange> ranges;
  for (const auto& [place, pages] : chunks_) {
    const auto [space, chunk] = place;
    for (uint32_t bit = 0; bit < kChunkPages; ++bit) {
      if (!pages[bit]) continue;
      if (most_pages-- == 0) return ranges;
      const uint32_t page = chunk * kChunkPages + bit;
      if (ranges.empty() || ranges.back().space != space || ranges.back().first + ranges.back().count != page)
        ranges.push_back({space, page});
      ++ranges.back().count;
    }
  }
  return ranges;
}

Bytes PageSet::take_clears() {
  std::string patches;
  for (const Space space : kSpaces) {
    std::array<char, kMaxPatchSize> patch;
    if (cleared_[static_cast<size_t>(space)])
      patches.append(patch.data(), write_clear_patch(patch.data(), space));
  }
  cleared_.reset();
  return Bytes(std::move(patches));
}

}  // namespace keel::backup

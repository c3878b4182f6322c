#include "storage/segments/index.h"

#include <lz4.h>

#include <algorithm>
#include <cstring>

#include "storage/segments/stored.pb.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

// Such a patch is worth a read of its own, and too dear to write twice.
constexpr size_t kLargePatch = kPageSize / 4;
constexpr uint64_t kLargestBlock = 1 * MiB;  // Far above any packed checkpoint.

// False if it is malformed.
bool decode_leaf(const std::string& bytes, PageKey first, PageKey end, std::vector<Page>& pages) {
  thread_local stored::Leaf leaf;  // It keeps its room.
  if (!leaf.ParseFromString(bytes)) return false;
  int sums_taken = 0;
  int taken = 0;
  const auto take = [&] { return taken++ < leaf.links_size() ? leaf.links(taken - 1) : 0; };
  PageKey key = first / kLeafPages * kLeafPages;
  for (const uint32_t length : leaf.lengths()) {
    const bool wanted = key >= first && key < end;
    Page* const page = wanted ? &pages[key - first] : nullptr;
    ++key;
    if (length == 0) continue;
    if (sums_taken == leaf.sums_size() || length - 1 > static_cast<uint32_t>(leaf.links_size())) return false;
    const uint64_t sum = leaf.sums(sums_taken++);
    if (page) {
      page->sum = sum;
      page->links.reserve(length - 1);
    }
    for (uint32_t count = 1; count < length; ++count) {
      const uint64_t address = take();
      const uint64_t size = take();
      const uint64_t block_size = address % 2 != 0 ? take() : 0;
      const uint64_t offset = address % 2 != 0 ? take() : 0;
      if (size > kMaxPatchSize || block_size > kLargestBlock || offset > kLargestBlock) return false;
      if (page) {
        page->links.push_back(
            {address / 2, size, static_cast<uint32_t>(block_size), static_cast<uint32_t>(offset)});
      }
    }
  }
  return taken == leaf.links_size();
}

// Nothing if it is damaged.
Result<std::optional<std::string>> read_copy(const Vault& vault, const Extents& extents, uint64_t sum,
                                             bool* unreadable = nullptr) {
  return vault.read(extents, unreadable).map([sum](std::string bytes) {
    return hash64(bytes) == sum ? std::optional(std::move(bytes)) : std::nullopt;
  });
}

void stack(Page& page, const Change& change) {
  if (change.whole) page = {page.key};
  page.sum = change.sum;
  KEEL_ASSERT(change.base.size == 0 || page.ranges.empty());
  if (change.base.size != 0) page.links.push_back(change.base);
  change.append_ranges_to(page.ranges);
}

// Calls `use(pages)` for the part of the range in each leaf that may have any.
template <class Use>
Result<> for_each_leaf(const View& view, PageKey first, PageKey end, Use use) {
  for (auto leaf = view.next_leaf(first / kLeafPages); leaf && *leaf * kLeafPages < end;
       leaf = view.next_leaf(*leaf + 1)) {
    const auto pages =
        view.find(std::max(first, *leaf * kLeafPages), std::min(end, (*leaf + 1) * kLeafPages));
    KEEL_TRY(pages);
    KEEL_TRY(use(*pages));
  }
  return {};
}

}  // namespace

std::string encode_leaf(std::span<const Page> pages) {
  thread_local stored::Leaf leaf;  // It keeps its room.
  leaf.Clear();
  for (const Page& page : pages) {
    leaf.mutable_lengths()->Resize(static_cast<int>(page.key % kLeafPages), 0);
    leaf.add_lengths(page.links.size() + 1);
    leaf.add_sums(page.sum);
    for (const Link& link : page.links) {
      leaf.add_links(uint64_t{link.address} * 2 + (link.block_size != 0 ? 1 : 0));
      leaf.add_links(link.size);
      if (link.block_size == 0) continue;
      leaf.add_links(link.block_size);
      leaf.add_links(link.offset);
    }
  }
  return leaf.SerializeAsString();
}

std::optional<uint64_t> View::next_leaf(uint64_t leaf) const {
  uint64_t next = UINT64_MAX;
  if (const auto found = leaves->places.lower_bound(leaf); found != leaves->places.end()) next = found->first;
  for (const auto& layer : layers) next = std::min(next, layer->next_leaf(leaf));
  return next == UINT64_MAX ? std::nullopt : std::optional(next);
}

bool View::changed(uint64_t leaf) const {
  return std::ranges::any_of(layers, [leaf](const auto& layer) {
    return layer->cleared(space_of(leaf * kLeafPages)) || layer->next_leaf(leaf) == leaf;
  });
}

Result<bool> View::has_one_bad_copy(uint64_t leaf) const {
  const auto found = leaves->places.find(leaf);
  if (found == leaves->places.end() || found->second.mirror.empty()) return false;
  const auto first = read_copy(*vault, found->second.extents, found->second.sum);
  KEEL_TRY(first);
  return read_copy(*vault, found->second.mirror, found->second.sum).map([&](const auto& second) {
    return first->has_value() != second.has_value();
  });
}

Result<std::vector<Page>> View::find(PageKey first, PageKey end, bool* unreadable) const {
  std::vector<Page> pages(end - first);
  const auto reset = [&](uint64_t sum) {
    for (PageKey key = first; key < end; ++key) pages[key - first] = {key, sum};
  };
  for (PageKey key = first; key < end; ++key) pages[key - first].key = key;
  if (const auto place = leaves->places.find(first / kLeafPages); place != leaves->places.end()) {
    const auto& [extents, sum, mirror, count] = place->second;
    auto bytes = read_copy(*vault, extents, sum, unreadable);
    if (bytes && !*bytes && !mirror.empty()) bytes = read_copy(*vault, mirror, sum, unreadable);
    KEEL_TRY(bytes);
    if (!*bytes || !decode_leaf(**bytes, first, end, pages)) reset(kLostSum);
  }
  for (const auto& layer : layers) {
    if (layer->cleared(space_of(first))) reset(0);
    layer->for_each(first, end,
                    [&](PageKey key, const Change& change) { stack(pages[key - first], change); });
  }
  std::erase_if(pages, [this](const Page& page) {
    return !sizes.has(space_of(page.key), page_of(page.key)) || page.zeros();
  });
  return pages;
}

void PatchReader::prefetch() {
  std::ranges::sort(expected_, {}, &Extent::address);
  runs_.clear();
  Run* last = nullptr;
  for (const Extent& extent : expected_) {
    if (last == nullptr || extent.address > last->end) last = &runs_[extent.address];
    last->end = std::max(last->end, extent.address + extent.size);
  }
  if (runs_.size() > 1) view_.vault->prefetch(expected_);
  expected_.clear();
}

Result<std::string_view> PatchReader::read(Extent extent) {
  const auto after = runs_.upper_bound(extent.address);
  if (after == runs_.begin() || std::prev(after)->second.end < extent.address + extent.size) {
    return view_.vault->read({&extent, 1}, &unreadable_).map([this](std::string bytes) -> std::string_view {
      return patch_ = std::move(bytes);
    });
  }
  auto& [start, run] = *std::prev(after);
  if (run.bytes.empty()) {
    auto bytes = view_.vault->read({{Extent{start, static_cast<uint32_t>(run.end - start)}}}, &unreadable_);
    KEEL_TRY(bytes);
    run.bytes = std::move(*bytes);
  }
  return std::string_view(run.bytes).substr(extent.address - start, extent.size);
}

Result<std::string_view> PatchReader::bytes_of(const Link& link) {
  if (link.block_size == 0) return read(link.extent());
  if (link.address != block_address_ || link.offset + link.size > block_.size()) {
    const auto bytes = read(link.extent());
    KEEL_TRY(bytes);
    // Twice as far as is needed, so that reading a block's pages in order expands it only a few times.
    const auto wanted = static_cast<int>(2 * (link.offset + link.size));
    block_.assign(wanted, '\0');
    block_address_ = link.address;
    LZ4_decompress_safe_partial(bytes->data(), block_.data(), static_cast<int>(bytes->size()), wanted,
                                wanted);
  }
  return std::string_view(block_).substr(link.offset, link.size);
}

Result<std::optional<Patch>> PatchReader::patch_of(const Link& link) {
  return bytes_of(link).map([this](std::string_view changes) {
    return valid_changes(changes, view_.sizes, Author::daemon) ? take_patch(changes) : std::nullopt;
  });
}

Result<> PatchReader::read(const Page& page, char* content) {
  std::memset(content, 0, kPageSize);
  for (const Link& link : page.links) {
    const auto patch = patch_of(link);
    KEEL_TRY(patch);
    if (*patch) apply_patch(**patch, content);
  }
  apply_patch({{.kind = PatchKind::ranges}, page.ranges}, content);
  return {};
}

Result<> PatchReader::visit(std::span<const Page> pages, const View::Visitor& visitor) {
  for (const Page& page : pages) {
    for (const Link& link : page.links) expect(link);
  }
  prefetch();
  std::array<char, kPageSize> content;
  for (const Page& page : pages) {
    KEEL_TRY(read(page, content.data()));
    KEEL_TRY(visitor(page, content.data()));
  }
  return {};
}

Result<> View::visit(PageKey first, PageKey end, const Visitor& visitor) const {
  PatchReader reader(*this);
  return for_each_leaf(*this, first, end,
                       [&](std::span<const Page> pages) { return reader.visit(pages, visitor); });
}

Result<std::vector<uint64_t>> View::sums(PageKey first, PageKey end) const {
  std::vector<uint64_t> sums(end - first);
  KEEL_TRY(for_each_leaf(*this, first, end, [&](std::span<const Page> pages) {
    for (const Page& page : pages) sums[page.key - first] = page.sum;
    return Result<>{};
  }));
  return sums;
}

// A page's ranges come after all of its links, so a patch over older ranges must join them.
bool Index::may_stay(const Patch& patch) const {
  if (patch.header.kind != PatchKind::ranges) return true;
  const PageKey key = page_key(patch.header.space, patch.header.page);
  return patch.payload.size() >= kLargePatch && patch.payload.size() <= kPageSize &&
         std::ranges::none_of(sealed_.layers, [key](const auto& layer) { return layer->has_ranges(key); });
}

void Index::add(const Checkpoint& checkpoint, const Extents& body) {
  const std::array<Bytes, 2> parts = checkpoint.changes();
  auto extent = body.begin();
  uint64_t extent_start = 0;
  // Nothing for a patch that lies in two extents.
  const auto link_to = [&](uint64_t offset, uint64_t size) -> std::optional<Link> {
    if (checkpoint.unpacked_size != 0) {
      if (body.size() != 1) return std::nullopt;
      return Link{body[0].address, size, static_cast<uint32_t>(checkpoint.guest.size()),
                  static_cast<uint32_t>(offset)};
    }
    for (; offset >= extent_start + extent->size; ++extent) extent_start += extent->size;
    if (offset + size > extent_start + extent->size) return std::nullopt;
    return Link{extent->address + offset - extent_start, size};
  };

  const std::lock_guard lock(mutex_);
  tell_watchers(parts);
  uint64_t offset = 0;
  for (const Bytes& part : parts) {
    std::string_view rest = part.view();
    top_->expect(rest);
    while (const auto patch = take_patch(rest)) {
      const uint64_t size = sizeof(PatchHeader) + patch->payload.size();
      top_->add(*patch, may_stay(*patch) ? link_to(offset, size) : std::nullopt);
      offset += size;
    }
  }
}

void Index::watch_memory(std::weak_ptr<const Watcher> watcher) const {
  const std::lock_guard lock(mutex_);
  watchers_.push_back(std::move(watcher));
}

void Index::tell_watchers(const std::array<Bytes, 2>& changes) {
  std::erase_if(watchers_, [&](const auto& weak) {
    const auto watcher = weak.lock();
    if (!watcher) return true;
    for (const Bytes& part : changes) {
      for (std::string_view rest = part.view(); const auto patch = take_patch(rest);) {
        if (patch->header.space != Space::memory) continue;
        patch->header.kind == PatchKind::clear ? (*watcher)(0, UINT32_MAX)
                                               : (*watcher)(patch->header.page, 1);
      }
    }
    return false;
  });
}

View Index::view(std::span<const std::pair<PageKey, PageKey>> ranges) const {
  auto part = std::make_shared<Layer>();
  const std::lock_guard lock(mutex_);
  for (const auto& [first, end] : ranges) part->copy(*top_, first, end);
  View view = sealed_;
  view.layers.push_back(std::move(part));
  return view;
}

std::optional<uint64_t> Index::next_leaf(uint64_t leaf) const {
  const std::lock_guard lock(mutex_);
  View view = sealed_;
  view.layers.push_back(top_);
  return view.next_leaf(leaf);
}

View Index::whole_view() {
  const std::lock_guard lock(mutex_);
  if (!top_->empty()) sealed_.layers.push_back(std::exchange(top_, std::make_shared<Layer>()));
  return sealed_;
}

void Index::replace(const View& swept, std::shared_ptr<const Leaves> leaves) {
  const std::lock_guard lock(mutex_);
  sealed_.leaves = std::move(leaves);
  sealed_.layers.erase(sealed_.layers.begin(), sealed_.layers.begin() + std::ssize(swept.layers));
}

void Index::grow(ImageSizes sizes) {
  const std::lock_guard lock(mutex_);
  sealed_.sizes = sizes;
}

void Index::enter_era(std::shared_ptr<const void> era) {
  const std::lock_guard lock(mutex_);
  sealed_.era = std::move(era);
}

uint64_t Index::owed() const {
  uint64_t owed = sealed_.leaves->bytes + top_->owed();
  for (const auto& layer : sealed_.layers) owed += layer->owed();
  return owed;
}

uint64_t Index::memory() const {
  uint64_t memory = top_->memory();
  for (const auto& layer : sealed_.layers) memory += layer->memory();
  return memory;
}

}  // namespace keel::storage::segments

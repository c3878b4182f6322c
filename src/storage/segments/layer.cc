#include "storage/segments/layer.h"

namespace keel::storage::segments {
namespace {

// The most that each adds to an encoded leaf and its mirror.
constexpr uint64_t kLinkCost = 32;
constexpr uint64_t kPageCost = 20 + kLinkCost;
constexpr uint64_t kLeafCost = 2 * (uint64_t{kLeafPages} + 16);

// Ranges are merged each time that they have doubled, from this size on.
constexpr size_t kLeastToMerge = 512;

uint64_t owed_for(const Change& change) {
  if (change.ranges.empty()) return 0;
  return kLinkCost + std::min(sizeof(PatchHeader) + change.ranges.size(), kMaxPatchSize);
}

void add_ranges(Change& change, const Patch& patch) {
  if (patch.header.kind == PatchKind::ranges) {
    change.ranges += patch.payload;
  } else {
    change.ranges += as_ranges(patch);
  }
  if (change.ranges.size() <= std::max<size_t>(2 * change.merged_size, kLeastToMerge)) return;
  change.ranges = merge_ranges(change.ranges);
  change.merged_size = change.ranges.size();
}

}  // namespace

Change& Layer::change_of(PageKey key) {
  auto found = leaves_.find(key / kLeafPages);
  if (found == leaves_.end()) {
    found = leaves_.emplace(key / kLeafPages, Leaf{std::pmr::vector<Change>(&heap_)}).first;
    owed_ += kLeafCost;
    memory_ += sizeof(Leaf);
  }
  auto& [changes, slots] = found->second;
  uint16_t& slot = slots[key % kLeafPages];
  if (slot == 0) {
    memory_ -= changes.capacity() * sizeof(Change);
    changes.push_back({.ranges = std::pmr::string(&heap_)});
    memory_ += changes.capacity() * sizeof(Change);
    owed_ += kPageCost;
    slot = changes.size();
  }
  return changes[slot - 1];
}

void Layer::add(const Patch& patch, std::optional<Link> link) {
  const PatchHeader& header = patch.header;
  if (header.kind == PatchKind::clear) {
    cleared_[static_cast<size_t>(header.space)] = true;
    leaves_.erase(leaves_.lower_bound(page_key(header.space, 0) / kLeafPages),
                  leaves_.upper_bound(page_key(header.space, UINT32_MAX) / kLeafPages));
    return;
  }
  Change& change = change_of(page_key(header.space, header.page));
  owed_ -= owed_for(change);
  memory_ -= change.ranges.capacity();
  change.sum = header.sum;
  if (header.kind == PatchKind::ranges) {
    const bool stays = link && link->block_size == 0 && change.base.size == 0 && change.ranges.empty();
    if (stays) change.base = *link;
    if (!stays) add_ranges(change, patch);
  } else {
    change.whole = true;
    change.base = header.kind == PatchKind::zero ? Link{} : link.value_or(Link{});
    change.merged_size = 0;
    change.ranges.clear();
    if (header.kind != PatchKind::zero && !link) add_ranges(change, patch);
  }
  owed_ += owed_for(change);
  memory_ += change.ranges.capacity();
}

void Layer::copy(const Layer& other, PageKey first, PageKey end) {
  cleared_ = other.cleared_;
  other.for_each(first, end, [this](PageKey key, const Change& change) { change_of(key) = change; });
}

bool Layer::has_ranges(PageKey key) const {
  bool found = false;
  for_each(key, key + 1, [&](PageKey, const Change& change) { found = !change.ranges.empty(); });
  return found;
}

uint64_t Layer::next_leaf(uint64_t leaf) const {
  const auto found = leaves_.lower_bound(leaf);
  return found == leaves_.end() ? UINT64_MAX : found->first;
}

}  // namespace keel::storage::segments

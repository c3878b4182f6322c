#include "storage/segments/layer.h"

#include <boost/container/static_vector.hpp>

namespace keel::storage::segments {
namespace {

// The most that each adds to an encoded leaf and its mirror.
constexpr uint64_t kLinkCost = 32;
constexpr uint64_t kPageCost = 20 + kLinkCost;
constexpr uint64_t kLeafCost = 2 * (uint64_t{kLeafPages} + 16);

// Ranges are merged each time that they have doubled, from this size on.
constexpr size_t kLeastToMerge = 512;
// Beyond this they would soon take as much room as a PartialPage.
constexpr size_t kMostToMerge = kPageSize / 2;
constexpr size_t kMostExpected = 256;

uint64_t owed_for(const Change& change) {
  if (change.ranges_size() == 0) return 0;
  return kLinkCost + std::min(sizeof(PatchHeader) + change.ranges_size(), kMaxPatchSize);
}

}  // namespace

void Layer::add_ranges(Change& change, std::string_view ranges) {
  if (change.partial == nullptr && change.ranges.size() + ranges.size() > kMostToMerge) {
    change.partial = std::pmr::polymorphic_allocator<>(&partial_pages_).new_object<PartialPage>();
    memory_ += sizeof(PartialPage);
    change.partial->add(change.ranges);
    change.ranges.clear();
    change.ranges.shrink_to_fit();
  }
  if (change.partial != nullptr) return change.partial->add(ranges);
  if (change.ranges.empty()) change.merged_size = ranges.size();
  change.ranges += ranges;
  if (change.ranges.size() <= std::max<size_t>(2 * change.merged_size, kLeastToMerge)) return;
  PartialPage merged;
  merged.add(change.ranges);
  change.ranges.clear();
  merged.append_to(change.ranges);
  change.merged_size = change.ranges.size();
}

Layer::Leaf& Layer::leaf_of(uint64_t number) {
  Leaves::value_type*& found = found_[number % found_.size()];
  if (found != nullptr && found->first == number) return found->second;
  auto at = leaves_.lower_bound(number);
  if (at == leaves_.end() || at->first != number) {
    at = leaves_.emplace_hint(at, number, Leaf{std::pmr::vector<Change>(&heap_)});
    owed_ += kLeafCost;
    memory_ += sizeof(Leaf);
  }
  found = &*at;
  return at->second;
}

Change& Layer::change_of(PageKey key) {
  auto& [changes, slots] = leaf_of(key / kLeafPages);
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

// A patch misses the cache at its leaf, its change and its ranges, one after the other. Here each of those
// steps is taken for all the patches together, so that their misses overlap.
void Layer::expect(std::string_view changes) const {
  struct Expected {
    PageKey key;
    std::string_view ranges;
    const Leaves::value_type* leaf;
    const Change* change;
  };
  boost::container::static_vector<Expected, kMostExpected> all;
  while (const auto patch = all.size() < kMostExpected ? take_patch(changes) : std::nullopt) {
    const PageKey key = page_key(patch->header.space, patch->header.page);
    const Leaves::value_type* leaf = found_[key / kLeafPages % found_.size()];
    if (leaf == nullptr) continue;
    __builtin_prefetch(leaf);
    __builtin_prefetch(&leaf->second.slots[key % kLeafPages]);
    all.push_back({key, patch->header.kind == PatchKind::ranges ? patch->payload : "", leaf, nullptr});
  }
  for (auto& [key, ranges, leaf, change] : all) {
    const uint16_t slot = leaf->second.slots[key % kLeafPages];
    if (leaf->first != key / kLeafPages || slot == 0) continue;
    change = &leaf->second.changes[slot - 1];
    __builtin_prefetch(change);
    __builtin_prefetch(&change->partial);
  }
  for (const auto& [key, ranges, leaf, change] : all) {
    if (change == nullptr || ranges.empty()) continue;
    if (change->partial != nullptr) {
      change->partial->expect(ranges);
    } else {
      __builtin_prefetch(change->ranges.data() + change->ranges.size());
      __builtin_prefetch(change->ranges.data() + change->ranges.size() + ranges.size());
    }
  }
}

void Layer::add(const Patch& patch, std::optional<Link> link) {
  const PatchHeader& header = patch.header;
  if (header.kind == PatchKind::clear) {
    cleared_[static_cast<size_t>(header.space)] = true;
    found_ = {};
    leaves_.erase(leaves_.lower_bound(page_key(header.space, 0) / kLeafPages),
                  leaves_.upper_bound(page_key(header.space, UINT32_MAX) / kLeafPages));
    return;
  }
  Change& change = change_of(page_key(header.space, header.page));
  owed_ -= owed_for(change);
  memory_ -= change.ranges.capacity();
  change.sum = header.sum;
  if (header.kind == PatchKind::ranges) {
    const bool stays = link && link->block_size == 0 && change.base.size == 0 && change.ranges_size() == 0;
    if (stays) change.base = *link;
    if (!stays) add_ranges(change, patch.payload);
  } else {
    change.whole = true;
    change.base = header.kind == PatchKind::zero ? Link{} : link.value_or(Link{});
    change.ranges.clear();
    if (change.partial != nullptr) change.partial->clear();
    if (header.kind != PatchKind::zero && !link) add_ranges(change, as_ranges(patch));
  }
  owed_ += owed_for(change);
  memory_ += change.ranges.capacity();
}

void Layer::copy(const Layer& other, PageKey first, PageKey end) {
  cleared_ = other.cleared_;
  other.for_each(first, end, [this](PageKey key, const Change& change) {
    Change& own = change_of(key);
    own.sum = change.sum;
    own.base = change.base;
    own.whole = change.whole;
    own.ranges.clear();
    change.append_ranges_to(own.ranges);
  });
}

bool Layer::has_ranges(PageKey key) const {
  bool found = false;
  for_each(key, key + 1, [&](PageKey, const Change& change) { found = change.ranges_size() > 0; });
  return found;
}

uint64_t Layer::next_leaf(uint64_t leaf) const {
  const auto found = leaves_.lower_bound(leaf);
  return found == leaves_.end() ? UINT64_MAX : found->first;
}

}  // namespace keel::storage::segments

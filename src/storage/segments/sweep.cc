#include "storage/segments/sweep.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "storage/try.h"

namespace keel::storage::segments {
namespace {

constexpr size_t kLeavesInStep = 64;  // So that the thread's other work does not wait for long.
// Patches that add up to less are merged into one, which costs so much less than their page that it is done
// at half the length.
constexpr uint64_t kLightChain = kPageSize / 4;
constexpr uint64_t kMostMirrorsHeld = 4 * MiB;
// The count of a leaf whose pages lie in more segments is not worth its memory. One of them is soon cleaned.
constexpr size_t kMostShares = 32;

// Nothing unless the link is the page's first.
Foldable foldable_at(const Page& page, const Link& link) {
  if (&link != page.links.data()) return {};
  uint32_t patches = 0;
  for (const Link& later : std::span(page.links).subspan(1)) patches += later.size;
  const uint64_t most = kMaxPatchSize - std::min<uint64_t>(kMaxPatchSize, link.size);
  return {patches, static_cast<uint32_t>(std::min<uint64_t>(most, patches))};
}

}  // namespace

void Sweep::give_segment(uint64_t number) {
  live_.resize(std::max(live_.size(), number + 1));
  foldable_.resize(live_.size());
  address_ = number * plan_.segment_size;
  segment_end_ = address_ + plan_.segment_size;
}

Result<Sweep::Step> Sweep::step(size_t write_size, bool frugal) {
  // What was planned for the leaf in hand may be more than the room that is left.
  if (std::exchange(frugal_, frugal) != frugal && frugal && open_) KEEL_TRY(open_leaf());
  buffer_.reserve(write_size + write_size / 8);
  for (size_t opened = 0; opened < kLeavesInStep;) {
    if (buffer_.size() >= std::max(write_size, kBlockSize)) return flush(false);
    if (!unplaced_.empty()) {
      if (place_next()) continue;
      Step step = flush(true);
      step.needs_segment = true;
      return step;
    }
    if (open_) {
      close_leaf();
      continue;
    }
    if (mirror_bytes_ >= kMostMirrorsHeld) {
      release_mirrors();
      continue;
    }
    const auto found = open_next_leaf();
    KEEL_TRY(found);
    ++opened;
    if (*found) continue;
    if (!mirrors_.empty()) {
      release_mirrors();
      continue;
    }
    Step step = flush(true);
    step.finished = true;
    return step;
  }
  return Step{};
}

// Writes are of whole blocks. Unless `all` is to go, the rest waits for the next, so that no room is lost.
Sweep::Step Sweep::flush(bool all) {
  const uint64_t size = all ? round_up_to_block(buffer_.size()) : buffer_.size() / kBlockSize * kBlockSize;
  Step step{std::exchange(address_, address_ + size),
            std::exchange(buffer_, buffer_.substr(std::min(size, buffer_.size())))};
  step.bytes.resize(size);
  return step;
}

// They begin a new block, so that none shares one with its leaf.
void Sweep::release_mirrors() {
  buffer_.resize(round_up_to_block(buffer_.size()));
  unplaced_ = std::exchange(mirrors_, {});
  mirror_bytes_ = 0;
}

bool Sweep::any_in_cleaned(const Extents& extents) const {
  return std::ranges::any_of(extents, [this](const Extent& at) { return in_cleaned(at.address); });
}

// The place of the leaf in hand, if its count shows that it needs no work.
const LeafPlace* Sweep::settled_leaf() const {
  if ((*leaf_ + plan_.serial) % plan_.check_every == 0 || view().changed(*leaf_)) return nullptr;
  const LeafPlace& place = view().leaves->places.at(*leaf_);
  if (!place.count || place.count->heaviest_chain >= std::max<uint64_t>(plan_.heaviest_chain, 1))
    return nullptr;
  const bool must_move = any_in_cleaned(place.extents) || any_in_cleaned(place.mirror) ||
                         std::ranges::any_of(place.count->shares,
                                             [this](const auto& share) { return is_cleaned(share.segment); });
  return must_move ? nullptr : &place;
}

Result<bool> Sweep::open_next_leaf() {
  if (leaf_) leaf_ = view().next_leaf(*leaf_ + 1);
  while (!leaf_) {
    if (leaves_.size() == plan_.views.size()) return false;
    leaves_.push_back(std::make_shared<Leaves>());
    leaf_ = view().next_leaf(0);
  }
  const LeafPlace* const settled = settled_leaf();
  if (settled == nullptr) return open_leaf().map([] { return true; });
  for (const auto& [segment, bytes, foldable] : settled->count->shares) add_live(segment, bytes, foldable);
  keep_leaf(*settled, settled->count->pages);
  return true;
}

Result<> Sweep::open_leaf() {
  unplaced_.clear();
  new_place_ = {};
  bool unreadable = false;
  auto pages = view().find(*leaf_ * kLeafPages, (*leaf_ + 1) * kLeafPages, &unreadable);
  KEEL_TRY(pages);
  pages_ = std::move(*pages);
  open_ = true;
  // A repair may have replaced every page since.
  if (unreadable && std::ranges::count(pages_, kLostSum, &Page::sum) > 0) harmed_.insert(leaves_.size() - 1);
  // An unreadable leaf must go. Its pages' segments may now be freed, and it could become readable again.
  changed_ = unreadable || view().changed(*leaf_);
  if (!changed_) {
    const LeafPlace& place = view().leaves->places.at(*leaf_);
    const auto needs_mending = view().has_one_bad_copy(*leaf_);
    KEEL_TRY(needs_mending);
    changed_ = *needs_mending || any_in_cleaned(place.extents) || any_in_cleaned(place.mirror) ||
               (place.mirror.empty() && !frugal_);
  }
  KEEL_TRY(rewrite_pages());
  changed_ = changed_ || !unplaced_.empty();
  return {};
}

Result<> Sweep::rewrite_pages() {
  std::vector<Rewrite> chosen;
  chosen.reserve(pages_.size());
  PatchReader reader(view());
  for (Page& page : pages_) {
    if (!page.ranges.empty()) page.ranges = merge_ranges(page.ranges);
    chosen.push_back(choose(page));
    for (const Link& link : page.links) {
      const bool kept_first = chosen.back() == Rewrite::merge && &link == page.links.data();
      if (chosen.back() == Rewrite::move ? in_cleaned(link.address) : !kept_first) reader.expect(link);
    }
  }
  reader.prefetch();
  for (auto how = chosen.begin(); Page & page : pages_) {
    KEEL_TRY(*how == Rewrite::move    ? move_links(page, reader)
             : *how == Rewrite::merge ? merge_patches(page, reader)
                                      : fold(page, reader));
    ++how;
  }
  if (reader.met_unreadable()) harmed_.insert(leaves_.size() - 1);
  return {};
}

bool Sweep::is_light(uint64_t patches) const { return longest_chain_ > 1 && patches < kLightChain; }

// What must be written is the page's ranges, and its links in the segments to be cleaned. If part of a chain
// must move anyway, or it has grown too long or too heavy, the budget pays for the rest of a shorter one.
Sweep::Rewrite Sweep::choose(const Page& page) {
  if (page.ranges.size() > kPageSize) return Rewrite::fold;
  if (page.links.empty() || frugal_) return Rewrite::move;
  const uint64_t fresh = page.ranges.empty() ? 0 : sizeof(PatchHeader) + page.ranges.size();
  uint64_t patches = fresh;  // All but the first link.
  uint64_t moving = 0;
  for (const Link& link : page.links) {
    if (&link != page.links.data()) patches += link.size;
    if (in_cleaned(link.address)) moving += link.size;
  }
  // A page that leaves its block is folded, so as to be compressed by itself.
  if (patches == 0 && page.links[0].block_size == 0) return Rewrite::move;

  const bool light = is_light(patches) && patches < plan_.heaviest_chain;
  const size_t length = page.links.size() + (fresh > 0 ? 1 : 0);
  const bool too_long = length > longest(light);
  const bool too_heavy = patches > 0 && patches >= plan_.heaviest_chain;
  const uint64_t extra = kMaxPatchSize - std::min(kMaxPatchSize, fresh + moving);
  const bool first_moves = in_cleaned(page.links[0].address);
  if (plan_.fold_reserve && first_moves && extra <= *plan_.fold_reserve) {
    *plan_.fold_reserve -= extra;
    return Rewrite::fold;
  }
  // Any other fold would turn free room, which is scarce, into a dead page in a segment that stays.
  if (plan_.fold_reserve && !first_moves && !too_long) return Rewrite::move;
  if ((moving == 0 && !too_long && !too_heavy) || extra > plan_.fold_budget) return Rewrite::move;
  plan_.fold_budget -= extra;
  return light && !first_moves ? Rewrite::merge : Rewrite::fold;
}

Result<> Sweep::move_links(Page& page, PatchReader& reader) {
  for (size_t at = 0; at < page.links.size(); ++at) {
    if (!in_cleaned(page.links[at].address)) continue;
    const auto bytes = reader.bytes_of(page.links[at]);
    KEEL_TRY(bytes);
    unplaced_.push_back({std::string(*bytes), &page, at});
  }
  add_ranges(page);
  return {};
}

Result<> Sweep::merge_patches(Page& page, PatchReader& reader) {
  std::string ranges;
  for (const Link& link : std::span(page.links).subspan(1)) {
    const auto patch = reader.patch_of(link);
    KEEL_TRY(patch);
    if (*patch && (*patch)->header.kind == PatchKind::ranges) ranges += (*patch)->payload;
  }
  page.links.resize(1);
  page.ranges = merge_ranges(ranges + page.ranges);
  changed_ = true;
  add_ranges(page);
  return {};
}

void Sweep::add_ranges(Page& page) {
  if (page.ranges.empty()) return;
  const PatchHeader header{space_of(page.key), PatchKind::ranges, static_cast<uint16_t>(page.ranges.size()),
                           page_of(page.key), page.sum};
  add_link(page, std::string(reinterpret_cast<const char*>(&header), sizeof header) + page.ranges);
}

void Sweep::add_link(Page& page, std::string patch) {
  unplaced_.push_back({std::move(patch), &page, page.links.size()});
  page.links.emplace_back();
  page.ranges.clear();
}

// The page keeps the sum that it was given, so that folding never blesses damage.
Result<> Sweep::fold(Page& page, PatchReader& reader) {
  std::array<char, kPageSize> content;
  KEEL_TRY(reader.read(page, content.data()));
  has_folded_ = has_folded_ || page.links.size() > 1;
  page.links.clear();
  page.ranges.clear();
  changed_ = true;
  if (all_zeros(content.data())) return {};
  std::array<char, kMaxPatchSize> patch;
  char* end = write_lz4_patch(patch.data(), space_of(page.key), page_of(page.key), content.data());
  if (end == nullptr)
    end = write_page_patch(patch.data(), space_of(page.key), page_of(page.key), content.data());
  // It was paid for as a page that does not compress.
  if (plan_.fold_reserve) *plan_.fold_reserve += patch.data() + patch.size() - end;
  add_link(page, std::string(patch.data(), end));
  return {};
}

// False if it does not fit in the segment.
bool Sweep::place_next() {
  Unplaced& next = unplaced_.front();
  const uint64_t address = address_ + buffer_.size();
  const uint64_t size = std::min(next.bytes.size(), segment_end_ - address);
  if (size < next.bytes.size() && (next.page != nullptr || size == 0)) return false;
  buffer_.resize(buffer_.size() + size);
  const Vault& vault = next.mirror != nullptr ? *next.vault : *view().vault;
  vault.crypt(address, {next.bytes.data(), size}, buffer_.data() + buffer_.size() - size);
  if (next.page != nullptr) {
    next.page->links[next.link] = {address, size};
  } else if (next.mirror != nullptr) {
    next.mirror->push_back({address, static_cast<uint32_t>(size)});
    live_[address / plan_.segment_size] += size;
  } else {
    new_place_.extents.push_back({address, static_cast<uint32_t>(size)});
  }
  next.bytes.erase(0, size);
  if (next.bytes.empty()) unplaced_.pop_front();
  return true;
}

// A changed leaf comes here twice: once its pages have their places, and once it has its own.
void Sweep::close_leaf() {
  if (!new_place_.extents.empty()) {
    LeafPlace& kept = keep_open_leaf(std::exchange(new_place_, {}));
    mirror_bytes_ += new_leaf_.size();
    mirrors_.push_back({.bytes = std::move(new_leaf_), .mirror = &kept.mirror, .vault = view().vault.get()});
    return;
  }
  if (!changed_) return void(keep_open_leaf(view().leaves->places.at(*leaf_)));
  std::erase_if(pages_, std::mem_fn(&Page::zeros));
  if (pages_.empty()) {
    open_ = false;
    return;
  }
  new_leaf_ = encode_leaf(pages_);
  unplaced_.push_back({new_leaf_});
  new_place_.sum = hash64(new_leaf_);
}

// Only a damaged store has links to segments that are not in use.
void Sweep::add_live(uint64_t segment, uint64_t bytes, Foldable foldable) {
  if (segment >= live_.size()) return;
  live_[segment] += bytes;
  foldable_[segment].add(foldable);
}

// None if a chain still waits to be shortened.
std::shared_ptr<const LeafCount> Sweep::count_to_keep() const {
  boost::container::static_vector<LeafCount::Share, kMostShares> shares;
  uint32_t heaviest = 0;
  for (const Page& page : pages_) {
    uint32_t patches = 0;
    for (const Link& link : page.links) {
      if (&link != page.links.data()) patches += link.size;
      const auto segment = static_cast<uint32_t>(link.address / plan_.segment_size);
      auto share = std::ranges::find(shares, segment, &LeafCount::Share::segment);
      if (share == shares.end() && shares.size() == kMostShares) return nullptr;
      if (share == shares.end()) share = shares.insert(share, LeafCount::Share{segment});
      share->bytes += std::max<uint32_t>(link.size, 1);
      share->foldable.add(foldable_at(page, link));
    }
    if (page.links.size() > longest(is_light(patches))) return nullptr;
    heaviest = std::max(heaviest, patches);
  }
  return std::make_shared<LeafCount>(
      LeafCount{{shares.begin(), shares.end()}, static_cast<uint32_t>(pages_.size()), heaviest});
}

LeafPlace& Sweep::keep_open_leaf(LeafPlace place) {
  for (const Page& page : pages_) {
    for (const Link& link : page.links)
      add_live(link.address / plan_.segment_size, std::max<uint64_t>(link.size, 1), foldable_at(page, link));
  }
  place.count = count_to_keep();
  open_ = false;
  return keep_leaf(std::move(place), pages_.size());
}

LeafPlace& Sweep::keep_leaf(LeafPlace place, uint64_t pages) {
  Leaves& leaves = *leaves_.back();
  for (const Extent& extent : place.extents) {
    add_live(extent.address / plan_.segment_size, extent.size);
    leaves.bytes += 2 * uint64_t{extent.size};
  }
  for (const Extent& extent : place.mirror) add_live(extent.address / plan_.segment_size, extent.size);
  leaves.pages += pages;
  return leaves.places.emplace(*leaf_, std::move(place)).first->second;
}

}  // namespace keel::storage::segments

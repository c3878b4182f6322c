// The work of one lane of a sweep: a pass over the leaves of some replicas, which merges the layers into the
// leaves, folds long chains, moves what is live out of the segments to be cleaned, and counts what each
// segment holds. It reads views and changes nothing, so a crash just forgets it. For one worker at a time.
#pragma once

#include <deque>
#include <set>

#include "storage/segments/index.h"
#include "storage/segments/settings.h"

namespace keel::storage::segments {

class Sweep {
 public:
  struct Plan {
    std::vector<View> views;
    std::vector<bool> to_clean;  // For each segment, up to the last in use.
    uint64_t fold_budget = 0;    // The bytes that it may spend on chains in other segments.
    // More, only for pages whose first links move anyway. Only a sweep that is to free patches has it.
    std::optional<uint64_t> fold_reserve;
    uint64_t segment_size = 0;
    uint64_t heaviest_chain = 0;  // The bytes of patches at which a page is folded.
    // One leaf in so many is read even if it needs no work, to find damage to its copies.
    uint64_t check_every = 1;
    uint64_t serial = 0;  // Says which.
  };

  // What a step leaves to be done before the next.
  struct Step {
    uint64_t address = 0;
    std::string bytes;  // To write there, if any.
    bool needs_segment = false;
    bool finished = false;
  };

  Sweep(Plan plan, const Settings& settings)
      : plan_(std::move(plan)),
        longest_chain_(settings.longest_chain),
        live_(plan_.to_clean.size()),
        foldable_(live_.size()) {}

  // A `frugal` step writes only what it must.
  Result<Step> step(size_t write_size, bool frugal);
  void give_segment(uint64_t number);

  const std::vector<View>& views() const { return plan_.views; }
  // Once it has finished: the new leaves for each view, and the bytes that they name in each segment.
  const std::vector<std::shared_ptr<Leaves>>& leaves() const { return leaves_; }
  const std::vector<uint64_t>& live() const { return live_; }
  // For each segment, of the pages that begin there.
  const std::vector<Foldable>& foldable() const { return foldable_; }
  bool has_folded() const { return has_folded_; }  // Some page that had patches.
  // The views that have lost pages to blocks that cannot be read. Those pages go on, and fail their sums.
  const std::set<size_t>& harmed() const { return harmed_; }

 private:
  enum class Rewrite : uint8_t {
    move,   // Only its links in the segments to be cleaned, each as it is.
    merge,  // All its links but the first, into one.
    fold,   // The whole page.
  };

  // Bytes that wait for a place.
  struct Unplaced {
    std::string bytes;
    Page* page = nullptr;  // None for the leaf itself, which may be split.
    size_t link = 0;       // The one of the page's that is to point there.
    // For a leaf's mirror, which is placed after the leaf has been closed.
    Extents* mirror = nullptr;
    const Vault* vault = nullptr;
  };

  const View& view() const { return plan_.views[leaves_.size() - 1]; }
  bool is_cleaned(uint64_t segment) const {
    return !frugal_ && segment < plan_.to_clean.size() && plan_.to_clean[segment];
  }
  bool in_cleaned(uint64_t address) const { return is_cleaned(address / plan_.segment_size); }
  bool any_in_cleaned(const Extents& extents) const;
  const LeafPlace* settled_leaf() const;
  bool is_light(uint64_t patches) const;
  size_t longest(bool light) const { return light ? longest_chain_ / 2 + 1 : longest_chain_; }
  Result<bool> open_next_leaf();
  Result<> open_leaf();
  Result<> rewrite_pages();
  Rewrite choose(const Page& page);
  Result<> move_links(Page& page, PatchReader& reader);
  Result<> merge_patches(Page& page, PatchReader& reader);
  Result<> fold(Page& page, PatchReader& reader);
  void add_ranges(Page& page);
  void add_link(Page& page, std::string patch);
  void close_leaf();
  void add_live(uint64_t segment, uint64_t bytes, Foldable foldable = {});
  std::shared_ptr<const LeafCount> count_to_keep() const;
  LeafPlace& keep_open_leaf(LeafPlace place);
  LeafPlace& keep_leaf(LeafPlace place, uint64_t pages);
  void release_mirrors();
  bool place_next();
  Step flush(bool all);

  Plan plan_;
  const size_t longest_chain_;
  std::vector<std::shared_ptr<Leaves>> leaves_;
  std::vector<uint64_t> live_;
  std::vector<Foldable> foldable_;
  std::set<size_t> harmed_;
  bool has_folded_ = false;

  bool frugal_ = false;

  // The leaf in hand.
  std::optional<uint64_t> leaf_;
  bool open_ = false;
  bool changed_ = false;
  std::vector<Page> pages_;
  LeafPlace new_place_;
  std::string new_leaf_;
  std::deque<Unplaced> unplaced_;

  std::deque<Unplaced> mirrors_;  // They wait, so as to lie far from their leaves.
  uint64_t mirror_bytes_ = 0;

  uint64_t address_ = 0;  // Of `buffer_`.
  uint64_t segment_end_ = 0;
  std::string buffer_;
};

}  // namespace keel::storage::segments

// Where each of a replica's pages lies: leaves on the disk, read when needed, under layers in memory that
// hold what has changed since the last sweep.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <mutex>

#include "protocol/ports/store.h"
#include "storage/segments/layer.h"

namespace keel::storage::segments {

// What would come of folding some pages as they move, in bytes.
struct Foldable {
  uint32_t patches = 0;  // Their links but the first, which would die wherever they lie.
  uint32_t growth = 0;   // About how much more than their first links they would take.

  void add(Foldable other) {
    patches += std::min(other.patches, UINT32_MAX - patches);
    growth += other.growth;
  }
};

// What a sweep counted of a leaf's pages, so that later ones need not read it while it stays as it is.
struct LeafCount {
  struct Share {
    uint32_t segment = 0;
    uint32_t bytes = 0;
    Foldable foldable;  // Of the pages that begin there.
  };

  std::vector<Share> shares;
  uint32_t pages = 0;
  uint32_t heaviest_chain = 0;  // The most bytes that a page has beyond its first link.
};

// A leaf is stored twice, or one bad block would cost all of its pages.
struct LeafPlace {
  Extents extents;
  uint64_t sum = 0;
  Extents mirror;                          // Empty if a release before 0.4.0 wrote the root.
  std::shared_ptr<const LeafCount> count;  // Only in memory, and not for every leaf.
};

struct Leaves {
  std::map<uint64_t, LeafPlace> places;  // By PageKey / kLeafPages.
  uint64_t pages = 0;                    // That are not zeros.
  uint64_t bytes = 0;                    // Of the leaves themselves, each counted twice.
};

// A page through all the layers: a chain of patches on the disk, and then the ranges that are in memory.
struct Page {
  PageKey key = 0;
  uint64_t sum = 0;
  boost::container::small_vector<Link, 1> links;
  std::string ranges;

  bool zeros() const { return sum == 0 && links.empty() && ranges.empty(); }
};

// The pages must be of one leaf, in order, and have no ranges.
std::string encode_leaf(std::span<const Page> pages);

// A replica's images at one instant. It never changes, so any thread may read it.
struct View {
  std::shared_ptr<const Vault> vault;
  ImageSizes sizes;
  std::shared_ptr<const Leaves> leaves = std::make_shared<Leaves>();
  std::vector<std::shared_ptr<const Layer>> layers;  // The oldest first.
  std::shared_ptr<const void> era;                   // Keeps the segments that it names from being reused.

  // The first leaf from this one on that may have pages.
  std::optional<uint64_t> next_leaf(uint64_t leaf) const;
  bool changed(uint64_t leaf) const;
  Result<bool> has_one_bad_copy(uint64_t leaf) const;
  // Those from `first` up to `end`, within one leaf, that may not be zeros. `unreadable` is the Vault's.
  Result<std::vector<Page>> find(PageKey first, PageKey end, bool* unreadable = nullptr) const;

  using Visitor = std::function<Result<>(const Page& page, const char* content)>;
  // Reads each page from `first` up to `end` that may not be zeros.
  Result<> visit(PageKey first, PageKey end, const Visitor& visitor) const;
  Result<std::vector<uint64_t>> sums(PageKey first, PageKey end) const;
};

// Reads a view's patches. It keeps the last block that it expanded, which neighbouring pages often share.
class PatchReader {
 public:
  explicit PatchReader(const View& view) : view_(view) {}

  // A disk serves many reads at once far sooner than in turn. So name the links first, and then prefetch
  // them.
  // Links that lie side by side are then read as one.
  void expect(const Link& link) { expected_.push_back(link.extent()); }
  void prefetch();

  // The bytes last until the next call.
  Result<std::string_view> bytes_of(const Link& link);
  // Nothing if it is malformed. Damage shows only as a page that fails its sum.
  Result<std::optional<Patch>> patch_of(const Link& link);
  Result<> read(const Page& page, char* content);
  // Prefetches the pages, and reads each.
  Result<> visit(std::span<const Page> pages, const View::Visitor& visitor);

  bool met_unreadable() const { return unreadable_; }

 private:
  struct Run {
    uint64_t end = 0;
    std::string bytes;  // Empty until it is needed.
  };

  Result<std::string_view> read(Extent extent);

  const View& view_;
  Extents expected_;
  std::map<uint64_t, Run> runs_;  // By address.
  std::string patch_;
  std::string block_;
  uint64_t block_address_ = 0;
  bool unreadable_ = false;
};

// The core thread changes it, and any thread may take a view.
class Index {
 public:
  explicit Index(View start) : sealed_(std::move(start)) {}

  const Vault& vault() const { return *sealed_.vault; }
  const std::shared_ptr<const Vault>& shared_vault() const { return sealed_.vault; }
  std::optional<uint64_t> next_leaf(uint64_t leaf) const;

  // Enters the patches of a valid checkpoint whose body lies in `body`. It reads and writes nothing.
  void add(const Checkpoint& checkpoint, const Extents& body);

  using Watcher = std::function<void(uint32_t first, uint32_t count)>;  // See ImageReader::watch_memory.
  void watch_memory(std::weak_ptr<const Watcher> watcher) const;

  // True only for these ranges of pages, each given as its first and its end.
  View view(std::span<const std::pair<PageKey, PageKey>> ranges) const;
  View view(PageKey first, PageKey end) const { return view({{std::pair(first, end)}}); }
  View whole_view();
  // Takes the leaves that a sweep made of a whole view, in place of what that view had.
  void replace(const View& swept, std::shared_ptr<const Leaves> leaves);
  void grow(ImageSizes sizes);
  void enter_era(std::shared_ptr<const void> era);

  uint64_t pages() const { return sealed_.leaves->pages; }  // As of the last sweep.
  uint64_t owed() const;                                    // The most that the next sweep must write.
  uint64_t leaf_bytes() const { return sealed_.leaves->bytes; }
  uint64_t memory() const;

 private:
  bool may_stay(const Patch& patch) const;  // In the log.
  void tell_watchers(const std::array<Bytes, 2>& changes);

  mutable std::mutex mutex_;
  mutable std::vector<std::weak_ptr<const Watcher>> watchers_;
  View sealed_;
  std::shared_ptr<Layer> top_ = std::make_shared<Layer>();
};

}  // namespace keel::storage::segments

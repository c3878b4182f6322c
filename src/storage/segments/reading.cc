#include "storage/segments/reading.h"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "storage/try.h"

namespace keel::storage::segments {
namespace {

class IndexReader final : public ImageReader {
 public:
  explicit IndexReader(std::weak_ptr<const Index> index) : index_(std::move(index)) {}

  Result<> read(PageRange range, const PageSink& sink) const override {
    const PageKey first = page_key(range.space, range.first);
    const PageKey end = page_key(range.space, uint64_t{range.first} + range.count);
    const auto index = index_.lock();
    if (!index) return fail(Errc::not_found, "the replica was removed");
    const auto give = [&](Space space, uint32_t page, std::string_view bytes) {
      last_given_ = page_key(space, page);
      return sink(space, page, bytes);
    };
    // A page that the disk cannot read needs the same repair as one that fails its sum.
    return read_range(index->view(first, end), first, end, give).map_error([](Error error) {
      if (error.code == Errc::io) error.code = Errc::corrupt;
      return error;
    });
  }

  uint32_t next_used(Space space, uint32_t page) const override {
    const auto index = index_.lock();
    const PageKey first = page_key(space, page);
    // A runner asks after each read. Data mostly follows data, and looking would cost as much as that read.
    if (!index || first - 1 == last_given_) return page;
    const uint64_t next_leaf = first / kLeafPages + 1;
    const auto pages = index->view(first, next_leaf * kLeafPages).find(first, next_leaf * kLeafPages);
    if (!pages || !pages->empty()) return pages ? page_of(pages->front().key) : page;
    const auto leaf = index->next_leaf(next_leaf);
    return leaf && space_of(*leaf * kLeafPages) == space ? page_of(*leaf * kLeafPages) : UINT32_MAX;
  }

  void watch_memory(std::weak_ptr<const Watcher> watcher) const override {
    if (const auto index = index_.lock()) index->watch_memory(std::move(watcher));
  }

 private:
  const std::weak_ptr<const Index> index_;
  mutable std::atomic<PageKey> last_given_ = kEndOfPages;
};

// Reads these pages in their order, those of zeros too.
Result<> visit_each(const View& view, Space space, std::span<const uint32_t> numbers,
                    const View::Visitor& visitor) {
  std::vector<Page> pages;
  pages.reserve(numbers.size());
  std::optional<uint64_t> leaf;
  std::vector<Page> in_leaf;
  for (const uint32_t number : numbers) {
    const PageKey key = page_key(space, number);
    if (std::exchange(leaf, key / kLeafPages) != key / kLeafPages) {
      auto found = view.find(*leaf * kLeafPages, (*leaf + 1) * kLeafPages);
      KEEL_TRY(found);
      in_leaf = std::move(*found);
    }
    const auto at = std::ranges::lower_bound(in_leaf, key, {}, &Page::key);
    pages.push_back(at != in_leaf.end() && at->key == key ? *at : Page{key});
  }
  return PatchReader(view).visit(pages, visitor);
}

}  // namespace

Result<Bytes> read_state(const View& view, const Unsettled& unsettled) {
  PageCheck check(Space::state, unsettled);
  std::string bytes;
  const auto keep = [&](const Page& page, const char* content) -> Result<> {
    KEEL_TRY(check(page_of(page.key), content, page_sum(content), page.sum));
    if (all_zeros(content)) return {};
    bytes.resize(page_of(page.key) * kPageSize);
    bytes.append(content, kPageSize);
    return {};
  };
  KEEL_TRY(view.visit(page_key(Space::state, 0), page_key(Space::state, ImageSizes::kStatePages), keep));
  return Bytes(std::move(bytes));
}

Result<Bytes> read_pages(const View& view, Space space, std::span<const uint32_t> pages,
                         const Unsettled& unsettled) {
  PageCheck check(space, unsettled);
  std::string changes(pages.size() * kMaxPatchSize, '\0');
  char* out = changes.data();
  KEEL_TRY(visit_each(view, space, pages, [&](const Page& page, const char* content) -> Result<> {
    char* const start = std::exchange(out, write_page_patch(out, space, page_of(page.key), content));
    PatchHeader header;
    std::memcpy(&header, start, sizeof header);
    KEEL_TRY(check(page_of(page.key), content, header.sum, page.sum));
    // An excused page keeps the sum that it fails: if it is damaged after all, the copy shows that too.
    header.sum = page.sum;
    std::memcpy(start, &header, sizeof header);
    return {};
  }));
  changes.resize(out - changes.data());
  return Bytes(std::move(changes));
}

Result<std::vector<uint64_t>> checked_sums(const View& view, PageRange range,
                                           std::span<const uint32_t> doubted) {
  const PageKey first = page_key(range.space, range.first);
  auto sums = view.sums(first, first + range.count);
  KEEL_TRY(sums);
  const auto check = [&](const Page& page, const char* content) {
    if (page_sum(content) != page.sum && page.key - first < range.count) (*sums)[page.key - first] = kLostSum;
    return Result<>{};
  };
  // The first leaves out the pages that were never written, which are most of a large disk.
  KEEL_TRY(doubted.size() == range.count ? view.visit(first, first + range.count, check)
                                         : visit_each(view, range.space, doubted, check));
  return sums;
}

Result<> read_range(const View& view, PageKey first, PageKey end, const PageSink& sink) {
  return view.visit(first, end, [&](const Page& page, const char* content) -> Result<> {
    if (page_sum(content) != page.sum) return corrupt_page(space_of(page.key), page_of(page.key));
    return all_zeros(content) ? Result<>{}
                              : sink(space_of(page.key), page_of(page.key), {content, kPageSize});
  });
}

std::unique_ptr<ImageReader> make_reader(std::weak_ptr<const Index> index) {
  return std::make_unique<IndexReader>(std::move(index));
}

}  // namespace keel::storage::segments

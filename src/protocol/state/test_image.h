// A state image in memory, for tests.
#pragma once

#include <gtest/gtest.h>

#include "protocol/state/journal.h"
#include "protocol/state/page_cache.h"

namespace keel {

class TestImage {
 public:
  // As a replica does, it checks that each patch gives the page that its author saw.
  void apply(std::string_view changes) {
    ASSERT_TRUE(valid_changes(changes, sizes, Author::daemon));
    bytes_written += changes.size();
    while (const auto patch = take_patch(changes)) {
      char* page = pages_[patch->header.page].data();
      apply_patch(*patch, page);
      ASSERT_EQ(page_sum(page), patch->header.sum) << "page " << patch->header.page;
      if (patch->header.sum == 0) pages_.erase(patch->header.page);
    }
  }

  Bytes read_journal() {
    std::string image;
    for (auto next = pages_.begin(); next != pages_.end() && next->first < ImageSizes::kStatePages; ++next) {
      image.resize(next->first * kPageSize);
      image.append(next->second.data(), kPageSize);
    }
    pages_read += image.size() / kPageSize;
    return Bytes(std::move(image));
  }

  void supply(PageCache& cache) { ASSERT_TRUE(cache.supply(read(cache.take_wanted()))); }

  std::string read(const std::vector<uint32_t>& pages) {
    std::string changes;
    for (const uint32_t number : pages) {
      static constexpr Page kZeros{};
      const auto found = pages_.find(number);
      std::array<char, kMaxPatchSize> patch;
      const Page& page = found == pages_.end() ? kZeros : found->second;
      changes.append(patch.data(), write_page_patch(patch.data(), Space::state, number, page.data()));
      ++pages_read;
    }
    return changes;
  }

  size_t pages_in_use() const { return pages_.size(); }

  ImageSizes sizes;
  size_t pages_read = 0;
  size_t bytes_written = 0;

 private:
  using Page = std::array<char, kPageSize>;

  std::map<uint32_t, Page> pages_;
};

}  // namespace keel

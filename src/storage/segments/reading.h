// The Store's ways to read images, each from a view. For any thread.
#pragma once

#include "storage/disk_store.h"
#include "storage/page_check.h"
#include "storage/segments/index.h"

namespace keel::storage::segments {

inline constexpr PageKey kEndOfPages = page_key(kSpaces.back(), uint64_t{UINT32_MAX} + 1);

Result<Bytes> read_state(const View& view, const Unsettled& unsettled);
Result<Bytes> read_pages(const View& view, Space space, std::span<const uint32_t> pages,
                         const Unsettled& unsettled);
// The recorded sums. But each `doubted` page is read, and gives kLostSum if it fails its own.
Result<std::vector<uint64_t>> checked_sums(const View& view, PageRange range,
                                           std::span<const uint32_t> doubted);
// Gives `sink` each page that is not zeros.
Result<> read_range(const View& view, PageKey first, PageKey end, const PageSink& sink);

// It fails once the index is gone.
std::unique_ptr<ImageReader> make_reader(std::weak_ptr<const Index> index);

}  // namespace keel::storage::segments

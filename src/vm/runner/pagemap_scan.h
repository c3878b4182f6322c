// Linux 6.7's interface for finding written pages, which Debian 12's headers lack.
#pragma once

#include <sys/ioctl.h>

#include <cstdint>

namespace keel::vm {

inline constexpr uint64_t kFeatureWpUnpopulated = 1 << 13;
inline constexpr uint64_t kFeatureWpAsync = 1 << 15;

inline constexpr uint64_t kScanProtectsMatches = 1 << 0;
inline constexpr uint64_t kScanChecksAsync = 1 << 1;  // Fail, rather than report nothing, if not tracking.
inline constexpr uint64_t kPageIsWritten = 1 << 1;

struct ScanRequest {
  uint64_t size, flags, start, end, walk_end, regions, max_regions, max_pages;
  uint64_t inverted, all_of, any_of, reported;
};

struct ScanRegion {
  uint64_t start, end, categories;
};

inline constexpr uint32_t kPagemapScan = _IOWR('f', 16, ScanRequest);

}  // namespace keel::vm

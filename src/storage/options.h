#pragma once

#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "storage/segments/settings.h"

namespace keel::storage {

struct Options {
  segments::Settings settings;
  static constexpr uint64_t kDefaultScrub = 2 * MiB;
  uint64_t scrub_bytes_per_s = kDefaultScrub;  // 0 for no scrub.
  // Both run on the core. A sync or a write failed: it runs once, and no later write is confirmed.
  std::function<void(const std::string& why)> on_failure;
  // The scrub or a sweep found a page that fails its checksum or cannot be read.
  std::function<void(VmId vm, const std::string& why)> on_corrupt;
  // If set, it runs on a worker twice a second, and its failure is the disk's.
  std::function<Result<>()> check;
};

}  // namespace keel::storage

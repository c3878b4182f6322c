// Tells a damaged page from one that a crash or a copy left between two versions.
#pragma once

#include <map>
#include <vector>

#include "base/result.h"
#include "protocol/wire/checkpoint.h"

namespace keel::storage {

// The logged checkpoints of which the images may already hold parts.
using Unsettled = std::vector<Checkpoint>;

// A page that fails its sum is excused only if the unsettled patches to it would make it right.
class PageCheck {
 public:
  PageCheck(Space space, const Unsettled& unsettled) : space_(space), unsettled_(unsettled) {}

  Result<> operator()(uint32_t page, const char* content, uint64_t true_sum, uint64_t recorded_sum);

 private:
  void collect();

  const Space space_;
  const Unsettled& unsettled_;
  std::optional<std::map<uint32_t, std::vector<Patch>>> patches_;  // Collected when a page first fails.
  std::vector<Bytes> unpacked_;                                    // What the patches point into.
  bool cleared_ = false;
};

tl::unexpected<Error> corrupt_page(Space space, uint32_t page);

}  // namespace keel::storage

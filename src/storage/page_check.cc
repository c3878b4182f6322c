#include "storage/page_check.h"

#include "storage/format.h"

namespace keel::storage {

tl::unexpected<Error> corrupt_page(Space space, uint32_t page) {
  return fail(Errc::corrupt, "page {} of the {} image fails its checksum, or cannot be read", page,
              space_name(space));
}

Result<> PageCheck::operator()(uint32_t page, const char* content, uint64_t true_sum, uint64_t recorded_sum) {
  if (true_sum == recorded_sum) return {};
  if (!patches_) collect();
  if (cleared_) return {};
  const auto found = patches_->find(page);
  if (found == patches_->end()) return corrupt_page(space_, page);
  std::string patched(content, kPageSize);
  for (const Patch& patch : found->second) apply_patch(patch, patched.data());
  if (page_sum(patched.data()) != found->second.back().header.sum) return corrupt_page(space_, page);
  return {};
}

void PageCheck::collect() {
  patches_.emplace();
  for (const Checkpoint& checkpoint : unsettled_) {
    for (const Bytes& part : checkpoint.changes()) {
      std::string_view changes = unpacked_.emplace_back(part).view();
      while (const auto patch = take_patch(changes)) {
        if (patch->header.space != space_) continue;
        cleared_ = cleared_ || patch->header.kind == PatchKind::clear;
        (*patches_)[patch->header.page].push_back(*patch);
      }
    }
  }
}

}  // namespace keel::storage

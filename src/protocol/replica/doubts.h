#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "protocol/ports/store.h"

namespace keel {

// The pages of a replica whose recorded checksums may not be those of their bytes. A copy must read these to
// compare them, and can compare all others without reading them.
class Doubts {
 public:
  void add_all() { all_ = true; }

  // A patch to a part of a page brings the checksum of the whole, though the rest may still be out of date.
  void add_patched(const Checkpoint& checkpoint) {
    if (all_) return;
    for (const Bytes& part : checkpoint.changes()) {
      std::string_view changes = part.view();
      while (const auto patch = take_patch(changes)) {
        if (patch->header.kind != PatchKind::ranges) continue;
        std::vector<bool>& pages = pages_[static_cast<size_t>(patch->header.space)];
        if (patch->header.page >= pages.size()) pages.resize(patch->header.page + 1);
        pages[patch->header.page] = true;
      }
    }
  }

  std::vector<uint32_t> within(const PageRange& range) const {
    const std::vector<bool>& pages = pages_[static_cast<size_t>(range.space)];
    std::vector<uint32_t> doubted;
    const size_t end = std::min<size_t>(range.first + range.count, all_ ? SIZE_MAX : pages.size());
    for (uint32_t page = range.first; page < end; ++page) {
      if (all_ || pages[page]) doubted.push_back(page);
    }
    return doubted;
  }

 private:
  bool all_ = false;
  std::array<std::vector<bool>, kSpaces.size()> pages_;
};

}  // namespace keel

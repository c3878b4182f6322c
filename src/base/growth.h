// A VM's sizes can grow, each by itself, and never shrink.
#pragma once

#include <algorithm>

#include "base/changes.h"

namespace keel {

inline ImageSizes larger_of(ImageSizes one, ImageSizes other) {
  return {std::max(one.memory_pages, other.memory_pages), std::max(one.disk_pages, other.disk_pages),
          std::max(one.key_pages, other.key_pages)};
}

inline bool holds(ImageSizes outer, ImageSizes inner) { return larger_of(outer, inner) == outer; }

}  // namespace keel

// A process's user and groups.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace keel::kernel {

struct Ids {
  uint32_t real = 0;
  uint32_t effective = 0;
  uint32_t saved = 0;
};

struct Identity {
  Ids user;
  Ids group;
  std::vector<uint32_t> more_groups;

  bool is_root() const { return user.effective == 0; }
  bool is_in(uint32_t wanted) const {
    return group.effective == wanted || std::ranges::count(more_groups, wanted) > 0;
  }
};

}  // namespace keel::kernel

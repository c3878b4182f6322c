// The latest reads that outlets have answered, so that one which only asks the same again can be told
// (owed.h).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace keel::kernel {

// `payments` counts the program's requests for outcomes.
class AnsweredReads {
 public:
  // Whether the last read of this target was answered, with no payment since.
  bool is_renewal(uint64_t target, uint64_t payments) const {
    const auto last = std::ranges::find(reads_, target, &Read::target);
    return last != reads_.end() && last->payments == payments;
  }

  void note_end(uint64_t target, uint64_t payments, bool answered) {
    const auto last = std::ranges::find(reads_, target, &Read::target);
    if (last != reads_.end()) {
      *last = answered ? Read{target, payments} : Read{};
    } else if (answered) {
      reads_.at(added_++ % reads_.size()) = {target, payments};
    }
  }

 private:
  struct Read {
    uint64_t target = 0;
    uint64_t payments = 0;
  };

  std::array<Read, 64> reads_{};
  size_t added_ = 0;
};

}  // namespace keel::kernel

// Writes whole pages as patches, with LZ4 when that pays.
//
// Compressing a page takes longer than sending it over a fast link. So the runner compresses only with
// time that its guest has lately spent held back by the replicas, and only pages like those that shrank.
#pragma once

#include "base/changes.h"
#include "base/time.h"

namespace keel::vm {

class Packer {
 public:
  void guest_was_held(Duration held) { allowance_ = std::min(allowance_ + held, kMaxAllowance); }

  char* write(char* out, Space space, uint32_t page, const char* content) {
    if (allowance_ < kCostOfPage || std::exchange(skip_, std::max(skip_ - 1, 0)) > 0) {
      return write_page_patch(out, space, page, content);
    }
    allowance_ -= kCostOfPage;
    if (char* end = write_lz4_patch(out, space, page, content)) {
      backoff_ = 0;
      return end;
    }
    skip_ = backoff_;
    backoff_ = std::min(2 * backoff_ + 1, kMaxSkip);
    return write_page_patch(out, space, page, content);
  }

 private:
  static constexpr Duration kCostOfPage = 4us;
  static constexpr Duration kMaxAllowance = 20ms;
  static constexpr int kMaxSkip = 63;

  Duration allowance_{};
  int skip_ = 0;
  int backoff_ = 0;
};

}  // namespace keel::vm

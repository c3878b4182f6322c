// Where a runner asks its daemon for pages of its images. It is in the memory that they share, and the two
// take turns at it.
#pragma once

#include <immintrin.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/changes.h"
#include "base/result.h"
#include "base/time.h"

namespace keel::vm {

struct PagesWanted {
  static constexpr uint32_t kMost = 16;

  uint32_t first = 0;
  uint16_t count = 0;
  Space space = Space::memory;
  uint8_t in_a_row = 0;
  // If not 0, the runner does not wait. It wants that batch, counted from 1, filled from `first` on.
  uint8_t batch = 0;
};

struct PagesGiven {
  uint32_t zeros_until = 0;  // From the end of the range up to this page, all are zeros.
  uint16_t with_data = 0;    // A bit for each page of the range. The others are zeros.
  bool failed = false;
  Errc code = Errc::io;
  std::array<char, 124> why{};
};

// Pages of memory that the daemon reads while the guest runs.
struct PageBatch {
  static constexpr uint32_t kPages = 256;
  enum State : uint32_t { kUnused, kWanted, kRead, kUnreadable };

  std::atomic<uint32_t> state;
  uint32_t zeros_until;  // These two are as in PagesGiven.
  std::array<uint16_t, kPages / PagesWanted::kMost> with_data;
  alignas(kPageSize) std::array<char, kPages * kPageSize> pages;
};

struct PageDesk {
  enum Turn : uint32_t { kRunners, kDaemons, kClosed };

  // A guest that has just resumed asks for thousands of ranges in a row. Both sides then look for their turn
  // for this long before they sleep. It must outlast a wake-up, or each would fall asleep while the other
  // wakes.
  static constexpr Duration kLookFor = 200us;

  void pass(Turn next) {
    turn = next;
    syscall(SYS_futex, &turn, FUTEX_WAKE, 1);
  }

  // Returns once the turn is not `other` any more.
  void wait_out(Turn other, bool in_a_row) {
    for (const Time end = std::chrono::steady_clock::now() + kLookFor;
         in_a_row && turn == other && std::chrono::steady_clock::now() < end;) {
      _mm_pause();
    }
    while (turn == other) {
      syscall(SYS_futex, &turn, FUTEX_WAIT_BITSET, other, nullptr, nullptr, FUTEX_BITSET_MATCH_ANY);
    }
  }

  alignas(64) std::atomic<uint32_t> turn;
  PagesWanted wanted;
  PagesGiven given;
  alignas(64) std::array<char, PagesWanted::kMost * kPageSize> pages;  // Each at its place in the range.
  std::array<PageBatch, 4> batches;
};

}  // namespace keel::vm

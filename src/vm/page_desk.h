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
#include "protocol/limits.h"

namespace keel::vm {

struct PagesWanted {
  static constexpr uint32_t kMost = 16;

  uint32_t first = 0;
  uint16_t count = 0;  // If 0, the runner does not wait, and has only ordered batches.
  Space space = Space::memory;
  uint8_t in_a_row = 0;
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
  static constexpr uint32_t kParts = kPages / PagesWanted::kMost;
  enum State : uint32_t { kUnused, kWanted, kTaken, kRead, kUnreadable };

  struct Order {
    uint32_t first = 0;
    uint16_t parts = 0;  // A bit for each that is wanted.
    uint8_t urgent = 0;  // The guest does little but wait for pages.
  };

  std::atomic<uint32_t> state;
  Order order;
  uint32_t zeros_until;  // These two are as in PagesGiven. The first counts from the last part wanted.
  std::array<uint16_t, kParts> with_data;
  alignas(kPageSize) std::array<char, kPages * kPageSize> pages;
};

// Of memory, by a runner that has yet to get its first lease, while another host's guest changes the image.
enum class Preloading : uint32_t { unwanted, wanted, done };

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
  std::atomic<Preloading> preloading;
  PagesWanted wanted;
  PagesGiven given;
  alignas(64) std::array<char, PagesWanted::kMost * kPageSize> pages;  // Each at its place in the range.
  std::array<PageBatch, 8> batches;
  // While it preloads, a mark for each PagesWanted::kMost pages. The daemon sets it before any read can show
  // a change to them, and the runner clears it as it forgets what it has read.
  std::array<std::atomic<uint8_t>, limits::kMemory / kPageSize / PagesWanted::kMost> changed;
};

}  // namespace keel::vm

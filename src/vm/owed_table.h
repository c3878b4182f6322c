// How a service's kernel shows the runner what its program is owed (protocol/ports/owed.h). Like the rest of
// kernel_interface.h, these layouts outlive releases.
#pragma once

#include <array>

#include "protocol/ports/owed.h"
#include "vm/layout.h"

namespace keel::vm {

// The fields of an OwedSwap that are numbers.
struct OwedNumbers {
  uint64_t serial = 0;
  uint64_t swap = 0;
  uint64_t number = 0;
  uint32_t outlet = 0;
  uint32_t verdict = 0;
  uint32_t key_size = 0;
  uint32_t value_size = 0;
};

struct OwedEntry {
  uint64_t older = 0;  // The address of the entry with the next lower serial, or 0.
  uint64_t text = 0;   // The address of the key, which the start of the value follows.
  OwedNumbers swap;
};

// Outcomes that are owed, but whose entries had to make room.
struct Unlisted {
  uint64_t count = 0;
  uint64_t newest_serial = 0;
};

struct OwedTable {
  uint64_t newest_entry = 0;  // Its address, or 0.
  uint64_t last_serial = 0;
  Unlisted unread;
  // Only a runner of 0.6.0 or before looks at this, and takes it for owed. So such a host, which knows no
  // declaration, never ends a program that has paid without refusing or holding the next.
  Unlisted read;
  uint64_t acknowledges = 0;
  uint64_t blocked = 0;  // Only kernels of 0.5.0 and 0.6.0 set it.
};

// The latest outcomes that the program has read. It lies right after the OwedTable, except in a kernel of
// 0.5.0, which has no such mark there.
struct ConsumedTable {
  static constexpr uint64_t kMark = 0x64656d75736e6f63;

  uint64_t mark = 0;
  std::array<uint64_t, kMostOwedListed> entries{};  // The address of an OwedEntry, or 0.
};

// An OwedSwap or an InheritedSwap, whole. The last two fields are only for the latter.
struct OwedRecord {
  static constexpr uint32_t kUnsafeToRepeat = 1;  // In the `outlet` of the latter, which has a name for that.

  OwedNumbers swap;
  std::array<char, 256> key{};
  std::array<char, kOwedValueBytes> value{};
  std::array<char, 40> outlet_name{};  // With a zero after it.
  uint64_t count = 0;
};

}  // namespace keel::vm

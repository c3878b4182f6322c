#pragma once

#include <cstdint>

namespace keel {

// How a runner learns which pages its guest writes.
enum class Tracker : uint8_t {
  automatic,    // userfaultfd where this process may use it, otherwise mprotect.
  userfaultfd,  // Linux 5.11 or later; needs no privilege, but container profiles often deny it.
  mprotect,     // Works everywhere, and each first write to a page costs more.
};

namespace vm {

// A userfaultfd that reports faults as SIGBUS and can write-protect, or -1.
int open_userfaultfd(uint64_t more_features = 0);

}  // namespace vm
}  // namespace keel

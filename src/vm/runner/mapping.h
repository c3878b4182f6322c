// The guest's memory in this process, and the ways of learning which pages it writes. A page is absent at
// first, and touching it raises a signal. Once filled it is write-protected, and writing it raises another.
#pragma once

#include <functional>
#include <memory>

#include "vm/layout.h"
#include "vm/tracker.h"

namespace keel::vm {

// A cheaper way for many writes: the kernel just notes them, and is asked later. The asking costs time for
// every page, written or not.
class Scanning {
 public:
  virtual ~Scanning() = default;

  // Pages below `end` are tracked that way from now on. Returns those that changed sides, which for a moment
  // had no tracker, and are left unprotected.
  virtual PageRun move_scanned_end(uint32_t end) = 0;
  // Reports each scanned page written since the last call.
  virtual void take_written(const std::function<void(uint32_t)>& report) = 0;
};

class Mapping {
 public:
  virtual ~Mapping() = default;

  // Makes absent pages present and write-protected. Null `content` means zeros, which take no RAM.
  virtual void fill(PageRun run, const char* content) = 0;
  virtual void protect(PageRun run) = 0;
  virtual void unprotect(PageRun run) = 0;

  // Pages are filled in aligned chunks of this many, a power of two.
  virtual uint32_t chunk_pages() const = 0;
  // Null where there is no such way.
  virtual Scanning* scanning() = 0;
};

// Each takes over a new, writable mapping of `all`. The first is null if this process may not use it.
std::unique_ptr<Mapping> make_userfault_mapping(PageRun all);
std::unique_ptr<Mapping> make_mprotect_mapping(PageRun all);

}  // namespace keel::vm

// The guest's memory in this process, and the ways of learning which pages it writes. A page is absent at
// first, and touching it raises a signal. Once filled it is write-protected, and writing it raises another.
// Pages here are numbered by the guest's addresses.
#pragma once

#include <functional>
#include <memory>

#include "vm/runner/protections.h"
#include "vm/tracker.h"

namespace keel::vm {

// A cheaper way for many writes: the kernel just notes them, and is asked later. The asking costs time for
// every page, written or not.
class Scanning {
 public:
  virtual ~Scanning() = default;

  // Direct pages below `end` are tracked that way from now on. Those that change sides must be in `moved`.
  // For a moment they have no tracker, and they are left unprotected.
  virtual void move_scanned_end(uint32_t end, const std::vector<PageRun>& moved) = 0;
  // As Mapping::protect, for scanned pages. It reads only the page tables, and so takes far less time.
  virtual void protect_scanned(PageRun run) = 0;
  // Reports each scanned page written since the last call.
  virtual void take_written(const std::function<void(uint32_t)>& report) = 0;
};

class Mapping {
 public:
  virtual ~Mapping() = default;

  // Takes over a new mapping, whose pages are absent and allow no access.
  virtual void adopt(PageRun run) = 0;
  // Makes absent pages present. Null `content` means zeros, which take no RAM.
  virtual void fill(PageRun run, const char* content) = 0;
  virtual void protect(PageRun run) = 0;
  virtual void unprotect(PageRun run) = 0;

  // If so, the tracker's own faults come from the same protections as the guest's, so that applying those
  // must leave absent pages alone and written pages protected.
  virtual bool shares_protections() const = 0;
  // Null where there is no such way.
  virtual Scanning* scanning() = 0;
};

// The first is null if this process may not use it.
std::unique_ptr<Mapping> make_userfault_mapping();
std::unique_ptr<Mapping> make_mprotect_mapping(const Protections& protections);

}  // namespace keel::vm

// The guest's memory in this process, and the two ways of making its pages fault. A page is absent at
// first; once filled, it is write-protected or writable.
#pragma once

#include <memory>

#include "vm/layout.h"
#include "vm/tracker.h"

namespace keel::vm {

class Mapping {
 public:
  virtual ~Mapping() = default;

  // Makes absent pages present and write-protected. Null `content` means zeros, which take no RAM.
  virtual void fill(PageRun run, const char* content) = 0;
  virtual void protect(PageRun run) = 0;
  virtual void unprotect(PageRun run) = 0;

  // Pages are filled in aligned chunks of this many, a power of two.
  virtual uint32_t chunk_pages() const = 0;
  // How many scattered pages may be writable at once.
  virtual size_t max_writable() const = 0;
};

std::unique_ptr<Mapping> make_mapping(Tracker tracker, uint32_t memory_pages);

}  // namespace keel::vm

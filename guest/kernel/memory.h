// What a process has mapped. All processes share the VM's one address space, and services/processes gives
// each its own view of that. In a VM without a root no process has one of these.
#pragma once

#include <memory>

#include "kernel/machine.h"

namespace keel::kernel {

class Memory {
 public:
  Memory() = default;
  Memory(const Memory&) = delete;
  Memory& operator=(const Memory&) = delete;
  virtual ~Memory() = default;

  // Makes the address space show this memory. The functions below are for the one that it shows.
  virtual void enter() = 0;
  // Makes these pages ready for PROT_READ or PROT_WRITE. False if none was absent for that.
  virtual bool bring_in(uint64_t address, size_t size, int access) = 0;
  virtual vm::Region region_at(uint32_t page) const = 0;
  virtual int64_t prepare_for_child() = 0;  // 0, or -errno if there can be no other process.
  virtual std::shared_ptr<Memory> fork() = 0;

  uint32_t stack_end = vm::kEndOfPages;
};

// As the runner has it: the region, or the gap between regions, that holds the page.
inline vm::Region live_region_at(uint32_t page) {
  vm::Region region;
  call_runner(vm::KernelCall::region_at, page, &region);
  return region;
}

}  // namespace keel::kernel

// libext2fs crashes at some allocations that fail, and passes over others. So when the kernel's heap is full,
// C code gets its buffers from memory that is set aside. C++ code gets std::bad_alloc.
#pragma once

namespace keel::kernel {

void set_memory_aside();

}  // namespace keel::kernel

// Files that an operator copies in while the program runs. Only this kernel can write them, since it holds
// the file system's state.
#pragma once

namespace keel::kernel {

// Once the file system is mounted.
void await_copies();

}  // namespace keel::kernel

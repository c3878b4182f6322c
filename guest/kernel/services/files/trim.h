// Hosts store every block that is not zeros. So blocks that files have given up are made zeros, in the
// background, unless they are soon used again.
#pragma once

#include <cstdint>

namespace keel::kernel {

// It never fails. The block may still be in use, as it is if its transaction is taken back.
void trim_later(uint32_t block);

}  // namespace keel::kernel

// How a copy of files has ended, as a guest's kernel tells it. VMs outlive releases, so none of it may
// change.
#pragma once

#include <cstdint>
#include <string>

namespace keel {

// The kernel sends a verdict, in the form of base/codec.h, as the reply to this ticket. No request has it.
inline constexpr uint64_t kKernelsTicket = 0;

struct CopyVerdict {
  uint64_t attempt = 0;
  int32_t error = 0;  // An errno value, or 0.
  std::string path;   // That the error is about.
};

}  // namespace keel

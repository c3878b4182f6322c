#pragma once

#include <cstdint>

namespace keel::load {

// Runs the load guest as an ordinary HTTP service: orders come to its port, and it pays through its outlet's
// URL, on connections that it keeps.
[[noreturn]] void serve(uint16_t port);

}  // namespace keel::load

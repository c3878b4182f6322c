// How much a service's kernel remembers of the outcomes that its program has consumed (owed.h).
#pragma once

#include <cstddef>

namespace keel {

// It forgets none before it has so many, however short its memory is.
inline constexpr size_t kLeastConsumed = 64;

}  // namespace keel

// A hostname's terms describe a release. While either of two may be serving, it needs terms that suit both.
#pragma once

#include "gateway/exposure.h"

namespace keel::gateway {

// They free no key that either would keep, and let in nobody whom either would keep out. It fails if there
// are none, or they would let in nobody at all.
Result<Terms> strictest_of(const Terms& one, const Terms& other);

}  // namespace keel::gateway

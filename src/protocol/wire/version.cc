#include "protocol/wire/version.h"

namespace keel {

Versions own_versions() { return {.oldest = 8, .newest = 10}; }

}  // namespace keel

#include "protocol/version.h"

namespace keel {

Versions own_versions() { return {.oldest = 4, .newest = 6}; }

}  // namespace keel

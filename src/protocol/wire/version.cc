#include "protocol/wire/version.h"

namespace keel {

Versions own_versions() { return {.oldest = 8, .newest = 9}; }

}  // namespace keel

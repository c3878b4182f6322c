#define own_versions present_versions
#include "protocol/wire/version.cc"  // NOLINT(bugprone-suspicious-include)
#undef own_versions

namespace keel {

Versions own_versions() { return {present_versions().oldest, present_versions().newest + 1}; }

}  // namespace keel

// One number names all that hosts exchange or share: messages, the lease store's records and state images.
// docs/internals/formats.md says when to raise it.
#pragma once

#include <cstdint>

namespace keel {

using Version = uint32_t;

inline constexpr Version kUnstatedVersion = 3;  // Of a host whose records name none.
inline constexpr Version kFirstLevel = 4;       // Of a cluster whose seal names none.
// From here on a VM may keep its releases and restart in phases, and a store may take its third format.
inline constexpr Version kLevelOfReleases = 5;
// Those of 0.5.0 and 0.6.0. No cluster runs below the eighth, so compare these only with what was stored.
inline constexpr Version kSeventhLevel = 7;
inline constexpr Version kEighthLevel = 8;
// From here on hosts may use the formats of 0.7.0 that a host of 0.6.0 must not ignore.
inline constexpr Version kNinthLevel = 9;
// And from here on those of 0.8.0 that a host of 0.7.0 must not ignore.
inline constexpr Version kTenthLevel = 10;

struct Versions {
  Version oldest = 0;
  Version newest = 0;

  bool overlap(Versions other) const { return oldest <= other.newest && other.oldest <= newest; }
};

// The levels at which this build can take part in a cluster.
Versions own_versions();

}  // namespace keel

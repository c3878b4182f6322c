// What one life of a host tells the next, so that a restart is not mistaken for an old copy of the disk.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace keel {

struct Evidence {
  Life life;
  DiskId disk;
  uint64_t position = 0;       // Of the store. It covers everything that this life acknowledged.
  std::vector<VmId> suspects;  // The replicas that this life never got cleared.

  bool operator==(const Evidence&) const = default;
};

// Memory that outlives the daemon but not a reboot, and that a copy of the host's folders does not carry.
// Each call takes effect whole or not at all, however the daemon ends.
class EvidenceKeeper {
 public:
  virtual ~EvidenceKeeper() = default;

  virtual std::optional<Evidence> read() = 0;
  virtual void write(const Evidence& evidence) = 0;
  virtual void advance(uint64_t position) = 0;  // Cheap enough for every acknowledgement.

  // No lease that the life of `read` granted outlasted it by more than this. Nothing if that is not known.
  virtual std::optional<Duration> read_grants() = 0;
  // For the life that was last written, until the next `write`. Another thread may call it.
  virtual void note_grants(Duration left) = 0;
};

}  // namespace keel

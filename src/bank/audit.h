// The bank's audit log: everything that it decided or refused, in order. Its state is a replay of this.
#pragma once

#include <boost/describe/enum.hpp>
#include <string>
#include <vector>

#include "protocol/ports/outlet.h"

namespace keel::bank {

BOOST_DEFINE_FIXED_ENUM_CLASS(
    AuditKind, uint8_t,
    opened,            // The stream took a higher token. `number` is its last applied.
    applied,           // A request was decided. `swapped` says which way.
    resent,            // A request already applied came again under the current token. Nothing changed.
    stale_generation,  // A request, or an open (`number` 0), was refused for its lower generation.
    stale_attempt)     // The same, for a lower attempt of the current generation.

struct AuditEntry {
  AuditKind kind{};
  // Wall-clock nanoseconds since 1970. No answer leaves before `durable_ns`, so latency runs to that.
  // Both are 0 in what a Ledger gives, as it has no clock.
  int64_t decided_ns = 0;
  int64_t durable_ns = 0;
  std::string stream;
  Token token;  // The sender's.
  uint64_t number = 0;

  // Only for `applied`.
  uint64_t settled = 0;
  std::string key;
  std::string value;
  bool swapped = false;
  std::optional<std::string> found;

  bool operator==(const AuditEntry&) const = default;
};

// A stretch of the log. Offsets start at 0 and are otherwise opaque. No entries means the end, for now.
struct AuditPage {
  std::vector<AuditEntry> entries;
  uint64_t next = 0;
};

}  // namespace keel::bank

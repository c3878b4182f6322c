// What the durable log amounts to. A start and the running store build it from the same records in the same
// way, and a root is a copy of it.
#pragma once

#include "storage/catalog.h"
#include "storage/segments/index.h"
#include "storage/segments/writer.h"

namespace keel::storage::segments {

// One life of a replica, from its first record to its removal.
struct Held {
  std::shared_ptr<Index> index;
  std::deque<Extents> bodies;  // One for each checkpoint of the catalog's log.
  uint64_t unswept = 0;        // Bytes of bodies logged since the index was last counted.
};

struct Contents {
  Catalog catalog;  // Its `images` are the ids of keys.
  std::map<VmId, Held> replicas;

  // False, with no change, for a record that cannot follow the ones before.
  [[nodiscard]] bool add(const Record& record, const Extents& body);
  [[nodiscard]] bool fill_hole(VmId vm, const Checkpoint& checkpoint, const Extents& body);  // Likewise.
  void mark_applied(VmId vm);

  // A root for the log from `end` on, as yet without leaves and segments.
  stored::Root root(uint64_t serial, uint64_t salt, LogEnd end) const;
};

void add_leaves(stored::Root& root, VmId vm, const Leaves& leaves);
void add_segment(stored::Root& root, uint64_t number, const Segment& segment, const Nonces& nonces);
std::shared_ptr<const Leaves> leaves_of(const stored::Root::Replica& replica);

}  // namespace keel::storage::segments

// Marks deleted VMs in the store, so that a restore of many leaves them out. Each host that hears of a
// deletion sees to that, and remembers it until the store has the mark.
#pragma once

#include "backup/world.h"
#include "base/lifetime.h"

namespace keel::backup {

struct Deletion {
  int64_t time_ms = 0;
  Generation generation;  // The VM had none above it. 0 in what 0.5.0 saved.
  bool begun = false;     // Its backup had, though nothing may have reached the store yet.
  bool replaced = false;  // A copy took its place, perhaps under another name, and that was deleted.
  CheckpointNumber checkpoint = 0;  // The last that this host knew of.
  bool set_aside = false;           // That copy is not known to have run and to have a base of its own.
};

class Deletions {
 public:
  // `saved` is what an earlier life gave to `save`, or empty.
  Deletions(const World& world, const std::string& saved, std::function<void(std::string)> save);

  void add(const VmFolder& vm, const Deletion& deletion);
  void step();

 private:
  void save() const;

  const World& world_;
  const std::function<void(std::string)> save_;
  std::map<VmFolder, Deletion> unmarked_;
  VmFolder last_tried_;  // They take turns, so that one which always fails holds up no other.
  bool marking_ = false;
  Time not_before_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace keel::backup

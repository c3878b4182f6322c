// For how long the store has lacked a checkpoint of one VM, by this host's monotonic clock.
#pragma once

#include <deque>

#include "protocol/wire/backups.h"

namespace keel::backup {

class Lag {
 public:
  struct Lack {
    Position last;
    Time since;
  };

  // The VM has come to `position`, at some time after `since`.
  void reach(Position position, Time since);
  // Of the oldest lack, from another host or from this one's earlier life.
  void learn(Lack lack);
  // Forgets what the store has. It is zero only if that is everything.
  Duration behind(const BackupHead& head, Time now);
  std::optional<Lack> oldest() const { return lacks_.empty() ? std::nullopt : std::optional(lacks_.front()); }

 private:
  Position position_;
  std::deque<Lack> lacks_;  // Oldest first.
};

}  // namespace keel::backup

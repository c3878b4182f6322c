// For how long the store has lacked a checkpoint of one VM, by this host's monotonic clock.
#pragma once

#include <deque>

#include "protocol/wire/backups.h"

namespace keel::backup {

class Lag {
 public:
  // The VM has come to `position`, at some time after `since`.
  void reach(Position position, Time since);
  // Another host knows that the store has lacked what follows `head` since then.
  void learn(const BackupHead& head, Time since);
  // Forgets what the store has. It is zero only if that is everything.
  Duration behind(const BackupHead& head, Time now);

 private:
  struct Lack {
    Position last;
    Time since;
  };

  Position position_;
  std::deque<Lack> lacks_;  // Oldest first.
};

}  // namespace keel::backup

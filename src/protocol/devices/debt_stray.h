// Whether the present program may be at a transfer that none of its open requests stands for. Then it is not
// between requests, whatever it is declared to be.
//
// It is so once it has paid with no request open, or a request has ended that it did not answer itself: the
// handler may run on, or may have died halfway. Only a new program or an operator's acknowledgement ends
// that.
#pragma once

#include "protocol/state/journal.h"

namespace keel {

class Stray {
 public:
  struct Note {
    bool is_set = false;
    std::optional<uint64_t>
        shown;               // The id that an operator was first given to acknowledge, since it was set.
    uint64_t abandoned = 0;  // The ticket of the latest abandoned request that this accounts for.

    bool operator==(const Note&) const = default;
  };

  explicit Stray(Journal& journal) : journal_(journal) {}
  void recall();
  static bool in(const DeviceState& state);

  // An abandonment needs no `set`, so one that a holder of 0.6.0 has made counts too.
  bool is_set() const { return note_.is_set || note_.abandoned != last_abandoned(); }
  void set() { record({.is_set = true, .abandoned = note_.abandoned}); }
  void clear() { record({.abandoned = last_abandoned()}); }

  // A busy program always has later payments than an operator has seen. So to acknowledge those that it had
  // made when it strayed is enough.
  void note_shown(uint64_t through);
  void acknowledge(uint64_t through);

 private:
  uint64_t last_abandoned() const;
  void record(const Note& note);

  Journal& journal_;
  Note note_;  // As the state has it.
};

}  // namespace keel

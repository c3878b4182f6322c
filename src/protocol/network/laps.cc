#include "protocol/network/laps.h"

#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel {
namespace {

struct LapNote {
  uint64_t ended = 0;
};

}  // namespace

KEEL_FIELDS(LapNote, (1, ended));

namespace network {

Laps::Laps(Journal& journal)
    : journal_(journal),
      recorded_(read_note<LapNote>(journal.state(), extension::kLaps).ended + 1),
      committed_(recorded_) {}

bool Laps::end_if_due(Time now) {
  if (recorded_ != committed_ || (!is_full() && now < began_ + kTime)) return false;
  journal_.record(as_note(extension::kLaps, "", LapNote{recorded_++}));
  bytes_ = 0;
  began_ = now;
  return true;
}

}  // namespace network
}  // namespace keel

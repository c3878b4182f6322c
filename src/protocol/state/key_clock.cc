#include "protocol/state/key_clock.h"

#include "protocol/state/notes.h"

namespace keel {

using KeyClockNote = KeyClock::Note;
KEEL_FIELDS(KeyClockNote, (1, reading), (2, forgotten_until));

KeyClock::KeyClock(extension::Kind kind, Journal& journal, std::function<Time()> now)
    : kind_(kind),
      journal_(journal),
      now_(std::move(now)),
      note_(read_note<Note>(journal.state(), kind)),
      began_(now_() - note_.reading) {}

void KeyClock::record() {
  note_.reading = read();
  journal_.record(as_note(kind_, "", note_));
}

}  // namespace keel

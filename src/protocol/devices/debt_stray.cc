#include "protocol/devices/debt_stray.h"

#include "base/protobuf.h"
#include "protocol/devices/inbox_notes.h"

namespace keel {

KEEL_FIELDS(Stray::Note, (1, is_set), (2, shown), (3, abandoned));

// An import can bring any state at all.
void Stray::recall() {
  const Extensions& all = journal_.state().extensions;
  const auto found = all.find({extension::kStray, ""});
  note_ = found == all.end()
              ? Note{}
              : protobuf::decode<Note>(Bytes(std::string(found->second))).value_or(Note{.is_set = true});
}

void Stray::note_shown(uint64_t through) {
  const uint64_t abandoned = last_abandoned();
  if (note_.abandoned != abandoned || (note_.is_set && !note_.shown)) record({true, through, abandoned});
}

void Stray::acknowledge(uint64_t through) {
  if (note_.shown && *note_.shown <= through && note_.abandoned == last_abandoned()) clear();
}

uint64_t Stray::last_abandoned() const {
  const std::vector<uint64_t> tickets = inbox_notes::ended_tickets(journal_.state());
  return tickets.empty() ? 0 : tickets.back();
}

void Stray::record(const Note& note) {
  if (std::exchange(note_, note) != note)
    journal_.record(device::Extension{extension::kStray, "", note == Note{} ? "" : protobuf::encode(note)});
}

}  // namespace keel

#include "protocol/devices/debt_stray.h"

#include "base/protobuf.h"
#include "protocol/devices/inbox_notes.h"

namespace keel {

KEEL_FIELDS(Stray::Note, (1, is_set), (2, shown), (3, abandoned));

namespace {

// An import can bring any state at all.
Stray::Note note_in(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kStray, ""});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<Stray::Note>(Bytes(std::string(found->second)))
      .value_or(Stray::Note{.is_set = true});
}

uint64_t last_abandoned_in(const DeviceState& state) {
  const std::vector<uint64_t> tickets = inbox_notes::ended_tickets(state);
  return tickets.empty() ? 0 : tickets.back();
}

}  // namespace

void Stray::recall() { note_ = note_in(journal_.state()); }

bool Stray::in(const DeviceState& state) {
  const Note note = note_in(state);
  return note.is_set || note.abandoned != last_abandoned_in(state);
}

void Stray::note_shown(uint64_t through) {
  const uint64_t abandoned = last_abandoned();
  if (note_.abandoned != abandoned || (note_.is_set && !note_.shown)) record({true, through, abandoned});
}

void Stray::acknowledge(uint64_t through) {
  if (note_.shown && *note_.shown <= through && note_.abandoned == last_abandoned()) clear();
}

uint64_t Stray::last_abandoned() const { return last_abandoned_in(journal_.state()); }

void Stray::record(const Note& note) {
  if (std::exchange(note_, note) != note)
    journal_.record(device::Extension{extension::kStray, "", note == Note{} ? "" : protobuf::encode(note)});
}

}  // namespace keel

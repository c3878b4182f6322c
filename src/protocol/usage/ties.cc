#include "protocol/usage/ties.h"

#include <charconv>
#include <ranges>

#include "base/protobuf.h"

namespace keel {
namespace {

// It says one of three things.
struct TieNote {
  std::vector<ties::Tie> ties;
  std::string refused_at;  // Most swaps are applied, so only the others are noted.
  uint64_t refused = 0;
  std::string forgotten;
};

}  // namespace

KEEL_FIELDS(ties::Tie, (1, client), (2, number), (3, owner), (4, outlet), (5, swap), (6, key), (7, alone));
KEEL_FIELDS(TieNote, (1, ties), (2, refused_at), (3, refused), (4, forgotten));

namespace ties {
namespace {

// Its key is the size of all the notes before it, so the keys give both their order and their sum.
constexpr size_t kNoteOverhead = 24;

auto notes_in(const DeviceState& state) {
  return std::ranges::subrange(state.extensions.lower_bound({extension::kTie, ""}),
                               state.extensions.lower_bound({extension::kTie + 1, ""}));
}

uint64_t offset_of(const std::string& key) {
  uint64_t offset = 0;
  std::from_chars(key.data(), key.data() + key.size(), offset, 16);
  return offset;
}

TieNote decoded(const std::string& value) {
  return protobuf::decode<TieNote>(Bytes(std::string(value))).value_or(TieNote{});
}

void append(Journal& journal, const TieNote& note) {
  uint64_t end = 0;
  if (const auto notes = notes_in(journal.state()); !notes.empty())
    end = offset_of(notes.back().first.second) + notes.back().second.size() + kNoteOverhead;
  journal.record(device::Extension{extension::kTie, fmt::format("{:015x}", end), protobuf::encode(note)});
  for (;;) {
    std::string oldest = notes_in(journal.state()).front().first.second;
    if (end - offset_of(oldest) <= kBytes) return;
    journal.record(device::Extension{extension::kTie, std::move(oldest)});
  }
}

}  // namespace

void add(Journal& journal, std::vector<Tie> ties) {
  if (!ties.empty()) append(journal, {.ties = std::move(ties)});
}

void note_outcome(Journal& journal, const std::string& outlet, uint64_t swap, bool swapped) {
  if (!swapped && !notes_in(journal.state()).empty())
    append(journal, {.refused_at = outlet, .refused = swap});
}

void forget(Journal& journal, const std::string& client) {
  if (!notes_in(journal.state()).empty()) append(journal, {.forgotten = client});
}

std::vector<TiedSwap> swaps_of(const DeviceState& state, const std::string& client, uint64_t number,
                               uint64_t owner) {
  std::vector<TiedSwap> swaps;
  for (const auto& [name, value] : notes_in(state)) {
    const TieNote note = decoded(value);
    if (note.forgotten == client) swaps.clear();
    for (TiedSwap& swap : swaps) {
      if (swap.outlet == note.refused_at && swap.number == note.refused) swap.swapped = false;
    }
    for (const Tie& tie : note.ties) {
      if (tie.client != client || tie.number != number || tie.owner != owner) continue;
      swaps.push_back({tie.outlet, tie.swap, tie.key, tie.alone});
      if (tie.swap <= state.stream(tie.outlet).learned) swaps.back().swapped = true;
    }
  }
  return swaps;
}

std::vector<Tie> open(const DeviceState& state) {
  std::set<std::string> sought;  // Outlets whose oldest open swap is yet to be passed.
  for (const auto& [outlet, stream] : state.streams) {
    if (!stream.swaps.empty()) sought.insert(outlet);
  }
  std::vector<Tie> found;
  for (const auto& [name, value] : notes_in(state) | std::views::reverse) {
    if (sought.empty()) break;
    TieNote note = decoded(value);
    for (Tie& tie : note.ties) {
      const uint64_t learned = state.stream(tie.outlet).learned;
      if (tie.swap <= learned + 1) sought.erase(tie.outlet);
      if (tie.swap > learned) found.push_back(std::move(tie));
    }
  }
  return found;
}

}  // namespace ties
}  // namespace keel

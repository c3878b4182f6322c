#include "protocol/releases/unnamed_restarts.h"

#include "base/codec.h"
#include "protocol/program/environment.h"
#include "protocol/releases/past_restarts.h"
#include "protocol/releases/releases.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel {
namespace {

constexpr const char* kReleaseVariable = "KEEL_RELEASE";
constexpr size_t kMostArchives = 64;  // Any further ones are among the others.

struct Note {
  bool is_final = false;
  UnnamedRestarts restarts;
};

}  // namespace

KEEL_FIELDS(UnnamedRestarts::Archive, (1, sha256), (2, release));
KEEL_FIELDS(UnnamedRestarts, (1, archives), (2, has_others));
KEEL_FIELDS(Note, (1, is_final), (2, restarts));

UnnamedRestarts unnamed_restarts_in(const DeviceState& state) {
  auto [is_final, found] = read_note<Note>(state, extension::kUnnamedRestarts);
  if (is_final) return found;
  const Releases kept = releases_in(state);
  size_t by_restarts = 0;
  for (const std::optional<Release>& release : {kept.current, kept.previous}) {
    if (!release) continue;
    if (release->number > 1) ++by_restarts;
    const Program& program = release->program;
    if (!program.has_root() || program.sha256.empty() || found.archives.size() >= kMostArchives ||
        std::ranges::count(found.archives, program.sha256, &UnnamedRestarts::Archive::sha256) > 0)
      continue;
    found.archives.push_back(
        {program.sha256, variable_in(program.environment, kReleaseVariable).value_or("")});
  }
  // A restart that failed, or changed nothing, has made no release.
  found.has_others = state.restarts.size() > by_restarts || kept.last_number > by_restarts + 1;
  return found;
}

// At its first restart of a VM, 0.6.0 noted the previous release's number, or the highest if there was none.
uint64_t count_early_releases(const DeviceState& state) {
  const auto note = state.extensions.find({extension::kReleases, "replaced unseen"});
  const bool had_only_one = note != state.extensions.end() && note->second == encode(uint64_t{UINT64_MAX});
  const uint64_t numbered = releases_in(state).last_number;
  // A restart that failed has no number, and may have laid its root all the same.
  if (unnamed_restarts_in(state).has_others && past_restarts::any_has_failed(state))
    return std::max<uint64_t>(numbered, 2);
  return had_only_one ? 1 : numbered;
}

void keep_unnamed_restarts(Journal& journal, bool under_way) {
  const std::optional<Program>& program = journal.state().program;
  if (!program || !program->has_root() ||
      read_note<Note>(journal.state(), extension::kUnnamedRestarts).is_final)
    return;
  Note note{true, unnamed_restarts_in(journal.state())};
  note.restarts.has_others |= under_way;
  journal.record(as_note(extension::kUnnamedRestarts, "", note));
}

void settle_unnamed_restarts(Journal& journal) {
  Note note = read_note<Note>(journal.state(), extension::kUnnamedRestarts);
  if (note.is_final && std::exchange(note.restarts.has_others, false))
    journal.record(as_note(extension::kUnnamedRestarts, "", note));
}

}  // namespace keel

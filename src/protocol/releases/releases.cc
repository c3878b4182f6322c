#include "protocol/releases/releases.h"

#include <csignal>

#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/restart_policy.h"
#include "protocol/releases/rule_change_fields.h"
#include "protocol/releases/runs.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

KEEL_FIELDS(shelf::Place, (1, slot), (2, bytes));
KEEL_FIELDS(Program, (1, name), (2, sha256), (3, arguments), (4, environment));
// Stored releases may also have the fields 112, 440 and 441, and a restart 110.
KEEL_FIELDS(Release, (1, number), (2, program), (3, up_after), (4, start_within), (5, executable),
            (6, knows_root), (50, finished), (158, in_doubt), (200, run), (201, not_run), (840, rules),
            (841, hostnames), (842, last_run));
KEEL_FIELDS(Releases, (1, current), (2, previous), (3, last_number), (4, in_use));
KEEL_VALUES(RestartPhase, std::nullopt, (0, rehearsing), (1, storing), (2, finishing), (3, stopping),
            (4, staging), (5, starting), (6, failed), (7, reverting));
KEEL_FIELDS(RestartProgress, (1, id), (2, phase), (3, next), (4, brings_files), (5, sizes),
            (6, finish_within), (7, grace), (8, spares_requests), (9, before), (10, old_exit), (11, failure),
            (45, spares_swaps), (46, stops_for), (200, kills), (840, hostnames));
KEEL_FIELDS(GuestClock, (1, monotonic_ns), (2, wall_ns));

namespace {

bool valid(const Release& release) { return !release.executable || release.executable->valid(); }

bool valid(const Releases& releases) {
  return (!releases.current || valid(*releases.current)) &&
         (!releases.previous || valid(*releases.previous)) &&
         std::ranges::all_of(releases.in_use, &shelf::Place::valid);
}

bool valid(const RestartProgress& restart) {
  return restart.phase >= RestartPhase::finishing && valid(restart.next) && valid(restart.before);
}

bool valid(const GuestClock& clock) { return clock.monotonic_ns >= 0; }

// With a root, the environment names the files. The hash is only that of an archive, if one came.
Program essence_of(Program program) {
  (program.has_root() ? program.sha256 : program.name).clear();
  declared::remove_all(program.environment);
  return program;
}

// An import can bring any state at all.
template <class T>
std::optional<T> read(const DeviceState& state, uint32_t kind) {
  const auto found = state.extensions.find({kind, ""});
  if (found == state.extensions.end()) return std::nullopt;
  Result<T> value = protobuf::decode<T>(Bytes(std::string(found->second)));
  return value && valid(*value) ? std::optional(std::move(*value)) : std::nullopt;
}

}  // namespace

const Release* Releases::find(uint64_t number) const {
  for (const auto* release : {&current, &previous}) {
    if (*release && (*release)->number == number && (*release)->kept()) return &**release;
  }
  return nullptr;
}

bool Releases::needs(shelf::Place place) const {
  return (current && current->executable == place) || (previous && previous->executable == place);
}

bool has_finished(const Release& release, const std::optional<GuestExit>& exit) {
  const Environment& environment = release.program.environment;
  return exit == GuestExit{} && http_guest::port_in(environment) == 0 && !declared::is_worker(environment);
}

bool is_same_release(const Release& old, const Release& next) {
  return old.run == next.run && old.program.name == next.program.name &&
         essence_of(old.program) == essence_of(next.program);
}

std::optional<GuestExit> stays_ended(const DeviceState& state, const Release& release) {
  if (const auto end = release.run.empty() ? std::nullopt : runs::end_of(state, release.run)) return end;
  if (release.finished) return GuestExit{};
  return release.not_run ? std::optional(GuestExit{.signal = SIGKILL}) : std::nullopt;
}

device::Starting start_of(const Program& program, Duration up_after) {
  if (up_after == Duration{} && http_guest::port_in(program.environment) == 0) return {};
  return {up_after};
}

bool has_releases(const DeviceState& state) { return state.extensions.contains({extension::kReleases, ""}); }

Releases releases_in(const DeviceState& state) {
  if (auto recorded = read<Releases>(state, extension::kReleases)) return std::move(*recorded);
  if (!state.program) return {};
  Release release{.program = *state.program};
  restart_policy::set_count(release.program.environment, 0);
  return {.current = std::move(release)};
}

std::optional<RestartProgress> restart_in(const DeviceState& state) {
  return read<RestartProgress>(state, extension::kRestart);
}

device::Extension as_event(const Releases& releases) {
  return {extension::kReleases, "", protobuf::encode(releases)};
}

device::Extension as_event(const std::optional<RestartProgress>& restart) {
  return {extension::kRestart, "", restart ? protobuf::encode(*restart) : ""};
}

GuestClock clock_in(const DeviceState& state) {
  return read<GuestClock>(state, extension::kClock).value_or(GuestClock{});
}

device::Extension as_event(const GuestClock& clock) {
  return {extension::kClock, "", protobuf::encode(clock)};
}

}  // namespace keel

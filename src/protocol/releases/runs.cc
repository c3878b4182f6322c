#include "protocol/releases/runs.h"

#include <csignal>
#include <ranges>

#include "protocol/limits.h"
#include "protocol/program/declarations.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/wire_schema.h"

namespace keel {
namespace {

struct RunNote {
  bool started = true;  // An empty value would remove the extension.
  std::optional<GuestExit> exit;
};

}  // namespace

KEEL_FIELDS(RunNote, (1, started), (2, exit));

namespace runs {
namespace {

constexpr char kUnnamed = '_';
constexpr const char* kAwaitsStart = "awaits start";  // A key beside that of the releases.

auto all_in(const DeviceState& state) {
  return std::ranges::subrange(state.extensions.lower_bound({extension::kRun, ""}),
                               state.extensions.lower_bound({extension::kRun + 1, ""}));
}

}  // namespace

std::string name_for(uint64_t release) { return kUnnamed + std::to_string(release); }

bool is_unnamed(std::string_view run) { return run.starts_with(kUnnamed); }

std::optional<GuestExit> end_of(const DeviceState& state, const std::string& name) {
  const auto found = state.extensions.find({extension::kRun, name});
  if (found == state.extensions.end()) return std::nullopt;
  const RunNote run = protobuf::decode<RunNote>(Bytes(std::string(found->second))).value_or(RunNote{});
  return run.exit.value_or(GuestExit{.signal = SIGKILL});
}

bool has_room_for(const DeviceState& state, const std::string& name) {
  return is_unnamed(name) || end_of(state, name) ||
         std::cmp_less(std::ranges::distance(all_in(state)), limits::kNamedRuns);
}

bool may_mean_past_run(const Release& current, const Program& next) {
  const Program& old = current.program;
  return (current.run.empty() || is_unnamed(current.run)) && http_guest::port_in(old.environment) == 0 &&
         (old.name == next.name || (!old.has_root() && old.sha256 == next.sha256)) &&
         old.arguments == next.arguments;
}

device::Extension as_event(const std::string& name, std::optional<GuestExit> exit) {
  return {extension::kRun, name, protobuf::encode(RunNote{.exit = exit})};
}

bool awaits_start(const DeviceState& state) {
  return state.extensions.contains({extension::kReleases, kAwaitsStart});
}

device::Extension awaiting_start(bool awaits) {
  return {extension::kReleases, kAwaitsStart, awaits ? "1" : ""};
}

void note_start(Journal& journal) {
  if (awaits_start(journal.state())) journal.record(awaiting_start(false));
}

bool is_withdrawn(const DeviceState& state, const Release& current) {
  return state.exit && !current.run.empty() && !end_of(state, current.run);
}

void note_end(Journal& journal, const std::string& name, GuestExit exit) {
  journal.record(awaits_start(journal.state()) ? device::Extension{extension::kRun, name}
                                               : as_event(name, exit));
}

void add_missing(Journal& journal) {
  const auto lacks_run = [](const std::optional<Release>& release) {
    return release && release->run.empty() && declared::counts_as_job(release->program.environment);
  };
  Releases all = releases_in(journal.state());
  if (!lacks_run(all.current) && !lacks_run(all.previous)) return;
  if (auto& job = all.current; lacks_run(job)) {
    job->run = name_for(job->number);
    journal.record(as_event(job->run, journal.state().exit));
  }
  if (auto& job = all.previous; lacks_run(job)) {
    job->run = name_for(job->number);
    job->in_doubt = job->in_doubt || !job->finished;
    journal.record(as_event(job->run, job->finished ? std::optional(GuestExit{}) : std::nullopt));
  }
  journal.record(keel::as_event(all));
}

void forget_unnamed(Journal& journal, const Releases& kept) {
  std::vector<std::string> names;
  for (const auto& [key, value] : all_in(journal.state())) {
    const std::string& name = key.second;
    const auto has_it = [&](const std::optional<Release>& release) {
      return release && release->run == name;
    };
    if (is_unnamed(name) && !has_it(kept.current) && !has_it(kept.previous)) names.push_back(name);
  }
  for (std::string& name : names) journal.record(device::Extension{extension::kRun, std::move(name)});
}

}  // namespace runs
}  // namespace keel

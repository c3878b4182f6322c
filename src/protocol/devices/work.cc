#include "protocol/devices/work.h"

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/devices/extension_kinds.h"
#include "protocol/devices/runs.h"
#include "protocol/limits.h"
#include "protocol/program/declarations.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/image_variables.h"
#include "protocol/program/secrets.h"

namespace keel::work {
namespace {

constexpr size_t kMostHashes = 4 * limits::kNamedRuns;  // A job has one or two.
constexpr const char* kSeenUpTo = "seen up to";         // A key beside that of the releases.

Work work_of(const Release& release) {
  return {task_of(release.program), release.contents, release.root_contents};
}

std::vector<std::string> hashes_of(const Work& work) {
  std::vector hashes{encode(hash64(work.contents, work.task))};
  if (!work.root_contents.empty()) hashes.push_back(encode(hash64(work.root_contents, work.task)));
  return hashes;
}

bool does(const Release& release, const Work& work) {
  const std::vector hashes = hashes_of(work);
  return std::ranges::find_first_of(hashes, hashes_of(work_of(release))) != hashes.end();
}

bool has_run(const std::optional<Release>& previous, const DeviceState& state) {
  return previous && stays_ended(state, *previous);
}

// The work of every release up to this number is remembered, or kept.
uint64_t seen_up_to(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kReleases, kSeenUpTo});
  return found == state.extensions.end() ? 0
                                         : decode<uint64_t>(Bytes(std::string(found->second))).value_or(0);
}

bool knows_all(const Releases& kept, const DeviceState& state) {
  const uint64_t seen = seen_up_to(state);
  const auto is_later = [&](const std::optional<Release>& release) {
    return release && release->number > seen ? 1U : 0U;
  };
  return kept.last_number <= seen + is_later(kept.current) + is_later(kept.previous);
}

}  // namespace

uint64_t task_of(const Program& program) {
  const auto secrets = secrets_in(program.environment);
  Environment variables = program.environment;
  std::erase_if(variables, [&](const std::string& text) {
    const std::string name = text.substr(0, text.find('='));
    // HOME follows the user, who is no part of the work.
    return secrets.contains(name) || name == "HOME" ||
           (name.starts_with("KEEL_") && name != kWorkdirVariable);
  });
  std::ranges::sort(variables);
  const std::vector code{program.has_root() ? program.name : program.sha256};
  return hash64(encode(std::vector{code, program.arguments, variables}));
}

bool may_be_job(const Program& program) {
  return http_guest::port_in(program.environment) == 0 && !declared::is_worker(program.environment);
}

bool is_same(const Release& one, const Release& other) { return does(one, work_of(other)); }

Work learn(Releases& kept, uint64_t task, const FileContents& contents) {
  if (kept.current && !contents.current.empty()) kept.current->contents = contents.current;
  if (kept.previous && !contents.previous.empty()) kept.previous->contents = contents.previous;
  const bool keeps_root = kept.current && !contents.next.empty() && contents.root.empty();
  return {task, contents.next, keeps_root ? kept.current->root_contents : contents.root};
}

Precedent precedent_of(const Work& work, const Releases& kept, const DeviceState& state) {
  if (kept.current && !runs::awaits_start(state) && does(*kept.current, work)) return Precedent::current;
  if (has_run(kept.previous, state) && does(*kept.previous, work))
    return kept.previous->withdrawn ? Precedent::withdrawn : Precedent::earlier;
  const auto is_remembered = [&](const std::string& hash) {
    return state.extensions.contains({extension::kWork, hash});
  };
  if (std::ranges::any_of(hashes_of(work), is_remembered)) return Precedent::earlier;
  return knows_all(kept, state) ? Precedent::none : Precedent::unknown;
}

bool has_room(const DeviceState& state) {
  return std::cmp_less(std::distance(state.extensions.lower_bound({extension::kWork, ""}),
                                     state.extensions.lower_bound({extension::kWork + 1, ""})),
                       kMostHashes);
}

void remember(Journal& journal, const Release& job) {
  if (job.program.has_root() && job.contents.empty()) return;  // They are learnt before it is dropped.
  for (std::string& hash : hashes_of(work_of(job))) {
    if (!journal.state().extensions.contains({extension::kWork, hash}))
      journal.record(device::Extension{extension::kWork, std::move(hash), "1"});
  }
}

void remember(Journal& journal, const Releases& kept) {
  const DeviceState& state = journal.state();
  if (has_run(kept.previous, state)) remember(journal, *kept.previous);
  if (kept.current && !runs::awaits_start(state) &&
      (!kept.current->run.empty() || has_finished(*kept.current, state.exit)))
    remember(journal, *kept.current);
}

void note_seen(Journal& journal, const Releases& kept, bool for_good) {
  const uint64_t seen = for_good ? UINT64_MAX : kept.last_number;
  if (knows_all(kept, journal.state()) && seen > seen_up_to(journal.state()))
    journal.record(device::Extension{extension::kReleases, kSeenUpTo, encode(seen)});
}

}  // namespace keel::work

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
// Likewise, for the previous release when a host that remembers work first restarted the VM.
constexpr const char* kReplacedUnseen = "replaced unseen";
// No release after this one has taken a request. A VM's clients outlast the program that they asked.
constexpr const char* kUnaskedAfter = "unasked after";
constexpr const char* kReplacedUnasked = "replaced unasked";  // Nor had this one, at its last restart.
// The values of the hashes.
constexpr const char* kDone = "1";
constexpr const char* kPerhapsDone = "?";

Work work_of(const Release& release) {
  return {task_of(release.program), release.contents, release.root_contents};
}

std::vector<std::string> hashes_of(const Work& work) {
  std::vector hashes{encode(hash64(work.contents, work.task))};
  if (!work.root_contents.empty()) hashes.push_back(encode(hash64(work.root_contents, work.task)));
  return hashes;
}

// Stands for the task with any root at all.
std::string any_root_of(const Work& work) { return encode(hash64("any root", work.task)); }

// One from below level 5 has the number 1, however many came before it.
bool is_numbered(const Release& release) { return release.number > 1 || release.knows_root; }

// An earlier Keel did not record which of a release's files its own root had.
bool has_unknown_root(const Release& release) {
  return !release.contents.empty() && release.root_contents.empty();
}

bool does(const Release& release, const Work& work) {
  const std::vector hashes = hashes_of(work);
  return std::ranges::find_first_of(hashes, hashes_of(work_of(release))) != hashes.end();
}

bool has_run(const std::optional<Release>& previous, const DeviceState& state) {
  return previous && stays_ended(state, *previous) && !was_stopped_worker(*previous, state);
}

bool is_job_that_ran(const std::optional<Release>& current, const DeviceState& state) {
  return current && !runs::awaits_start(state) && !was_stopped_worker(*current, state) &&
         (!current->run.empty() || has_finished(*current, state.exit));
}

std::string_view memory_of(const DeviceState& state, const std::string& hash) {
  const auto found = state.extensions.find({extension::kWork, hash});
  return found == state.extensions.end() ? std::string_view() : found->second;
}

void note(Journal& journal, const Release& job, const char* verdict) {
  if (job.program.has_root() && job.contents.empty()) return;  // They are learnt before it is dropped.
  const auto write = [&](std::string hash, const char* value) {
    if (const std::string_view old = memory_of(journal.state(), hash); old != value && old != kDone)
      journal.record(device::Extension{extension::kWork, std::move(hash), value});
  };
  for (std::string& hash : hashes_of(work_of(job))) write(std::move(hash), verdict);
  if (has_unknown_root(job)) write(any_root_of(work_of(job)), kPerhapsDone);
}

uint64_t number_at(const DeviceState& state, const char* key) {
  const auto found = state.extensions.find({extension::kReleases, key});
  return found == state.extensions.end() ? 0
                                         : decode<uint64_t>(Bytes(std::string(found->second))).value_or(0);
}

bool has_paid_unasked(const Release& release, const DeviceState& state) {
  if (std::ranges::none_of(state.streams, [](const auto& stream) { return stream.second.issued() > 0; }))
    return false;
  if (!state.has_paged_clients() && state.replies.clients().size() == 0) return true;
  if (const auto current = releases_in(state).current; !current || current->number != release.number)
    return release.number != 0 && release.number == number_at(state, kReplacedUnasked);
  const uint64_t last_asked = number_at(state, kUnaskedAfter);
  return last_asked != 0 && release.number > last_asked;
}

void note_whether_asked(Journal& journal, const Release& current) {
  const uint64_t unasked = has_paid_unasked(current, journal.state()) ? current.number : 0;
  journal.record(device::Extension{extension::kReleases, kReplacedUnasked, encode(unasked)});
  if (number_at(journal.state(), kUnaskedAfter) == 0)
    journal.record(device::Extension{extension::kReleases, kUnaskedAfter, encode(current.number)});
}

// The work of every release up to this number is remembered, or kept.
uint64_t seen_up_to(const DeviceState& state) { return number_at(state, kSeenUpTo); }

bool knows_all(const Releases& kept, const DeviceState& state) {
  const uint64_t seen = seen_up_to(state);
  const auto is_later = [&](const std::optional<Release>& release) {
    return release && release->number > seen && is_numbered(*release) ? 1U : 0U;
  };
  return kept.last_number <= seen + is_later(kept.current) + is_later(kept.previous);
}

bool may_have_done(const Work& work, const Releases& kept, const DeviceState& state) {
  const auto may_do = [&](const Release& release) {
    return does(release, work) || (has_unknown_root(release) && task_of(release.program) == work.task);
  };
  const auto is_noted = [&](const std::string& hash) { return !memory_of(state, hash).empty(); };
  return !knows_all(kept, state) || std::ranges::any_of(hashes_of(work), is_noted) ||
         is_noted(any_root_of(work)) || (is_job_that_ran(kept.current, state) && may_do(*kept.current)) ||
         ((has_run(kept.previous, state) || may_have_finished_unseen(kept, state)) && may_do(*kept.previous));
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

bool pays_unasked(const DeviceState& state) {
  return has_paid_unasked(releases_in(state).current.value_or(Release{}), state);
}

void note_request(Journal& journal) {
  if (number_at(journal.state(), kUnaskedAfter) != 0)
    journal.record(device::Extension{extension::kReleases, kUnaskedAfter, ""});
}

bool was_stopped_worker(const Release& release, const DeviceState& state) {
  return release.in_doubt && !has_paid_unasked(release, state);
}

bool may_repeat(const Release& next, const Release& old, const DeviceState& state) {
  return repeats_work(next, old) &&
         (!was_stopped_worker(old, state) || !next.run.empty() || is_same_release(old, next));
}

bool may_have_finished_unseen(const Releases& kept, const DeviceState& state) {
  const std::optional<Release>& old = kept.previous;
  const uint64_t unseen = number_at(state, kReplacedUnseen);
  return old && !old->finished && old->run.empty() && may_be_job(old->program) &&
         (unseen == 0 || unseen == old->number);
}

Work learn(Releases& kept, uint64_t task, const FileContents& contents) {
  if (kept.current && !contents.current.empty()) kept.current->contents = contents.current;
  if (kept.previous && !contents.previous.empty()) kept.previous->contents = contents.previous;
  for (std::optional<Release>* first : {&kept.current, &kept.previous}) {  // Its root came to an empty disk.
    if (*first && (*first)->number == 1 && (*first)->knows_root && has_unknown_root(**first))
      (*first)->root_contents = (*first)->contents;
  }
  const bool keeps_root = kept.current && contents.next == contents.current && contents.root.empty();
  return {task, contents.next, keeps_root ? kept.current->root_contents : contents.root};
}

Precedent precedent_of(const Work& work, const Releases& kept, const DeviceState& state) {
  if (kept.current && !runs::awaits_start(state) && does(*kept.current, work)) {
    const bool may_be_batch = may_be_job(kept.current->program) && kept.current->run.empty();
    return may_be_batch && !state.exit && pays_unasked(state) ? Precedent::unfinished : Precedent::current;
  }
  if (const std::optional<Release>& old = kept.previous; old && does(*old, work)) {
    if (old->withdrawn && stays_ended(state, *old)) return Precedent::withdrawn;
    if (has_run(old, state)) return Precedent::earlier;
  }
  const auto is_done = [&](const std::string& hash) { return memory_of(state, hash) == kDone; };
  if (std::ranges::any_of(hashes_of(work), is_done)) return Precedent::earlier;
  if (!may_have_done(work, kept, state)) return Precedent::none;
  return pays_unasked(state) ? Precedent::suspected : Precedent::unknown;
}

bool has_room(const DeviceState& state) {
  return std::cmp_less(std::distance(state.extensions.lower_bound({extension::kWork, ""}),
                                     state.extensions.lower_bound({extension::kWork + 1, ""})),
                       kMostHashes);
}

void remember(Journal& journal, const Release& job) { note(journal, job, kDone); }

void remember(Journal& journal, const Releases& kept) {
  const DeviceState& state = journal.state();
  if (has_run(kept.previous, state)) remember(journal, *kept.previous);
  if (may_have_finished_unseen(kept, state)) note(journal, *kept.previous, kPerhapsDone);
  if (is_job_that_ran(kept.current, state)) remember(journal, *kept.current);
  if (kept.current) note_whether_asked(journal, *kept.current);
}

void note_seen(Journal& journal, const Releases& kept, bool for_good) {
  if (number_at(journal.state(), kReplacedUnseen) == 0) {
    journal.record(device::Extension{extension::kReleases, kReplacedUnseen,
                                     encode(kept.previous ? kept.previous->number : UINT64_MAX)});
  }
  const uint64_t seen = for_good ? UINT64_MAX : kept.last_number;
  if (knows_all(kept, journal.state()) && seen > seen_up_to(journal.state()))
    journal.record(device::Extension{extension::kReleases, kSeenUpTo, encode(seen)});
}

}  // namespace keel::work

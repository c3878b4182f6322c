// An import is a run of ordinary checkpoints, so it is replicated, paced and failed over like a guest's work.
#include "protocol/calls/calls.h"
#include "protocol/devices/used_numbers.h"
#include "protocol/holder/import.h"
#include "protocol/holder/primary.h"
#include "protocol/lineage/lineage.h"
#include "protocol/lineage/recovered_memory.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

tl::unexpected<Error> too_new() {
  return fail(Errc::conflict, reason::kOlderHost,
              "the export is from a cluster at a higher level: run `keel host raise-level` first");
}

// Its importer would take silence for a VM that holds the export.
tl::unexpected<Error> has_run() {
  return fail(Errc::conflict,
              "the VM of that name has been started or changed since its import: delete it first");
}

}  // namespace

bool Primary::has_started() {
  const DeviceState& state = journal_.state();
  if (recovered_memory::in(state) && is_let_run()) journal_.record(recovered_memory::as_event(false));
  if (!lineage::awaits_start(state)) return true;
  if (!group_.record().goal.run || state.origin || lineage::is_drill(state)) return false;
  journal_.record(lineage::started());
  return true;
}

void Primary::import_part(uint64_t number, Bytes changes, Callback<> done) {
  const device::Import so_far = journal_.state().import;
  if (!shelf::importable(changes.view(), local_.meta().sizes)) {
    return done(fail(Errc::invalid, "the part is malformed, or does not fit the VM"));
  }
  if (context_.level() < level_for_pages(changes.view())) return done(too_new());
  if (!so_far.open && !lineage::as_imported(journal_.state())) return done(has_run());
  if (number > so_far.parts) {
    if (!so_far.open) return done(fail(Errc::conflict, "the VM is not being imported"));
    if (number != so_far.parts + 1) return done(fail(Errc::conflict, "part {} is next", so_far.parts + 1));
    if (pacer_.room().bytes <= 0)
      return done(fail(Errc::busy, "the replicas are still storing earlier parts"));
    journal_.record(device::Import{number, true});
    cut(std::move(changes));
  }
  after_commit([done = std::move(done)] { done({}); });
}

void Primary::end_import(uint64_t parts, std::vector<DeviceEvent> events, Callback<> done) {
  const device::Import so_far = journal_.state().import;
  if (!so_far.open && !lineage::as_imported(journal_.state())) return done(has_run());
  if (so_far.parts != parts) {
    return done(fail(Errc::conflict, "the VM has been given {} parts, not {}", so_far.parts, parts));
  }
  if (so_far.open) {
    const auto is_too_new = [level = context_.level()](const DeviceEvent& event) {
      return (level < kSeventhLevel && needs_seventh_level(event)) ||
             (level < kEighthLevel && needs_eighth_level(event)) ||
             (level < kNinthLevel && needs_ninth_level(event));
    };
    if (std::ranges::any_of(events, is_too_new)) return done(too_new());
    for (DeviceEvent& event : events) journal_.record(std::move(event));
    tables_from_ = group_.log().last().number;
    inbox_.imported();
    open_used_numbers();
    debts_.recall();
    calls_->resume_after_loss(true);
    if (lineage::is_drill(journal_.state())) journal_.record(call_hold::as_event(false));
    // Nobody has asked for the copy's program to be ended, and that would run it as soon as it was accepted.
    if (const auto restart = restart_in(journal_.state()); restart && restart->phase < RestartPhase::stopping)
      journal_.record(as_event(std::optional<RestartProgress>()));
    resume_restart();
    streams_.start_from_state();
    cut({});
  }
  after_commit([done = std::move(done)] { done({}); });
}

void Primary::amend_import(const Amendment& amendment, Callback<> done) {
  if (std::vector<DeviceEvent> events = amendment(journal_.state()); !events.empty()) {
    const bool was_held_copy = journal_.state().origin.has_value();
    for (DeviceEvent& event : events) journal_.record(std::move(event));
    if (was_held_copy) streams_.start_from_state();
    cut({});
  }
  after_commit([done = std::move(done)] { done({}); });
}

}  // namespace keel

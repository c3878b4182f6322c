// An import is a run of ordinary checkpoints, so it is replicated, paced and failed over like a guest's work.
#include "protocol/calls/calls.h"
#include "protocol/holder/import.h"
#include "protocol/holder/primary.h"
#include "protocol/lineage/lineage.h"
#include "protocol/network/tcp_hold.h"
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

void Primary::import_part(uint64_t number, Bytes changes, Callback<> done) {
  const device::Import so_far = state().import;
  if (!shelf::importable(changes.view(), tenure_.meta().sizes)) {
    return done(fail(Errc::invalid, "the part is malformed, or does not fit the VM"));
  }
  if (tenure_.context.level() < kNinthLevel && has_pages_of_ninth_level(changes.view()))
    return done(too_new());
  if (!so_far.open && !lineage::as_imported(state())) return done(has_run());
  if (number > so_far.parts) {
    if (!so_far.open) return done(fail(Errc::conflict, "the VM is not being imported"));
    if (number != so_far.parts + 1) return done(fail(Errc::conflict, "part {} is next", so_far.parts + 1));
    if (output_.room().bytes <= 0)
      return done(fail(Errc::busy, "the replicas are still storing earlier parts"));
    tenure_.journal.record(device::Import{number, true});
    output_.cut(std::move(changes));
  }
  output_.after_commit([done = std::move(done)] { done({}); });
}

void Primary::end_import(uint64_t parts, std::vector<DeviceEvent> events, Callback<> done) {
  const device::Import so_far = state().import;
  if (!so_far.open && !lineage::as_imported(state())) return done(has_run());
  if (so_far.parts != parts) {
    return done(fail(Errc::conflict, "the VM has been given {} parts, not {}", so_far.parts, parts));
  }
  if (so_far.open) {
    const auto is_of_ninth = [](const DeviceEvent& event) { return needs_ninth_level(event); };
    if (tenure_.context.level() < kNinthLevel && std::ranges::any_of(events, is_of_ninth))
      return done(too_new());
    for (DeviceEvent& event : events) tenure_.journal.record(std::move(event));
    reception_.imported();
    network_.read_journal();
    network().end_connections();  // Their peers know only the original.
    open_devices();
    tenure_.debts.recall();
    calls_->resume_after_loss(true);
    if (!call_hold::in(state()) && !lineage::is_drill(state()))
      tenure_.journal.record(tcp_hold::as_event(true));
    if (lineage::is_drill(state())) tenure_.journal.record(call_hold::as_event(false));
    // Nobody has asked for the copy's program to be ended, and that would run it as soon as it was accepted.
    if (const auto restart = restart_in(state()); restart && restart->phase < RestartPhase::stopping)
      tenure_.journal.record(as_event(std::optional<RestartProgress>()));
    lifecycle_.resume_restart();
    streams_.start_from_state();
    check();
    output_.cut();
  }
  output_.after_commit([done = std::move(done)] { done({}); });
}

void Primary::amend_import(const Amendment& amendment, Callback<> done) {
  if (std::vector<DeviceEvent> events = amendment(state()); !events.empty()) {
    const bool was_held_copy = state().origin.has_value();
    for (DeviceEvent& event : events) tenure_.journal.record(std::move(event));
    if (was_held_copy) streams_.start_from_state();
    output_.cut();
  }
  output_.after_commit([done = std::move(done)] { done({}); });
}

}  // namespace keel

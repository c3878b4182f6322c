#include "protocol/holder/unrecorded.h"

#include "protocol/devices/inbox_notes.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

bool was_recovered(const DeviceState& state) {
  return state.extensions.contains({extension::kRecovered, ""});
}

}  // namespace

void note_forced_recovery(Journal& journal) {
  if (!was_recovered(journal.state())) journal.record(device::Extension{extension::kRecovered, "", "1"});
}

std::string gap_in_record(const DeviceState& state, const VmRecord& record) {
  if (was_recovered(state))
    return "The VM was recovered by force, and has forgotten what it did last before that";
  if (state.import.parts > 0 || state.import.open)
    return "The VM is a copy, and does not know what its original did afterwards";
  if (!record.goal.replaced_by.empty() || !inbox_notes::replaced_by(state, record.id).empty())
    return "A copy has replaced the VM, which does not know what that has done";
  if (!state.halted.empty()) return "The VM is halted, and may have done more than it knows of";
  if (record.name_reused || inbox_notes::is_name_reused(state, record.id))
    return "An earlier VM may have had this name, and this one does not know what that did";
  return "";
}

std::string doubt_about(const Fate& fate, const DeviceState& state, const VmRecord& record) {
  if (fate.state != Fate::State::not_run) return "";
  if (fate.owner.empty()) {
    return "The VM has no client of that name. If it is an Idempotency-Key, send the same request with it "
           "again, which gives the first response if there was one";
  }
  if (fate.owner.starts_with(senders::kGateway))
    return "A gateway numbers each try anew, so a request with the same key may have run under another "
           "number";
  return gap_in_record(state, record);
}

}  // namespace keel

#include "protocol/calls/caller_fence.h"

#include "protocol/calls/vm_calls.h"
#include "protocol/state/notes.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

struct CallerFence {
  std::string caller;  // What its clients' names begin with, which tells it from a namesake.
  Generation generation;
};

}  // namespace

KEEL_FIELDS(CallerFence, (1, caller), (2, generation));

bool is_from_replaced_caller(Journal& journal, const Submission& submission, const Directory& directory) {
  // A call that only reads has no list.
  if (!senders::is_vm(submission.owner) || !submission.awaits || journal.state().import.open) return false;
  const VmRecord* caller = directory.find(submission.owner.substr(senders::kVm.size()));
  // A call keeps the number of the generation that made it, but its list is that of the one that sends it.
  const Generation sender = call_numbered(submission.awaits->serial).generation;
  const CallerFence own{submission.client.substr(0, submission.client.find('-')), sender};
  const auto noted = read_note<CallerFence>(journal.state(), extension::kCallerFence, submission.owner);
  const Generation fence = noted.caller == own.caller ? noted.generation : Generation{};
  if (sender > fence) journal.record(as_note(extension::kCallerFence, submission.owner, own));
  // The later generation may not have called yet.
  return sender < fence ||
         (caller != nullptr && is_client_of(caller->id, submission.client) && sender < caller->generation);
}

}  // namespace keel

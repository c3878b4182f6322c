// Fencing a VM against a rollout's earlier commands.
#include "protocol/holder/primary.h"
#include "protocol/releases/rollout_mark.h"
#include "protocol/wire/reasons.h"

namespace keel {

// A restart that began below the fence runs to its end. So success also says that none is under way, and the
// caller then sees all that an earlier command will ever have done.
void Primary::mark_for_rollout(uint64_t revision, const std::optional<std::string>& base, Callback<> done) {
  // The import's end brings the original's.
  if (journal_.state().import.open) return done(fail(Errc::conflict, "{}", why_closed()));
  const RolloutMark mark = RolloutMark::in(journal_.state());
  Result<> result = mark.admit(revision);
  if (result && restarting())
    result = fail(Errc::busy, reason::kAlreadyRestarting, "the VM is fenced, but is still restarting");
  const RolloutMark next{std::max(mark.fence, revision), result ? base.value_or(mark.base) : mark.base};
  if (next.fence != mark.fence || next.base != mark.base) journal_.record(next.as_event());
  commit_change(std::move(result), std::move(done));
}

}  // namespace keel

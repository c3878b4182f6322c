#include "protocol/holder/clean_end.h"

#include "protocol/state/bulkhead.h"

#include "base/result.h"

namespace keel {

// The reasons that last come first, so that nobody waits for one that may pass.
EndVerdict judge_end(const EndFacts& facts) {
  using enum declared::SafeToEnd;
  if (!facts.has_paid) return EndVerdict::clean;
  const bool has_finished =
      facts.exited_with_0 && (facts.safe_to_end == on_exit || (facts.is_job && !facts.had_sigterm));
  if (!has_finished && facts.safe_to_end != between_requests)
    return facts.safe_to_end == on_exit || facts.is_job ? EndVerdict::unfinished : EndVerdict::undeclared;
  if (!has_finished && facts.is_stray) return EndVerdict::stray;
  if (facts.hides_unread) return EndVerdict::old_kernel;
  if (facts.lost_bytes) return EndVerdict::lost_bytes;
  if (facts.has_unread) return EndVerdict::unread;
  return !has_finished && facts.amid_request ? EndVerdict::amid_request : EndVerdict::clean;
}

std::string_view why_unclean(EndVerdict verdict) {
  KEEL_ASSERT_VM(verdict != EndVerdict::clean);
  switch (verdict) {
    case EndVerdict::undeclared:
      return "has paid, and nothing says when it is safe to end";
    case EndVerdict::unfinished:
      return "has paid, and may be in the middle of a transfer until it exits with 0";
    case EndVerdict::stray:
      return "may be paying outside any request: it has paid with none open, or one was abandoned or got no "
             "response";
    case EndVerdict::old_kernel:
      return "has paid, and its kernel is too old to say whether it has had the outcomes";
    case EndVerdict::lost_bytes:
      return "has ended with bytes on their way over TCP";
    case EndVerdict::unread:
      return "waits for the outcome of a swap";
    default:
      return "has a request open that it had when it paid, and may be in the middle of a transfer";
  }
}

}  // namespace keel

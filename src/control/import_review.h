// Finds out what a held copy could repeat, and lets it run if that is nothing or is accepted
// (protocol/lineage/origin.h).
#pragma once

#include "protocol/lineage/origin.h"
#include "protocol/node.h"

namespace keel {

// What an operator wants for an original that is not known to have ended.
enum class LiveOriginal : uint8_t {
  unsaid,   // The copy stays held.
  replace,  // Fence its streams for good.
  beside,   // Leave it, and run the copy too. Likewise for another copy that may make calls.
};

struct ReviewRequest {
  VmRecord copy;
  std::map<std::string, SwapRange> accepted;  // By outlet.
  bool resend_open = false;
  GivenDecisions decisions;
  LiveOriginal live_original = LiveOriginal::unsaid;
  bool calls = false;  // It may repeat any call to an HTTP outlet.
  bool withdrawn =
      false;  // The original can make no more of those, so `replace` need only fence its streams.
};

struct Reviewed {
  bool held = false;
  // For each outlet, in the same order. Empty if the VM was not held even before.
  std::vector<Risk> risks;
  std::vector<Findings> findings;
  bool may_repeat_calls = false;  // As may a VM that has been recovered by force.
  bool original_may_run = false;
  std::string other_copy;        // Why another VM of its line may make the same calls, if one may.
  std::vector<HostId> given_up;  // May be running a deleted original, or what a recovery gave up.
  // Its guest has taken these and not answered. It goes on with them by itself, whatever their clients do.
  std::vector<RequestKey> taken_requests;
  // These two are as in own_work.h, unless it could repeat no payment.
  std::string own_work;
  bool is_undeclared = false;
};

// On the copy's holder. It answers once the result is committed, so never if the host loses the VM first.
void review_import(Node& node, Ports ports, ReviewRequest request, Callback<Reviewed> done);

}  // namespace keel

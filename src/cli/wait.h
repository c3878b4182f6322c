// Waiting for the cluster to carry out what it has recorded.
#pragma once

#include "cli/cli.h"

namespace keel::cli {

struct WaitOptions {
  bool no_wait = false;
  double timeout_s = 30;  // 0 for no limit.

  void add_to(CLI::App& command);
};

// Nothing when the wait is over; otherwise what it is waiting for. An Error ends the wait.
using Pending = Result<std::optional<std::string>>;
inline constexpr std::nullopt_t kDone = std::nullopt;

// Polls, showing progress. A want of quorum is waited out. Ctrl-C or the timeout gives Errc::unknown, with
// a message that the operation goes on.
Result<> wait_for(const WaitOptions& options, const std::function<Pending()>& check);

// The same, judging the VM that `recorded` (the answer to a change) is about. Gives its last view, or under
// --no-wait `recorded` itself.
Result<Json> wait_for_vm(ApiClient& api, const Json& recorded, const WaitOptions& options,
                         const std::function<Pending(const Json& vm)>& check);

// Such as "teller is paused: no majority".
std::string describe_state(const Json& vm);

}  // namespace keel::cli

// The order in which a pool of threads takes the steps of TLS handshakes. When more callers come than it can
// greet, first come, first served would reach each just as it gives up, and so serve none.
#pragma once

#include <functional>

#include "net/executor.h"

namespace keel {

// For a handshake that has cost work already, or that the cluster needs. These go first, in turn.
void run_handshake_step(const Executor& threads, std::function<void()> step);

// For a caller's first step. The newest goes first, since it will wait longest. But the oldest goes as soon
// as it is `void`, which must make its step cheap, so that callers who have left do not pile up.
void run_first_handshake_step(const Executor& threads, std::function<bool()> is_void,
                              std::function<void()> step);

}  // namespace keel

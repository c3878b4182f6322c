// A rollout labels each VM before it restarts it, and removes the labels when it has finished or gone back.
// So any later `keel apply`, on any machine, finds what an interrupted one has changed.
#pragma once

#include "api/client.h"
#include "protocol/status.h"

namespace keel::cli {

// A VM as it was before the rollout.
struct Mark {
  std::optional<uint64_t>
      release;  // To go back to. Nothing if its program was down: the new one is no worse.
  LatestReplies replies;

  // These take a VM as the API shows it.
  static Mark describing(const Json& vm);
  static std::optional<Mark> on(const Json& vm);
};

// Sets the label, or with nothing removes it.
Result<> set_mark(ApiClient& api, const std::string& vm, const std::optional<Mark>& mark);

}  // namespace keel::cli

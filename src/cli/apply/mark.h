// A rollout labels each VM before it restarts it, and removes the labels when it has finished or gone back.
// So any later `keel apply`, on any machine, finds what an interrupted one has changed. The label also names
// the command that may change the VM: a later one puts its own name there, and the earlier one then stops.
#pragma once

#include "client/client.h"
#include "protocol/wire/status.h"

namespace keel::cli {

// A VM as it was before the rollout.
struct Mark {
  uint64_t release = 0;  // 0 if the cluster does not keep it.
  bool down = false;     // It does not go back: the new program is no worse.
  LatestReplies replies;
  std::string owner;

  // These take a VM as the API shows it.
  static Mark describing(const Json& vm);
  static std::optional<Mark> on(const Json& vm);
  // Whether it surely has the marked release still, or again.
  bool is_release_of(const Json& vm) const;
};

// Sets the label, or with nothing removes it.
Result<> set_mark(ApiClient& api, const std::string& vm, const std::optional<Mark>& mark);

inline constexpr std::string_view kOvertaken = "another `keel apply` has taken over the rollout";

// Fails with kOvertaken unless the VM has a mark of this owner's.
Result<> check_owner(const Json& vm, const std::string& owner);

}  // namespace keel::cli

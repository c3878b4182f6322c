// A rollout gives each VM a mark before it restarts it, and removes the marks when it has finished or gone
// back. A mark never changes in between. The API shows it as the label in which `keel` of 0.4.0 kept it, so
// one that such a command has left behind is read in the same way.
#pragma once

#include "client/client.h"
#include "protocol/wire/status.h"

namespace keel::cli {

// A VM as it was before the rollout: its base.
struct Mark {
  uint64_t release = 0;  // 0 if the cluster does not keep it.
  bool down = false;     // It does not go back: the new program is no worse.
  LatestReplies replies;

  // These take a VM as the API shows it.
  static Mark describing(const Json& vm);
  static std::optional<Mark> on(const Json& vm);
  // Whether it surely has the marked release still, or again.
  bool is_release_of(const Json& vm) const;
  // A VM keeps only one earlier release, so a further restart would take the marked one from it.
  bool would_be_lost_by_restart_of(const Json& vm) const { return release != 0 && !is_release_of(vm); }
  std::string text() const;
};

}  // namespace keel::cli

// Returns a rollout's VMs to their bases, and ends it.
#pragma once

#include "cli/apply/record.h"

namespace keel::cli {

struct WayBack {
  RestartOptions manner;
  std::map<std::string, Duration> graces;  // By VM, where the file gives one.
  // This command has restarted them. New sizes alone make no new release, so nothing else may show that.
  Names restarted;
  bool kills_jobs =
      false;  // A rollout's --kill is about the jobs that it replaces, not those that it starts.
};

// The claim is aborting. Gives the VMs that it has restarted. With Errc::io some have not gone back: if an
// operator can mend that, the rollout stays unfinished.
Result<Names> go_back(Claim& claim, const WayBack& way);

}  // namespace keel::cli

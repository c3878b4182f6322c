// Calls the API for many VMs at once.
#pragma once

#include <set>

#include "cli/cli.h"

namespace keel::cli {

class Crew {
 public:
  explicit Crew(const Cli& cli, ApiClient& api) : cli_(cli), api_(api) {}

  ApiClient& api() { return api_; }  // The calling thread's.
  // From now on, hosts make its changes only while a record has this driver. Empty ends that.
  void act_for_rollout(const std::string& driver);
  // From now on, it says so if a job takes long while a restart of one of these VMs waits.
  void look_after(std::set<std::string> vms) { untold_ = std::move(vms); }
  // Runs `job` for each number below `count`, on several threads, and shows progress. A job that did nothing
  // for want of a quorum is tried again for a while. Ctrl-C or a failure lets no more jobs begin, and gives
  // an error once the others have ended.
  Result<> run(std::string_view doing, size_t count, const std::function<Result<>(ApiClient&, size_t)>& job);

 private:
  void tell_of_waits();

  const Cli& cli_;
  ApiClient& api_;
  std::string driver_;
  std::set<std::string> untold_;
  std::vector<ApiClient> clients_;  // One for each thread. Each chooses its own host.
};

}  // namespace keel::cli

// What it takes to make the cluster's VMs as declared.
#pragma once

#include "cli/apply/crew.h"
#include "cli/apply/declaration.h"

namespace keel::cli {

// For one VM. It may need several things, or none.
struct Step {
  std::string name;
  const Declaration* declared = nullptr;  // Null for one that is to be deleted.
  Json now;                               // Null for one that is to be created.
  Json labels = Json::object();           // To set, or with null to remove.
  bool sets_concurrency = false;
  bool grows = false;
  std::vector<std::string> replaces;  // Why its program must start afresh.
  bool has_run = false;               // The declared job finished in a rollout that went back.
  std::string obstacle;               // Why it cannot be made as declared.

  bool creates() const { return now.is_null(); }
  bool deletes() const { return declared == nullptr; }
  std::string id() const { return now.at("id"); }
  std::vector<std::string> changes() const;
  // How to bring the declared root to the VM. Nothing if there is none, or nothing to bring.
  std::optional<files::RootOptions> root_options() const;
};

struct Plan {
  std::vector<Step> steps;
  size_t undeclared = 0;  // And left alone.

  std::vector<const Step*> those(const std::function<bool(const Step&)>& wanted) const;
  std::string text() const;
  Json json() const;
};

// With `prune`, a selector, it deletes the VMs that match and are not declared.
Result<Plan> make_plan(Crew& crew, const std::vector<Declaration>& declarations, const std::string& prune);
// Looks at the step's VM, and works out what it needs now.
Result<> compare(ApiClient& api, Step& step);
// Gives the step's VM the declared sizes, if it needs them.
Result<> grow(ApiClient& api, const Step& step);

}  // namespace keel::cli

// What it takes to make the cluster's VMs as declared.
#pragma once

#include <set>

#include "cli/apply/crew.h"
#include "cli/apply/declaration.h"
#include "cli/apply/mark.h"
#include "cli/apply/tightening.h"

namespace keel::cli {

// For one VM. It may need several things, or none.
struct Step {
  std::string name;
  const Declaration* declared = nullptr;  // Null for one that is to be deleted.
  Json now;                               // Null for one that is to be created.
  Json labels = Json::object();           // To set, or with null to remove.
  bool sets_concurrency = false;
  bool sets_site = false;
  NetworkSpec network;                // What differs. Rules change with the program, if that is replaced.
  bool may_lose_connections = false;  // While its program runs.
  bool declares = false;              // Its declarations change, with no restart.
  Declarations declares_first;        // For the release that a restart is to end.
  bool grows = false;
  std::vector<std::string> replaces;  // Why its program must start afresh.
  bool has_run = false;               // It gets the job without running it again.
  std::string obstacle;               // Why it cannot be made as declared.
  std::vector<std::string> exposes;   // Hostnames that it lacks, or has with other settings.
  std::vector<std::string> unexposes;
  std::map<std::string, Json> exposed;  // The settings of the hostnames that it has.
  Tightenings tightens;                 // For a rollout.

  bool creates() const { return now.is_null(); }
  bool deletes() const { return declared == nullptr; }
  std::optional<Mark> mark() const { return creates() || deletes() ? std::nullopt : Mark::on(now); }
  bool is_rolled_out() const { return !replaces.empty() || mark(); }
  NetworkSpec rules_with_restart() const;
  std::string id() const { return now.at("id"); }
  std::vector<std::string> changes() const;
  // How to bring the declared root to the VM. Nothing if there is none, or nothing to bring.
  std::optional<files::RootOptions> root_options() const;
};

struct Plan {
  const std::vector<Declaration>* declarations = nullptr;
  std::vector<Step> steps;
  size_t undeclared = 0;  // And left alone.

  std::vector<const Step*> those(const std::function<bool(const Step&)>& wanted) const;
  std::string text() const;
  Json json() const;
};

// With `prune`, a selector, it deletes those of `within` that match and are not declared.
Result<Plan> make_plan(Crew& crew, const std::vector<Declaration>& declarations, const std::string& prune,
                       const std::set<std::string>& within);
// Looks at the step's VM, and works out what it needs now.
Result<> compare(ApiClient& api, Step& step);
// Each gives the step's VM what is declared, if it needs that.
Result<> grow(ApiClient& api, const Step& step);
Result<> set_network(ApiClient& api, const Step& step);  // Less what its restart brings.
Result<> declare(ApiClient& api, const Step& step);
// Equal for two files that give the same VMs the same releases and sizes. It is stored, so it leaves out the
// values of secrets, and also hard links, as 0.5.0's did.
std::string digest_of_releases(const std::vector<Declaration>& declarations);

}  // namespace keel::cli

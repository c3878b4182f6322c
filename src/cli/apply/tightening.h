// A hostname's settings describe a release, and either of two may serve until a rollout has ended. So before
// a VM's restart, its hostnames get settings that are safe for both. The file's own come only after the
// commit, and going back restores the old ones.
#pragma once

#include <map>

#include "client/client.h"

namespace keel::cli {

// Hostnames that change alike share one, so that a fleet's fit in the rollout's record.
struct Tightening {
  Json before;
  Json during;                             // Null if they are not exposed at all.
  std::map<std::string, std::string> vms;  // By hostname.

  bool operator==(const Tightening&) const = default;
};
using Tightenings = std::vector<Tightening>;  // The oldest first.

// Settings that suit both. Each is as the API shows them.
Result<Json> strictest_settings(const Json& one, const Json& other);
void add_to(Tightenings& all, const Tightenings& more);
Result<> tighten(ApiClient& api, const Tightenings& tightenings);
// For a VM that has its old release for good. Settings that an operator has changed since stay.
Result<> undo_tightening(ApiClient& api, const std::string& vm, const Tightenings& all, const Json& exposed);

}  // namespace keel::cli

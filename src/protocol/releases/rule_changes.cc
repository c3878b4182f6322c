#include "protocol/releases/rule_changes.h"

#include "protocol/releases/rule_change_fields.h"
#include "protocol/state/extension_kinds.h"

namespace keel {
namespace {

struct RuleChanges {
  std::vector<RuleChange> all;
};

}  // namespace

KEEL_FIELDS(RuleChanges, (1, all));

std::optional<RuleChange> RuleChange::between(const network::Rules& from, const network::Rules& to) {
  if (from.listen == to.listen && from.connect == to.connect) return std::nullopt;
  return RuleChange{{.listen = from.listen, .connect = from.connect},
                    {.listen = to.listen, .connect = to.connect}};
}

network::Rules RuleChange::applied_to(network::Rules rules) const {
  if (rules.listen == from.listen) rules.listen = to.listen;
  if (rules.connect == from.connect) rules.connect = to.connect;
  return rules;
}

namespace rule_changes {

std::vector<RuleChange> in(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kRuleChanges, ""});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<RuleChanges>(Bytes(std::string(found->second))).value_or(RuleChanges{}).all;
}

bool any_in(const DeviceState& state) { return state.extensions.contains({extension::kRuleChanges, ""}); }

device::Extension as_event(std::vector<RuleChange> changes) {
  return {extension::kRuleChanges, "", protobuf::encode(RuleChanges{std::move(changes)})};
}

network::Rules apply(const std::vector<RuleChange>& changes, network::Rules rules) {
  for (const RuleChange& change : changes) rules = change.applied_to(std::move(rules));
  return rules;
}

}  // namespace rule_changes
}  // namespace keel

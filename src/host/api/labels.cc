#include "host/api/labels.h"

#include "protocol/limits.h"
#include "protocol/wire/reasons.h"

namespace keel::host {

Result<Labels> read_labels(const Exchange& exchange, Labels old) {
  const Json changes = parse_json(exchange.parameter("labels").value_or("{}")).value_or(Json());
  if (!changes.is_object())
    return fail(Errc::invalid,
                "labels must be a JSON object whose values are strings, or null to remove one");
  for (const auto& [key, value] : changes.items()) {
    old.erase(key);
    if (value.is_null()) continue;
    old[key] = value.is_string() ? value.get<std::string>() : "";
  }
  return check_labels(old).map([&] { return std::move(old); });
}

Result<> check_labels_are_as_seen(const Exchange& exchange, const VmRecord& record) {
  if (!exchange.parameter("labels")) return {};
  Labels now = record.goal.labels;
  now.erase(kRolloutLabel);
  return read_labels(exchange).and_then([&](const Labels& seen) -> Result<> {
    if (seen == now) return {};
    return fail(Errc::conflict, reason::kOtherLabels, "the labels of {} have changed meanwhile", record.name);
  });
}

}  // namespace keel::host

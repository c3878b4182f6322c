#include "cli/apply/mark.h"

#include <boost/algorithm/string/split.hpp>

#include "api/number.h"
#include "cli/apply/vm_json.h"

namespace keel::cli {

Mark Mark::describing(const Json& vm) {
  const bool down = has_exited_badly(vm) || (vm.at("state") == "running" && !is_up(vm));
  return {down ? std::nullopt : std::optional(release_of(vm)), latest_replies(vm)};
}

// The value is RELEASE-REPLIES-ERRORS-KEELS, or has `down` for the release.
std::optional<Mark> Mark::on(const Json& vm) {
  std::vector<std::string> parts;
  boost::split(parts, vm.at("labels").value(kRolloutLabel, ""), [](char c) { return c == '-'; });
  if (parts.size() != 4) return std::nullopt;
  const auto count = [&](size_t index) {
    return static_cast<uint32_t>(parse_number(parts[index], "").value_or(0));
  };
  const Result<uint64_t> release = parse_number(parts[0], "");
  return Mark{release ? std::optional(*release) : std::nullopt, {count(1), count(2), count(3)}};
}

Result<> set_mark(ApiClient& api, const std::string& vm, const std::optional<Mark>& mark) {
  Json value;
  if (mark) {
    value = fmt::format("{}-{}-{}-{}", mark->release ? std::to_string(*mark->release) : "down",
                        mark->replies.count, mark->replies.errors, mark->replies.by_keel);
  }
  return change_labels(api, vm, {{kRolloutLabel, value}});
}

}  // namespace keel::cli

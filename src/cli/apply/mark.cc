#include "cli/apply/mark.h"

#include <boost/algorithm/string/split.hpp>

#include "cli/apply/vm_json.h"
#include "client/number.h"
#include "protocol/records/record.h"

namespace keel::cli {

namespace {

constexpr std::string_view kDown = "down";

}  // namespace

Mark Mark::describing(const Json& vm) {
  const bool down =
      vm.at("exit").is_null() ? vm.at("state") == "running" && !is_up(vm) : !is_finished_job(vm);
  return {release_of(vm), down, latest_replies(vm)};
}

// The value is RELEASE-REPLIES-ERRORS-KEELS, and may have `down` before the release. 0.4.0 added .OWNER.
std::optional<Mark> Mark::on(const Json& vm) {
  std::vector<std::string> parts;
  boost::split(parts, vm.at("labels").value(kRolloutLabel, ""), [](char c) { return c == '-' || c == '.'; });
  if (parts.size() < 4) return std::nullopt;
  const bool down = parts[0].starts_with(kDown);
  if (down) parts[0].erase(0, kDown.size());
  const auto number = [&](size_t index) { return parse_number(parts[index], "").value_or(0); };
  const auto count = [&](size_t index) { return static_cast<uint32_t>(number(index)); };
  return Mark{number(0), down, {count(1), count(2), count(3)}};
}

bool Mark::is_release_of(const Json& vm) const { return release != 0 && release == release_of(vm); }

std::string Mark::text() const {
  return fmt::format("{}{}-{}-{}-{}", down ? kDown : "", release, replies.count, replies.errors,
                     replies.by_keel);
}

}  // namespace keel::cli

#include "host/label_keeper.h"

#include <sstream>

namespace keel::host {
namespace {

std::pair<uint64_t, Revision> age_of(const VmRecord& record) {
  return {record.generation.value, record.revision};
}

}  // namespace

// A line has a VM's id, a generation, a revision, and then keys and values, none of which has a space.
LabelKeeper::LabelKeeper(const std::string& saved) {
  std::istringstream lines(saved);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    VmId vm;
    Kept kept;
    if (!(words >> vm.value >> kept.as_of.first >> kept.as_of.second)) continue;
    for (std::string key, value; words >> key >> value;) kept.labels[key] = value;
    kept_[vm] = std::move(kept);
  }
}

std::string LabelKeeper::text() const {
  std::string text;
  for (const auto& [vm, kept] : kept_) {
    text += fmt::format("{} {} {}", vm.value, kept.as_of.first, kept.as_of.second);
    for (const auto& [key, value] : kept.labels) text += fmt::format(" {} {}", key, value);
    text += '\n';
  }
  return text;
}

bool LabelKeeper::note(const VmRecord& record) {
  const auto kept = kept_.find(record.id);
  if (kept != kept_.end() &&
      (age_of(record) <= kept->second.as_of || record.goal.labels == kept->second.labels))
    return false;
  kept_[record.id] = {age_of(record), record.goal.labels};
  return true;
}

std::optional<KeptLabels> LabelKeeper::newer_than(const VmRecord* record, VmId vm) const {
  if (!kept_.contains(vm)) return std::nullopt;
  const auto& [as_of, labels] = kept_.at(vm);
  if (record != nullptr && record->id == vm && age_of(*record) >= as_of) return std::nullopt;
  KeptLabels newer{{as_of.first}, as_of.second};
  for (const auto& [key, value] : labels) newer.labels.push_back({key, value});
  return newer;
}

}  // namespace keel::host

#include "host/label_keeper.h"

#include <sstream>

#include "host/small_files.h"
#include "net/io_thread.h"

namespace keel::host {
namespace {

constexpr const char* kLabelsFile = "backup-labels";  // Up to 0.7.0 only hosts with backups had it.
constexpr size_t kLargestLabelsFile = 64 * MiB;
constexpr Duration kLabelsTick = 250ms;

std::pair<uint64_t, Revision> age_of(const VmRecord& record) {
  return {record.generation.value, record.revision};
}

}  // namespace

// A line has a VM's id, a generation, a revision, and then keys and values, none of which has a space.
LabelKeeper::LabelKeeper(const Services& services) : services_(services), ticker_(services.core) {
  std::istringstream lines(read_file(services.config.log_dir / kLabelsFile, kLargestLabelsFile).value_or(""));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    VmId vm;
    Kept kept;
    if (!(words >> vm.value >> kept.as_of.first >> kept.as_of.second)) continue;
    for (std::string key, value; words >> key >> value;) kept.labels[key] = value;
    kept_[vm] = std::move(kept);
  }
  ticker_.after({}, [this] { tick(); });
}

void LabelKeeper::tick() {
  ticker_.after(kLabelsTick, [this] { tick(); });
  bool changed = false;
  decltype(names_) present;
  for (const ImageProgress& replica : services_.node.image_progress()) {
    present.insert(names_.extract(names_.try_emplace(replica.vm, replica.name).first));
    const VmRecord* record = services_.node.known_record(replica.name);
    if (record != nullptr && record->id == replica.vm) changed |= note(*record);
  }
  for (const auto& [gone, name] : std::exchange(names_, std::move(present))) {
    // Without a record that says so, its replica may only be out of service.
    const VmRecord* record = services_.node.known_record(name);
    if (record != nullptr &&
        (record->shows_deleted(gone) || record->member_on(services_.config.name) == nullptr))
      changed |= kept_.erase(gone) > 0;
  }
  if (changed)
    run_soon(services_.files, std::bind_front(save_durably, services_.config.log_dir / kLabelsFile, text()));
}

void LabelKeeper::add_to(HostReport& report) const {
  for (ReplicaStatus& replica : report.replicas)
    replica.labels = newer_than(services_.node.known_record(replica.name), replica.vm);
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

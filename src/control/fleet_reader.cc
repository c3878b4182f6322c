#include "control/fleet_reader.h"

#include <algorithm>

namespace keel {
namespace {

constexpr Duration kSurveyWait = 300ms;
constexpr size_t kDecodedInATick = 512;
constexpr size_t kMaxWaiting = 1024;

}  // namespace

void FleetReader::read(Callback<FleetView> done) {
  if (waiting_.size() >= kMaxWaiting) return done(fail(Errc::busy, "too many commands are waiting"));
  waiting_.push_back(std::move(done));
  start();
}

void FleetReader::start() {
  if (draft_ || waiting_.empty()) return;
  draft_ = Draft{.callers = std::exchange(waiting_, {})};
  leases_.list(std::string(kHostKeyPrefix), lifetime_.guard([this](const Result<std::vector<Entry>>& hosts) {
    hosts ? survey(*hosts) : finish(pass_on(hosts));
  }));
}

void FleetReader::survey(const std::vector<Entry>& host_entries) {
  std::vector<HostId> names;
  for (const Entry& entry : host_entries) {
    if (auto record = decode_host(entry)) {
      names.push_back(record->name);
      draft_->fleet.hosts[names.back()].record = std::move(*record);
    } else {
      draft_->fleet.unreadable.push_back(record.error().message);
    }
  }
  const auto listed = lifetime_.guard([this](Result<std::vector<Entry>> vms) {
    if (!vms) return finish(pass_on(vms));
    draft_->vm_entries = std::move(*vms);
    std::ranges::sort(draft_->vm_entries, {}, &Entry::key);
    decode_some();
  });
  node_.survey(names, {}, kSurveyWait, lifetime_.guard([this, listed](std::map<HostId, HostReport> reports) {
    for (auto& [name, host] : draft_->fleet.hosts) {
      if (auto report = reports.extract(name)) host.report = std::move(report.mapped());
    }
    leases_.list(std::string(kVmKeyPrefix), listed);
  }));
}

void FleetReader::decode_some() {
  Fleet& fleet = draft_->fleet;
  for (size_t budget = kDecodedInATick; draft_->decoded < draft_->vm_entries.size(); ++draft_->decoded) {
    const Entry& entry = draft_->vm_entries[draft_->decoded];
    const std::string name = entry.key.substr(kVmKeyPrefix.size());
    const auto known = std::ranges::lower_bound(known_, name, {}, &VmRecord::name);
    if (known != known_.end() && (*known)->name == name && (*known)->revision == entry.revision) {
      fleet.vms.push_back(*known);
    } else if (budget-- == 0) {
      return alarms_.after({}, lifetime_.guard([this] { decode_some(); }));
    } else if (auto record = decode_record(entry)) {
      fleet.vms.push_back(std::make_shared<const VmRecord>(std::move(*record)));
    } else {
      fleet.unreadable.push_back(record.error().message);
    }
  }
  known_ = fleet.vms;
  finish(std::make_shared<const Fleet>(std::move(fleet)));
}

void FleetReader::finish(const Result<FleetView>& result) {
  const auto callers = std::move(draft_->callers);
  draft_.reset();
  for (const auto& done : callers) done(result);
  start();
}

}  // namespace keel

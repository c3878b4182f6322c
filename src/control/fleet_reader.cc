#include "control/fleet_reader.h"

#include <algorithm>

namespace keel {
namespace {

constexpr size_t kDecodedInATick = 512;
constexpr size_t kMaxWaiting = 1024;

}  // namespace

std::set<HostId> every_host(const Fleet& fleet) {
  std::set<HostId> names;
  for (const auto& [name, host] : fleet.hosts) names.insert(name);
  return names;
}

Scope with_peers(std::vector<HostId> hosts) {
  return [hosts = std::move(hosts)](const Fleet& fleet) {
    std::set<HostId> names(hosts.begin(), hosts.end());
    for (const auto& vm : fleet.vms) {
      if (vm->goal.deleted || std::ranges::none_of(hosts, std::bind_front(&VmRecord::involves, vm.get())))
        continue;
      for (const HostId& peer : vm->hosts()) names.insert(peer);
    }
    return names;
  };
}

void FleetReader::read(Scope scope, Callback<FleetView> done) {
  if (waiting_.size() >= kMaxWaiting) return done(fail(Errc::busy, "too many commands are waiting"));
  waiting_.push_back({std::move(scope), std::move(done)});
  list_hosts();
}

void FleetReader::list_hosts() {
  if (listing_ || waiting_.empty()) return;
  listing_ = Listing{.callers = std::exchange(waiting_, {})};
  leases_.list(std::string(kHostKeyPrefix),
               lifetime_.guard([this](const Result<std::vector<Entry>>& entries) {
                 if (!entries) return finish(pass_on(entries));
                 for (const Entry& entry : *entries) {
                   if (const auto record = decode_host(entry)) {
                     listing_->fleet.hosts[record->name].record = *record;
                   } else {
                     listing_->fleet.unreadable.push_back(record.error().message);
                   }
                 }
                 list_vms();
               }));
}

void FleetReader::list_vms() {
  leases_.list(std::string(kVmKeyPrefix), lifetime_.guard([this](Result<std::vector<Entry>> entries) {
    if (!entries) return finish(pass_on(entries));
    if (std::exchange(known_in_, node_.era()) != node_.era()) known_.clear();
    listing_->vm_entries = std::move(*entries);
    std::ranges::sort(listing_->vm_entries, {}, &Entry::key);
    decode_some();
  }));
}

void FleetReader::decode_some() {
  Fleet& fleet = listing_->fleet;
  for (size_t budget = kDecodedInATick; listing_->decoded < listing_->vm_entries.size();
       ++listing_->decoded) {
    const Entry& entry = listing_->vm_entries[listing_->decoded];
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
  finish({});
}

void FleetReader::finish(const Result<>& listed) {
  const Listing listing = *std::exchange(listing_, {});
  for (const Caller& caller : listing.callers) {
    listed ? survey(listing.fleet, caller) : caller.done(pass_on(listed));
  }
  list_hosts();
}

void FleetReader::survey(const Fleet& records, const Caller& caller) {
  std::set<HostId> asked = caller.scope(records);
  std::erase_if(asked, [&](const HostId& name) { return records.host(name) == nullptr; });
  const auto fleet = std::make_shared<Fleet>(records);
  node_.survey({asked.begin(), asked.end()}, {}, kFleetSurveyWait,
               lifetime_.guard([fleet, done = caller.done](std::map<HostId, HostReport>&& reports) {
                 for (auto& [name, report] : reports) fleet->hosts.at(name).report = std::move(report);
                 done(fleet);
               }));
}

}  // namespace keel

#include "host/api/overview.h"

#include "control/lost_hosts.h"
#include "host/api/forward.h"
#include "host/gate/census.h"
#include "protocol/records/life_record.h"

namespace keel::host {
namespace {

// The list of hosts and then the survey run beside the list of VMs, so the worst case is 700 ms. Replicas
// that seem unexplained take one more list, and a silent host takes one more read.
constexpr Duration kHostListWait = 150ms;
constexpr Duration kSurveyWait = 550ms;
constexpr Duration kStoreWait = 700ms;
constexpr Duration kWaitForEarlier = 200ms;  // Then a gathering begins beside those that are under way.

std::vector<VmRecord> decode_all(const std::vector<Entry>& entries) {
  std::vector<VmRecord> records;
  for (const Entry& entry : entries) {
    if (Result<VmRecord> record = decode_record(entry)) records.push_back(std::move(*record));
  }
  return records;
}

std::vector<ReplicaSet> find_unexplained(const Overview& overview, const std::vector<VmRecord>& records) {
  std::map<std::string_view, const VmRecord*> by_name;
  for (const VmRecord& record : records) by_name[record.name] = &record;
  UnexplainedVms found;
  for (const auto& [host, report] : overview.reports)
    found.look_at(host, report, [&](const std::string& name) {
      return by_name.contains(name) ? by_name.at(name) : nullptr;
    });
  return found.list();
}

// Collects answers on the core thread, and goes to the worker when the last has come.
class Gathering : public std::enable_shared_from_this<Gathering> {
 public:
  // `ended` runs on the core thread.
  Gathering(
      const Services& services, std::vector<Gatherings::Caller> callers, std::function<void()> ended = [] {})
      : services_(services),
        callers_(std::move(callers)),
        ended_(std::move(ended)),
        overview_{.answered_by = services.config.name} {}

  void list_and_survey() {
    whole_cluster_ = true;
    services_.node.leases().list(std::string(kVmKeyPrefix),
                                 from_store<std::vector<Entry>>(kStoreWait, [this](auto entries) {
                                   if (entries) return decode_on_worker(std::move(*entries));
                                   overview_.lease_store_error = entries.error().message;
                                   overview_.needs_rebuild = services_.node.lease_store_is_old();
                                 }));
    list_lost_hosts();
    const auto begin_survey = from_store<void>(kHostListWait, [this](const Result<>& listed) {
      overview_.hosts_listed = listed.has_value();
      survey(services_.addresses.hosts(), "");
    });
    // The answer waits longer for the list than the survey does, or it could name a host that was removed.
    const auto in_time =
        from_store<void>(kStoreWait, [this](const Result<>& listed) { store_answers_ = listed.has_value(); });
    services_.addresses.refresh([begin_survey, in_time](const Result<>& listed) {
      begin_survey(listed);
      in_time(listed);
    });
  }

  void list_lost_hosts() {
    services_.leases.list(std::string(kLifeKeyPrefix),
                          from_store<std::vector<Entry>>(kStoreWait, [this](const auto& lives) {
                            if (lives) overview_.lost = lost_hosts(*lives);
                          }));
  }

  void ask_about_store() {
    overview_.lease_member_sites = services_.config.lease_store_sites;
    services_.leases.members(part<std::vector<EtcdMember>>(
        [this](auto members) { overview_.lease_members = std::move(members); }));
    ask_for_gates(services_, kSurveyWait,
                  part<GateCensus>([this](GateCensus gates) { gates_ = std::move(gates); }));
    services_.leases.get(kSealKey, from_store<Entry>(kStoreWait, [this](const auto& seal) {
                           if (seal) overview_.level = decode_seal(*seal).level;
                         }));
    services_.control.find_controller(from_store<HostId>(kStoreWait, [this](const auto& controller) {
      if (controller) overview_.controller = *controller;
    }));
  }

  void survey_vm(const std::string& name, const Result<VmRecord>& record) {
    if (!record) {
      overview_.lease_store_error = record.error().message;
      return survey(services_.addresses.hosts(), name);
    }
    store_answers_ = true;
    overview_.records.push_back(*record);
    for (const HostId& host : record->hosts()) read_host(host);
    check_own_listing([](bool) {});
    survey(record->hosts(), name);
  }

  // Call it once every question has been asked.
  void arrived() {
    if (--awaited_ > 0) return;
    // The others drop a removed host one by one, so only a later read shows that this is not why one was
    // silent.
    if (overview_.may_be_cut_off && std::exchange(store_answers_, false))
      return check_own_listing([this](bool listed) { overview_.may_be_cut_off = !listed; });
    if (services_.addresses.removed()) {
      for (const auto& caller : callers_) {
        caller.exchange.refuse(fail(Errc::unavailable, "{} was removed from the cluster; ask another host",
                                    services_.config.name));
      }
      return ended_();
    }
    for (EtcdMember& member : overview_.lease_members) {
      if (member.problem.empty()) member.problem = problem_of(gates_[member.address]);
    }
    overview_.hosts.insert(services_.addresses.records().begin(), services_.addresses.records().end());
    services_.on_worker([self = shared_from_this()] { self->finish(); });
  }

 private:
  // A callback for one more answer to wait for.
  template <class T>
  std::function<void(T)> part(std::function<void(T)> take) {
    ++awaited_;
    return [self = shared_from_this(), take = std::move(take)](T answer) {
      take(std::move(answer));
      self->arrived();
    };
  }

  template <class T>
  Callback<T> from_store(Duration limit, Callback<T> take) {
    return with_deadline<T>(services_.core, limit, kStoreIsLate, part(std::move(take)));
  }

  void survey(const std::vector<HostId>& hosts, const std::string& only_vm) {
    const auto take = [this, hosts, only_vm](std::map<HostId, HostReport> reports) {
      overview_.may_be_cut_off =
          !std::ranges::all_of(hosts, [&](const HostId& host) { return reports.contains(host); });
      overview_.reports = std::move(reports);
      if (!only_vm.empty() && overview_.lease_store_error) recall_record(only_vm);
      // Silent hosts may be running the VM, unless they were declared lost.
      if (!only_vm.empty() && store_answers_ && hosts.size() > overview_.reports.size() + kReplicas / 2)
        list_lost_hosts();
    };
    services_.node.survey_with_detours(hosts, only_vm, kSurveyWait, part<std::map<HostId, HostReport>>(take));
  }

  // What this host remembers will do, unless it may be of an earlier VM of the name.
  void recall_record(const std::string& name) {
    const VmRecord* known = services_.node.known_record(name);
    if (known == nullptr || known->goal.deleted) return;
    for (const auto& [host, report] : overview_.reports) {
      if (std::ranges::any_of(report.vms, [&](const VmStatus& vm) { return vm.id != known->id; })) return;
    }
    overview_.records = {*known};
    overview_.records_remembered = true;
    overview_.lease_store_error.reset();
  }

  void check_own_listing(const std::function<void(bool)>& take) {
    const auto read = [this, take](const Result<Entry>& entry) {
      take(entry && entry->revision != 0);
      // The address book tells a removal from a lease store that has gone back.
      if (entry && entry->revision == 0)
        services_.addresses.refresh(from_store<void>(kStoreWait, [](const auto&) {}));
    };
    services_.leases.get(host_key(services_.config.name), from_store<Entry>(kStoreWait, read));
  }

  // The address book may not have heard yet that the host is on another rack.
  void read_host(const HostId& host) {
    services_.leases.get(host_key(host), from_store<Entry>(kSurveyWait, [this](const Result<Entry>& entry) {
                           if (const Result<HostRecord> record = entry.and_then(decode_host))
                             overview_.hosts[record->name] = *record;
                         }));
  }

  // On the worker. The list ran beside the survey, so it lacks a VM that was created in between.
  void finish() {
    const bool readable = !overview_.lease_store_error || overview_.needs_rebuild;
    if (!whole_cluster_ || !readable || find_unexplained(overview_, overview_.records).empty())
      return conclude();
    services_.on_core([this, self = shared_from_this()] {
      const auto listed = [this, self](Result<std::vector<Entry>> entries) {
        services_.on_worker([this, self, entries = std::move(entries)] {
          if (entries) overview_.unexplained = find_unexplained(overview_, decode_all(*entries));
          if (!entries && !overview_.lease_store_error) overview_.lease_store_error = entries.error().message;
          conclude();
        });
      };
      // The records of a store that has gone back are no use, except to show which VMs it lacks.
      LeaseStore& store = overview_.needs_rebuild ? services_.leases : services_.node.leases();
      store.list(std::string(kVmKeyPrefix),
                 with_deadline<std::vector<Entry>>(services_.core, kStoreWait, kStoreIsLate, listed));
    });
  }

  void conclude() {
    if (overview_.lease_store_error) overview_.records.clear();
    for (const auto& caller : callers_) caller.done(overview_);
    services_.on_core(ended_);
  }

  // While the survey is still out. The core does not touch `records`, and callers are answered after this.
  void decode_on_worker(std::vector<Entry> entries) {
    services_.on_worker([self = shared_from_this(), entries = std::move(entries)] {
      self->overview_.records = decode_all(entries);
    });
  }

  const Services& services_;
  const std::vector<Gatherings::Caller> callers_;
  const std::function<void()> ended_;
  Overview overview_;
  GateCensus gates_;
  bool whole_cluster_ = false;
  bool store_answers_ = false;  // So one more question will not hold up the answer.
  int awaited_ = 1;
};

}  // namespace

void Gatherings::join(const Services& services, Caller caller, bool about_store) {
  waiting_.push_back(std::move(caller));
  about_store_ = about_store_ || about_store;
  if (under_way_ == 0) return begin(services);
  if (waiting_.size() == 1) next_.after(kWaitForEarlier, [this, &services] { begin(services); });
}

void Gatherings::begin(const Services& services) {
  next_.cancel();
  ++under_way_;
  const auto gathering =
      std::make_shared<Gathering>(services, std::exchange(waiting_, {}), [this, &services] {
        if (--under_way_ == 0 && !waiting_.empty()) begin(services);
      });
  gathering->list_and_survey();
  if (std::exchange(about_store_, false)) gathering->ask_about_store();
  gathering->arrived();
}

void gather_cluster(const Services& services, const Exchange& exchange,
                    std::function<void(const Overview&)> done) {
  services.gatherings.join(services, {exchange, std::move(done)}, false);
}

void gather_status(const Services& services, const Exchange& exchange,
                   std::function<void(const Overview&)> done) {
  services.gatherings.join(services, {exchange, std::move(done)}, true);
}

void gather_vm(const Services& services, const Exchange& exchange,
               std::function<void(const Overview&)> done) {
  const Gatherings::Caller caller{exchange, std::move(done)};
  read_record(services, exchange.names().vm, [&services, caller](const Result<VmRecord>& record) {
    if (!record && record.error().code == Errc::not_found) return caller.exchange.refuse(record.error());
    const auto gathering = std::make_shared<Gathering>(services, std::vector{caller});
    gathering->survey_vm(caller.exchange.names().vm, record);
    gathering->arrived();
  });
}

}  // namespace keel::host

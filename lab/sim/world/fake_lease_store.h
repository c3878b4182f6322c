// A linearizable store, and a client of it that retries as the real one does.
#pragma once

#include <map>
#include <set>

#include "sim/world/backlog.h"
#include "sim/world/fake_network.h"
#include "sim/world/process.h"

namespace keel::sim {

class FakeLeaseStore {
 public:
  // The longest that etcd was seen to take to replace a leader.
  static constexpr Duration kElection = 250ms;
  static constexpr Duration kUsualLatency = 5ms;

  FakeLeaseStore(Simulation& sim, std::function<void(const Entry&)> on_write)
      : sim_(sim), on_write_(std::move(on_write)) {}

  Entry get(const std::string& key) const;
  std::vector<Entry> list(const std::string& prefix) const;
  Swapped swap(const std::string& key, Revision expected, const std::optional<std::string>& value);

  struct Snapshot {
    std::map<std::string, Entry> entries;
    Revision revision = 1;
  };
  Snapshot snapshot() const { return {entries_, revision_}; }
  // Goes back, revisions and all. Writes that were on their way end with the servers that held them.
  void restore(const Snapshot& snapshot, bool as_new_cluster);

  // Lands the writes that `rule` has held.
  void release();
  void heal();

  Duration latency = kUsualLatency;  // The longest that a request takes to arrive, and an answer to return.
  bool down = false;
  std::optional<Entry> stale;  // The next read of its key gives this.
  std::set<HostId> cut_off;
  std::function<Duration(const HostId&)> hold_up;  // What a host's link adds to each way.
  double flakiness = 0;  // The share of attempts that get no answer. They may land at once, late or never.
  // Judges each attempt to write. One that is dropped or held gets no answer.
  std::function<Fate(const HostId& from, const Entry& proposed)> rule;

 private:
  friend class LeaseClient;

  Simulation& sim_;
  std::function<void(const Entry&)> on_write_;
  std::map<std::string, Entry> entries_;
  Revision revision_ = 0;
  uint64_t cluster_ = 1;
  uint64_t restores_ = 0;
  std::vector<Action> held_;
  Backlog backlog_;
};

class LeaseClient final : public LeaseStore {
 public:
  LeaseClient(FakeLeaseStore& store, Process& process) : store_(store), process_(process) {}

  void get(std::string key, Callback<Entry> done) override;
  void list(std::string prefix, Callback<std::vector<Entry>> done) override;
  void swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
               std::optional<std::string> value, Callback<Swapped> done) override;
  void swap_and_read(std::vector<Entry> conditions, std::string key, Revision expected,
                     std::optional<std::string> value, const std::vector<std::string>& keys,
                     Callback<Swapped> done) override;

  uint64_t cluster() const override { return cluster_; }

  uint64_t calls() const { return calls_; }

 private:
  template <class T>
  struct Call {
    std::function<T()> perform;
    Callback<T> done;
    std::optional<Entry> write;
    int attempts = 0;
  };

  template <class T>
  void attempt(Call<T> call);
  void leave_in_flight(Action write);

  FakeLeaseStore& store_;
  Process& process_;
  uint64_t cluster_ = 0;
  uint64_t calls_ = 0;
};

}  // namespace keel::sim

// Brings about each kind of fault, and takes it away again.
#pragma once

#include "base/lifetime.h"
#include "sim/operator.h"

namespace keel::sim {

class Nemesis {
 public:
  Nemesis(World& world, Clients& clients, Operator& operating, std::vector<std::string> vms)
      : world_(world), clients_(clients), operator_(operating), vms_(std::move(vms)) {}

  // A fault that would destroy more than the promises allow is skipped.
  void strike(Fault fault, Host& victim, Duration lasting);
  // All of a site's hosts lose power, freeze or are cut off together, until `relent`. The lease store holds
  // an election.
  void strike_site(const std::string& site);
  // Ends every fault at once.
  void relent();

  // Whether the VM was stopped, deleted or given a new program, so that its outages say nothing of failover.
  bool meddled_with(const std::string& vm) const { return meddled_.contains(vm); }

 private:
  // Each returns what undoes the fault, or nothing if it was skipped.
  Action begin(Fault fault, Host& victim);
  Action upset_host(Fault fault, Host& victim);
  Action upset_network(Fault fault, Host& victim);
  Action upset_disk(Fault fault, Host& victim);
  Action cause_loss(Fault fault, Host& victim);
  Action upset_service(Fault fault, Host& victim);
  Action operate(Fault fault, Host& victim);

  Action block(std::function<bool(const Packet&)> affected);
  Action stop(Host& victim, bool power_too);
  Action rot(Host& victim, Fault fault);
  Action roll_back(Host& victim);
  Action drain(Host& victim);
  Action clone(Host& victim);
  Action declare_lost(Host& victim);
  Action restore_lease_store();
  bool may_destroy(const Host* victim);  // Null for the lease store.
  storage::FakeFileSystem::Copy old_copy(Host& host);
  bool begin_loss(const Host& victim);
  Host& holder_of_any();

  World& world_;
  Clients& clients_;
  Operator& operator_;
  std::vector<std::string> vms_;
  std::set<std::string> meddled_;
  std::set<Host*> drained_;
  std::map<size_t, std::vector<storage::FakeFileSystem::Copy>> copies_;
  std::map<HostId, Duration> harmed_at_;
  bool recreated_ = false;
  bool snapshot_taken_ = false;
  Lifetime lifetime_;
};

}  // namespace keel::sim

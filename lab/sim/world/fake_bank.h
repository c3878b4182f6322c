// The reference bank's own ledger, behind a network that delays calls and loses answers.
// It checks that each request arrives once, and always with the same content.
#pragma once

#include <set>

#include "bank/ledger.h"
#include "protocol/devices/stream.h"
#include "sim/check/audit.h"
#include "sim/world/fake_receiver.h"
#include "sim/world/process.h"

namespace keel::sim {

class FakeBank {
 public:
  FakeBank(Simulation& sim, Audit& audit, std::string outlet);

  uint64_t last_applied(VmId vm) const { return ledger_->last_applied(stream_name(vm, outlet_)); }
  const std::vector<bank::AuditEntry>& log() const { return log_; }
  // Fails the run unless this is what the bank decided.
  void check_outcome(VmId vm, const Outcome& outcome);
  // Goes back to its state after this many entries of its log.
  void restore(size_t entries);
  void heal();

  bool down = false;
  std::set<HostId> cut_off;
  std::function<Duration(const HostId&)> hold_up;  // What a host's link adds to each way.
  double flakiness = 0;  // The share of calls that fail. They may arrive at once, late or never.

 private:
  friend class BankOutlet;

  void record(const bank::AuditEntry& entry);
  void start_ledger();

  Simulation& sim_;
  Audit& audit_;
  const std::string outlet_;
  std::unique_ptr<bank::Ledger> ledger_;
  std::vector<bank::AuditEntry> log_;
  std::map<std::string, std::vector<Outcome>> decided_;  // By stream.
};

using Banks = std::array<FakeBank, kOutlets.size()>;

class BankOutlet final : public Outlet {
 public:
  BankOutlet(FakeBank& bank, Process& process) : bank_(bank), process_(process) {}

  void open(const std::string& stream, Token token, Callback<Opened> done) override;
  void send(const std::string& stream, Token token, Batch batch,
            Callback<std::vector<Outcome>> done) override;
  void ping(Callback<> done) override;

 private:
  template <class T>
  void call(std::function<void(Callback<T>)> serve, Callback<T> done);

  FakeBank& bank_;
  Process& process_;
};

class BankOutlets final : public Outlets {
 public:
  BankOutlets(Banks& banks, FakeReceiver& receiver, Process& process, size_t count)
      : names_(kOutlets.begin(), kOutlets.begin() + count),
        plain_(receiver, process, false),
        keyed_(receiver, process, true) {
    for (FakeBank& bank : banks) outlets_.emplace_back(bank, process);
  }

  OutletNames names() const override { return names_; }
  Outlet& named(const std::string& name) override { return outlets_.at(index_of_outlet(name)); }
  CallOutlet* for_calls(const std::string& name) override {
    return name == kPlainOutlet ? &plain_ : name == kKeyedOutlet ? &keyed_ : nullptr;
  }
  std::string callee_of(const std::string& name) const override {
    return name == kVmOutlet ? kCallee : name.starts_with(kRing) ? name : "";
  }

 private:
  OutletNames names_;
  std::vector<BankOutlet> outlets_;
  ReceiverOutlet plain_;
  ReceiverOutlet keyed_;
};

}  // namespace keel::sim

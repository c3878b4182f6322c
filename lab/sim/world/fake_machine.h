// Runs a Guest as ports/machine.h demands. It is a process of its own, so it goes on while its daemon is
// frozen, until its lease ends.
#pragma once

#include "sim/world/fake_bank.h"
#include "sim/world/guest.h"
#include "sim/world/process.h"
#include "storage/disk_store.h"

namespace keel::sim {

enum class Broken : uint8_t { fails, hangs };

class FakeMachines final : public Machines {
 public:
  FakeMachines(Simulation& sim, Audit& audit, Banks& banks, Process& process, storage::DiskStore& store,
               const Habits& habits)
      : sim_(sim), audit_(audit), banks_(banks), process_(process), store_(store), habits_(habits) {}

  Standby prepare(VmId, const std::string&, ImageSizes) override { return nullptr; }
  std::unique_ptr<Machine> start(MachineStart start) override;
  void load_again(VmId vm, ImageSizes sizes, const Program& program, std::optional<shelf::Place> executable,
                  Callback<Bytes> done) override;
  void read_clock(VmId vm, Callback<GuestClock> done) override;
  // Kills one of the host's runners from outside, if it has any.
  bool kill_one();

  std::optional<Broken> broken;  // What each new runner does, instead of starting.

 private:
  class Runner;

  Simulation& sim_;
  Audit& audit_;
  Banks& banks_;
  Process& process_;
  storage::DiskStore& store_;
  const Habits& habits_;
  std::vector<Runner*> runners_;
};

}  // namespace keel::sim

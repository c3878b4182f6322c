// What Keel calls backed up must restore to exactly that checkpoint. For a run with one VM.
#pragma once

#include "backup/test_store.h"
#include "sim/simulation.h"

namespace keel::sim {

class BackupAudit {
 public:
  BackupAudit(Simulation& sim, const backup::testing::MemoryStore& store, const backup::SecretKey& key)
      : sim_(sim), store_(store), key_(key) {}

  void applying(Position previous, const Checkpoint& checkpoint);
  // Hosts may go on relying on it, since they do not watch every object.
  void losing(const std::string& object) { lost_[object] = store_.objects.at(object); }

  // A holder says this, while its own replica is at `reached`.
  void reported(const backup::VmFolder& vm, const BackupStatus& status, Position reached);
  // Why a restore would not give `reached` now. Empty if it would.
  std::string lacks(const backup::VmFolder& vm, Position reached);
  // Each instant in the store is exact, and no time means one that came long after it.
  void check_history(const backup::VmFolder& vm);

  static int64_t true_time_ms(Duration now) { return (now + 24h * 20'000) / 1ms; }

 private:
  struct Applied {
    Position previous;
    Checkpoint checkpoint;
    Duration at;
  };

  const Applied& applied(Position position) const {
    return applied_.at({position.generation, position.number});
  }
  Result<> restore(backup::ObjectStore& store, const backup::VmFolder& vm,
                   const backup::StoredObject& instant);

  Simulation& sim_;
  const backup::testing::MemoryStore& store_;
  const backup::SecretKey& key_;
  std::map<std::pair<Generation, CheckpointNumber>, Applied> applied_;
  std::map<std::string, std::string> lost_;
  BackupHead checked_;
};

}  // namespace keel::sim

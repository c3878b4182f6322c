#include "sim/check/audited_store.h"

namespace keel::sim {

ReplicaAudit& AuditedStore::writing(VmId vm) {
  ReplicaAudit& replica = audit_.vm(vm).replica(host_);
  if (audit_.handling && audit_.handling->vm == vm) replica.written_for(audit_.handling->generation);
  return replica;
}

// The audit hears of a completion first, unless the replica has been removed since the call.
template <class Note>
Store::Done AuditedStore::noting(VmId vm, Done done, Note note) {
  return [this, vm, removals = removals_[vm], done = std::move(done), note = std::move(note)] {
    if (removals == removals_[vm]) {
      VmAudit& audit = audit_.vm(vm);
      note(audit.replica(host_));
      audit.check_recoverable();
    }
    if (done) done();
  };
}

void AuditedStore::save_identity(const DiskIdentity& identity, Done done) {
  if (std::exchange(disk_, identity.id) != identity.id) audit_.disk_renamed(host_);
  store_.save_identity(identity, std::move(done));
}

void AuditedStore::save(const ReplicaMeta& meta, Done done) {
  writing(meta.vm);
  store_.save(meta, noting(meta.vm, std::move(done), [meta](ReplicaAudit& replica) { replica.saved(meta); }));
}

void AuditedStore::append(VmId vm, const Checkpoint& checkpoint, Done done) {
  writing(vm);
  audit_.vm(vm).appending(host_, checkpoint, audit_.epochs_in(checkpoint));
  const auto note = [position = checkpoint.position](ReplicaAudit& replica) { replica.appended(position); };
  store_.append(vm, checkpoint, noting(vm, std::move(done), note));
}

void AuditedStore::cut(VmId vm, CheckpointNumber last_kept, Done done) {
  writing(vm).cutting(last_kept);
  store_.cut(vm, last_kept, noting(vm, std::move(done), [](ReplicaAudit& replica) { replica.cut(); }));
}

void AuditedStore::remove(VmId vm, Done done) {
  audit_.vm(vm).removing(host_);
  ++removals_[vm];
  store_.remove(vm, std::move(done));
}

void AuditedStore::apply(VmId vm, const Checkpoint& checkpoint, Done done) {
  audit_.vm(vm).applying(host_, checkpoint.position);
  const auto note = [position = checkpoint.position](ReplicaAudit& replica) { replica.applied(position); };
  store_.apply(vm, checkpoint, noting(vm, std::move(done), note));
}

void AuditedStore::begin_copy(VmId vm, Position start, Done done) {
  audit_.vm(vm).copying_from(start);
  audit_.vm(vm).overwriting(host_);
  writing(vm).cutting(0);
  writing(vm).appending(start);
  const auto note = [start](ReplicaAudit& replica) {
    replica.cut();
    replica.restarted_at(start);
  };
  store_.begin_copy(vm, start, noting(vm, std::move(done), note));
}

void AuditedStore::write_pages(VmId vm, Bytes changes, Done done) {
  writing(vm);
  store_.write_pages(vm, std::move(changes), std::move(done));
}

void AuditedStore::fill_hole(VmId vm, const Checkpoint& checkpoint, Done done) {
  writing(vm);
  store_.fill_hole(vm, checkpoint, std::move(done));
}

}  // namespace keel::sim

#pragma once

#include "protocol/ports/store.h"
#include "sim/check/audit.h"

namespace keel::sim {

// Passes every call on to the real store, and shows the audit each one and its completion.
class AuditedStore final : public Store {
 public:
  AuditedStore(Audit& audit, HostId host, Store& store, DiskId disk)
      : audit_(audit), host_(std::move(host)), store_(store), disk_(disk) {}

  void save_identity(const DiskIdentity& identity, Done done) override;
  void save(const ReplicaMeta& meta, Done done) override;
  void append(VmId vm, const Checkpoint& checkpoint, Done done) override;
  void cut(VmId vm, CheckpointNumber last_kept, Done done) override;
  void remove(VmId vm, Done done) override;
  void hurry(VmId vm, CheckpointNumber through) override { store_.hurry(vm, through); }
  void apply(VmId vm, const Checkpoint& checkpoint, Done done) override;
  void begin_copy(VmId vm, Position start, Done done) override;
  void write_pages(VmId vm, Bytes changes, Done done) override;
  void fill_hole(VmId vm, const Checkpoint& checkpoint, Done done) override;

  void allow_level(Version level) override { store_.allow_level(level); }
  void read_state(VmId vm, Callback<Bytes> done) override { store_.read_state(vm, std::move(done)); }
  void read_pages(VmId vm, Space space, std::vector<uint32_t> pages, Callback<Bytes> done) override {
    store_.read_pages(vm, space, std::move(pages), std::move(done));
  }
  void read_sums(VmId vm, PageRange range, std::vector<uint32_t> doubted,
                 std::function<void(std::vector<uint64_t>)> done) override {
    store_.read_sums(vm, range, std::move(doubted), std::move(done));
  }
  void count_unused(VmId vm, PageRange range, std::function<void(uint32_t)> done) override {
    store_.count_unused(vm, range, std::move(done));
  }
  uint64_t position() const override { return store_.position(); }
  uint64_t free_bytes() const override { return store_.free_bytes(); }

 private:
  ReplicaAudit& writing(VmId vm);
  template <class Note>
  Done noting(VmId vm, Done done, Note note);

  Audit& audit_;
  HostId host_;
  Store& store_;
  DiskId disk_;
  std::map<VmId, uint64_t> removals_;
};

}  // namespace keel::sim

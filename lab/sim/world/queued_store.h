// Gives a store a disk of limited speed. Every write joins one queue, which hosts may share. A write to the
// log is confirmed once all that was ahead of it has drained. A write to the images waits only while the
// queue is long, as it would for the kernel's write-back.
#pragma once

#include "protocol/ports/store.h"
#include "sim/world/process.h"

namespace keel::sim {

struct DiskQueue {
  uint64_t bytes_per_s = 0;
  Duration busy_until{};
  uint64_t checkpoint_bytes = 0;  // Written for checkpoints, to the log or the images.
};

class QueuedStore final : public Store {
 public:
  // While `queue` is null the disk is as fast as `inner`.
  QueuedStore(Simulation& sim, Process& process, Store& inner, const std::shared_ptr<DiskQueue>& queue)
      : sim_(sim), process_(process), inner_(inner), queue_(queue) {}

  void allow_level(Version level) override { inner_.allow_level(level); }
  void save_identity(const DiskIdentity& identity, Done done) override {
    inner_.save_identity(identity, synced(0, std::move(done)));
  }
  void save(const ReplicaMeta& meta, Done done) override { inner_.save(meta, synced(0, std::move(done))); }
  void append(VmId vm, const Checkpoint& checkpoint, Done done) override;
  void cut(VmId vm, CheckpointNumber last_kept, Done done) override {
    inner_.cut(vm, last_kept, synced(0, std::move(done)));
  }
  void remove(VmId vm, Done done) override { inner_.remove(vm, synced(0, std::move(done))); }
  void hurry(VmId vm, CheckpointNumber through) override { inner_.hurry(vm, through); }
  void apply(VmId vm, const Checkpoint& checkpoint, Done done) override;
  void read_state(VmId vm, Callback<Bytes> done) override { inner_.read_state(vm, std::move(done)); }
  void read_pages(VmId vm, Space space, std::vector<uint32_t> pages, Callback<Bytes> done) override {
    inner_.read_pages(vm, space, std::move(pages), std::move(done));
  }
  void read_sums(VmId vm, PageRange range, std::vector<uint32_t> doubted,
                 std::function<void(std::vector<uint64_t>)> done) override {
    inner_.read_sums(vm, range, std::move(doubted), std::move(done));
  }
  void count_unused(VmId vm, PageRange range, std::function<void(uint32_t)> done) override {
    inner_.count_unused(vm, range, std::move(done));
  }
  void begin_copy(VmId vm, Position start, Done done) override {
    inner_.begin_copy(vm, start, synced(0, std::move(done)));
  }
  void write_pages(VmId vm, Bytes changes, Done done) override {
    inner_.write_pages(vm, changes, synced(changes.size(), std::move(done)));
  }
  void fill_hole(VmId vm, const Checkpoint& checkpoint, Done done) override {
    inner_.fill_hole(vm, checkpoint, synced(checkpoint.size(), std::move(done)));
  }
  uint64_t position() const override { return inner_.position(); }
  uint64_t free_bytes() const override { return inner_.free_bytes(); }

 private:
  using Waiting = std::deque<std::pair<Duration, Done>>;

  Done synced(uint64_t bytes, Done done) { return enqueue(bytes, 0s, synced_, std::move(done)); }
  Done buffered(uint64_t bytes, Done done) { return enqueue(bytes, 2s, buffered_, std::move(done)); }
  Done enqueue(uint64_t bytes, Duration allowance, Waiting& waiting, Done done);
  void confirm_in_turn(Waiting& waiting);

  Simulation& sim_;
  Process& process_;
  Store& inner_;
  const std::shared_ptr<DiskQueue>& queue_;
  Waiting synced_;  // Confirmations that are held back, in order.
  Waiting buffered_;
};

}  // namespace keel::sim

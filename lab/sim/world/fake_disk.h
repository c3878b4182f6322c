// A host's disk: the production store's files in memory, and workers that take simulated time.
#pragma once

#include "sim/world/backlog.h"
#include "sim/world/process.h"
#include "sim/world/queued_store.h"
#include "storage/disk_store.h"
#include "storage/fake/file_system.h"

namespace keel::sim {

struct FakeDisk {
  explicit FakeDisk(uint64_t seed) : files(std::make_shared<storage::FakeFileSystem>(seed)) { set_latency(); }

  // `on_stop` runs if the file system stops the host in the middle of a task (FakeFileSystem::stop_after).
  std::unique_ptr<storage::Workers> workers(Simulation& sim, Process& process, Action on_stop);

  void set_latency(Duration longest = 1ms) { latency.fill(longest); }
  void heal(Simulation& sim);

  std::shared_ptr<storage::FakeFileSystem> files;
  std::array<Duration, storage::kCrews> latency{};  // The longest that one task of each crew takes.
  std::shared_ptr<DiskQueue> queue;                 // Null for a disk of unlimited speed.
  Backlog backlog;
  uint64_t healings = 0;
};

// Gives each page of an image that is not zeros, checked against its sum as a runner checks it.
Result<> read_image(storage::DiskStore& store, VmId vm, Space space,
                    const std::function<void(uint32_t page, std::string_view bytes)>& take);

}  // namespace keel::sim

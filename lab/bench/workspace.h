#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "bench/workload.h"

namespace keel::bench {

// A run's own folder. A run can write hundreds of gigabytes, so this also keeps it from filling the disk.
class Workspace {
 public:
  enum class Keep : uint8_t { nothing, logs, everything };

  static Result<std::unique_ptr<Workspace>> make(const std::filesystem::path& parent);
  // Deletes what is not to be kept. The cluster must have stopped.
  ~Workspace();

  const std::filesystem::path& path() const { return path_; }
  // Fails if even the VMs' first data would not fit.
  Result<> has_room_for(const Workload& workload) const;
  // Stays true once it has been. From any thread.
  bool nearly_full();

  Keep keep = Keep::nothing;

 private:
  explicit Workspace(std::filesystem::path path);
  uint64_t free_mib() const;

  std::filesystem::path path_;
  uint64_t reserve_mib_;
  std::atomic<bool> nearly_full_ = false;
};

}  // namespace keel::bench

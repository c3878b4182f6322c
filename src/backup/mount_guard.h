// A share that is unmounted leaves a bare folder, which would pass for an emptied store. So a folder is
// refused while it lacks a mount that it has been seen to have.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "base/result.h"

namespace keel::backup {

// How a host remembers the mount from one life to the next.
struct MountNote {
  std::filesystem::path file;  // For messages.
  std::string saved;           // What was last given to `save`, or empty.
  std::function<void(const std::string&)> save;
};

// 0 if the folder is a mount point itself. It blocks.
Result<size_t> depth_below_mount(const std::filesystem::path& folder);

// For many threads at once.
class MountGuard {
 public:
  explicit MountGuard(MountNote note) : note_(std::move(note)) {}

  Result<> check(const std::filesystem::path& folder);  // It blocks.

 private:
  std::mutex mutex_;
  MountNote note_;
};

}  // namespace keel::backup

#include "bench/workspace.h"

#include <cstring>

#include "base/bytes.h"
#include "bench/schedule.h"
#include "protocol/records/record.h"

namespace keel::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostReserveMib = 2048;
constexpr uint64_t kProgramMib = 1;

// The folders of a local cluster that hold its servers' disks, present or past.
bool holds_disks(const fs::path& folder) {
  return folder.filename() == "data" || folder.filename() == "snapshots" || folder.filename() == "trash" ||
         folder.filename() == "backups";
}

}  // namespace

Result<std::unique_ptr<Workspace>> Workspace::make(const fs::path& parent) {
  std::string path = fs::absolute(parent / "keel-bench-XXXXXX");
  if (mkdtemp(path.data()) == nullptr) {
    return fail(Errc::invalid, "cannot make a folder in {}: {}", parent.string(), std::strerror(errno));
  }
  return std::unique_ptr<Workspace>(new Workspace(path));
}

Workspace::Workspace(fs::path path)
    : path_(std::move(path)), reserve_mib_(std::min(kMostReserveMib, free_mib() / 10)) {}

Workspace::~Workspace() {
  std::error_code error;
  if (keep == Keep::nothing) fs::remove_all(path_, error);
  if (keep != Keep::logs) return;
  for (fs::recursive_directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
    if (!holds_disks(entry->path())) continue;
    entry.disable_recursion_pending();
    fs::remove_all(entry->path(), error);
  }
}

uint64_t Workspace::free_mib() const {
  std::error_code ignored;
  return fs::space(path_, ignored).available / MiB;
}

Result<> Workspace::has_room_for(const Workload& workload) const {
  const uint64_t needed = kReplicas * (totals_of(workload).data_mib + kProgramMib * workload.vms());
  if (needed + reserve_mib_ <= free_mib()) return {};
  return fail(Errc::invalid,
              "the VMs' replicas need {} MiB before any log, and {} has {} MiB free; choose another --dir",
              needed, path_.parent_path().string(), free_mib());
}

bool Workspace::nearly_full() {
  if (free_mib() < reserve_mib_) nearly_full_ = true;
  return nearly_full_;
}

}  // namespace keel::bench

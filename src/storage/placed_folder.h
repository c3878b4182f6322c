// A data folder as one host's place: what the daemon opens, and what an operator's commands make.
#pragma once

#include "storage/data_folder.h"
#include "storage/place_file.h"

namespace keel::storage {

// It begins the line in which a daemon says why it waits, for programs that read its log.
inline constexpr std::string_view kAwaitsStore = "awaits_store: ";

class PlacedFolder {
 public:
  // Errc::not_found, with nothing written, if the path leads to no store, a copy, or another host's store.
  // The message says what to do. The store of an earlier release is given a place, for the protocol to judge.
  static Result<PlacedFolder> open(const std::filesystem::path& path, const HostId& host);

  const std::shared_ptr<DataFolder>& files() const { return files_; }
  const Place& place() const { return file_.place; }
  // As DataFolder::mend. A folder that is made in place of a deleted one is the same place.
  Result<std::string> mend();

 private:
  PlacedFolder(std::shared_ptr<DataFolder> files, PlaceFile file)
      : files_(std::move(files)), file_(std::move(file)) {}

  std::shared_ptr<DataFolder> files_;
  PlaceFile file_;
};

// Each makes the folder the host's place from its daemon's next start there, which disowns the place before.
// Errc::conflict if a daemon is using the folder, or it holds what the step is not for.
Result<> init_place(const std::filesystem::path& path, const HostId& host);   // For a new, empty store.
Result<> adopt_place(const std::filesystem::path& path, const HostId& host);  // For the store that is there.

}  // namespace keel::storage

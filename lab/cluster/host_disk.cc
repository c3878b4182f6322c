#include "cluster/host_disk.h"

#include <algorithm>

#include "cluster/process.h"
#include "setup/init.h"
#include "storage/place_file.h"
#include "storage/posix_file_system.h"
#include "storage/segments/vault.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

std::optional<storage::PlaceFile> place_in(const fs::path& folder) {
  return storage::decode_place(read_text(folder / storage::kPlaceName));
}

bool is_empty_copy(const fs::path& data) {
  const auto file = place_in(data);
  const auto is_key = [](const fs::path& entry) {
    return entry.filename().native().starts_with(storage::segments::kKeyPrefix);
  };
  return file && storage::mark_of(data) != file->folder &&
         std::ranges::none_of(fs::directory_iterator(data), is_key);
}

}  // namespace

Result<> prepare_disk(const fs::path& data, bool adopt) {
  const bool missing = !exists(data);
  if (!missing && !adopt && !is_empty_copy(data)) return {};
  // This build's, since the hosts may run a release without these commands.
  return run({.arguments = {own_directory() / "keeld", missing ? "init-disk" : "adopt-disk", "--config",
                            data.parent_path() / kHostConfigFile}})
      .map([](const std::string&) {});
}

Result<> pass_for_block_copy(const fs::path& copy, const fs::path& original) {
  auto file = place_in(original);
  if (!file) return {};
  KEEL_TRY(storage::mark_of(copy).map([&](storage::FolderMark mark) { file->folder = mark; }));
  return storage::open_posix_file_system(copy).and_then(
      [&](const auto& files) { return storage::keep_place(*files, copy, *file); });
}

}  // namespace keel::cluster

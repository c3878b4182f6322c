// The file that ties a store to its folder, so that a copy of the store can be told from the original.
#pragma once

#include <filesystem>

#include "protocol/records/place.h"
#include "storage/file_system.h"

namespace keel::storage {

inline constexpr const char* kPlaceName = "place";

// A copy of a folder has another, even at the same path. A rename, a reboot or a copy of the whole block
// device keeps it. The device's number is no part of it, since that can change at a boot.
struct FolderMark {
  uint64_t inode = 0;
  int64_t born_ns = 0;  // 0 if the file system keeps no birth times.

  // The roots of two ext4 volumes that were made in the same second have one mark.
  bool may_be_shared() const { return born_ns % std::nano::den == 0; }
  bool operator==(const FolderMark&) const = default;
};

Result<FolderMark> mark_of(const std::filesystem::path& folder);

// These fields, and those of its parts, are the stored form.
struct PlaceFile {
  Place place;
  FolderMark folder;
  std::string host;
};

// Nothing if no copy in these bytes is intact.
std::optional<PlaceFile> decode_place(std::string_view bytes);
// Nothing if the file is missing, or damaged beyond use.
Result<std::optional<PlaceFile>> read_place(FileSystem& files);
// Whether the file was written in another folder, and copied to this one.
Result<bool> is_copied_place(FileSystem& files, const std::filesystem::path& folder);
// Durably. It writes nothing if the file already has these very bytes.
Result<> keep_place(FileSystem& files, const std::filesystem::path& folder, const PlaceFile& file);

}  // namespace keel::storage

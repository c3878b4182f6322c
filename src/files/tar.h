// libarchive, with its failures thrown as Error.
#pragma once

#include <archive.h>
#include <archive_entry.h>

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace keel::files {

using Archive = std::unique_ptr<archive, decltype(&archive_free)>;

inline constexpr size_t kTarRecord = 512;

// Returns false at the end.
bool proceeds(const Archive& source, int status);
// The same, and it refuses a warning after which a part of the archive would be missing.
bool proceeds_whole(const Archive& source, int status);

using VisitEntry = std::function<void(const Archive& source, archive_entry& entry, const std::string& path)>;

// Visits the entries of an uncompressed archive, and returns what follows the last.
std::string_view each_entry(std::string_view tar, const VisitEntry& visit);

// Starts an archive in the GNU format, which keeps names as bytes, and no time of access.
Archive write_gnu_tar(std::string& out);
Archive write_pax_tar(std::string& out);  // Only this has times finer than a second.
// libarchive's callback for writing to a std::string.
la_ssize_t append(archive*, void* out, const void* data, size_t size);

// A path without its dots, which cannot climb above the top.
inline std::filesystem::path from_top(const std::string& path) {
  return std::filesystem::path("/" + path).lexically_normal().relative_path();
}

// The bytes of a file that are not in holes.
uint64_t data_bytes(archive_entry* entry);

}  // namespace keel::files

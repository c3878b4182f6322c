// What both a command line and a file of declarations may say of a VM.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"
#include "files/tree.h"

namespace keel::cli {

inline constexpr uint64_t kDefaultMemoryMib = 64;
inline constexpr uint64_t kRootDiskMib = 1024;

// Room for three releases that have nothing in common, and for data.
constexpr uint64_t default_disk_mib(size_t root_bytes) {
  return std::max(kRootDiskMib, (4 * root_bytes + GiB - 1) / GiB * (GiB / MiB));
}

inline Duration seconds(double count) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(count));
}
// Takes "2048", "2048M" or "2GiB".
Result<uint64_t> parse_mebibytes(const std::string& text);
// A tar archive, or a folder as one, less those of its files that are to be left out.
Result<std::string> read_root(const std::filesystem::path& path, size_t most,
                              const std::vector<std::filesystem::path>& left_out = {});
Result<std::shared_ptr<const files::Tree> > read_tree(
    const std::filesystem::path& path, const std::vector<std::filesystem::path>& left_out = {});
// The file's text, less the byte-order mark and the line end that an editor or `echo` adds.
Result<std::string> read_secret(const std::filesystem::path& file);

}  // namespace keel::cli

// Small helpers over the operating system's files.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/result.h"
#include "config/files.h"
#include "os/descriptor.h"

namespace keel::cluster {

// The error in errno.
inline tl::unexpected<Error> os_error(std::string_view action) {
  return fail(Errc::io, "cannot {}: {}", action, std::strerror(errno));
}

// Empty if the file cannot be read, as when a process has left /proc.
inline std::string read_text(const std::filesystem::path& path) {
  return read_file(path, SIZE_MAX).value_or("");
}

// In place, as files under /proc need.
inline Result<> write_text(const std::filesystem::path& path, std::string_view text) {
  if (!(std::ofstream(path) << text << std::flush)) return os_error("write " + path.string());
  return {};
}

inline Result<> move_file(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (std::rename(from.c_str(), to.c_str()) != 0) return os_error("move " + from.string());
  return {};
}

// Creates missing parents too. Only its owner can enter a directory that this makes.
inline Result<> make_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (create_directories(path, error)) permissions(path, std::filesystem::perms::owner_all, error);
  if (error) return fail(Errc::io, "cannot create {}: {}", path.string(), error.message());
  return {};
}

}  // namespace keel::cluster

// Returns from the calling function if `result` holds an error.
#define KEEL_TRY(result)                                               \
  do {                                                                 \
    if (auto outcome_ = (result); !outcome_) return pass_on(outcome_); \
  } while (false)

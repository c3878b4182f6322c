#pragma once

#include <filesystem>

#include "storage/file_system.h"

namespace keel::storage {

// With the reason that `errno` gives.
tl::unexpected<Error> os_error(Errc code, std::string_view action, const std::filesystem::path& path);

// It leads to what is open, even once that has been moved, unmounted or mounted over.
std::filesystem::path path_of_descriptor(int descriptor);

// Opens a directory that exists, and keeps it locked. Errc::conflict if it already is. With `through`, that
// is the way to it, and `path` only its name in messages.
Result<std::shared_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& path,
                                                           const std::filesystem::path& through = {});

// Makes the directory and its parents where they are missing: durably, and for their owner alone.
Result<> make_private_directory(const std::filesystem::path& path);

}  // namespace keel::storage

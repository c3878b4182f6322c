// The few files of /dev and /sys that ordinary programs expect, with or without a file system.
#pragma once

#include "kernel/file.h"

namespace keel::kernel {

// Null if the absolute path is not one of them.
FilePointer open_special(std::string_view path, int flags);
bool is_special(std::string_view path);
// The open file that a path such as /dev/stdout or /dev/fd/3 leads to, or null.
FilePointer descriptor_named(std::string_view path);

// For a VM that has no such file of its own, so that `localhost` resolves.
inline constexpr std::string_view kHostsPath = "/etc/hosts";
FilePointer open_hosts();

}  // namespace keel::kernel

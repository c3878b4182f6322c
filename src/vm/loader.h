// Turns a program into a VM's first checkpoint.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/changes.h"
#include "base/result.h"

namespace keel {

inline constexpr size_t kMinMemory = 8 * MiB;
inline constexpr size_t kMaxArgumentBytes = 64 * KiB;  // All of them together, with their pointers.

// The changes that make a memory image of zeros into `program`, about to run its first instruction.
// `arguments` become argv[1] onwards, and each of `environment` is NAME=VALUE. Safe on any input and any
// thread. Errc::invalid: not a static x86-64 executable. Errc::too_large: it, or its arguments, do not fit.
Result<Bytes> load_program(std::string_view program, const std::vector<std::string>& arguments,
                           uint32_t memory_pages, const std::vector<std::string>& environment = {});

// The same for a program among the VM's own files, which the guest's kernel will load. `path` is argv[0].
// The kernel first runs `errand`, an encoded files::Errand.
Result<Bytes> load_from_disk(const std::string& path, const std::vector<std::string>& arguments,
                             uint32_t memory_pages, const std::vector<std::string>& environment = {},
                             std::string_view errand = {});

}  // namespace keel

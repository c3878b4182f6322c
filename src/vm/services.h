// What hosts and the guest's kernel agree on for a VM with files; protocol/http_guest.h is the same for HTTP.
// VMs outlive releases, so none of it may change.
#pragma once

#include <cstdint>
#include <string_view>

namespace keel::vm {

// The loader sets these in the program's environment, where the kernel reads them too.
inline constexpr std::string_view kSettingPrefix = "KEEL_";
inline constexpr const char* kRootVariable = "KEEL_FILES";  // The disk holds a file system.
// The name of the files that the program is to find there. It is empty for those of an earlier Keel.
inline constexpr const char* kReleaseVariable = "KEEL_RELEASE";

}  // namespace keel::vm

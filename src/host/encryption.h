// Whether what Linux writes to a place is encrypted, as far as Linux can tell.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace keel::host {

// `device` is a block device's folder in sysfs. Every way down from it must pass through dm-crypt.
bool is_encrypted_device(const std::filesystem::path& device);
// A block device, or a file or folder on one or under fscrypt.
bool is_encrypted(const std::filesystem::path& path);
// Guests' memory can be written to these.
std::vector<std::string> unencrypted_swap();

}  // namespace keel::host

#include "host/encryption.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

namespace keel::host {

namespace fs = std::filesystem;

bool is_encrypted_device(const fs::path& device) {
  std::string uuid;
  std::ifstream(device / "dm/uuid") >> uuid;
  // cryptsetup also sets up devices that only check integrity, as CRYPT-VERITY and CRYPT-INTEGRITY.
  if (uuid.starts_with("CRYPT-LUKS") || uuid.starts_with("CRYPT-PLAIN")) return true;
  std::error_code missing;
  if (fs::exists(device / "partition", missing)) return is_encrypted_device(device / "..");
  const std::vector<fs::path> below(fs::directory_iterator(device / "slaves", missing), {});
  return !below.empty() && std::ranges::all_of(below, is_encrypted_device);
}

bool is_encrypted(const fs::path& path) {
  struct statx found {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE, &found) != 0) return false;
  if ((found.stx_attributes & STATX_ATTR_ENCRYPTED) != 0) return true;
  return is_encrypted_device(
      S_ISBLK(found.stx_mode)
          ? fmt::format("/sys/dev/block/{}:{}", found.stx_rdev_major, found.stx_rdev_minor)
          : fmt::format("/sys/dev/block/{}:{}", found.stx_dev_major, found.stx_dev_minor));
}

std::vector<std::string> unencrypted_swap() {
  std::vector<std::string> found;
  std::ifstream swaps("/proc/swaps");
  std::string line;
  for (std::getline(swaps, line); std::getline(swaps, line);) {
    const std::string name = line.substr(0, line.find_first_of(" \t"));
    if (!name.starts_with("/dev/zram") && !is_encrypted(name)) found.push_back(name);
  }
  return found;
}

}  // namespace keel::host

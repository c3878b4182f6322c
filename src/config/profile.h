// A profile tells a command or client where a cluster's hosts are, and which certificate to show them.
#pragma once

#include <filesystem>
#include <map>

#include "base/ids.h"
#include "net/address.h"
#include "net/tls.h"

namespace keel {

struct Profile {
  std::map<HostId, Address> hosts;  // API addresses. A few are enough: any host answers for all.
  TlsFiles tls;
};

inline constexpr const char* kProfileVariable = "KEEL_PROFILE";
inline constexpr const char* kLocalProfile = ".keel/profile.toml";  // Where `keel dev up` puts one.

// From `file`; if that is empty, from $KEEL_PROFILE, or else from kLocalProfile.
Result<Profile> load_profile(const std::filesystem::path& file);
// Paths are written as they are, so relative ones count from the folder that the text is saved in.
std::string to_toml(const Profile& profile);

}  // namespace keel

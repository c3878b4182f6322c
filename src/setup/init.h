// Turns a cluster file into what each machine needs:
//
//   authority/            the certificate authority, which belongs on no server
//   profile.toml          the operator's profile, beside its certificate
//   servers/NAME/         one server's certificate and settings, and `run`, which starts it
//   clients/NAME/         one client's profile and certificate
#pragma once

#include "setup/spec.h"

namespace keel::cluster {

inline constexpr char kAuthorityFolder[] = "authority";
inline constexpr char kServersFolder[] = "servers";
inline constexpr char kClientsFolder[] = "clients";
inline constexpr char kHostConfigFile[] = "keeld.toml";
inline constexpr char kProfileFile[] = "profile.toml";

// The PEM files in any of those folders.
TlsFiles tls_files(const std::filesystem::path& folder);

// An authority that is already there is kept, and so is all data. Everything else is written anew, so a
// second run adds a host or renews the certificates.
Result<> write_cluster(const ClusterSpec& spec, const std::filesystem::path& directory);

// Writes servers/`server` for one more daemon of a cluster that has been written.
Result<> write_host(const ClusterSpec& spec, const HostSpec& host, const std::filesystem::path& directory,
                    const std::string& server);

// Returns the path of the new profile.
Result<std::filesystem::path> issue_profile(const std::filesystem::path& directory, const Identity& identity);

}  // namespace keel::cluster

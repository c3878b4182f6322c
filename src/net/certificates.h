// Makes a cluster's certificates, with ECDSA P-256 keys.
#pragma once

#include <chrono>
#include <filesystem>

#include "net/identity.h"

namespace keel {

// etcd knows nothing of roles, and would trust a client's certificate as much as a host's. So certificates
// also carry these names, for its --client-cert-allowed-hostname and --peer-cert-allowed-hostname.
inline constexpr std::string_view kEtcdUserName =
    "etcd-user.keel.invalid";  // Hosts, etcd and `kFirstOperator`.
inline constexpr std::string_view kEtcdPeerName = "etcd-peer.keel.invalid";  // Only etcd.

// The operator that `keel init` makes. No other may use etcd, which heeds no revocation and keeps no audit
// trail.
inline constexpr std::string_view kFirstOperator = "operator";

inline constexpr std::chrono::days kCertificateValidity(825);

// Both as PEM.
struct Credentials {
  std::string certificate;
  std::string key;

  static Result<Credentials> load(const std::filesystem::path& certificate_file,
                                  const std::filesystem::path& key_file);
  // Replaces each file atomically and durably. Only its owner can read the key.
  Result<> save(const std::filesystem::path& certificate_file, const std::filesystem::path& key_file) const;
};

Result<Identity> read_identity(const std::filesystem::path& certificate_file);

// The SHA-256 of each certificate in the file, in hexadecimal.
Result<std::vector<std::string>> read_fingerprints(const std::filesystem::path& file);

Result<Credentials> make_authority(const std::string& name,
                                   std::chrono::days validity = std::chrono::days(3650));

// `addresses` are the IP addresses and names, without ports, at which the holder serves.
// The certificate expires with its authority at the latest.
Result<Credentials> issue_certificate(const Credentials& authority, const Identity& identity,
                                      const std::vector<std::string>& addresses = {},
                                      std::chrono::days validity = kCertificateValidity);

}  // namespace keel

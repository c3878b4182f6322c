// Revocations as lines of text, which is how they are stored and sent.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "client/json.h"
#include "net/revocations.h"

namespace keel::host {

inline constexpr std::string_view kRevokedKeyPrefix = "/keel/revoked/";
// The digest of all that the last writer knew, so that a poll reads one small key.
inline constexpr const char* kRevokedDigestKey = "/keel/revoked-digest";
inline constexpr size_t kMostRevokedBytes = 16 * MiB;

Json json_of(const Revocation& revocation);
std::string lines_of(const std::set<Revocation>& all);
// A line that a power cut tore was never confirmed, and is skipped.
std::set<Revocation> revocations_in(const std::string& lines);
std::set<Revocation> lacking(const std::set<Revocation>& all, const std::set<Revocation>& present);

// A server's `revoked.jsonl`. For one thread at a time.
class RevocationFile {
 public:
  // Gives `revoked` what the file has.
  RevocationFile(const std::filesystem::path& folder, Revocations& revoked);

  // Adds what the file lacks, and waits for the sync.
  Result<> save();

 private:
  const std::filesystem::path file_;
  const Revocations& revoked_;
  std::set<Revocation> saved_;
};

}  // namespace keel::host

// Where backups are kept, and what it takes to get in.
#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"

namespace keel::backup {

struct Location {
  std::string store;  // A folder, or the URL of a bucket.
  std::string region = "us-east-1";
  std::optional<std::filesystem::path> credentials, ca;

  bool is_url() const { return store.find("://") != std::string::npos; }
};

struct Bucket {
  static Result<Bucket> parse(std::string_view text);

  std::string url;     // With no slash at its end.
  std::string prefix;  // Empty, or with one.
};

struct Credentials {
  // Lines of NAME=VALUE, with the names that AWS's tools have in their files or their environment.
  static Result<Credentials> read(const std::filesystem::path& file);

  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

}  // namespace keel::backup

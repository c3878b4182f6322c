// The table [backup]. docs/operations/backups.md describes each key.
#pragma once

#include "backup/keys.h"
#include "backup/location.h"
#include "config/selector.h"
#include "config/toml_reader.h"

namespace keel {

struct BackupConfig {
  backup::Location location;
  backup::PublicKey public_key;
  Selector select;
  uint64_t read_mib_per_s = 100;
};

BackupConfig read_backup(const TomlTable& in);
std::string to_toml(const BackupConfig& config);  // With the table's heading.

}  // namespace keel

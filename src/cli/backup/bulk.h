// Doing one thing to many backups.
#pragma once

#include "cli/backup/archive.h"

namespace keel::cli {

// Runs `job` for each number below `count`, and shows progress. After Ctrl-C it begins no more, and fails.
Result<> in_parallel(std::string_view doing, size_t count, size_t threads,
                     const std::function<void(size_t)>& job, const std::function<std::string()>& detail = {});

struct BackupLine {
  Json fields = Json::object();
  std::string text;
};

// Runs `job` for each backup that has no error, whatever becomes of the others. It prints a line for each,
// and sets the exit code if any failed.
void for_each_backup(Cli& cli, Archive& archive, std::vector<Backup>& backups, std::string_view doing,
                     const std::function<Result<BackupLine>(Backup&)>& job);

}  // namespace keel::cli

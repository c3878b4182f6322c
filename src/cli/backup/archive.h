// The object store as the commands of `keel backup` use it: which VMs a command means, and their images.
#pragma once

#include <atomic>
#include <set>
#include <span>

#include "backup/namesakes.h"
#include "cli/cli.h"
#include "cli/export_folder.h"
#include "config/selector.h"

namespace keel::cli {

int64_t now_ms();
std::string ms_text(int64_t time_ms);

struct ArchiveOptions {
  void add_to(CLI::App& command, bool needs_vms = true);
  CLI::Option* add_time(CLI::App& command, const char* name, const char* help);
  void add_at(CLI::App& command);
  void add_scratch(CLI::App& command);

  backup::Location location;
  std::string key_file;
  std::string vms;  // A name or a selector. Empty for all.
  std::string id;
  std::optional<std::string> time;
  std::optional<CheckpointNumber> checkpoint;
  std::string scratch = "/var/tmp";
  size_t jobs = 8;
  bool deleted = false;
};

// One VM's backup.
struct Backup {
  backup::VmFolder vm;
  std::optional<backup::History> history;
  std::optional<backup::StoredObject> instant;     // The latest whole object by the options' time.
  std::optional<backup::Description> description;  // As of that, or else as of the newest object.
  backup::Tenure tenure;
  std::optional<backup::StoredObject> newest;  // Whether whole or not.
  std::vector<backup::StoredObject> rivals;    // Of the instant.
  std::string doubt;                           // Why that time could also mean a later instant.
  std::optional<Error> error;                  // The rest may then be missing.
};

class Archive {
 public:
  static Result<std::unique_ptr<Archive>> open(const ArchiveOptions& options, bool needs_key = true);

  const ArchiveOptions& options() const { return options_; }
  int64_t time_ms() const { return time_ms_; }
  backup::ObjectStore& store() { return *store_; }
  uint64_t bytes_read() const { return bytes_read_; }

  // Every VM that the options match, of whatever age.
  Result<std::vector<Backup>> choose_all();
  // For each name, the VM that had it at the options' time. Each has an instant or an error. A VM in
  // `last_resort` is taken only if its name has no other, or for a given time, or a checkpoint that it has.
  Result<std::vector<Backup>> choose_current(const std::set<backup::VmFolder>& last_resort = {});

  // The rest are for any thread.
  Result<> read_each(const backup::VmFolder& vm, std::span<const backup::StoredObject> objects,
                     const std::function<Result<>(const backup::Contents&)>& take);
  // Checks all that its instant rests on, and gives that instant as an export in `folder`.
  Result<ExportFolder> assemble(Backup& backup, const std::filesystem::path& folder,
                                ExportFolder::Files files);

 private:
  Result<std::vector<Backup>> open_histories();
  Result<> survey(Backup& backup, bool has_namesakes);
  Backup choose_bearer(std::span<Backup> namesakes) const;
  Result<> describe(Backup& backup);
  Result<std::vector<Backup>> keep_matching(std::vector<Backup> backups);
  bool by_name() const { return !options_.vms.empty() && !Selector::is_one(options_.vms); }

  ArchiveOptions options_;
  Selector selector_;
  int64_t time_ms_ = backup::kEndOfTime;
  std::shared_ptr<backup::ObjectStore> store_;
  std::optional<backup::SecretKey> key_;
  std::atomic<uint64_t> bytes_read_ = 0;
};

Manifest manifest_of(const Backup& backup);  // Without digests.
Json instant_json(const backup::ObjectName& instant);

}  // namespace keel::cli

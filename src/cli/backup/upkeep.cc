// keel backup verify|prune
#include <ranges>

#include "cli/backup/bulk.h"
#include "cli/backup/commands.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

using backup::StoredObject;

struct Options {
  ArchiveOptions archive;
  bool all = false;
  bool dry_run = false;
};

Result<> verify_instant(Archive& archive, Backup& backup) {
  return archive.assemble(backup, archive.options().scratch, ExportFolder::Files::unnamed)
      .and_then(&ExportFolder::read_devices)
      .map([](const Journal&) {});
}

// What needs an object from before the oldest was cut off by a prune.
Result<> verify_history(Archive& archive, backup::History& history) {
  KEEL_TRY(history.list_all());
  const std::vector<StoredObject> objects(history.listed().begin(), history.listed().end());
  const std::vector<const StoredObject*> restorable = history.restorable();
  const std::set sound(restorable.begin(), restorable.end());
  for (const StoredObject& object : history.listed()) {
    if (object.base >= objects.back().number && !sound.contains(&object)) KEEL_TRY(history.chain_to(object));
  }
  return archive.read_each(history.vm(), objects, [](const backup::Contents&) { return Result<>(); });
}

Result<BackupLine> verify(Archive& archive, const Options& options, Backup& backup) {
  KEEL_TRY(verify_instant(archive, backup));
  if (options.all) KEEL_TRY(verify_history(archive, *backup.history));
  return BackupLine{{{"instant", instant_json(*backup.instant)}},
                    "sound as of " + ms_text(backup.instant->time_ms)};
}

// The oldest go first, so that an interrupted prune leaves no hole.
Result<> remove_in_turn(backup::ObjectStore& store, const backup::VmFolder& vm,
                        std::span<const std::string> names) {
  while (!names.empty()) {
    if (interrupted()) return fail(Errc::io, "interrupted with {} objects left to drop", names.size());
    const size_t count = std::min(names.size(), backup::ObjectStore::kMostRemoved);
    KEEL_TRY(store.remove(vm.text(), names.first(count)));
    names = names.subspan(count);
  }
  return {};
}

Result<BackupLine> prune(Archive& archive, const Options& options, Backup& backup) {
  backup::History& history = *backup.history;
  KEEL_TRY(history.list_all());
  const bool is_over =
      options.archive.deleted &&
      history.marked(backup::Mark::Kind::deleted).value_or(backup::kEndOfTime) <= archive.time_ms();
  const uint64_t first_kept = is_over          ? UINT64_MAX
                              : backup.instant ? history.first_needed_from(*backup.instant)
                                               : 0;
  auto doomed =
      history.listed() | std::views::reverse |
      std::views::take_while([&](const StoredObject& object) { return object.number < first_kept; });
  if (!is_over && !doomed.empty()) KEEL_TRY(verify_instant(archive, backup));
  std::vector<std::string> names;
  uint64_t bytes = 0;
  for (const StoredObject& object : doomed) {
    names.push_back(object.text());
    bytes += object.bytes;
  }
  if (!options.dry_run) KEEL_TRY(remove_in_turn(archive.store(), backup.vm, names));
  return BackupLine{{{"objects", names.size()}, {"bytes", bytes}},
                    fmt::format("{} {} objects, {:.1f} MiB", options.dry_run ? "would drop" : "dropped",
                                names.size(), static_cast<double>(bytes) / MiB)};
}

Result<> verify_each(Cli& cli, const Options& options) {
  const auto archive = Archive::open(options.archive);
  KEEL_TRY(archive);
  return (*archive)->choose_current().map([&](std::vector<Backup> backups) {
    for_each_backup(cli, **archive, backups, "verifying",
                    [&](Backup& one) { return verify(**archive, options, one); });
  });
}

Result<> prune_each(Cli& cli, const Options& options) {
  const auto archive = Archive::open(options.archive);
  KEEL_TRY(archive);
  // A mistyped year must not drop all history.
  if ((*archive)->time_ms() > now_ms()) return fail(Errc::invalid, "--before must be a time that has passed");
  return (*archive)->choose_all().map([&](std::vector<Backup> backups) {
    for_each_backup(cli, **archive, backups, "pruning",
                    [&](Backup& one) { return prune(**archive, options, one); });
  });
}

}  // namespace

void add_backup_upkeep_commands(Cli& cli, CLI::App& group) {
  const auto options = std::make_shared<Options>();
  CLI::App& verifying =
      *cli.command(group, "verify", "Put VMs' images together, and check every object and page",
                   [&cli, options] { return verify_each(cli, *options); });
  options->archive.add_to(verifying);
  options->archive.add_at(verifying);
  options->archive.add_scratch(verifying);
  verifying.add_flag("--all", options->all, "Check their other objects too, and that none is missing");

  CLI::App& pruning = *cli.command(group, "prune", "Drop old history, behind a base that is verified first",
                                   [&cli, options] { return prune_each(cli, *options); });
  options->archive.add_to(pruning);
  options->archive.add_scratch(pruning);
  options->archive.add_time(pruning, "--before", "Keep every instant from this time or age on, such as 30d")
      ->required();
  pruning.add_flag("--deleted", options->archive.deleted,
                   "Drop all of each VM that had been deleted by then");
  pruning.add_flag("--dry-run", options->dry_run, "Verify, and say what would be dropped");
}

}  // namespace keel::cli

// keel backup verify|prune
#include <ranges>

#include "cli/backup/bulk.h"
#include "cli/backup/commands.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

using backup::Removal;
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
Result<Removal> remove_in_turn(backup::ObjectStore& store, const backup::VmFolder& vm,
                               std::span<const std::string> names) {
  Removal all = Removal::gone;
  while (!names.empty()) {
    if (interrupted()) return fail(Errc::io, "interrupted with {} objects left to drop", names.size());
    const size_t count = std::min(names.size(), backup::ObjectStore::kMostRemoved);
    const Result<Removal> removal = store.remove(vm.text(), names.first(count));
    KEEL_TRY(removal);
    if (*removal == Removal::hidden) all = Removal::hidden;
    names = names.subspan(count);
  }
  return all;
}

Result<BackupLine> prune(Archive& archive, const Options& options, Backup& backup) {
  backup::History& history = *backup.history;
  KEEL_TRY(history.list_all());
  const backup::Tenure tenure = backup::Tenure::of(history);
  const bool is_due = options.archive.deleted && tenure.is_deleted_by(archive.time_ms()) &&
                      tenure.last_ms <= archive.time_ms() && backup.doubt.empty();
  const bool is_over = is_due && (!tenure.is_set_aside || !options.archive.id.empty());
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
  const Result<Removal> removal =
      options.dry_run ? Removal::gone : remove_in_turn(archive.store(), backup.vm, names);
  KEEL_TRY(removal);
  const bool hidden = *removal == Removal::hidden;
  const bool may_hide = options.dry_run && options.archive.location.is_url();  // Only a removal shows that.
  const char* verb = options.dry_run ? "would drop" : hidden ? "hid" : "dropped";
  BackupLine line{
      {{"objects", names.size()},
       {"bytes", bytes},
       {"versions_remain", may_hide ? Json() : Json(hidden)},
       {"ambiguous", !backup.doubt.empty()}},
      fmt::format("{} {} objects, {:.1f} MiB", verb, names.size(), static_cast<double>(bytes) / MiB)};
  if (hidden) line.text += "; the bucket keeps their versions until a rule of its own expires those";
  if (may_hide) line.text += "; a bucket with versioning would only hide them";
  if (is_due && !is_over) {
    line.text +=
        fmt::format("; only an unused copy of it was deleted, so its last instant stays without --id {}",
                    to_hex(backup.vm.id.value));
  }
  if (!backup.doubt.empty()) line.text += "; it kept what is in doubt: " + backup.doubt;
  return line;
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

// No two commands may share options, since even one that is not run reads its variables into them.
void add_verify_command(Cli& cli, CLI::App& group) {
  const auto options = std::make_shared<Options>();
  CLI::App& verifying =
      *cli.command(group, "verify", "Put VMs' images together, and check every object and page",
                   [&cli, options] { return verify_each(cli, *options); });
  options->archive.add_to(verifying);
  options->archive.add_at(verifying);
  options->archive.add_scratch(verifying);
  verifying.add_flag("--all", options->all, "Check their other objects too, and that none is missing");
}

void add_prune_command(Cli& cli, CLI::App& group) {
  const auto options = std::make_shared<Options>();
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

}  // namespace

void add_backup_upkeep_commands(Cli& cli, CLI::App& group) {
  add_verify_command(cli, group);
  add_prune_command(cli, group);
}

}  // namespace keel::cli

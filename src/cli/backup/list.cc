// keel backup list
#include "cli/backup/bulk.h"
#include "cli/backup/commands.h"
#include "cli/selector.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

Result<> add_history(BackupLine& line, backup::History& history) {
  KEEL_TRY(history.list_all());
  uint64_t bytes = 0;
  for (const backup::StoredObject& object : history.listed()) bytes += object.bytes;
  std::set<uint64_t> bases;
  std::set<int64_t> times;
  for (const backup::StoredObject* instant : history.restorable()) {
    bases.insert(instant->base);
    times.insert(instant->time_ms);
  }
  const std::string oldest = times.empty() ? "" : ms_text(*times.begin());
  line.fields.update({{"objects", history.listed().size()},
                      {"bytes", bytes},
                      {"bases", bases.size()},
                      {"instants", times.size()},
                      {"oldest", times.empty() ? Json() : Json(oldest)}});
  line.text +=
      fmt::format("  {} instants{}, {} bases, {:.1f} MiB", times.size(),
                  times.empty() ? "" : " since " + oldest, bases.size(), static_cast<double>(bytes) / MiB);
  return {};
}

Result<BackupLine> describe(bool with_history, Backup& backup) {
  const std::optional<int64_t>& deleted_ms = backup.tenure.deleted_ms;
  BackupLine line{{{"latest", backup.instant ? instant_json(*backup.instant) : Json()},
                   {"deleted", deleted_ms ? Json(ms_text(*deleted_ms)) : Json()},
                   {"set_aside", backup.tenure.is_set_aside}},
                  backup.instant ? "latest " + ms_text(backup.instant->time_ms) : "nothing whole"};
  if (with_history) KEEL_TRY(add_history(line, *backup.history));
  if (backup.description) {
    line.fields.update(
        {{"labels", backup.description->labels}, {"hostnames", backup.description->hostnames}});
    line.text += "  " + labels_text(backup.description->labels);
  }
  if (deleted_ms)
    line.text += (backup.tenure.is_set_aside ? "  SET ASIDE " : "  DELETED ") + ms_text(*deleted_ms);
  return line;
}

Result<> list(Cli& cli, const ArchiveOptions& options, bool with_history) {
  const auto archive = Archive::open(options, false);
  KEEL_TRY(archive);
  return (*archive)->choose_all().map([&](std::vector<Backup> backups) {
    // What is left of a VM matters most when its newest object is damaged.
    for (Backup& backup : backups) {
      if (!backup.error || backup.error->code != Errc::corrupt) continue;
      if (const Result<BackupLine> line = describe(with_history, backup))
        backup.error->message = fmt::format("{}, but {}", line->text, backup.error->message);
    }
    for_each_backup(cli, **archive, backups, "listing", std::bind_front(describe, with_history));
  });
}

}  // namespace

void add_backup_list_command(Cli& cli, CLI::App& group) {
  const auto options = std::make_shared<ArchiveOptions>();
  const auto with_history = std::make_shared<bool>(false);
  CLI::App& command = *cli.command(group, "list", "List the VMs in the store, with their latest instants",
                                   [=, &cli] { return list(cli, *options, *with_history); });
  options->add_to(command, false);
  command.add_flag("--history", *with_history, "List all their objects, to show how far back each VM goes");
}

}  // namespace keel::cli

// keel backup keygen|init|export|base
#include "cli/backup/commands.h"

#include <sys/stat.h>

#include <cstring>

#include "backup/store_folder.h"
#include "cli/backup/archive.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

Result<> make_key(const Cli& cli, const std::string& file) {
  const backup::SecretKey key = backup::SecretKey::generate();
  const std::string text = key.text() + '\n';
  // It never replaces a key, which would make every backup unreadable.
  const Descriptor made(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!made) return fail(Errc::invalid, "cannot make the file {}: {}", file, std::strerror(errno));
  if (write(*made, text.data(), text.size()) != std::ssize(text) || fsync(*made) != 0 ||
      !sync_path(std::filesystem::absolute(file).parent_path()))
    return fail(Errc::io, "cannot write {}: {}", file, std::strerror(errno));
  const std::string half = key.public_key().text();
  cli.print({{"public_key", half}}, half + '\n');
  return {};
}

Result<> make_store(const Cli& cli, const std::string& folder) {
  if (backup::Location{folder}.is_url()) return fail(Errc::invalid, "a bucket needs no marker");
  return backup::StoreFolder::open(folder).and_then(&backup::StoreFolder::mark).map([&] {
    cli.print({{"store", folder}}, fmt::format("{} is a store\n", printable(folder)));
  });
}

Result<> export_backup(const Cli& cli, const ArchiveOptions& options, const std::string& folder) {
  const auto archive = Archive::open(options);
  KEEL_TRY(archive);
  Result<std::vector<Backup>> chosen = (*archive)->choose_current();
  KEEL_TRY(chosen);
  if (chosen->size() > 1)
    return fail(Errc::conflict, "this command is for one VM, and {} matches {}", options.vms, chosen->size());
  Backup& backup = chosen->front();
  if (backup.error) return tl::unexpected(*backup.error);
  if (mkdir(folder.c_str(), 0700) != 0)
    return fail(Errc::invalid, "cannot make the folder {}: {}", folder, std::strerror(errno));
  const Result<ExportFolder> made = (*archive)->assemble(backup, folder, ExportFolder::Files::named);
  if (!made) std::filesystem::remove_all(folder);
  KEEL_TRY(made);
  cli.print(made->manifest().json(),
            fmt::format("{} as of {} is in {}\n", backup.vm.name, ms_text(backup.instant->time_ms), folder));
  return {};
}

// Asks for a new base, and follows the answer. It asks each primary, since a new one may not know the wish.
class BaseWish {
 public:
  BaseWish(ApiClient& api, const std::string& vm) : api_(api), vm_(vm) {}

  const Json& backup() const { return backup_; }

  Pending check(bool only_ask) {
    const Result<Json> now = api_.get_vm(vm_);
    KEEL_TRY(now);
    backup_ = now->value("backup", Json());
    const uint64_t base = backup_.is_null() ? 0 : backup_.at("base").get<uint64_t>();
    if (asked_ && !backup_.is_null() && backup_.at("wish_met") >= asked_->wish) return kDone;
    const Json primary = Json::array({now->at("id"), now->at("generation")});
    const bool stands = asked_ && asked_->primary == primary && !backup_.is_null();
    if (!stands) {
      const Result<Json> answer =
          api_.json("POST", fmt::format("{}/backup?replace_base={}", vm_target(vm_), base));
      if (!answer || answer->at("base") != base) {
        if (asked_) asked_->primary = nullptr;
        return answer ? Pending("its base has just changed") : pass_on(answer);
      }
      asked_ = {primary, answer->at("wish")};
    }
    if (only_ask) return kDone;
    return backup_.is_null() || is_blank(backup_.at("trouble")) ? "a new base is being sent"
                                                                : word(backup_.at("trouble"));
  }

 private:
  struct Asked {
    Json primary;
    Json wish;
  };

  ApiClient& api_;
  const std::string& vm_;
  Json backup_;
  std::optional<Asked> asked_;
};

Result<> replace_base(const Cli& cli, ApiClient& api, const std::string& vm, const WaitOptions& wait) {
  BaseWish wish(api, vm);
  KEEL_TRY(wait_for(wait, [&] { return wish.check(wait.no_wait); }));
  cli.print(wish.backup(), fmt::format("{} {} a new base\n", vm, wait.no_wait ? "will get" : "has"));
  return {};
}

}  // namespace

void add_backup_commands(Cli& cli) {
  struct Options {
    std::string path;
    std::string vm;
    ArchiveOptions archive;
    WaitOptions wait{.timeout_s = 0};
  };
  const auto options = std::make_shared<Options>();
  CLI::App& group = cli.group("backup", "List, check and restore the backups in an object store");
  cli.command(group, "keygen", "Make the key that backups are encrypted to, and print its public half",
              [&cli, options] { return make_key(cli, options->path); })
      ->add_option("FILE", options->path, "A new file, to keep away from the hosts")
      ->required();
  cli.command(group, "init", "Mark a folder as a store, without waiting for every host to find it",
              [&cli, options] { return make_store(cli, options->path); })
      ->add_option("FOLDER", options->path, "It must exist, with its share mounted")
      ->required();
  add_backup_list_command(cli, group);
  add_backup_restore_command(cli, group);

  CLI::App& exporting =
      *cli.command(group, "export", "Write one instant of a VM as `vm export` would have",
                   [&cli, options] { return export_backup(cli, options->archive, options->path); });
  options->archive.add_to(exporting);
  options->archive.add_at(exporting);
  exporting.add_option("FOLDER", options->path, "A new folder")->required();

  add_backup_upkeep_commands(cli, group);
  CLI::App& base = *cli.api_command(
      group, "base", "Have a VM's pages all sent again, so that later backups need no earlier object",
      [&cli, options](ApiClient& api) { return replace_base(cli, api, options->vm, options->wait); });
  base.add_option("VM", options->vm)->required();
  options->wait.add_to(base);
}

}  // namespace keel::cli

#include "cli/backup/archive.h"

#include <boost/algorithm/string/trim.hpp>

#include "backup/replay.h"
#include "cli/backup/bulk.h"
#include "cli/backup/times.h"
#include "cli/text.h"
#include "config/files.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

using backup::Mark;

constexpr size_t kListedAtOnce = 16;

Result<backup::SecretKey> read_key(const std::string& file) {
  if (file.empty()) return fail(Errc::invalid, "give the key's file with --key, or in KEEL_BACKUP_KEY");
  const Result<std::string> text = read_file(file, KiB);
  if (!text) return fail(Errc::invalid, "{}", text.error().message);
  const Result<backup::SecretKey> key =
      backup::SecretKey::parse(boost::trim_copy(std::string(as_typed(*text))));
  if (!key) return reword(key.error(), "{} {}", file, key.error().message);
  return *key;
}

int64_t began_ms(const Backup& backup) {
  return backup.history ? backup.history->marked(Mark::Kind::began).value_or(0) : 0;
}

// Says what is left, since nothing falls back to that by itself.
Error with_advice(Error error, backup::History& history, uint64_t broken_at) {
  if (error.code != Errc::corrupt || !history.list_all()) return error;
  std::vector<const backup::StoredObject*> earlier = history.restorable();
  std::erase_if(earlier, [&](const auto* object) { return object->number >= broken_at; });
  if (!earlier.empty()) error.message += fmt::format(". Try --at {}", ms_text(earlier.back()->time_ms));
  return error;
}

}  // namespace

int64_t now_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string ms_text(int64_t time_ms) {
  return time_text(Duration(std::min(time_ms, Duration::max() / 1ms) * 1ms).count());
}

void ArchiveOptions::add_to(CLI::App& command, bool needs_vms) {
  command.add_option("VMS", vms, "A name, or a selector such as app=teller or 'name=*'")->required(needs_vms);
  command.add_option("--id", id, "Only the VM with this id, where a name has had several")->type_name("ID");
  const auto add = [&](const char* name, auto& value, const char* type, const char* variable,
                       const char* help) {
    return command.add_option(name, value, help)->type_name(type)->envname(variable);
  };
  add("--store", location.store, "FOLDER|URL", "KEEL_BACKUP_STORE", "Where the backups are")->required();
  add("--key", key_file, "FILE", "KEEL_BACKUP_KEY", "What `backup keygen` wrote");
  add("--credentials", location.credentials, "FILE", "KEEL_BACKUP_CREDENTIALS", "For a bucket");
  add("--region", location.region, "NAME", "KEEL_BACKUP_REGION", "The bucket's")->capture_default_str();
  add("--ca", location.ca, "FILE", "KEEL_BACKUP_CA", "The bucket's authority (default: the system's)");
  command.add_option("--jobs", jobs, "How many VMs at once")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
}

// Bound to the member itself, an empty value would count as none.
CLI::Option* ArchiveOptions::add_time(CLI::App& command, const char* name, const char* help) {
  return command
      .add_option_function<std::string>(
          name, [this](const std::string& text) { time = text; }, help)
      ->type_name("TIME");
}

void ArchiveOptions::add_at(CLI::App& command) {
  add_time(command, "--at", "Such as 2027-01-05T09:30:00Z, or an age such as 15m (default: the latest)");
  command.add_flag("--deleted", deleted, "Let a selector match VMs that had been deleted by then too");
}

void ArchiveOptions::add_scratch(CLI::App& command) {
  command
      .add_option("--scratch", scratch,
                  "Where VMs' images are put together, in clear and in files with no name")
      ->type_name("FOLDER")
      ->envname("TMPDIR")
      ->capture_default_str();
}

Result<std::unique_ptr<Archive>> Archive::open(const ArchiveOptions& options, bool needs_key) {
  auto archive = std::make_unique<Archive>();
  archive->options_ = options;
  // An empty variable in a script must not mean every VM.
  if ((archive->by_name() && !limits::valid_name(options.vms)) || (needs_key && options.vms.empty()))
    return fail(Errc::invalid, "{:?} is neither a VM's name nor a selector such as 'name=*'", options.vms);
  const Result<Selector> selector = Selector::parse((archive->by_name() ? "name=" : "") + options.vms);
  KEEL_TRY(selector);
  archive->selector_ = *selector;
  if (options.time)
    KEEL_TRY(parse_time(*options.time, now_ms()).map([&](int64_t time) { archive->time_ms_ = time; }));
  if (needs_key || Selector::is_one(options.vms) || !options.key_file.empty())
    KEEL_TRY(read_key(options.key_file).map([&](const auto& key) { archive->key_ = key; }));
  KEEL_TRY(open_store(options.location).map([&](auto store) { archive->store_ = std::move(store); }));
  return archive;
}

Result<std::vector<Backup>> Archive::open_histories() {
  const Result<std::vector<std::string>> folders = store_->folders();
  KEEL_TRY(folders);
  std::vector<Backup> backups;
  for (const std::string& folder : *folders) {
    const std::optional<backup::VmFolder> vm = backup::VmFolder::parse(folder);
    if (vm && selector_.may_match(vm->name) && (options_.id.empty() || options_.id == to_hex(vm->id.value)))
      backups.push_back({*vm});
  }
  std::ranges::sort(backups, {}, &Backup::vm);
  const auto open_one = [&](size_t index) {
    Backup& backup = backups[index];
    const auto instant = backup::History::open(*store_, backup.vm).and_then([&](backup::History history) {
      return backup.history.emplace(std::move(history)).at(time_ms_);
    });
    instant ? void(backup.instant = *instant) : void(backup.error = instant.error());
  };
  KEEL_TRY(in_parallel("listing", backups.size(), kListedAtOnce, open_one));
  return backups;
}

// One whose labels cannot be read stays, with its error, or a restore could leave it out unnoticed.
Result<std::vector<Backup>> Archive::keep_matching(std::vector<Backup> backups) {
  const auto describe = [&](size_t index) {
    Backup& backup = backups[index];
    if (!key_ || !backup.history || backup.history->listed().empty()) return;
    const auto contents =
        fetch(*store_, *key_, backup.vm, backup.instant.value_or(backup.history->listed().front()));
    contents ? void(backup.description = contents->description) : void(backup.error = contents.error());
  };
  KEEL_TRY(in_parallel("reading labels", backups.size(), kListedAtOnce, describe));
  std::erase_if(backups, [this](const Backup& backup) {
    return backup.description && !selector_.matches(backup.vm.name, backup.description->labels);
  });
  const auto has_other_key = [](const Backup& backup) {
    return backup.error && backup.error->is(reason::kWrongKey);
  };
  if (!backups.empty() && std::ranges::all_of(backups, has_other_key))
    return tl::unexpected(*backups.front().error);
  if (backups.empty() && !options_.vms.empty())
    return fail(Errc::not_found, "no backup in {} matches {}", options_.location.store, options_.vms);
  return backups;
}

Result<std::vector<Backup>> Archive::choose_all() {
  return open_histories().and_then(std::bind_front(&Archive::keep_matching, this));
}

Result<std::vector<Backup>> Archive::choose_current(const std::set<backup::VmFolder>& last_resort) {
  Result<std::vector<Backup>> all = open_histories();
  KEEL_TRY(all);
  // One that cannot be listed might be the right one.
  const auto claim = [&](const Backup& backup) {
    return std::tuple(backup.error.has_value(), began_ms(backup) <= time_ms_,
                      !last_resort.contains(backup.vm), began_ms(backup));
  };
  std::vector<Backup> current;
  for (Backup& backup : *all) {
    if (current.empty() || current.back().vm.name != backup.vm.name) {
      current.push_back(std::move(backup));
    } else if (claim(backup) > claim(current.back())) {
      current.back() = std::move(backup);
    }
  }
  std::vector<std::string> deleted;
  std::erase_if(current, [&](const Backup& backup) {
    if (backup.error || by_name()) return false;
    const std::optional<int64_t> deleted_ms = backup.history->marked(Mark::Kind::deleted);
    if (!deleted_ms || *deleted_ms > time_ms_ || options_.deleted) return began_ms(backup) > time_ms_;
    deleted.push_back(backup.vm.name);
    return true;
  });
  if (!deleted.empty())
    fmt::print(stderr, "keel: without --deleted, these deleted VMs are left out: {}\n", some_of(deleted));
  for (Backup& backup : current) {
    if (backup.error || backup.instant) continue;
    backup.error = fail(Errc::not_found, reason::kNoSuchInstant, "the store has no whole backup of {}{}",
                        backup.vm.text(), options_.time ? " from " + ms_text(time_ms_) + " or before" : "")
                       .value();
  }
  return keep_matching(std::move(current));
}

Result<> Archive::read_each(const backup::VmFolder& vm, std::span<const backup::StoredObject> objects,
                            const std::function<Result<>(const backup::Contents&)>& take) {
  return fetch_each(*store_, *key_, vm, objects, [&](const auto& object, const auto& contents) -> Result<> {
    if (interrupted()) return fail(Errc::io, "interrupted");
    bytes_read_ += object.bytes;
    return take(contents);
  });
}

Result<ExportFolder> Archive::assemble(Backup& backup, const std::filesystem::path& folder,
                                       ExportFolder::Files files) {
  backup::History& history = *backup.history;
  const Result<std::vector<backup::StoredObject>> chain = history.chain_to(*backup.instant);
  if (!chain) return tl::unexpected(with_advice(chain.error(), history, backup.instant->number));
  const Manifest manifest = manifest_of(backup);
  ExportFolder images(folder);
  KEEL_TRY(images.create(manifest.sizes(), files));
  backup::Replay replay(images.descriptors(), manifest.sizes());
  size_t applied = 0;
  const Result<> read = read_each(backup.vm, *chain, [&](const backup::Contents& contents) {
    return replay.apply(contents.changes.view()).map([&] { ++applied; });
  });
  if (!read) return tl::unexpected(with_advice(read.error(), history, chain->at(applied).number));
  KEEL_TRY(replay.check(std::bind_front(&ExportFolder::note_written, &images)));
  KEEL_TRY(images.finish(manifest));
  return images;
}

Manifest manifest_of(const Backup& backup) {
  const auto mib = [](uint32_t pages) { return pages * kPageSize / MiB; };
  const ImageSizes& sizes = backup.description->sizes;
  return {.name = backup.vm.name,
          .id = to_hex(backup.vm.id.value),
          .generation = backup.instant->position.generation.value,
          .checkpoint = backup.instant->position.number,
          .memory_mib = mib(sizes.memory_pages),
          .disk_mib = mib(sizes.disk_pages),
          .key_room_mib = mib(sizes.key_pages)};
}

Json instant_json(const backup::ObjectName& instant) {
  return {{"time", ms_text(instant.time_ms)},
          {"time_ms", instant.time_ms},
          {"generation", instant.position.generation.value},
          {"checkpoint", instant.position.number}};
}

}  // namespace keel::cli

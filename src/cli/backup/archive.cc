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

constexpr size_t kListedAtOnce = 16;
constexpr int kRepeats = 6;              // Of a request that fails in passing, which takes about 6 s.
constexpr size_t kMostNamesKept = 1000;  // Of each VM, until its turn comes.

Result<backup::SecretKey> read_key(const std::string& file) {
  if (file.empty()) return fail(Errc::invalid, "give the key's file with --key, or in KEEL_BACKUP_KEY");
  const Result<std::string> text = read_file(file, KiB);
  if (!text) return fail(Errc::invalid, "{}", text.error().message);
  const Result<backup::SecretKey> key =
      backup::SecretKey::parse(boost::trim_copy(std::string(as_typed(*text))));
  if (!key) return reword(key.error(), "{} {}", file, key.error().message);
  return *key;
}

std::string doubt_in(const backup::Reading& reading) {
  if (reading.is_clear()) return "";
  return fmt::format(
      "a host's clock has been wrong, so that time may mean {} or checkpoint {}. Choose with --checkpoint",
      reading.earliest ? fmt::format("checkpoint {}", reading.earliest->position.number)
                       : "no instant at all",
      reading.latest->position.number);
}

Error ambiguous_name(std::span<const Backup> namesakes) {
  std::vector<std::string> each;
  for (const Backup& backup : namesakes) {
    const std::optional<int64_t>& deleted_ms = backup.tenure.deleted_ms;
    each.push_back(fmt::format("{} ({})", to_hex(backup.vm.id.value),
                               deleted_ms      ? "deleted " + ms_text(*deleted_ms)
                               : backup.newest ? "last backed up " + ms_text(backup.tenure.last_ms)
                                               : "no objects"));
  }
  return fail(Errc::conflict, reason::kAmbiguous, "the name {} may mean {}. Choose with --id",
              namesakes.front().vm.name, fmt::join(each, " or "))
      .value();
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
  command
      .add_option("--checkpoint", checkpoint, "No later checkpoint than this, where clocks have been wrong")
      ->type_name("NUMBER");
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
  if (options.checkpoint && !archive->by_name())
    return fail(Errc::invalid, "--checkpoint is for one VM, so give its name");
  const Result<Selector> selector = Selector::parse((archive->by_name() ? "name=" : "") + options.vms);
  KEEL_TRY(selector);
  archive->selector_ = *selector;
  if (options.time)
    KEEL_TRY(parse_time(*options.time, now_ms()).map([&](int64_t time) { archive->time_ms_ = time; }));
  if (needs_key || Selector::is_one(options.vms) || !options.key_file.empty())
    KEEL_TRY(read_key(options.key_file).map([&](const auto& key) { archive->key_ = key; }));
  KEEL_TRY(
      open_store(options.location, kRepeats).map([&](auto store) { archive->store_ = std::move(store); }));
  return archive;
}

Result<std::vector<Backup>> Archive::open_histories() {
  const Result<std::vector<std::string>> folders = store_->folders("");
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
    const auto shares_name = [&](size_t other) {
      return other < backups.size() && backups[other].vm.name == backup.vm.name;
    };
    if (const Result<> done = survey(backup, shares_name(index - 1) || shares_name(index + 1)); !done)
      backup.error = done.error();
  };
  KEEL_TRY(in_parallel("listing", backups.size(), kListedAtOnce, open_one));
  return backups;
}

Result<> Archive::survey(Backup& backup, bool has_namesakes) {
  Result<backup::History> opened = backup::History::open(*store_, backup.vm);
  KEEL_TRY(opened);
  backup::History& history = backup.history.emplace(std::move(*opened));
  const Result<backup::Reading> reading =
      key_ && !options_.checkpoint ? read_time(*store_, *key_, history, time_ms_)
                                   : history.read_time(time_ms_, options_.checkpoint.value_or(UINT64_MAX));
  KEEL_TRY(reading);
  backup.instant = options_.checkpoint ? reading->latest : reading->earliest;
  if (!options_.checkpoint) backup.doubt = doubt_in(*reading);
  if (backup.instant) backup.rivals = history.rivals_of(*backup.instant, time_ms_);
  if (!history.listed().empty()) backup.newest = history.listed().front();
  backup.tenure = backup::Tenure::of(history);
  if (history.listed().size() > kMostNamesKept) history.forget();
  if (!has_namesakes || !key_ || !backup.newest) return {};
  const Result<backup::Contents> contents = fetch(*store_, *key_, backup.vm, *backup.newest);
  if (contents) backup.tenure.knows = contents->description.namesakes;
  // A predecessor's damage, or its older key, must not fail its successor for good.
  if (contents || contents.error().code == Errc::corrupt || contents.error().is(reason::kWrongKey)) return {};
  return pass_on(contents);
}

// Two senders' objects of one checkpoint have the same images, but either may have the later description.
Result<> Archive::describe(Backup& backup) {
  const backup::StoredObject object = backup.instant.value_or(*backup.newest);
  const Result<backup::Contents> contents = fetch(*store_, *key_, backup.vm, object);
  if (!contents) return tl::unexpected(with_advice(contents.error(), *backup.history, object.number));
  backup::Description latest = contents->description;
  for (const backup::StoredObject& rival : backup.rivals) {
    const Result<backup::Contents> other = fetch(*store_, *key_, backup.vm, rival);
    if (!other && other.error().code != Errc::corrupt) return pass_on(other);
    if (other && !latest.edition.empty() && other->description.edition > latest.edition)
      latest = other->description;
  }
  backup.description = std::move(latest);
  return {};
}

// One whose labels cannot be read stays, with its error, or a restore could leave it out unnoticed.
Result<std::vector<Backup>> Archive::keep_matching(std::vector<Backup> backups) {
  const auto describe_one = [&](size_t index) {
    Backup& backup = backups[index];
    const bool has_other_error = backup.error && !backup.error->is(reason::kNoSuchInstant);
    if (!key_ || !backup.newest || has_other_error) return;
    if (const Result<> done = describe(backup); !done) backup.error = done.error();
  };
  KEEL_TRY(in_parallel("reading labels", backups.size(), kListedAtOnce, describe_one));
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

Backup Archive::choose_bearer(std::span<Backup> namesakes) const {
  std::vector<backup::Tenure> tenures;
  for (Backup& backup : namesakes) {
    if (backup.error) return std::move(backup);  // It might be the right one.
    tenures.push_back(backup.tenure);
  }
  const std::optional<size_t> bearer = bearer_at(tenures, time_ms_);
  const auto is_to_come = [this](const backup::Tenure& each) { return each.began_ms > time_ms_; };
  const bool between_two =
      bearer && tenures[*bearer].is_deleted_by(time_ms_) && std::ranges::any_of(tenures, is_to_come);
  if (bearer && !(between_two && by_name())) return std::move(namesakes[*bearer]);
  return {.vm = namesakes.front().vm, .error = ambiguous_name(namesakes)};
}

Result<std::vector<Backup>> Archive::choose_current(const std::set<backup::VmFolder>& last_resort) {
  Result<std::vector<Backup>> all = open_histories();
  KEEL_TRY(all);
  std::map<std::string, std::vector<Backup>> by_names;
  for (Backup& backup : *all) by_names[backup.vm.name].push_back(std::move(backup));
  const auto is_passed_over = [&](const Backup& backup) {
    const bool may_be_meant = options_.time || (options_.checkpoint && (backup.instant || backup.error));
    return last_resort.contains(backup.vm) && !may_be_meant;
  };
  std::vector<Backup> current;
  for (auto& [name, namesakes] : by_names) {
    if (namesakes.size() > 1) std::erase_if(namesakes, is_passed_over);
    // What a prune has left of a copy must not hide the backup that it was made from.
    if (std::ranges::any_of(namesakes, [](const Backup& each) { return each.tenure.is_set_aside; })) {
      std::erase_if(namesakes, [](const Backup& each) {
        return !each.error && !each.newest && each.tenure.deleted_ms && !each.tenure.is_set_aside;
      });
    }
    current.push_back(choose_bearer(namesakes));
  }
  std::vector<std::string> deleted;
  std::erase_if(current, [&](const Backup& backup) {
    if (backup.error || by_name()) return false;
    const backup::Tenure& tenure = backup.tenure;
    if (!tenure.is_deleted_by(time_ms_) || options_.deleted)
      return tenure.began_ms > time_ms_ && !tenure.beginning_lost;
    deleted.push_back(backup.vm.name);
    return true;
  });
  if (!deleted.empty())
    fmt::print(stderr, "keel: without --deleted, these deleted VMs are left out: {}\n", some_of(deleted));
  for (Backup& backup : current) {
    if (!backup.doubt.empty())
      backup.error = fail(Errc::conflict, reason::kAmbiguous, "{}", backup.doubt).value();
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
  if (const Result<> checked = replay.check(std::bind_front(&ExportFolder::note_written, &images)); !checked)
    return tl::unexpected(with_advice(checked.error(), history, backup.instant->number));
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
          .key_room_mib = mib(sizes.key_pages),
          .network = backup.description->network};
}

Json instant_json(const backup::ObjectName& instant) {
  return {{"time", ms_text(instant.time_ms)},
          {"time_ms", instant.time_ms},
          {"generation", instant.position.generation.value},
          {"checkpoint", instant.position.number}};
}

}  // namespace keel::cli

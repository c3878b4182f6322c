#include "host/backup_share.h"

#include <sys/stat.h>

#include "backup/object.h"
#include "client/json.h"
#include "storage/try.h"

namespace keel::host {
namespace {

constexpr std::string_view kPrefix = "/keel/backup-mounts/";

}  // namespace

Result<BackupShare::Sight> BackupShare::look(backup::ObjectStore& store, const std::string& folder,
                                             bool known_used) {
  KEEL_TRY(store.has("", {}));
  const Result<size_t> depth = backup::depth_below_mount(folder);
  KEEL_TRY(depth);
  struct stat status {};
  if (stat(folder.c_str(), &status) != 0) return fail(Errc::io, "cannot read {}", folder);
  if (known_used) return Sight{folder, *depth, status.st_ino, true};
  return store.folders("").map([&](const std::vector<std::string>& names) {
    const auto is_vms = [](const std::string& name) { return backup::VmFolder::parse(name).has_value(); };
    return Sight{folder, *depth, status.st_ino, std::ranges::any_of(names, is_vms)};
  });
}

void BackupShare::judge(const Sight& sight, bool has_vms, Callback<std::string> done) {
  publish(sight);
  if (sight.used) return done("");
  if (!has_vms) return done(fail(Errc::not_found, "it has nothing to send"));
  const auto listed = [this, sight, done = std::move(done)](const Result<std::vector<Entry>>& notes) {
    // A lease store that has gone back may lack a note that its host has yet to write again.
    services_.node.check_lease_store(lifetime_.guard([this, sight, done, notes](const Result<>& checked) {
      if (notes && checked && !services_.node.lease_store_is_old()) notes_ = *notes;
      notes_ ? done(why_bare(sight)) : done(fail(Errc::unavailable, "the lease store is not in service"));
    }));
  };
  services_.leases.list(std::string(kPrefix), lifetime_.guard(listed));
}

// The lease store may have lost the note at any time.
void BackupShare::publish(const Sight& sight) {
  const std::string key = std::string(kPrefix) + services_.config.name.value;
  const std::string note =
      to_text(Json{{"folder", sight.folder}, {"below_mount", sight.below_mount}, {"inode", sight.inode}});
  services_.leases.get(key, lifetime_.guard([this, key, note](const Result<Entry>& stored) {
    if (stored && stored->value != note)
      services_.leases.swap(key, stored->revision, note, [](const auto&) {});
  }));
}

std::string BackupShare::why_bare(const Sight& sight) const {
  for (const Entry& entry : *notes_) {
    const HostId host{entry.key.substr(kPrefix.size())};
    Json note = parse_json(entry.value).value_or(Json());
    if (host == services_.config.name || services_.addresses.find(host) == nullptr || !note.is_object())
      continue;
    if (note["folder"] == sight.folder && note["inode"] != sight.inode && note["below_mount"].is_number() &&
        note["below_mount"] < sight.below_mount)
      return fmt::format("{} is empty, and lacks the mount that it has on {}", sight.folder, host);
  }
  return "";
}

}  // namespace keel::host

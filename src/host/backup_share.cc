#include "host/backup_share.h"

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
  if (known_used) return Sight{folder, *depth, true};
  return store.folders("").map([&](const std::vector<std::string>& names) {
    const auto is_vms = [](const std::string& name) { return backup::VmFolder::parse(name).has_value(); };
    return Sight{folder, *depth, std::ranges::any_of(names, is_vms)};
  });
}

void BackupShare::judge(const Sight& sight, bool has_vms, Callback<std::string> done) {
  publish(sight);
  if (sight.used) return done("");
  if (!has_vms) return done(fail(Errc::not_found, "it has nothing to send"));
  const auto listed = [this, sight, done = std::move(done)](const Result<std::vector<Entry>>& notes) {
    if (notes) notes_ = *notes;
    notes_ ? done(why_bare(sight)) : done(pass_on(notes));
  };
  services_.leases.list(std::string(kPrefix), lifetime_.guard(listed));
}

void BackupShare::publish(const Sight& sight) {
  const std::string note = to_text(Json{{"folder", sight.folder}, {"below_mount", sight.below_mount}});
  if (note == own_.value) return;
  services_.leases.swap(std::string(kPrefix) + services_.config.name.value, own_.revision, note,
                        lifetime_.guard([this, sight](const Result<Swapped>& swapped) {
                          if (!swapped) return;
                          // The first try of a life only learns the revision.
                          if (std::exchange(own_, swapped->now).revision == 0) publish(sight);
                        }));
}

std::string BackupShare::why_bare(const Sight& sight) const {
  for (const Entry& entry : *notes_) {
    const HostId host{entry.key.substr(kPrefix.size())};
    Json note = parse_json(entry.value).value_or(Json());
    if (host == services_.config.name || services_.addresses.find(host) == nullptr || !note.is_object())
      continue;
    if (note["folder"] == sight.folder && note["below_mount"].is_number() &&
        note["below_mount"] < sight.below_mount)
      return fmt::format("{} is empty, and lacks the mount that it has on {}", sight.folder, host);
  }
  return "";
}

}  // namespace keel::host

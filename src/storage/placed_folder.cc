#include "storage/placed_folder.h"

#include <algorithm>
#include <random>

#include "storage/directory.h"
#include "storage/posix_file_system.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNoStore =
    "{} has no store. Mount its volume; or, if the disk is new, run `keeld init-disk --config FILE`";

struct Found {
  std::shared_ptr<DataFolder> files;
  FolderMark mark;
  std::optional<PlaceFile> file;
  bool formatted = false;  // A daemon has run there.
};

// It writes nothing. Errc::not_found if there is no such folder.
Result<Found> look_into(const fs::path& path) {
  auto files = DataFolder::at(path);
  if (!files && files.error().code == Errc::not_found) return fail(Errc::not_found, kNoStore, path.native());
  KEEL_TRY(files);
  const auto mark = mark_of((*files)->held_path());
  KEEL_TRY(mark);
  const auto file = read_place(**files);
  KEEL_TRY(file);
  const auto names = (*files)->list();
  KEEL_TRY(names);
  return Found{std::move(*files), *mark, *file, std::ranges::any_of(*names, is_store_file)};
}

PlaceId new_place_id() {
  std::random_device device;
  return {std::uniform_int_distribution<uint64_t>(1)(device)};
}

}  // namespace

Result<PlacedFolder> PlacedFolder::open(const fs::path& path, const HostId& host) {
  const auto found = look_into(path);
  KEEL_TRY(found);
  if (!found->file) {
    if (!found->formatted) return fail(Errc::not_found, kNoStore, path.native());
    const PlaceFile file{{new_place_id(), Place::Origin::upgraded}, found->mark, host.value};
    return keep_place(*found->files, found->files->held_path(), file).map([&] {
      return PlacedFolder(found->files, file);
    });
  }
  if (found->file->host != host.value) {
    return fail(Errc::not_found, "{} holds the store of {}. Mount the volume of {}", path.native(),
                found->file->host, host);
  }
  const auto copied =
      found->mark.may_be_shared() ? is_copied_place(*found->files, found->files->held_path()) : false;
  KEEL_TRY(copied);
  if (found->file->folder != found->mark || *copied) {
    return fail(Errc::not_found,
                "{} holds a copy of a store. Mount the original's volume; or, to give the original up, run "
                "`keeld adopt-disk --config FILE`",
                path.native());
  }
  std::ignore = keep_place(*found->files, found->files->held_path(),
                           *found->file);  // It mends a bad block, and one good one will do.
  return PlacedFolder(found->files, *found->file);
}

Result<std::string> PlacedFolder::mend() {
  auto done = files_->mend();
  KEEL_TRY(done);
  KEEL_TRY(mark_of(files_->held_path()).map([this](FolderMark mark) { file_.folder = mark; }));
  KEEL_TRY(keep_place(*files_, files_->held_path(), file_));
  return done;
}

Result<> init_place(const fs::path& path, const HostId& host) {
  KEEL_TRY(make_private_directory(path));
  const auto found = look_into(path);
  KEEL_TRY(found);
  if (found->formatted) {
    return fail(Errc::conflict,
                "{} already holds a store. Use that with `keeld adopt-disk`, or move its files away first",
                path.native());
  }
  return keep_place(*found->files, found->files->held_path(),
                    {{new_place_id(), Place::Origin::made}, found->mark, host.value});
}

Result<> adopt_place(const fs::path& path, const HostId& host) {
  const auto found = look_into(path);
  KEEL_TRY(found);
  if (!found->file && !found->formatted) return fail(Errc::conflict, kNoStore, path.native());
  if (found->file && found->file->host != host.value)
    return fail(Errc::conflict, "{} holds the store of {}, not of {}", path.native(), found->file->host,
                host);
  const auto disk = identity_in(*found->files);
  KEEL_TRY(disk);
  const auto copied = found->file ? is_copied_place(*found->files, found->files->held_path()) : true;
  KEEL_TRY(copied);
  // To adopt a copy twice must not make it pass for an original.
  const bool original =
      !*copied && found->file->folder == found->mark &&
      found->file->place != Place{found->file->place.id, Place::Origin::copied, disk->boots};
  const Place place = original ? Place{found->file->place.id, Place::Origin::returned, disk->boots}
                               : Place{new_place_id(), Place::Origin::copied, disk->boots};
  return keep_place(*found->files, found->files->held_path(), {place, found->mark, host.value});
}

}  // namespace keel::storage

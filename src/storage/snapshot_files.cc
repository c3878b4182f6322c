#include "storage/snapshot_files.h"

#include "storage/format.h"
#include "storage/try.h"

namespace keel::storage {
Result<Bytes> read_whole(FileSystem& files, const std::string& name, bool* unreadable) {
  const auto file = files.open(name, Access::read);
  KEEL_TRY(file);
  const auto size = (*file)->size();
  KEEL_TRY(size);
  std::string bytes(*size, '\0');
  const auto whole = (*file)->read_what_is_left(0, bytes);
  KEEL_TRY(whole);
  if (unreadable != nullptr && !*whole) *unreadable = true;
  return Bytes(std::move(bytes));
}

Result<std::optional<Snapshot>> read_snapshot(FileSystem& files) {
  std::optional<Snapshot> newest;
  bool unreadable = false;
  for (const char* name : kSnapshotNames) {
    auto copy = read_whole(files, name, &unreadable).and_then(decode_snapshot);
    if (copy) {
      if (!newest || copy->serial > newest->serial) newest = std::move(*copy);
    } else if (copy.error().code != Errc::corrupt && copy.error().code != Errc::not_found) {
      return pass_on(copy);
    }
  }
  if (!newest && unreadable) return fail(Errc::io, "the disk cannot read either snapshot");
  return newest;
}

}  // namespace keel::storage

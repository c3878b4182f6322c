#include "storage/ballast.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "storage/posix_file_system.h"
#include "storage/segments/layout.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

constexpr const char* kName = "room-for-start";
constexpr uint64_t kForLog = 8 * MiB;  // The rest of the log's segment, and what a start writes again.
constexpr uint64_t kShareOfFree = 4;

}  // namespace

Result<> Ballast::top_up() {
  if (!needed_) return {};
  const auto root = files_.open(segments::kRootNames[0], Access::read);
  KEEL_TRY(root);
  struct statfs volume {};
  if (fstatfs((*root)->descriptor(), &volume) != 0)
    return os_error(Errc::io, "statfs", segments::kRootNames[0]);
  needed_ = volume.f_type == XFS_SUPER_MAGIC;
  const auto root_size = (*root)->size();
  KEEL_TRY(root_size);
  const uint64_t wanted = kForLog + segments::kRootNames.size() * *root_size;
  if (!files_.open_unguarded(kName, Access::read)) reserved_ = 0;
  if (!needed_ || wanted <= reserved_ || files_.free_bytes() / kShareOfFree < wanted) return {};
  const auto file = files_.open_unguarded(kName, Access::write);
  KEEL_TRY(file);
  return (*file)->reserve(0, wanted).map([&] { reserved_ = wanted; });
}

Result<> Ballast::drop() {
  KEEL_TRY(files_.open_unguarded(kName, Access::read));
  reserved_ = 0;
  return files_.open_unguarded(kName, Access::write).and_then([](const auto& file) {
    return file->resize(0);
  });
}

}  // namespace keel::storage

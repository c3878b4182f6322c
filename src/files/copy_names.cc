#include "files/copy_names.h"

#include <algorithm>

namespace keel::files {
namespace {

constexpr const char* kFile = "copy-names";

struct Kept {
  uint64_t request = 0;
  uint64_t contents = 0;
};

struct Bucket {
  uint64_t count = 0;
  std::array<Kept, kBlockSize / sizeof(Kept) - 1> names{};
};

struct Search {
  std::optional<uint64_t> contents;
  uint64_t offset = 0;  // Without `contents`: of the bucket that has room, and its count.
  uint64_t count = 0;
};

Search search(Volume& volume, Inode file, uint64_t request) {
  for (uint64_t blocks = 1;; blocks *= 2) {
    const uint64_t offset = (blocks - 1 + request % blocks) * kBlockSize;
    Bucket bucket;
    volume.read(file, offset, {reinterpret_cast<char*>(&bucket), sizeof bucket});
    const auto used = std::span(bucket.names).first(std::min(bucket.count, bucket.names.size()));
    if (const auto found = std::ranges::find(used, request, &Kept::request); found != used.end())
      return {found->contents};
    if (used.size() < bucket.names.size()) return {std::nullopt, offset, used.size()};
  }
}

Inode file_on(Volume& volume) {
  const Inode folder = volume.hidden_folder();
  return folder != 0 ? volume.find(folder, kFile) : 0;
}

}  // namespace

std::optional<uint64_t> find_copy_name(Volume& volume, uint64_t request) {
  const Inode file = file_on(volume);
  return file != 0 ? search(volume, file, request).contents : std::nullopt;
}

void add_copy_name(Volume& volume, CopyName name) {
  Inode file = file_on(volume);
  if (file == 0) file = volume.make({volume.hidden_folder(), kFile}, S_IFREG | S_IRWXU);
  const Search room = search(volume, file, name.request);
  volume.write(file, room.offset + offsetof(Bucket, names) + room.count * sizeof(Kept),
               encode(Kept{name.request, name.contents}));
  volume.write(file, room.offset, encode(room.count + 1));
}

}  // namespace keel::files

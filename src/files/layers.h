// Flattens a container image's layers into one root. Safe on any input, as `unpack_root` is.
#pragma once

#include "files/root.h"
#include "files/unpacker.h"

namespace keel::files {

// After a failure it is of no more use.
class Layers {
 public:
  // The files may take `most_bytes` at any time, those that a later layer removes included.
  explicit Layers(size_t most_bytes);

  // Lays an uncompressed layer over the others. It need not end as an archive should, so check its digest
  // first.
  Result<> add(std::string tar);
  // With those on the way, unless it is there.
  Result<> make_folder(const std::string& path);

  struct File {
    mode_t permissions;
    std::string start;
  };
  // The regular file that `path` leads to, with up to `most_bytes` of its content.
  std::optional<File> read(const std::string& path, size_t most_bytes);

  // A tar archive for `unpack_root`. The same layers always give the same bytes.
  Result<std::string> pack(size_t most_bytes);

 private:
  Result<> attempt(const std::function<void()>& steps);
  void clear_way(std::string_view tar);
  Place find(const std::string& path, bool follow);
  void remove_all(const Place& place);
  std::vector<Place> contents_of(Inode folder);

  std::string current_;
  SparseDisk disk_;
  Unpacker unpacker_;
  Volume& volume_ = unpacker_.volume();
};

}  // namespace keel::files

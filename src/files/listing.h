// A release's files, known by their content. Listings stay on VMs' disks, so neither an Item's fields nor
// any hash here may change.
#pragma once

#include "files/volume.h"

namespace keel::files {

struct Item {
  std::string path;   // From the top, with no link on the way.
  uint32_t mode = 0;  // With the type.
  uint32_t user = 0;
  uint32_t group = 0;
  uint64_t size = 0;
  uint64_t hash = 0;    // Of the type and the content, or of a link's target. Only a folder's is 0.
  int64_t seconds = 0;  // When it was modified. No comparison looks at that.
  int64_t nanoseconds = 0;

  bool is_folder() const { return S_ISDIR(mode); }
  // Of all but the time.
  uint64_t fingerprint() const;
};

using Listing = std::map<std::string, Item>;  // By path, so a folder comes before what is in it.

Item describe(Volume& volume, const std::string& path, Inode inode);

// Visits all but the top folder and /lost+found. It enters a folder if `visit` returns true.
void walk(Volume& volume,
          const std::function<bool(const std::string& path, Inode inode, mode_t type)>& visit);

// An item's place, with no link followed. Its inode is 0 if nothing is there.
Place place_of(Volume& volume, const std::string& path);

using VisitBytes = std::function<void(uint64_t offset, std::string_view bytes)>;

// Visits a file's content, except for blocks of zeros, in chunks of about 24 KiB. The bytes themselves say
// where a chunk ends, so an insertion changes only the chunks around it.
void each_chunk(Volume& volume, Inode file, const VisitBytes& visit);

inline std::string parent_of(const std::string& path) { return path.substr(0, path.rfind('/')); }

}  // namespace keel::files

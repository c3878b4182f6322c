// What a client and the guest's kernel say to each other to bring a new root. The host only carries it, and
// all of it is in the form of base/codec.h.
//
//   1. An empty parcel with Ask::inventory. The answer tells the client which of its items are new.
//   2. Those items with Ask::compare. The answer says what is in the way, and which contents the VM lacks.
//   3. The items and those contents with Ask::lay, in a restart.
//
// The first two change nothing, and may see a disk that is being written. The third checks everything again.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "files/listing.h"

namespace keel::files {

// A part of a file: `literal`, or else `size` bytes of a file that the VM has.
struct Piece {
  uint64_t at = 0;
  Bytes literal;
  uint32_t source = 0;  // Its place in Parcel::sources.
  uint64_t from = 0;
  uint64_t size = 0;
};

struct Content {
  uint64_t hash = 0;
  std::vector<Piece> pieces;  // Zeros lie between them. A link's target is one literal.
};

struct NewItem {
  Item item;
  std::string same_as;  // An earlier path of which this is a hard link.
};

// `copy_out` and `has_copy` are for copying.h. Their errands have a path and a CopyQuestion in place of a
// parcel.
enum class Ask : uint8_t { inventory, compare, lay, copy_out, has_copy };

// What becomes of the last release's files that the root does not name.
enum class Rest : uint8_t {
  stays,    // Except for Parcel::removed.
  goes,     // The parcel has every item.
  returns,  // As `stays`. Only `keel apply` before 0.6.0 sends it.
  shrinks,  // The last release has this very root already, so only Parcel::removed can change anything.
};

inline constexpr uint32_t kParcelFormat = 1;
// Among Parcel::overwrite, it limits that to contents which are new to the guest. It is no path, so earlier
// kernels pass over it.
inline constexpr std::string_view kOnlyWithNewContent = "only with new content";
// Likewise, and it asks for no such limit. The parcels of 0.3.0 have neither.
inline constexpr std::string_view kWhateverTheContent = "whatever the content";

struct Parcel {
  uint32_t format = kParcelFormat;
  std::string root;                 // Only earlier kernels read it.
  std::optional<std::string> base;  // The release from which it holds the differences.
  Rest rest = Rest::stays;
  std::vector<uint64_t> removed;       // Fingerprints.
  std::vector<std::string> overwrite;  // Paths at which the guest's data is to give way.
  std::vector<NewItem> items;          // In order of path.
  std::vector<std::string> sources;
  std::vector<Content> contents;
};

// From the host, which knows the names of the VM's releases.
struct Errand {
  Ask ask = Ask::inventory;
  std::string current;
  std::optional<std::string> previous;
  Bytes parcel;
  uint64_t early_releases = 1;  // At least as many as the VM had before 0.6.0, and so under 0.3.0.
};

struct Inventory {
  std::string release;
  std::vector<uint64_t> fingerprints;
};

struct Chunk {
  uint64_t at = 0;
  uint32_t size = 0;
  uint64_t hash = 0;
};

struct Source {
  std::string path;
  std::vector<Chunk> chunks;
};

// An empty parcel stands for the current release's own root, and gets only the conflicts.
struct Comparison {
  uint64_t changes = 0;                // Paths that would differ from the current release's.
  std::vector<std::string> conflicts;  // Those of them that the guest has written.
  std::vector<uint64_t> wanted;        // Contents, by hash.
  std::vector<Source> sources;         // Files that the release replaces or removes.
};

// A release's name is the id of the root that it was given, and after a dot whatever makes it unique.
inline std::string root_of(const std::string& release) { return release.substr(0, release.find('.')); }

std::string conflict_message(const std::vector<std::string>& conflicts);

}  // namespace keel::files

// A replica's bytes lie among those of all the others, each replica's under a key of its own. Destroying the
// key deletes them at once, wherever they are.
#pragma once

#include <array>
#include <vector>

#include "storage/segments/data_files.h"
#include "storage/segments/nonces.h"

namespace keel::storage::segments {

using Key = std::array<char, 16>;

inline constexpr std::string_view kKeyPrefix = "key-";

// A run of bytes in the data file, inside one segment.
struct Extent {
  uint64_t address = 0;
  uint32_t size = 0;
};
using Extents = std::vector<Extent>;

Key random_key();
// How format 2 names a key. That gives half of it away, so format 3 draws the id at random.
uint64_t checksum_of(const Key& key);

// Both are durable when they return, and safe to repeat.
Result<> save_key(FileSystem& files, uint64_t id, const Key& key);
Result<> destroy_key(FileSystem& files, uint64_t id);
// Nothing if it is missing, damaged or unreadable.
Result<std::optional<Key>> load_key(FileSystem& files, uint64_t id);

// The data file as one replica sees it. For any thread.
class Vault {
 public:
  Vault(std::shared_ptr<const DataFiles> data, std::shared_ptr<const Nonces> nonces, const Key& key)
      : data_(std::move(data)), nonces_(std::move(nonces)), key_(key) {}

  // Gives the bytes to store at `address`. It is its own inverse, and `out` may be `bytes`.
  void crypt(uint64_t address, std::string_view bytes, char* out) const;
  void prefetch(std::span<const Extent> extents) const;  // They must be in the order of their addresses.
  // A block that cannot be read gives wrong bytes, as one that has rotted would, and sets `unreadable`.
  Result<std::string> read(std::span<const Extent> extents, bool* unreadable = nullptr) const;

  // The same, for one who gives up what it cannot read. See sure_reads.h.
  std::shared_ptr<const Vault> with_sure_reads(FileSystem& files) const;

  // Writes the key's file again if the device no longer has it right. A start would lose every page for that.
  Result<> mend_key(FileSystem& files, uint64_t id) const;

 private:
  void crypt(Stretch from, std::string_view bytes, char* out) const;

  std::shared_ptr<const DataFiles> data_;
  std::shared_ptr<const Nonces> nonces_;
  Key key_;
};

}  // namespace keel::storage::segments

// The seam between the store and a disk: one flat directory of sparse files.
// A call that finds no room, or no free descriptor, fails with Errc::busy and may be repeated. Other failures
// are Errc::io, except that a read gives Errc::corrupt if the device cannot read one of its blocks.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace keel::storage {

// The unit of direct writes. A power loss in the middle of a write harms no block outside it.
inline constexpr size_t kBlockSize = 4096;

constexpr uint64_t round_up_to_block(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// Reads a range by `read`, with zeros for each block that cannot be read. Says whether there were none.
using Read = std::function<Result<>(uint64_t offset, std::span<char> out)>;
Result<bool> read_what_is_left(uint64_t offset, std::span<char> out, const Read& read);

// Safe to use from several threads. Nothing written is durable before `sync`.
class File {
 public:
  virtual ~File() = default;

  // Holes, and whatever lies past the end, read as zeros.
  virtual Result<> read(uint64_t offset, std::span<char> out) = 0;
  // The same, but blocks that cannot be read give zeros, for a checksum to find. Says whether there were
  // none.
  Result<bool> read_what_is_left(uint64_t offset, std::span<char> out);
  // Writing all of an unreadable block mends it. Writing a part fails, since the kernel must read the rest.
  virtual Result<> write(uint64_t offset, std::span<const std::string_view> pieces) = 0;
  Result<> write(uint64_t offset, std::string_view bytes) { return write(offset, {&bytes, 1}); }

  // From the start of the file, and with zeros up to the end of a block.
  Result<> write_whole_blocks(std::string bytes);

  // Writes and syncs. Several threads may do so at once, and each hears of any failure of its own bytes.
  virtual Result<> write_durably(uint64_t offset, std::string_view bytes) {
    return write(offset, bytes).and_then([this] { return sync(); });
  }
  // Takes the descriptors for that now, so that a later shortage of them stops no write.
  virtual Result<> expect_durable_writes() { return {}; }
  // Writes durably, and calls `meanwhile` once the bytes are on their way. If that syncs another file, the
  // device makes both durable at once.
  using Work = std::function<Result<>()>;
  virtual Result<> write_durably_during(uint64_t offset, std::string_view bytes, const Work& meanwhile);

  virtual Result<uint64_t> size() = 0;
  virtual Result<> resize(uint64_t size) = 0;
  // Sets blocks aside for a range, so that writing there needs no more room. The file grows to cover it.
  virtual Result<> reserve(uint64_t offset, uint64_t size) = 0;
  // Makes a range of whole blocks a hole.
  virtual Result<> discard(uint64_t offset, uint64_t size) = 0;
  // The first offset from here on that may not be in a hole.
  virtual Result<std::optional<uint64_t>> next_data(uint64_t offset) = 0;

  // The parts of a range whose blocks another file has too, as after `cp` on XFS. Overwriting them takes
  // room. Each is given as its start and its end.
  using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;
  virtual Ranges shared(uint64_t /*offset*/, uint64_t /*size*/) { return {}; }

  // Sends a range to the device and waits, so that `sync` finds little left to do. Promises nothing.
  virtual Result<> write_back(uint64_t offset, uint64_t size) = 0;
  virtual Result<> sync() = 0;

  // Makes reads give what the device holds. After a failed sync Linux keeps the pages that it could not
  // write, marked clean: any process can read them, and no later sync writes them.
  virtual void drop_cache() = 0;

  // Starts to read a range into the cache, and does not wait.
  virtual void prefetch(uint64_t /*offset*/, uint64_t /*size*/) {}
  // Lets the cache forget a range that is durable and will not be read again.
  virtual void evict(uint64_t /*offset*/, uint64_t /*size*/) {}

  // For handing the file to another process. It stays this object's; a fake file has none (-1).
  virtual int descriptor() const = 0;
};

enum class Access : uint8_t {
  read,    // Errc::not_found if it does not exist.
  write,   // Creates it if need be.
  direct,  // The same, past the page cache: writes start on a block, and are padded to one with zeros.
};

// Safe to use from several threads. A file's creation or removal is durable only after `sync`.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open(const std::string& name, Access access) = 0;
  virtual Result<> remove(const std::string& name) = 0;  // Succeeds if there is no such file.
  virtual Result<std::vector<std::string>> list() = 0;   // Sorted.
  virtual Result<> sync() = 0;
  virtual uint64_t free_bytes() = 0;
  // Gives an error time to pass.
  virtual void pause(Duration time);
};

}  // namespace keel::storage

// The Store of protocol/ports/store.h, kept in one directory. docs/internals/storage-format.md describes the
// files.
#pragma once

#include <array>
#include <memory>

#include "protocol/ports/store.h"
#include "storage/file_system.h"
#include "storage/options.h"
#include "storage/workers.h"

namespace keel::storage {

struct ImageDigests {
  Position applied;
  std::array<uint64_t, kSpaces.size()> digests{};  // By Space. Equal bytes give equal digests; zeros give 0.
};

// Runs on a worker, one call at a time, with each page that is not zeros: once, and in no order.
using PageSink = std::function<Result<>(Space space, uint32_t page, std::string_view bytes)>;

// Takes an export at its own pace. No call may wait for a client, and an error from one ends the export.
struct ExportSink {
  enum class Room : uint8_t {
    none,
    for_changed,  // For pages that the VM has since overwritten. The store reuses no space until those are
                  // taken.
    for_any,
  };

  std::function<void(Position)> begin;  // On the core, before the others.
  std::function<Result<Room>()> room;   // On a worker, before each 2 MiB at most.
  PageSink take;
};

// Reads one replica's images, and no other's, as of the last `apply` that is done. For any thread.
class ImageReader {
 public:
  virtual ~ImageReader() = default;

  // Gives `sink` each page that is not zeros, in order. Errc::corrupt for one that fails its sum.
  virtual Result<> read(PageRange range, const PageSink& sink) const = 0;
  // The first page from this one on that may not be zeros; UINT32_MAX if there is none.
  virtual uint32_t next_used(Space space, uint32_t page) const = 0;
  // For as long as it exists, `watcher` hears of each change to the memory, before any read can show that.
  // It runs on the store's thread, and must not call the store.
  using Watcher = std::function<void(uint32_t first, uint32_t count)>;
  virtual void watch_memory(std::weak_ptr<const Watcher> watcher) const = 0;
};

struct StoreStats {
  uint64_t syncs = 0;        // Of the log: one for each group of commits.
  uint64_t log_bytes = 0;    // Written as frames.
  uint64_t swept_bytes = 0;  // Written by sweeps.
  uint64_t zero_bytes = 0;   // Written to new segments, ahead of the log.
  uint64_t held_bytes = 0;   // Of all segments, whether in use or free.
  uint64_t index_bytes = 0;  // Of memory, for what has changed since the last sweep.
  bool full = false;         // Some write is waiting for room on the disk.
};

// For the core thread. Destroying it is like a crash: work under way stops, and no callback follows.
// It must not be destroyed from inside one of its callbacks.
class DiskStore : public Store {
 public:
  // For a runner. Its reads fail once the replica is removed, or the store destroyed.
  virtual Result<std::unique_ptr<ImageReader>> open_reader(VmId vm) = 0;

  // Both give the images as of one applied checkpoint, from their real bytes, while later ones go on being
  // applied. Errc::busy while a copy or a restart has left the images between two checkpoints.
  virtual void digest(VmId vm, Callback<ImageDigests> done) = 0;
  // Checks each page against its sum (Errc::corrupt). Errc::busy if a full store has waited long for `sink`.
  virtual void export_images(VmId vm, ExportSink sink, Callback<Position> done) = 0;

  virtual StoreStats stats() const = 0;
};

struct OpenedStore {
  std::unique_ptr<DiskStore> store;
  Recovered recovered;
};

bool is_store_file(std::string_view name);

// Recovers the store in `files`, or formats one if there is none. It blocks. `random` must be new each
// time, and unknown to guests. Errc::busy: the disk is too full to open it now.
// The daemon calls open_directory (directory.h) instead.
Result<OpenedStore> open_store(std::shared_ptr<FileSystem> files, std::unique_ptr<Workers> workers,
                               const Options& options, uint64_t random);

}  // namespace keel::storage

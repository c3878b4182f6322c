// A daemon whose disk has failed, or whose files have vanished, does not go on with what it remembers. It
// drops all of that, has the folder mended, and starts a new life from what the disk really holds. It stays
// the same process, because its open descriptors may be all that is left of the files.
//
// It lives only in its store's place. While `data_dir` leads anywhere else, it says why and waits.
#pragma once

#include <atomic>
#include <functional>

#include "config/host_config.h"
#include "storage/placed_folder.h"

namespace keel::host {

enum class Ending : uint8_t {
  stopped,
  disk_failed,
  disowned,  // The host's record names another place.
};

// A stop that takes too long is ended by force. A life sets `awaits_calls` each time that it finds that only
// calls hold its stop up, for which it has a limit of its own.
using RunLife = std::function<Result<Ending>(const storage::PlacedFolder&, std::atomic<bool>& awaits_calls)>;

// Runs one life after another, until SIGTERM or SIGINT. It fails if the first life does, or a later one for
// any reason but the disk's.
Result<> live(const HostConfig& config, const RunLife& life);

}  // namespace keel::host

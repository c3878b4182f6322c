// A host's events, as JSON lines in a file that outlasts its data directory.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "os/descriptor.h"
#include "protocol/event.h"

namespace keel::host {

struct EventPage {
  std::string lines;
  std::string cursor;  // Where the next page starts.
};

int64_t wall_clock_ns();

// Thread-safe. A thread of its own does the writing, and `record` waits for it, so an event is in the
// kernel's hands before the daemon acts on it and a kill loses none. If the disk keeps a line waiting for
// kPatience, `record` stops waiting until the writer has caught up.
class EventLog {
 public:
  static constexpr Duration kPatience = 20ms;
  static constexpr size_t kMaxQueuedBytes = 8 * MiB;  // Further events are dropped, leaving a gap in `seq`.
  static constexpr size_t kMaxPage = 4 * MiB;

  // A file that reaches `rotate_at` bytes is renamed to FILE.1, replacing the one before. Events are dropped
  // for as long as the file cannot be made or written.
  EventLog(std::filesystem::path file, HostId host, BootId boot, size_t rotate_at = 64 * MiB);
  ~EventLog();

  void record(const Event& event);
  // Whole lines after `cursor`, which is empty for the oldest, "end", or from an earlier page. It blocks.
  Result<EventPage> read(std::string_view cursor) const;
  // Calls it once, on the writer's thread, if it still exists by then. It must not use the log.
  void after_next_write(std::weak_ptr<const std::function<void()>> call);

 private:
  void reopen();
  void write_until_closed();
  void append(std::string lines);

  const std::filesystem::path file_;
  const HostId host_;
  const BootId boot_;
  const size_t rotate_at_;
  Descriptor descriptor_;      // The writer's.
  bool mid_line_ = false;      // The writer's: a full disk cut the last line short.
  mutable std::mutex naming_;  // Held while the files are renamed, or opened for reading.

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable queued_;
  std::condition_variable written_;
  std::string queue_;
  std::vector<std::weak_ptr<const std::function<void()>>> followers_;
  uint64_t last_recorded_ = 0;
  uint64_t last_written_ = 0;
  bool lagging_ = false;
  bool closing_ = false;
  std::thread writer_;
};

}  // namespace keel::host

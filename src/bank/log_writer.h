#pragma once

#include <memory>

#include "bank/log_reader.h"

namespace keel::bank {

int64_t wall_clock_ns();

// Group commit: whatever arrives during one sync shares the next. Called from one thread; callbacks run on
// the writer's own, or inside the call if nothing is waiting for a sync. Destroying it syncs what it has.
class LogWriter {
 public:
  using Done = std::function<void()>;

  // Locks the directory, creating it if need be, and replays its log. After a failed write or sync,
  // `on_failure` runs once and no `Done` ever does.
  static Result<std::unique_ptr<LogWriter>> open(const LogFiles& files,
                                                 const std::function<Result<>(const AuditEntry&)>& replay,
                                                 std::function<void(Error)> on_failure);
  virtual ~LogWriter() = default;

  virtual void append(const AuditEntry& entry) = 0;
  // `done` runs when every entry appended so far is durable.
  virtual void sync(Done done) = 0;
  // The same, and a LogReader's pages then include them.
  virtual void publish(Done done) = 0;
  virtual size_t backlog_bytes() const = 0;
};

}  // namespace keel::bank

// Writes the committed console text of this host's primaries to files, for a log shipper.
//
// It reads each console as any follower does, so a slow disk holds up no guest and fills no queue. A VM is
// told that text is filed only once that is synced, and the shipper has had its time. Its next primary writes
// everything after that, so a host that is lost at any instant takes no line with it.
#pragma once

#include "config/host_config.h"
#include "host/console/folder.h"
#include "host/console/lines.h"
#include "host/metrics.h"
#include "net/io_thread.h"
#include "net/timer.h"
#include "protocol/node.h"

namespace keel::host {

// For the core thread, whose loop must have stopped when this is destroyed.
class ConsoleScribe {
 public:
  ConsoleScribe(const HostConfig& config, Executor core, Node& node, Metrics& metrics);

 private:
  struct Unfiled {
    ConsoleCursor cursor;
    Time written_at;
  };
  struct Source {
    ConsoleEnd now;
    std::optional<ConsoleEnd> taken;  // The files have every whole line as of this.
    std::optional<Generation> asked;  // A primary that is deposed never answers.
    bool writing = false;
    ConsoleCursor written;
    ConsoleCursor filed;
    std::optional<Unfiled> unfiled;
    std::optional<Time> failed_at;
  };
  using SourcePointer = std::shared_ptr<Source>;

  void look();
  void read(const SourcePointer& source);
  void write(const SourcePointer& source, ConsoleText text, const ConsoleEnd& as_of);
  void file(const SourcePointer& source);
  void note(Source& source, const Result<>& result);

  const HostId host_;
  const Duration repeat_;
  const Executor core_;
  Node& node_;
  Metrics& metrics_;
  Timer timer_{core_};
  std::map<VmId, SourcePointer> sources_;
  std::optional<Time> next_sweep_ = kLongAgo;  // Nothing during one.
  ConsoleFolder folder_;                       // For the thread below, which ends first.
  IoThread disk_{"keel-console"};
};

}  // namespace keel::host

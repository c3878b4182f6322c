#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "net/executor.h"

namespace keel::host {

// A file with no name, written once and then read once. Calls block, and come from one thread at a time.
class Spool {
 public:
  // Closing the file frees its blocks, which can take seconds, so that is left to `closer`.
  Spool(std::filesystem::path folder, Executor closer)
      : folder_(std::move(folder)), closer_(std::move(closer)) {}
  Spool(const Spool&) = delete;
  ~Spool();

  // Errc::busy rather than take the room that commits need.
  Result<> append(std::string_view bytes);
  // The next piece; empty at the end.
  Result<std::string> take();

 private:
  Result<> flush();

  std::filesystem::path folder_;
  Executor closer_;
  int descriptor_ = -1;
  std::string unwritten_;
  off_t taken_ = 0;
};

}  // namespace keel::host

#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace keel::host {

// A file with no name, written once and then read once. Calls block, and come from one thread at a time.
class Spool {
 public:
  explicit Spool(std::filesystem::path folder) : folder_(std::move(folder)) {}
  Spool(const Spool&) = delete;
  ~Spool();

  // Errc::busy rather than take the room that commits need.
  Result<> append(std::string_view bytes);
  // The next piece; empty at the end.
  Result<std::string> take();

 private:
  Result<> flush();

  std::filesystem::path folder_;
  int descriptor_ = -1;
  std::string unwritten_;
  off_t taken_ = 0;
};

}  // namespace keel::host

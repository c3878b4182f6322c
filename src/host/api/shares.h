// Divides what a host's API can hold among the kinds of caller, so that none can shut out another.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"

namespace keel::host {

// Thread-safe. It must outlive what it gives out.
class Shares {
 public:
  enum class Kind : uint8_t { clients, viewers, operators };

  // Open requests fill at most 15/16 of the `connections`. The rest are for hosts' own calls.
  explicit Shares(size_t connections);

  // A place for one request that holds so many `bytes`, until the last copy of it is dropped; or Errc::busy.
  Result<std::shared_ptr<void>> take(Kind kind, const std::string& holder, uint64_t bytes);

 private:
  struct Share {
    const char* name = nullptr;
    size_t most = 0;
    size_t open = 0;
    std::map<std::string, size_t> by_holder;
  };

  std::mutex mutex_;
  std::array<Share, 3> shares_;
  uint64_t bytes_ = 0;
};

}  // namespace keel::host

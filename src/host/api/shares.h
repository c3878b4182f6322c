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
  // What a request can come to hold once it has its place.
  enum class Use : uint8_t {
    answer,   // Bytes, until the caller has read them.
    image,    // Bytes that were unpacked or loaded from its body.
    look_up,  // Calls to other hosts, to find a VM.
  };

  // Open requests fill at most 15/16 of the `connections`. The rest are for hosts' own calls.
  explicit Shares(size_t connections);

  // A place for one request that holds so many `bytes`, until the last copy of it is dropped; or Errc::busy.
  Result<std::shared_ptr<void>> take(Kind kind, const std::string& holder, uint64_t bytes);
  // Adds to what a place from `take` holds, or gives Errc::busy if others have used it all. Since an amount
  // is known only once it is spent, the last may pass the bound. An empty place, a host's own, has none.
  static Result<> hold(const std::weak_ptr<void>& place, Use use, uint64_t amount);

 private:
  struct Place;
  struct Held {
    size_t open = 0;
    std::array<uint64_t, 3> amounts{};  // By use.
  };
  struct Share {
    const char* name = nullptr;
    size_t most = 0;
    Held all;
    std::map<std::string, Held> by_holder;
  };

  std::mutex mutex_;
  std::array<Share, 3> shares_;
  uint64_t bytes_ = 0;
};

}  // namespace keel::host

// Bounds the bodies that a gateway holds.
//
// An upload is refused before it is read. A response comes unannounced, so it is always taken, and unread
// ones of the connection that has the most make way for it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/result.h"

namespace keel::gateway {

// Thread-safe. A request can outlive the gateway, so each place keeps the room.
class BodyRoom : public std::enable_shared_from_this<BodyRoom> {
 public:
  struct Response {
    uint64_t size = 0;
    const void* connection = nullptr;
    bool can_be_fetched_again = false;
    std::function<void()> cut_off;  // Ends its stream or connection. It may be called from any thread.
  };

  explicit BodyRoom(uint64_t most_bytes) : most_(most_bytes) {}

  // A place for one request, until the last copy of it is dropped. `upload` is 0 for a small body.
  Result<std::shared_ptr<void>> take(uint64_t upload);
  void add_response(const std::shared_ptr<void>& place, Response response);

 private:
  struct Place;
  using Turn = std::pair<bool, uint64_t>;  // The lowest goes first: those that can be fetched again, by age.
  struct Unread {
    uint64_t bytes = 0;
    std::map<Turn, Place*> places;
  };

  void unlist(Place& place);
  void make_room(std::unique_lock<std::mutex> lock);

  const uint64_t most_;
  std::mutex mutex_;
  uint64_t held_ = 0;
  uint64_t uploads_ = 0;
  uint64_t last_response_ = 0;
  std::map<const void*, Unread> unread_;  // By connection.
};

}  // namespace keel::gateway

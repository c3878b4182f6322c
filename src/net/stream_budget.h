#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace keel {

// The requests that all of a server's HTTP/2 connections hold. Thread-safe.
//
// A connection's limit on streams is its credit, beyond which requests wait at the sender. It may rise, but
// never falls: libraries end a connection, or fail its requests, when a limit drops below what they have
// sent.
class StreamBudget {
 public:
  // No more than a VM takes, so a client with one connection is never refused as busy.
  static constexpr size_t kMostCredit = 1024;
  // RFC 9113 recommends no less, and clients assume it until they have the server's settings.
  static constexpr size_t kLeastCredit = 100;

  enum class Room : uint8_t { free, for_a_refusal, none };
  using Share = std::shared_ptr<std::atomic<size_t>>;  // What one certificate's holder, or address, holds.

  explicit StreamBudget(size_t most_requests) : most_(most_requests) {}

  Share share_of(const std::string& caller);
  void add(const Share& share);
  void remove(const Share& share, size_t count);

  uint32_t credit() const;
  Room room_for(const Share& share) const;  // For its latest request.

 private:
  const size_t most_;
  std::atomic<size_t> held_ = 0;
  std::mutex mutex_;
  std::map<std::string, Share::weak_type> shares_;
  size_t tidy_at_ = 0;
};

}  // namespace keel

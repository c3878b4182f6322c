#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace keel {

using Revision = int64_t;  // Rises with every write to the store; 0 stands for a missing key.

struct Entry {
  std::string key;
  std::string value;
  Revision revision = 0;
};

struct Swapped {
  bool done = false;
  Entry now;                // What the key holds after the attempt, whether or not it was done.
  std::vector<Entry> read;  // See `swap_and_read`.
};

// A linearizable key-value store. Every call is answered within about two seconds, perhaps with an error.
// Calls made together are batched into few requests.
class LeaseStore {
 public:
  virtual ~LeaseStore() = default;

  virtual void get(std::string key, Callback<Entry> done) = 0;
  virtual void list(std::string prefix, Callback<std::vector<Entry>> done) = 0;
  // Writes `value` (or deletes the key) if the key's revision is `expected`. After an error the write may
  // still land, at any later time. So may an attempt that the store's client made and gave up on: then
  // `done` is false and `now` holds the caller's own value.
  void swap(std::string key, Revision expected, std::optional<std::string> value, Callback<Swapped> done) {
    swap_if({}, std::move(key), expected, std::move(value), std::move(done));
  }
  // The same, and only while other keys have the `conditions`' values, of which there may be three. An empty
  // value stands for any that has the condition's revision, and so with 0 for a missing key.
  virtual void swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
                       std::optional<std::string> value, Callback<Swapped> done) = 0;
  // The same, and in the same step, just after it, reads `keys`. A store that cannot gives none of them.
  virtual void swap_and_read(std::vector<Entry> conditions, std::string key, Revision expected,
                             std::optional<std::string> value, const std::vector<std::string>& /*keys*/,
                             Callback<Swapped> done) {
    swap_if(std::move(conditions), std::move(key), expected, std::move(value), std::move(done));
  }
  // Names the cluster that gave the latest answer.
  virtual uint64_t cluster() const = 0;
};

}  // namespace keel

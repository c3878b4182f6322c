// A folder or a bucket. It has one level of folders, each with objects.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "backup/location.h"

namespace keel::backup {

struct Listing {
  struct Entry {
    std::string name;
    uint64_t bytes = 0;
  };

  std::vector<Entry> entries;  // In the order of their names' bytes.
  bool more = false;
};

// For many threads at once. Each call blocks.
class ObjectStore {
 public:
  static constexpr size_t kMostRemoved = 1000;  // By one call.

  virtual ~ObjectStore() = default;

  // The object appears whole or not at all, and is durable when this succeeds. A name decides its bytes, so
  // a repeat changes nothing.
  virtual Result<> put(const std::string& folder, const std::string& name, std::string_view bytes) = 0;
  virtual Result<std::string> get(const std::string& folder, const std::string& name) = 0;  // Or not_found.
  virtual Result<> remove(const std::string& folder, std::span<const std::string> names) = 0;
  // At most `most` of the names above `after`.
  virtual Result<Listing> list(const std::string& folder, const std::string& after, size_t most) = 0;
  virtual Result<std::vector<std::string>> folders() = 0;
  // Calls that are under way fail soon, where that can be had.
  virtual void abandon() {}
};

// Neither touches the store.
std::shared_ptr<ObjectStore> open_folder(std::filesystem::path root);
Result<std::shared_ptr<ObjectStore>> open_bucket(const Location& location);

inline Result<std::shared_ptr<ObjectStore>> open_store(const Location& location) {
  return location.is_url() ? open_bucket(location) : open_folder(location.store);
}

}  // namespace keel::backup

// A folder or a bucket. It has one level of folders, each with objects.
#pragma once

#include <memory>
#include <set>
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

// A bucket with versioning, which object lock needs, only hides an object and keeps its bytes.
enum class Removal : uint8_t { gone, hidden };

// For many threads at once. Each call blocks.
class ObjectStore {
 public:
  static constexpr size_t kMostRemoved = 1000;  // By one call.

  virtual ~ObjectStore() = default;

  // The object appears whole or not at all, and is durable when this succeeds. A name decides its bytes, so
  // a repeat changes nothing.
  virtual Result<> put(const std::string& folder, const std::string& name, std::string_view bytes) = 0;
  virtual Result<std::string> get(const std::string& folder, const std::string& name) = 0;  // Or not_found.
  virtual Result<Removal> remove(const std::string& folder, std::span<const std::string> names) = 0;
  // At most `most` of the names above `after`.
  virtual Result<Listing> list(const std::string& folder, const std::string& after, size_t most) = 0;
  // Whether it has them all. This takes no right to read objects.
  virtual Result<bool> has(const std::string& folder, const std::set<std::string>& names) = 0;
  virtual Result<std::vector<std::string>> folders(const std::string& prefix) = 0;
  // From now on a folder counts as the store only with its marker (store_folder.h).
  virtual void demand_marker() {}
  // Calls that are under way fail soon, where that can be had.
  virtual void abandon() {}
};

// Neither touches the store. A bucket repeats a request up to `repeats` times after errors that may pass.
std::shared_ptr<ObjectStore> open_folder(std::filesystem::path root);
Result<std::shared_ptr<ObjectStore>> open_bucket(const Location& location, int repeats);

inline Result<std::shared_ptr<ObjectStore>> open_store(const Location& location, int repeats = 0) {
  return location.is_url() ? open_bucket(location, repeats) : open_folder(location.store);
}

}  // namespace keel::backup

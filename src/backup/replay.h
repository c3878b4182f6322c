// Turns a chain of objects back into a VM's images.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "backup/history.h"

namespace keel::backup {

Result<Contents> fetch(ObjectStore& store, const SecretKey& key, const VmFolder& vm, const ObjectName& name);

// As History::read_time, but it also allows for what objects say of a dispute between their hosts' clocks.
Result<Reading> read_time(ObjectStore& store, const SecretKey& key, History& history, int64_t time_ms);

// Gives `take` each in turn, while the next few are being fetched.
Result<> fetch_each(ObjectStore& store, const SecretKey& key, const VmFolder& vm,
                    std::span<const StoredObject> objects,
                    const std::function<Result<>(const StoredObject&, const Contents&)>& take);

class Replay {
 public:
  using Files = std::array<int, kSpaces.size()>;
  using PageVisitor = std::function<void(Space space, uint32_t page, const char* content)>;

  // The files are flat, and hold only zeros at first.
  Replay(Files images, ImageSizes sizes) : images_(images), sizes_(sizes) {}

  Result<> apply(std::string_view changes);
  // Checks each page against the sum that its author gave it, and visits those that are not zeros.
  Result<> check(const PageVisitor& visit) const;

 private:
  Result<> apply(const Patch& patch);
  off_t offset_of(Space space, uint32_t page) const {
    return static_cast<off_t>(sizes_.place_of(space, page) * kPageSize);
  }

  Files images_;
  ImageSizes sizes_;
  std::array<boost::unordered_flat_map<uint32_t, uint64_t>, kSpaces.size()> sums_;  // Of the pages written.
};

}  // namespace keel::backup

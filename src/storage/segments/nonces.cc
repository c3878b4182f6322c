#include "storage/segments/nonces.h"

#include <algorithm>

namespace keel::storage::segments {

void Nonces::begin(Stretch stretch) {
  const uint64_t number = stretch.address / segment_size_;
  const std::lock_guard lock(mutex_);
  if (number >= segments_.size()) segments_.resize(number + 1);
  std::erase_if(segments_[number], [&](const Stretch& old) { return old.address >= stretch.address; });
  segments_[number].push_back(stretch);
}

std::vector<Stretch> Nonces::in_segment(uint64_t number) const {
  const std::lock_guard lock(mutex_);
  return number < segments_.size() ? segments_[number] : std::vector<Stretch>();
}

Nonces::Found Nonces::at(uint64_t address) const {
  const uint64_t number = address / segment_size_;
  Found found{.end = (number + 1) * segment_size_};
  const std::lock_guard lock(mutex_);
  if (number >= segments_.size()) return found;
  const std::vector<Stretch>& stretches = segments_[number];
  const auto next = std::ranges::upper_bound(stretches, address, {}, &Stretch::address);
  if (next != stretches.begin()) found.nonce = std::prev(next)->nonce;
  if (next != stretches.end()) found.end = next->address;
  return found;
}

}  // namespace keel::storage::segments

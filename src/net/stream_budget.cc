#include "net/stream_budget.h"

#include <algorithm>

namespace keel {

StreamBudget::Share StreamBudget::share_of(const std::string& caller) {
  const std::scoped_lock lock(mutex_);
  if (shares_.size() >= tidy_at_) {
    std::erase_if(shares_, [](const auto& entry) { return entry.second.expired(); });
    tidy_at_ = 2 * shares_.size() + 1;
  }
  Share share = shares_[caller].lock();
  if (!share) shares_[caller] = share = std::make_shared<Share::element_type>(0);
  return share;
}

void StreamBudget::add(const Share& share) {
  ++held_;
  ++*share;
}

void StreamBudget::remove(const Share& share, size_t count) {
  held_ -= count;
  *share -= count;
}

// What all leave free of under half of the most, where the API's own shares begin to refuse.
uint32_t StreamBudget::credit() const {
  const size_t budget = most_ / 16 * 7;
  const size_t free = budget - std::min<size_t>(budget, held_);
  constexpr size_t kStep = kMostCredit / 8;
  return std::clamp(free / kStep * kStep, kLeastCredit, kMostCredit);
}

// A refusal holds its stream until the caller has ended it and read the answer, so those have a bound too.
StreamBudget::Room StreamBudget::room_for(const Share& share) const {
  const size_t held = held_;
  if (held <= most_) return Room::free;
  if (*share <= kLeastCredit) return held <= 4 * most_ ? Room::free : Room::none;
  return held <= 2 * most_ ? Room::for_a_refusal : Room::none;
}

}  // namespace keel

#include "gateway/body_room.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

namespace keel::gateway {
namespace {

// The limit on open requests bounds these, so they are counted and never cut off.
constexpr uint64_t kSmallResponse = 4 * KiB;

}  // namespace

struct BodyRoom::Place {
  Place(std::shared_ptr<BodyRoom> of, uint64_t bytes) : room(std::move(of)), upload(bytes) {}
  Place(const Place&) = delete;
  ~Place() {
    const std::scoped_lock lock(room->mutex_);
    room->unlist(*this);
    room->uploads_ -= upload;
    room->held_ -= upload;
  }

  const std::shared_ptr<BodyRoom> room;
  const uint64_t upload;
  Response response;
  std::optional<Turn> turn;  // While it is among the unread.
};

// Large uploads may take half, so that slow ones shut out no small request.
Result<std::shared_ptr<void>> BodyRoom::take(uint64_t upload) {
  std::unique_lock lock(mutex_);
  if (held_ > most_ || uploads_ + upload > most_ / 2)
    return fail(Errc::busy, "this host holds too many large requests and responses");
  uploads_ += upload;
  held_ += upload;
  make_room(std::move(lock));
  return std::make_shared<Place>(shared_from_this(), upload);
}

void BodyRoom::add_response(const std::shared_ptr<void>& taken, Response response) {
  Place& place = *static_cast<Place*>(taken.get());
  std::unique_lock lock(mutex_);
  held_ += response.size;
  if (response.size > kSmallResponse) {
    Unread& unread = unread_[response.connection];
    unread.bytes += response.size;
    unread.places[place.turn.emplace(!response.can_be_fetched_again, ++last_response_)] = &place;
  }
  place.response = std::move(response);
  make_room(std::move(lock));
}

void BodyRoom::unlist(Place& place) {
  const uint64_t size = std::exchange(place.response.size, 0);
  held_ -= size;
  if (!place.turn) return;
  const auto unread = unread_.find(place.response.connection);
  unread->second.bytes -= size;
  unread->second.places.erase(*std::exchange(place.turn, std::nullopt));
  if (unread->second.places.empty()) unread_.erase(unread);
}

// The last eighth is for small responses.
void BodyRoom::make_room(std::unique_lock<std::mutex> lock) {
  std::vector<std::function<void()>> cuts;
  while (held_ > most_ / 8 * 7 && !unread_.empty()) {
    // Of connections that hold much the same, as in HTTP/1.1, the one whose response is first in turn.
    const auto rank = [](const auto& each) {
      const auto [is_unique, age] = each.second.places.begin()->first;
      return std::tuple(each.second.bytes / MiB, !is_unique, ~age);
    };
    Place& place = *std::ranges::max_element(unread_, {}, rank)->second.places.begin()->second;
    cuts.push_back(std::move(place.response.cut_off));
    unlist(place);
  }
  lock.unlock();
  for (const auto& cut_off : cuts) cut_off();
}

}  // namespace keel::gateway

#include "backup/lag.h"

#include "backup/world.h"

namespace keel::backup {
namespace {

constexpr size_t kMostLacks = 128;

}  // namespace

void Lag::reach(Position position, Time since) {
  if (position == std::exchange(position_, position)) return;
  lacks_.push_back({position, since});
  // Joining the oldest two can only overstate the lag.
  for (; lacks_.size() > kMostLacks; lacks_.pop_front()) lacks_[1].since = lacks_[0].since;
}

void Lag::learn(Lack lack) {
  if (lacks_.empty() || lacks_.front().last != lack.last) lacks_.push_front(lack);
  lacks_[0].since = std::min({lack.since, lacks_[0].since, lacks_.size() > 1 ? lacks_[1].since : lack.since});
}

Duration Lag::behind(const BackupHead& head, Time now) {
  const auto is_stored = [&](Position position) {
    return head.number != 0 && head.position.generation <= position_.generation &&
           !is_later(position, head.position);
  };
  while (!lacks_.empty() && is_stored(lacks_.front().last)) lacks_.pop_front();
  if (is_stored(position_)) return {};
  if (lacks_.empty()) lacks_.push_back({position_, now});  // The store has lost something.
  return std::max<Duration>(now - lacks_.front().since, 1ms);
}

}  // namespace keel::backup

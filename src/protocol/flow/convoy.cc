#include "protocol/flow/convoy.h"

#include <algorithm>

namespace keel {
namespace {

// An output that comes to need the spare waits behind all that was held.
constexpr Duration kTimeToCatchUp = 2ms;
constexpr uint64_t kMostHeld = 256 * KiB;
constexpr int kPassagesInMean = 32;

}  // namespace

uint64_t Convoy::most_held(const flow::Window& to_spare) {
  return std::clamp(to_spare.bytes_in(kTimeToCatchUp), kMostUnsent, kMostHeld);
}

bool Convoy::has_company(VmId vm) {
  const Time now = clock_.now();
  if (std::exchange(last_vm_, vm) != vm) other_cut_at_ = last_cut_at_;
  last_cut_at_ = now;
  return now - other_cut_at_ < timing::kTick;
}

void Convoy::note_passage(Duration took) {
  usual_passage_ += (std::min(took, kMostPatience) - usual_passage_) / kPassagesInMean;
}

Duration Convoy::patience() const { return std::clamp(2 * usual_passage_, kLeastPatience, kMostPatience); }

Convoy::Reminder Convoy::remind(std::function<void()> overdue) {
  auto reminder = std::make_shared<std::function<void()>>(std::move(overdue));
  reminders_.push_back({clock_.now() + patience(), reminder});
  if (reminders_.size() == 1) set_alarm();
  return reminder;
}

void Convoy::set_alarm() {
  clock_.set_alarm(reminders_.front().at - clock_.now(), life_.guard([this] { ring(); }));
}

// The alarm was set for the first. While patience falls, a later one may be due a little sooner, and waits.
void Convoy::ring() {
  const Time now = std::max(clock_.now(), reminders_.front().at);
  for (; !reminders_.empty(); reminders_.pop_front()) {
    const Reminder overdue = reminders_.front().reminder.lock();
    if (!overdue) continue;
    if (reminders_.front().at > now) return set_alarm();
    (*overdue)();
  }
}

}  // namespace keel

#include "storage/segments/lane.h"

namespace keel::storage::segments {

void Lane::take_segment() {
  KEEL_ASSERT(std::exchange(state_, State::working) == State::needs_segment);
  const uint64_t number = pool_.next(false);
  pool_.take(number);
  pool_.begin_stretch(number * pool_.segment_size());
  sweep_.give_segment(number);
  step();
}

void Lane::step() {
  // On a slow disk its writes alternate with the log's, which should keep the larger share.
  const size_t size = pool_.write_size() / (pool_.is_slow() ? 2 : 1);
  disk_.run(
      Crew::sweeps, [this, size, frugal = hooks_.must_be_frugal()] { return sweep_.step(size, frugal); },
      [this](Sweep::Step step) { stepped(std::move(step)); });
}

void Lane::stepped(Sweep::Step step) {
  if (!writing_ && !step.bytes.empty()) write(step.address, std::exchange(step.bytes, {}));
  if (!step.bytes.empty() || (step.finished && writing_)) {
    next_ = std::move(step);
  } else if (step.finished || step.needs_segment) {
    state_ = step.finished ? State::finished : State::needs_segment;
    hooks_.on_stop();
  } else {
    this->step();
  }
}

void Lane::write(uint64_t address, std::string bytes) {
  writing_ = true;
  hooks_.write(address, std::move(bytes), [this] {
    writing_ = false;
    if (auto next = std::exchange(next_, std::nullopt)) stepped(std::move(*next));
  });
}

}  // namespace keel::storage::segments

#include "storage/sequencer.h"

namespace keel::storage {

void Sequencer::advance() {
  while (!alone_ && !arrived_.empty() && arrived_.front().start) {
    if (arrived_.front().kind == Kind::alone && busy()) return;
    Step step = std::move(arrived_.front());
    arrived_.pop_front();
    if (step.kind == Kind::images) {
      on_images_.push_back(std::move(step.start));
      if (on_images_.size() == 1) on_images_.front()();
      continue;
    }
    if (step.kind == Kind::log) ++logging_;
    alone_ = step.kind == Kind::alone;
    step.start();
  }
}

void Sequencer::finished(Kind kind) {
  switch (kind) {
    case Kind::log:
      --logging_;
      break;
    case Kind::images:
      on_images_.pop_front();
      if (!on_images_.empty()) on_images_.front()();
      break;
    case Kind::alone:
      alone_ = false;
  }
  advance();
}

}  // namespace keel::storage

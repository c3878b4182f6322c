// How long a busy service runs on while its outputs wait. Its cuts are dear, so the turn should be long. But
// if all of its requests end up in one epoch, it has nothing to do while that commits. So the turn is the
// longest at which the service seldom sleeps for longer than another cut would have taken.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace keel::vm {

class ServiceTurn {
 public:
  int in_cuts() const { return steps_ / kStepsACut; }

  void slept(Duration time) { slept_ += time; }
  void after_cut(Duration took) {
    steps_ = std::exchange(slept_, {}) > took ? steps_ * 3 / 4 : steps_ + 1;
    steps_ = std::clamp(steps_, kLeastCuts * kStepsACut, kMostCuts * kStepsACut);
  }

 private:
  static constexpr int kLeastCuts = 3;
  static constexpr int kMostCuts = 16;
  static constexpr int kStepsACut = 4;

  int steps_ = kMostCuts * kStepsACut;
  Duration slept_{};
};

}  // namespace keel::vm

// Why a guest's latest dial or look-up failed. Nothing tells whether its program still wants that, so the
// text lapses unless the program tries again.
#pragma once

#include <string>

#include "base/time.h"

namespace keel::network {

struct Complaint {
  // Shorter than the minute after which docs/alerts.yml pages, so that a single failure never does.
  static constexpr Duration kLasts = 45s;

  std::string at(Time now) const { return now < made_at + kLasts ? text : ""; }

  std::string text;
  Time made_at;
};

}  // namespace keel::network

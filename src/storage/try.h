#pragma once

#include "base/result.h"

// Disk work is a long row of steps that can each fail. This returns the failure of one to the caller.
#define KEEL_TRY(step)                                                     \
  do {                                                                     \
    if (const auto& tried = (step); !tried) return ::keel::pass_on(tried); \
  } while (false)

#pragma once

#include "base/result.h"

namespace keel::cli {

// "2027-01-05T09:30:00Z", perhaps with a fraction or another zone; or an age such as "90s", "15m", "2h" or
// "30d". In ms since 1970.
Result<int64_t> parse_time(const std::string& text, int64_t now_ms);

}  // namespace keel::cli

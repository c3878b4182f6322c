// On a console's text. Each is a count of bytes, as in ConsoleText.
#pragma once

namespace keel {

inline constexpr const char* kEarlierHeader = "keel-earlier";
inline constexpr const char* kLaterHeader = "keel-later";
inline constexpr const char* kSkippedHeader = "keel-skipped";
inline constexpr const char* kUndoneHeader = "keel-undone";

}  // namespace keel

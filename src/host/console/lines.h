// A console's text as the JSON lines of docs/operations/logs.md.
#pragma once

#include "protocol/devices/console.h"

namespace keel::host {

inline constexpr size_t kLongestConsoleLine = 64 * KiB;  // A longer one is written in parts.

// A place in one VM's console, as the API's cursors and the lines' ids give it.
std::string cursor_text(VmId vm, ConsoleCursor cursor);
Result<std::pair<VmId, ConsoleCursor>> parse_cursor(std::string_view text);

struct ConsoleLines {
  std::string json;
  ConsoleCursor next;  // Any text after this is a line that has yet to end.
};
ConsoleLines to_lines(const ConsoleText& text, const HostId& host, const std::string& vm, int64_t time_ns);

}  // namespace keel::host

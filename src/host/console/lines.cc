#include "host/console/lines.h"

#include <fmt/compile.h>

#include <charconv>

#include "client/json.h"
#include "client/utf8.h"

namespace keel::host {
namespace {

// The JSON library takes several times as long, and most lines need nothing of it.
void append_quoted(std::string& out, std::string_view text) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  if (std::ranges::all_of(text, is_plain)) {
    out.append(1, '"').append(text).append(1, '"');
  } else {
    out += to_text(text);
  }
}

}  // namespace

std::string cursor_text(VmId vm, ConsoleCursor cursor) {
  return fmt::format("{}-{}-{}", to_hex(vm.value), cursor.series, cursor.offset);
}

Result<std::pair<VmId, ConsoleCursor>> parse_cursor(std::string_view text) {
  VmId vm;
  ConsoleCursor cursor;
  const char* next = text.begin();
  for (const auto& [number, base] : {std::pair(&vm.value, 16), {&cursor.series, 10}, {&cursor.offset, 10}}) {
    next = std::from_chars(next, text.end(), *number, base).ptr;
    if (next != text.end()) ++next;
  }
  if (cursor_text(vm, cursor) != text)
    return fail(Errc::invalid, "after must be start, or a console's cursor");
  return std::pair(vm, cursor);
}

// A line's id is where it ends. Two hosts may part the same text differently, if only one of them saw that
// its program had exited in mid-line. Then a line with a known id still has no byte that is new.
ConsoleLines to_lines(const ConsoleText& text, const HostId& host, const std::string& vm, int64_t time_ns) {
  // Names need no escaping.
  const std::string head = fmt::format(R"({{"time_ns":{},"host":"{}","vm":"{}","id":"{}-{}-)", time_ns, host,
                                       vm, to_hex(text.vm.value), text.next.series);
  ConsoleLines lines{.next = {text.next.series, text.offset}};
  std::string& out = lines.json;
  uint64_t& offset = lines.next.offset;
  if (text.skipped > 0) {
    out = fmt::format("{}{}-skipped\",\"offset\":{},\"skipped_bytes\":{}}}\n", head, offset,
                      offset - text.skipped, text.skipped);
  }
  for (std::string_view rest = text.text; !rest.empty();) {
    const size_t end = rest.substr(0, kLongestConsoleLine + 1).find('\n');
    const bool whole = end != std::string_view::npos;
    const bool too_long = !whole && rest.size() > kLongestConsoleLine;
    if (!whole && !too_long && !text.closed) break;
    const std::string_view line =
        too_long ? whole_characters(rest.substr(0, kLongestConsoleLine)) : rest.substr(0, end);
    const size_t size = line.size() + (whole ? 1 : 0);
    std::array<char, 64> numbers;
    out.append(head).append(
        numbers.data(),
        fmt::format_to(numbers.data(), FMT_COMPILE(R"({}","offset":{},"text":)"), offset + size, offset));
    append_quoted(out, line);
    out += whole ? "}\n" : ",\"partial\":true}\n";
    offset += size;
    rest.remove_prefix(size);
  }
  return lines;
}

}  // namespace keel::host

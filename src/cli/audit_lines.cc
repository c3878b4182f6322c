#include "cli/audit_lines.h"

#include <algorithm>

#include "base/line_sums.h"

namespace keel::cli {
namespace {

using Versions = std::map<std::string_view, std::vector<std::string>>;  // Hosts, by a line with its break.

bool is_line_at(uint64_t offset, const Json& line) {
  const auto has = [&](std::initializer_list<const char*> fields) {
    return std::ranges::all_of(fields, [&](const char* field) { return line.contains(field); });
  };
  if (has({"result_of", "status"})) return line.at("result_of").is_number_unsigned();
  return has({"at", "time_ns", "by", "via", "action", "vm", "host", "parameters"}) &&
         line.at("at") == offset && line.at("time_ns").is_number();
}

}  // namespace

AuditLines compare_copies(const std::map<std::string, std::string>& copies) {
  std::map<uint64_t, Versions> by_offset;
  uint64_t length = 0;
  bool has_sums = false;
  for (const auto& [host, text] : copies) {
    has_sums = has_sums || line_sums::are_in(text);
    uint64_t start = 0;
    for (size_t end = 0; (end = text.find('\n', start)) != std::string::npos; start = end + 1)
      by_offset[start][std::string_view(text).substr(start, end + 1 - start)].push_back(host);
    // A crash can leave the beginning of a line, which was never confirmed. No line has a zero byte.
    length = std::max<uint64_t>(length, text.find('\0', start) == std::string::npos ? start : text.size());
  }

  AuditLines file;
  uint64_t next = 0;
  for (const auto& [offset, versions] : by_offset) {
    if (offset < next) continue;
    std::vector<AuditLines::Version> sound;
    std::string_view text;
    for (const auto& [each, hosts] : versions) {
      if (!line_sums::is_sound(each, has_sums)) continue;
      Json line = parse_json(each).value_or(Json());
      if (!is_line_at(offset, line)) continue;
      line.erase("line_sum");
      sound.push_back({offset, hosts, std::move(line)});
      text = each;
    }
    if (sound.empty()) continue;
    file.whole = file.whole && offset == next && sound.size() == 1;
    next = offset + text.size();
    // A majority proves nothing, since a repair may have made it of one damaged copy.
    if (sound.size() > 1) {
      std::ranges::move(sound, std::back_inserter(file.disputed));
      continue;
    }
    for (const auto& [host, copy] : copies) {
      if (offset < copy.size() && !text.starts_with(std::string_view(copy).substr(offset, text.size())))
        file.damaged.insert(host);
    }
    file.lines.push_back(std::move(sound.front().line));
  }
  file.whole = file.whole && next >= length;
  return file;
}

}  // namespace keel::cli

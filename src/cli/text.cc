#include "cli/text.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "base/time.h"

namespace keel::cli {
namespace {

bool stderr_is_terminal() { return isatty(STDERR_FILENO) != 0; }

// The stream `stderr` would spell this out.
void erase_line() { dprintf(STDERR_FILENO, "\r\033[K"); }

}  // namespace

std::string word(const Json& value) {
  if (value.is_boolean()) return value ? "yes" : "no";
  if (is_blank(value)) return "-";
  return value.is_string() ? printable(value.get<std::string>()) : value.dump();
}

bool is_blank(const Json& value) {
  return value.is_null() || (value.is_string() && value.get_ref<const std::string&>().empty());
}

std::string guest_text(std::string_view text) {
  if (isatty(STDOUT_FILENO) == 0) return std::string(text);
  return printable(boost::replace_all_copy(std::string(text), "\r\n", "\n"));  // As HTTP ends its lines.
}

std::string time_text(int64_t time_ns) {
  const Duration time(time_ns);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / 1s), time / 1ms % 1000);
}

std::string table(std::vector<std::vector<std::string>> rows) {
  std::vector<size_t> widths;
  for (auto& row : rows) {
    for (std::string& cell : row) boost::replace_all(cell, "\n", "\\x0a");  // Or a guest could forge a row.
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string out;
  for (const auto& row : rows) {
    for (size_t i = 0; i + 1 < row.size(); ++i) out += fmt::format("{:<{}}  ", row[i], widths[i]);
    out += row.back() + "\n";
  }
  return out;
}

std::string some_of(const Json& names) {
  constexpr size_t kShown = 8;
  std::vector<std::string> words;
  for (size_t i = 0; i < std::min(names.size(), kShown); ++i) words.push_back(word(names[i]));
  const std::string list = fmt::to_string(fmt::join(words, ", "));
  return names.size() <= kShown ? list : fmt::format("{} and {} more", list, names.size() - kShown);
}

std::string rack_text(const Json& placed) {
  const Json site = placed.value("site", Json());
  return (is_blank(site) ? "" : word(site) + "/") + word(placed.at("rack"));
}

void warn_if_partial(const Json& list) {
  if (const Json& error = list.at("lease_store_error"); !error.is_null()) {
    fmt::print(stderr, "keel: {}, so this is only what the hosts that answer know\n", word(error));
  }
}

Progress::~Progress() {
  if (!shown_.empty() && stderr_is_terminal()) erase_line();
}

void Progress::show(const std::string& text) {
  const Time now = std::chrono::steady_clock::now();
  if (silent_ || now < quiet_until_ || text == shown_) return;
  shown_ = text;
  if (stderr_is_terminal()) {
    erase_line();
    fmt::print(stderr, "{}", text);
  } else {
    fmt::print(stderr, "{}\n", text);
    quiet_until_ = now + 2s;
  }
}

std::string Progress::bar(double share) {
  constexpr int kWidth = 24;
  const double done = std::clamp(share, 0.0, 1.0);
  return fmt::format("[{:<{}}] {:3.0f}%", std::string(static_cast<size_t>(done * kWidth), '#'), kWidth,
                     done * 100);
}

}  // namespace keel::cli

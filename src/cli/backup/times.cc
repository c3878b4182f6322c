#include "cli/backup/times.h"

#include <charconv>
#include <ctime>
#include <map>
#include <optional>

#include "base/time.h"

namespace keel::cli {
namespace {

using std::chrono::milliseconds;

std::optional<milliseconds> read_age(const std::string& text) {
  const std::map<std::string_view, milliseconds> units{{"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  uint32_t count = 0;
  const auto [unit, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || !units.contains(unit)) return std::nullopt;
  return count * units.at(unit);
}

std::optional<milliseconds> read_date(const std::string& text) {
  std::tm fields{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  if (rest == nullptr) return std::nullopt;
  milliseconds fraction{};
  if (*rest == '.') {
    for (milliseconds place = 100ms; *++rest >= '0' && *rest <= '9'; place /= 10)
      fraction += (*rest - '0') * place;
  }
  std::tm zone{};
  rest = strptime(rest, "%z", &zone);
  const int day = fields.tm_mday;
  const std::time_t seconds = timegm(&fields);  // It turns 30 February into a day of March.
  if (rest == nullptr || *rest != '\0' || fields.tm_mday != day) return std::nullopt;
  return (seconds - zone.tm_gmtoff) * 1s + fraction;
}

}  // namespace

Result<int64_t> parse_time(const std::string& text, int64_t now_ms) {
  const std::optional<milliseconds> age = read_age(text);
  const std::optional<milliseconds> time = age ? milliseconds(now_ms) - *age : read_date(text);
  if (time && *time >= 0ms && *time < floor<milliseconds>(Duration::max())) return time->count();
  return fail(Errc::invalid,
              "{:?} is no time such as 2027-01-05T09:30:00Z, and no age such as 15m, 2h or 30d", text);
}

}  // namespace keel::cli

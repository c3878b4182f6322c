// Output for people.
#pragma once

#include <string>
#include <vector>

#include "cli/terminal.h"
#include "client/json.h"

namespace keel::cli {

// A JSON value as a word: strings bare, true and false as yes and no, and null or "" as a dash.
std::string word(const Json& value);
bool is_blank(const Json& value);
// What a guest wrote: `printable` for a terminal, and untouched for a pipe or file.
std::string guest_text(std::string_view text);
// Nanoseconds since 1970, such as 2027-01-05T09:30:00.123Z.
std::string time_text(int64_t time_ns);
// Enough of a SHA-256 to tell programs apart.
inline std::string short_digest(const std::string& digest) { return printable(digest.substr(0, 12)); }
// Left-aligned columns. The last is not padded.
std::string table(std::vector<std::vector<std::string>> rows);
// The first few names, and a count of the rest.
std::string some_of(const Json& names);
// Of a host or a replica, such as "r1" or "london/r1".
std::string rack_text(const Json& placed);
// Says so on stderr if a list was made without the lease store.
void warn_if_partial(const Json& list);

// One line on stderr that says how a wait is going. A terminal has it redrawn; a log gets it every few
// seconds. Nothing shows for a short wait.
class Progress {
 public:
  Progress() = default;
  Progress(const Progress&) = delete;
  ~Progress();

  void show(const std::string& text);
  static std::string bar(double share);
  static void silence() { silent_ = true; }  // For this thread, for good.

 private:
  static inline thread_local bool silent_ = false;
  std::chrono::steady_clock::time_point quiet_until_ =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(300);
  std::string shown_;
};

}  // namespace keel::cli

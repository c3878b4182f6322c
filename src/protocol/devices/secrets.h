// A secret is a variable of the program whose value Keel never shows.
#pragma once

#include <map>
#include <set>

#include "protocol/program/environment.h"
#include "protocol/program/text_search.h"
#include "protocol/state/journal.h"

namespace keel {

// In a program's environment: the names of those variables, with commas between.
inline constexpr const char* kSecretsVariable = "KEEL_SECRETS";

// By name.
std::map<std::string, std::string> secrets_in(const Environment& environment);

class Secrets {
 public:
  // The end of a text so far, which may turn out to be the start of one.
  struct Unfinished {
    std::string text;
    uint64_t hidden = 0;  // So many of its bytes are the end of another.

    bool operator==(const Unfinished&) const = default;
  };

  Secrets() = default;
  // Those of the VM's program and its kept releases, any that it has retired, and those in `more`.
  explicit Secrets(const DeviceState& state, const Environment& more = {});

  // Puts asterisks wherever `text` has one, or ends with much of one. It never grows.
  std::string hide(std::string_view text) const;
  // For a text of which a guest's kernel has kept only the start. It hides however little is left of one.
  std::string hide_in_cut(std::string_view text) const;
  // For a text that comes in parts. Together, the results are what `hide` makes of the whole.
  std::string hide_next(Unfinished& unfinished, std::string_view part, bool last) const;
  // Those that it takes to hide what it has.
  std::set<std::string> found_in(std::string_view text, bool is_cut = false) const;
  // Replies that are in pages cannot be searched later, so the journal notes each secret that one has had.
  void note_quoted(Journal& journal, std::string_view reply);

 private:
  enum class End : uint8_t { goes_on, whole, cut };
  std::string hide_part(Unfinished& unfinished, std::string_view part, End end) const;

  TextSearch search_;
  std::vector<bool> quoted_;  // For each of its values.
};

// For one text. To hide them in many, keep a Secrets.
inline std::string without_secrets(std::string_view text, const DeviceState& state) {
  return Secrets(state).hide(text);
}
// The console, replies, swaps and calls outlast a program. This remembers the secrets of the one that is
// ending, and older ones only if those texts may still have them. Nothing if that is as it was.
std::optional<device::Extension> retire_secrets(const DeviceState& state);

}  // namespace keel

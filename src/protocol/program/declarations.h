// What an operator says of a program, because nothing that it does can show it. These are variables of its
// environment, so they go back with its release. Unlike the others, they can change while it runs.
#pragma once

#include <charconv>
#include <chrono>

#include "protocol/program/environment.h"

namespace keel::declared {

inline constexpr const char* kKindVariable = "KEEL_KIND";
inline constexpr const char* kRunVariable = "KEEL_RUN";  // Only a name that the operator gave.
inline constexpr const char* kReconcilesVariable = "KEEL_RECONCILES";
inline constexpr const char* kGraceVariable = "KEEL_GRACE_MS";

// The kinds of a program without a port.
inline constexpr std::string_view kJob = "job";        // Each of its runs starts at most once.
inline constexpr std::string_view kWorker = "worker";  // It can always be started again.

inline std::string kind(const Environment& environment) {
  return variable_in(environment, kKindVariable).value_or("");
}
inline bool is_job(const Environment& environment) { return kind(environment) == kJob; }
inline bool is_worker(const Environment& environment) { return kind(environment) == kWorker; }

inline std::optional<std::string> run(const Environment& environment) {
  return variable_in(environment, kRunVariable);
}

// It finds out for itself what became of the swaps of the programs before it.
inline bool reconciles(const Environment& environment) {
  return variable_in(environment, kReconcilesVariable).has_value();
}

// How long it may need after SIGTERM, whatever comes to replace it.
inline std::optional<std::chrono::milliseconds> grace(const Environment& environment) {
  const std::string text = variable_in(environment, kGraceVariable).value_or("");
  uint32_t ms = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), ms).ec != std::errc()) return std::nullopt;
  return std::chrono::milliseconds(ms);
}

inline void remove_all(Environment& environment) {
  std::erase_if(environment, [](const std::string& text) {
    const std::string_view name = std::string_view(text).substr(0, text.find('='));
    return name == kKindVariable || name == kRunVariable || name == kReconcilesVariable ||
           name == kGraceVariable;
  });
}

}  // namespace keel::declared

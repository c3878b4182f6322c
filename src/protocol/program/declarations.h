// What an operator says of a program, because nothing that it does can show it. These are variables of its
// environment, so they go back with its release. Unlike the others, they can change while it runs.
#pragma once

#include "protocol/program/environment.h"

namespace keel::declared {

inline constexpr const char* kKindVariable = "KEEL_KIND";
inline constexpr const char* kRunVariable = "KEEL_RUN";  // Only a name that the operator gave.
inline constexpr const char* kReconcilesVariable = "KEEL_RECONCILES";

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

inline void remove_all(Environment& environment) {
  std::erase_if(environment, [](const std::string& text) {
    const std::string_view name = std::string_view(text).substr(0, text.find('='));
    return name == kKindVariable || name == kRunVariable || name == kReconcilesVariable;
  });
}

}  // namespace keel::declared

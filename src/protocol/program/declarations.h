// What an operator says of a program, because nothing that it does can show it. These are variables of its
// environment, so they go back with its release. Unlike the others, they can change while it runs.
#pragma once

#include <charconv>
#include <chrono>

#include "protocol/program/environment.h"
#include "protocol/program/http_guest.h"
#include "protocol/program/restart_policy.h"

namespace keel::declared {

inline constexpr const char* kKindVariable = "KEEL_KIND";
inline constexpr const char* kRunVariable = "KEEL_RUN";  // Only a name that the operator gave.
inline constexpr const char* kReconcilesVariable = "KEEL_RECONCILES";
inline constexpr const char* kGraceVariable = "KEEL_GRACE_MS";
inline constexpr const char* kSafeToEndVariable = "KEEL_SAFE_TO_END";
// It was given no kind while its VM had a `listen` rule. That makes it no job, and no declared worker either.
inline constexpr const char* kListensVariable = "KEEL_LISTENS";

// The kinds of a program without a port.
inline constexpr std::string_view kJob = "job";        // Each of its runs starts at most once.
inline constexpr std::string_view kWorker = "worker";  // It can always be started again.

inline std::string kind(const Environment& environment) {
  return variable_in(environment, kKindVariable).value_or("");
}
inline bool is_worker(const Environment& environment) { return kind(environment) == kWorker; }

inline std::optional<std::string> run(const Environment& environment) {
  return variable_in(environment, kRunVariable);
}

// It finds out for itself what became of the swaps of the programs before it.
inline bool reconciles(const Environment& environment) {
  return variable_in(environment, kReconcilesVariable).has_value();
}

// When a program that has paid can be ended without leaving a transfer half done.
enum class SafeToEnd : uint8_t {
  undeclared,
  between_requests,  // It pays only for a request, and finishes before it answers. It need not have a port.
  on_exit,           // It exits with 0 only when each transfer is finished and recorded, as SIGTERM makes it.
};
inline constexpr std::string_view kBetweenRequests = "between-requests";
inline constexpr std::string_view kOnExit = "on-exit";

// A value from a later release promises nothing that this one could check.
inline SafeToEnd safe_to_end(const Environment& environment) {
  const std::optional<std::string> text = variable_in(environment, kSafeToEndVariable);
  return text == kBetweenRequests ? SafeToEnd::between_requests
         : text == kOnExit        ? SafeToEnd::on_exit
                                  : SafeToEnd::undeclared;
}

// A program without a port is a job, unless something says that it may be started again.
inline bool counts_as_job(const Environment& environment) {
  if (const std::string given = kind(environment); !given.empty()) return given == kJob;
  return http_guest::port_in(environment) == 0 && restart_policy::of(environment) == restart_policy::kNever &&
         !variable_in(environment, kSafeToEndVariable) && !variable_in(environment, kListensVariable);
}

// How long it may need after SIGTERM, whatever comes to replace it.
inline std::optional<std::chrono::milliseconds> grace(const Environment& environment) {
  const std::string text = variable_in(environment, kGraceVariable).value_or("");
  uint32_t ms = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), ms).ec != std::errc()) return std::nullopt;
  return std::chrono::milliseconds(ms);
}

inline bool is_declaration(std::string_view text) {
  const std::string_view name = text.substr(0, text.find('='));
  return name == kKindVariable || name == kRunVariable || name == kReconcilesVariable ||
         name == kGraceVariable || name == kSafeToEndVariable || name == kListensVariable;
}

inline void remove_all(Environment& environment) { std::erase_if(environment, is_declaration); }

inline Environment all_in(Environment environment) {
  std::erase_if(environment, [](const std::string& text) { return !is_declaration(text); });
  return environment;
}

}  // namespace keel::declared

// When a program that has ended is started again with no operator's word.
#pragma once

#include <array>

#include "protocol/program/environment.h"

namespace keel::restart_policy {

inline constexpr const char* kVariable = "KEEL_RESTART";
inline constexpr const char* kCountVariable =
    "KEEL_RESTARTS";  // By the policy, since an operator's last one.

inline constexpr std::string_view kNever = "never";
inline constexpr std::string_view kOnFailure = "on-failure";
inline constexpr std::string_view kAlways = "always";
inline constexpr std::array kAll{kNever, kOnFailure, kAlways};

inline std::string of(const Environment& environment) {
  return variable_in(environment, kVariable).value_or(std::string(kNever));
}

inline uint64_t count_in(const Environment& environment) {
  return std::strtoull(variable_in(environment, kCountVariable).value_or("").c_str(), nullptr, 10);
}

inline void set_count(Environment& environment, uint64_t count) {
  const std::string prefix = std::string(kCountVariable) + '=';
  std::erase_if(environment, [&](const std::string& text) { return text.starts_with(prefix); });
  if (count > 0) environment.push_back(prefix + std::to_string(count));
}

}  // namespace keel::restart_policy

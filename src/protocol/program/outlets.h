// A cluster's outlets have names, and a program is given a list of them. The VM has a stream for each.
#pragma once

#include <algorithm>
#include <ranges>
#include <string>
#include <vector>

#include "protocol/limits.h"
#include "protocol/program/environment.h"

namespace keel {

using OutletNames = std::vector<std::string>;

// The one in a host's [outlet] table. A program that was given no list has only this.
inline constexpr const char* kDefaultOutlet = "default";

// In a program's environment, with commas between the names.
inline constexpr const char* kOutletsVariable = "KEEL_OUTLETS";

// Those of them that take calls, and so have no stream.
inline constexpr const char* kHttpOutletsVariable = "KEEL_HTTP_OUTLETS";

// A name is part of its streams' names, in which a dot marks a stream that carries no swaps.
inline constexpr std::string_view kOutletNameRule =
    "1 to 32 ASCII letters, digits, dashes or underscores, starting with a letter or digit";

constexpr bool valid_outlet_name(std::string_view name) {
  return limits::valid_name(name) && name.size() <= limits::kOutletName &&
         name.find('.') == std::string::npos;
}

inline OutletNames split_outlets(std::string_view list) {
  OutletNames names;
  for (const auto name : std::views::split(list, ',')) names.emplace_back(name.begin(), name.end());
  return names;
}

inline OutletNames outlets_in(const Environment& environment) {
  return split_outlets(variable_in(environment, kOutletsVariable).value_or(kDefaultOutlet));
}

inline OutletNames http_outlets_in(const Environment& environment) {
  return split_outlets(variable_in(environment, kHttpOutletsVariable).value_or(""));
}

inline OutletNames swap_outlets_in(const Environment& environment) {
  OutletNames names = outlets_in(environment);
  for (const std::string& name : http_outlets_in(environment)) std::erase(names, name);
  return names;
}

inline void add_missing(OutletNames& names, const OutletNames& more) {
  for (const std::string& name : more) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
}

// Each of a program's outlets has an equal share, so that one which does not answer cannot use up another's.
constexpr size_t open_swaps_each(size_t outlets) { return limits::kOpenSwaps / outlets; }

// What a guest calls a swap: its outlet's place in the program's list, above its number on that stream.
struct SwapId {
  static constexpr int kNumberBits = 56;

  size_t outlet = 0;
  uint64_t number = 0;

  static SwapId unpack(uint64_t word) { return {word >> kNumberBits, word % (uint64_t{1} << kNumberBits)}; }
  uint64_t pack() const { return outlet << kNumberBits | number; }
};

}  // namespace keel

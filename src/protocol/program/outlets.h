// A cluster's outlets have names, and a program is given a list of them. The VM has a stream for each.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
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

inline OutletNames without(OutletNames names, const OutletNames& others) {
  const boost::unordered_flat_set<std::string_view> unwanted(others.begin(), others.end());
  std::erase_if(names, [&](const std::string& name) { return unwanted.contains(name); });
  return names;
}

inline OutletNames swap_outlets_in(const Environment& environment) {
  return without(outlets_in(environment), http_outlets_in(environment));
}

// `more` has no name twice.
inline void add_missing(OutletNames& names, OutletNames more) {
  if (!more.empty()) std::ranges::move(without(std::move(more), names), std::back_inserter(names));
}

inline bool has_many_outlets(const Environment& environment) {
  return outlets_in(environment).size() > limits::kFewOutlets;
}

// How a program's outlets divide a limit on what is open, so that one which does not answer cannot use up
// another's part. Few outlets have equal parts. For many, such parts would be tiny, so they divide only half
// of the limit and borrow from the other half.
struct OutletShares {
  constexpr OutletShares(size_t limit, size_t outlets)
      : common(outlets > limits::kFewOutlets ? limit / 2 : 0),
        own((limit - common) / outlets),
        most(limit / std::min(outlets, limits::kFewOutlets)) {}

  constexpr size_t borrowed(size_t used) const { return used - std::min(used, own); }
  constexpr bool has_room(size_t used, size_t borrowed_by_all) const {
    return used < own || (used < most && borrowed_by_all < common);
  }

  size_t common;
  size_t own;
  size_t most;
};
static_assert(OutletShares(limits::kOpenSwaps, limits::kOutlets).own > 0);

constexpr size_t open_swaps_each(size_t outlets) { return OutletShares(limits::kOpenSwaps, outlets).most; }

// What a guest calls a swap: its outlet's place in the program's list, above its number on that stream.
// Guests' memories hold these, and a negative one is an error. So the place's eighth bit lies below the rest.
struct SwapId {
  static constexpr int kNumberBits = 55;
  static constexpr size_t kLowPlaces = 128;
  static_assert(limits::kOutlets <= 2 * kLowPlaces);

  size_t outlet = 0;
  uint64_t number = 0;

  static SwapId unpack(uint64_t word) {
    const size_t place = word >> kNumberBits;
    return {place / 2 + place % 2 * kLowPlaces, word % (uint64_t{1} << kNumberBits)};
  }
  uint64_t pack() const { return (outlet % kLowPlaces * 2 + outlet / kLowPlaces) << kNumberBits | number; }
};

}  // namespace keel

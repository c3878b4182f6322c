// The KEEL_ variables that a client sets, as it would set any other. docs/guide/images.md describes them.
#pragma once

#include <charconv>
#include <cstdint>
#include <string_view>
#include <vector>

namespace keel {

// Where the guest's kernel starts a program that has a root. The kernels of 0.4.0 ignore it.
inline constexpr const char* kWorkdirVariable = "KEEL_WORKDIR";
// Likewise, as whom: USER:GROUP, and then each further group after a comma. All are numbers.
inline constexpr const char* kUserVariable = "KEEL_USER";
inline constexpr const char* kRootsIds = "0:0";
// Which settings came from an image and not from the operator. Only `keel` reads it.
inline constexpr const char* kImageDefaultsVariable = "KEEL_IMAGE_DEFAULTS";

// The numbers in kUserVariable, or none if it is out of form.
inline std::vector<uint32_t> ids_in(std::string_view text) {
  std::vector<uint32_t> ids;
  for (const char* next = text.begin();; ++next) {
    const auto [end, error] = std::from_chars(next, text.end(), ids.emplace_back());
    if (error != std::errc() || ids.back() > INT32_MAX) return {};
    next = end;
    if (next == text.end()) return ids.size() > 1 ? ids : std::vector<uint32_t>();
    if (*next != (ids.size() == 1 ? ':' : ',')) return {};
  }
}

}  // namespace keel

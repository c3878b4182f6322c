// What an idempotency key is bound to: its request, and whoever sent that.
//
// Which headers identify a caller can change while a key lives. So a binding has a hash of every header, and
// marks those that were credentials when its request came.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace keel {

struct KeyBinding {
  static constexpr size_t kMostHeaders = 128;
  static constexpr size_t kLongestEncoding = 64 + 32 * kMostHeaders;

  // All are parts of secure hashes.
  struct Header {
    uint32_t name = 0;
    uint64_t value = 0;  // 0 for a credential that the request lacks.
    bool is_credential = false;
    uint64_t claims =
        0;  // Of a token that is signed anew for each try. A repeat has these, or the same value.
  };

  std::string request;  // Its method, path and body.
  uint64_t holder = 0;  // Of its certificate, or 0 if none was asked for.
  std::vector<Header> headers;
};

std::string encode_binding(const KeyBinding& binding);
// Takes two encodings.
bool is_bound_alike(std::string_view first, std::string_view repeat);

}  // namespace keel

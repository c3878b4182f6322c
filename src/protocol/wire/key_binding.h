// What an idempotency key is bound to: its request, and whoever sent that.
//
// Which headers identify a caller can change while a key lives. So a binding has a hash of every header, and
// marks those that were credentials when its request came.
//
// Bindings are stored, and hosts of two releases make and compare them. So no hash may change its meaning. To
// overlook more, a binding gets a further hash, and two are alike if they agree in either.
#pragma once

#include <cstdint>
#include <optional>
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
    // Of the value without all that is new in each try, if it is of a kind that has such parts. 0 if nothing
    // else is left.
    std::optional<uint64_t> lasting;
  };

  std::string request;  // Its method, path and body.
  uint64_t holder = 0;  // Of its certificate, or 0 if none was asked for.
  std::vector<Header> headers;
  uint64_t upload = 0;  // As `request`, without the boundaries of a multipart body. 0 for any other.
};

std::string encode_binding(KeyBinding binding);
// Takes two encodings.
bool is_bound_alike(std::string_view first, std::string_view repeat);

}  // namespace keel

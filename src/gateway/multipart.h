// A client draws a new boundary each time that it encodes a multipart body (RFC 2046, section 5.1.1). So two
// tries of one upload differ in their bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace keel::gateway {

// A text that is equal for two bodies if and only if they differ in no more than their boundaries. Nothing
// unless the type is multipart and names a boundary. Stored keys have its hash, so it must never change.
std::optional<std::string> without_boundaries(std::string_view content_type, std::string_view body);

}  // namespace keel::gateway

// The text of the HTTP messages that the kernel and the program exchange. Nothing here needs the kernel.
#pragma once

#include <boost/beast/http/status.hpp>

#include "kernel/services/http/reader.h"
#include "protocol/program/http_guest.h"

namespace keel::kernel {

namespace http = boost::beast::http;

std::string request_text(const http_guest::Request& request, uint16_t port, std::string_view client,
                         uint64_t number, std::string_view owner = "");
// `headers` are whole lines.
std::string response_text(http::status status, std::string_view body, std::string_view headers = "");
// The reply for a request that has no response from the program.
std::string error_reply(http::status status, std::string_view error, std::string_view why);
// The reply for a reader that is no longer waiting. It fits the limit.
std::string reply_for(Progress progress, const HttpReader<false>& reader, size_t limit);

struct SwapForm {
  uint64_t number = 0;  // The program's name for the swap.
  std::string key;
  std::optional<std::string> expected;
  std::string value;

  // Of all but the number. Whoever chooses the fields does not know the seed, so cannot aim at a collision.
  uint64_t hash(uint64_t seed) const;
};

// Nothing unless each field is there once, with no others. `expected` may be left out.
std::optional<SwapForm> read_swap_form(const std::string& text);

}  // namespace keel::kernel

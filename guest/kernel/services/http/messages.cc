#include "kernel/services/http/messages.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/url/parse_query.hpp>
#include <charconv>
#include <map>

namespace keel::kernel {
namespace {

constexpr std::string_view kErrorHeader = "Keel-Error";

std::string header(std::string_view name, std::string_view value) {
  return std::string(name).append(": ").append(value).append("\r\n");
}

std::string status_line(unsigned status, std::string_view reason) {
  return ("HTTP/1.1 " + std::to_string(status) + ' ').append(reason).append("\r\n");
}

// A reply is whole and has no connection, and only the kernel may report an error of its own.
std::string reply_field(const HttpField& field, bool bodiless) {
  if (field.is("Transfer-Encoding")) {
    std::string kept;
    for (const auto coding : http::token_list(field.value)) {
      if (!boost::beast::iequals(coding, "chunked") && !boost::beast::iequals(coding, "identity"))
        kept += header(field.name, coding);
    }
    return kept;
  }
  // Without a body, the length tells of the one that a GET would have.
  const bool left_out = field.is("Connection") || field.is("Keep-Alive") || field.is("Trailer") ||
                        field.is(kErrorHeader) || (field.is("Content-Length") && !bodiless);
  return left_out ? "" : header(field.name, field.value);
}

}  // namespace

std::string request_text(const http_guest::Request& request, uint16_t port, std::string_view client,
                         uint64_t number, std::string_view owner) {
  std::string text = request.method + ' ' + request.path + " HTTP/1.1\r\n" +
                     header("Host", "localhost:" + std::to_string(port)) + header("Connection", "close") +
                     header("Keel-Client", client) + header("Keel-Number", std::to_string(number)) +
                     header("Content-Length", std::to_string(request.body.size()));
  if (!owner.empty()) text += header("Keel-Owner", owner);
  if (!request.content_type.empty()) text += header("Content-Type", request.content_type);
  return text.append("\r\n").append(request.body);
}

std::string response_text(http::status status, std::string_view body, std::string_view headers) {
  return status_line(static_cast<unsigned>(status), obsolete_reason(status))
      .append(headers)
      .append(header("Content-Length", std::to_string(body.size())))
      .append("\r\n")
      .append(body);
}

std::string error_reply(http::status status, std::string_view error, std::string_view why) {
  return response_text(status, std::string(why) + '\n', header(kErrorHeader, error));
}

std::string reply_for(Progress progress, const HttpReader<false>& reader, size_t limit) {
  if (progress == Progress::broken) {
    return error_reply(http::status::bad_gateway, "no-response",
                       "the program gave no whole response; the request may have run");
  }
  if (progress == Progress::complete) {
    const HttpMessage& response = reader.message();
    std::string text = status_line(response.status, response.reason);
    for (const HttpField& field : response.fields) text += reply_field(field, response.bodiless);
    if (!response.bodiless) text += header("Content-Length", std::to_string(response.body.size()));
    text += "\r\n";
    if (text.size() + response.body.size() <= limit) return std::move(text) + response.body;
  }
  return error_reply(http::status::bad_gateway, "too-large",
                     "the request ran, but its response is over the limit of 1 MiB");
}

uint64_t SwapForm::hash(uint64_t seed) const {
  const auto sized = [](const std::string& text) { return std::to_string(text.size()) + ':' + text; };
  const std::string text = sized(key) + sized(value) + (expected ? sized(*expected) : "");
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

std::optional<SwapForm> read_swap_form(const std::string& text) {
  const auto fields = boost::urls::parse_query(text);  // It reads on to the zero byte after the text.
  if (!fields) return std::nullopt;
  boost::urls::encoding_opts plus_is_space;
  plus_is_space.space_as_plus = true;
  std::map<std::string, std::string> given;
  for (const auto& field : *fields) {
    if (!given.emplace(field.key.decode(plus_is_space), field.value.decode(plus_is_space)).second)
      return std::nullopt;
  }
  const auto take = [&](const char* name) {
    auto field = given.extract(name);
    return field ? std::optional(std::move(field.mapped())) : std::nullopt;
  };
  const std::string digits = take("number").value_or("");
  const auto [key, expected, value] = std::tuple{take("key"), take("expected"), take("value")};
  int64_t number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error != std::errc{} || end != digits.data() + digits.size() || number < 0 || !key || !value ||
      !given.empty())
    return std::nullopt;
  return SwapForm{static_cast<uint64_t>(number), *key, expected, *value};
}

}  // namespace keel::kernel

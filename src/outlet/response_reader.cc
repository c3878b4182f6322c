#include "outlet/response_reader.h"

#include <fmt/compile.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/string_body.hpp>
#include <charconv>
#include <ctime>
#include <optional>

#include "files/compression.h"
#include "outlet/response_mender.h"
#include "protocol/calls/call_text.h"
#include "protocol/limits.h"

namespace keel {
namespace {

namespace http = boost::beast::http;
using Response = http::response<http::string_body>;

constexpr std::chrono::seconds kLongestRetryAfter = 24h * 365;
constexpr size_t kUsualHead = 128;

std::optional<time_t> read_date(const std::string& text) {
  tm parts{};
  if (strptime(text.c_str(), "%a, %d %b %Y %H:%M:%S GMT", &parts) == nullptr) return std::nullopt;
  return timegm(&parts);
}

// A date is by the service's clock, which its own Date shows.
Duration retry_after(const Response& response) {
  const std::string text(response[http::field::retry_after]);
  int64_t seconds = 0;
  if (const auto date = read_date(text)) {
    seconds = *date - read_date(response[http::field::date]).value_or(std::time(nullptr));
  } else {
    std::from_chars(text.data(), text.data() + text.size(), seconds);
  }
  return std::clamp(std::chrono::seconds(seconds), 0s, kLongestRetryAfter);
}

// Some services name a character set or `none` there, so only IANA's names count.
size_t compressions_of(const Response& response) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"br", "compress", "dcb", "dcz", "deflate", "gzip", "x-compress", "x-gzip", "zstd"});
  size_t count = 0;
  for (const auto& field : response) {
    if (field.name() != http::field::content_encoding && field.name() != http::field::transfer_encoding)
      continue;
    for (const auto& coding : http::token_list(field.value()))
      count += std::ranges::count_if(
          kNames, [&](std::string_view name) { return boost::beast::iequals(coding, name); });
  }
  return count;
}

Result<> unpack(Response& response) {
  for (size_t left = compressions_of(response); left > 0 && !response.body().empty(); --left) {
    Result<std::string> body = files::decompress(response.body(), limits::kCallBody);
    if (!body) return pass_on(body);
    if (*body == response.body()) return fail(Errc::invalid, "is compressed, and not with gzip or zstd");
    response.body() = std::move(*body);
    response.erase(http::field::content_encoding);
  }
  return {};
}

// Beast may keep the status to itself until it has the whole head. 0 unless `start` has a final one.
uint32_t status_at(std::string_view start) {
  static constexpr size_t kPlace = std::string_view("HTTP/1.1 ").size();
  uint32_t status = 0;
  if (start.starts_with("HTTP/1.") && start.size() >= kPlace + 3)
    std::from_chars(start.data() + kPlace, start.data() + kPlace + 3, status);
  return status >= 200 ? status : 0;
}

// A response without a body keeps the length that a GET would have got.
std::string text_of(const Response& response, bool bodiless) {
  std::string text;
  text.reserve(kUsualHead + response.body().size());
  fmt::format_to(std::back_inserter(text), FMT_COMPILE("HTTP/1.1 {} {}\r\n"), response.result_int(),
                 std::string_view(response.reason()));
  for (const auto& each : response) {
    const std::string_view name = each.name_string();
    if (is_same_name(name, "Keel-Error") ||
        (is_hop_field(name) && !(bodiless && is_same_name(name, "Content-Length"))))
      continue;
    text.append(name).append(": ").append(each.value()).append("\r\n");
  }
  if (!bodiless)
    text.append("Content-Length: ").append(std::to_string(response.body().size())).append("\r\n");
  return std::move(text.append("\r\n").append(response.body()));
}

}  // namespace

struct ResponseReader::State {
  void begin() {
    parser.emplace();
    parser->header_limit(limits::kCallHead);
    parser->body_limit(limits::kCallBody);
    parser->skip(head_only);
    at_start = true;
  }

  Attempt result(boost::beast::error_code error) {
    Response& response = parser->get();
    if (parser->is_header_done() && response.result_int() < 100) error = http::error::bad_status;
    if (error == http::error::body_limit)
      return {.delivery = Delivery::answered, .status = response.result_int()};
    if (error) {
      return {.delivery = Delivery::unknown,
              .why = "the service's response cannot be read: " + error.message(),
              .status = status,
              .is_unreadable = true};
    }
    if (const Result<> plain = unpacks ? unpack(response) : Result<>(); !plain) {
      return {Delivery::answered,
              fmt::format("the service answered with the status {}, but its response {}", status,
                          plain.error().message),
              status};
    }
    return {.delivery = Delivery::answered,
            .status = status,
            .response = Bytes(text_of(response, head_only || status == 204 || status == 304)),
            .retry_after = status / 100 == 2 ? Duration{} : retry_after(response)};
  }

  bool head_only = false;
  bool unpacks = false;
  std::optional<http::response_parser<http::string_body>> parser;
  ResponseMender mender;
  std::string unparsed;
  size_t head_bytes = 0;
  bool at_start = true;  // The parser has taken nothing of this response.
  uint32_t status = 0;
};

ResponseReader::ResponseReader(bool head_only, bool unpacks) : state_(new State{head_only, unpacks}) {
  state_->begin();
}

ResponseReader::~ResponseReader() = default;

Attempt ResponseReader::add(std::string_view bytes) {
  auto& [head_only, unpacks, parser, mender, unparsed, head_bytes, at_start, status] = *state_;
  mender.add(bytes, unparsed);
  std::string_view rest = unparsed;
  boost::beast::error_code error;
  while (!rest.empty() && !error && !parser->is_done()) {
    const bool in_head = !parser->is_header_done();
    if (at_start) status = status_at(rest);
    const size_t taken = parser->put(boost::asio::const_buffer(rest.data(), rest.size()), error);
    rest.remove_prefix(taken);
    at_start = at_start && taken == 0;
    if (in_head) head_bytes += taken;
    if (parser->is_done() && parser->get().result_int() / 100 == 1) state_->begin();
  }
  unparsed.erase(0, unparsed.size() - rest.size());
  // Beast's own limit counts only what one `put` sees, and nothing of a chunk's line or the trailers.
  if (head_bytes > limits::kCallHead ||
      (error == http::error::need_more && unparsed.size() > limits::kCallHead))
    error = http::error::header_limit;
  if (error == http::error::need_more || (!error && !parser->is_done())) return {};
  return state_->result(error);
}

Attempt ResponseReader::end(bool announced) {
  const auto& parser = *state_->parser;
  const uint32_t status =
      state_->at_start && state_->unparsed.empty() ? status_at(state_->mender.held()) : state_->status;
  if (status == 0) return {Delivery::unknown, "the service closed the connection before it had answered"};
  if (announced && parser.is_header_done() && parser.need_eof()) return state_->result({});
  return {Delivery::unknown, fmt::format("the service's response with the status {} was cut off", status),
          status};
}

bool ResponseReader::keeps_connection() const {
  return state_->parser->is_done() && state_->parser->keep_alive() && state_->unparsed.empty() &&
         state_->mender.held().empty();
}

}  // namespace keel

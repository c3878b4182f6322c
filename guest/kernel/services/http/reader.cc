#include "kernel/services/http/reader.h"

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <charconv>

namespace keel::kernel {
namespace {

using boost::beast::iequals;

constexpr std::string_view kBlanks = " \t";
constexpr unsigned kFirstStatus = 100;
constexpr unsigned kSwitchingProtocols = 101;
constexpr unsigned kFirstFinalStatus = 200;
constexpr unsigned kNoContent = 204;
constexpr unsigned kNotModified = 304;

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

// Removes a number from the front of the text.
std::optional<uint64_t> take_number(std::string_view& text, int base = 10) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  text.remove_prefix(end - text.data());
  return error == std::errc{} ? std::optional(number) : std::nullopt;
}

std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find_first_of(kBlanks));
  text = trimmed(text.substr(word.size()));
  return word;
}

bool read_request_line(std::string_view line, HttpMessage& message) {
  message.method = take_word(line);
  message.target = take_word(line);
  message.version_1_0 = line == "HTTP/1.0";
  return message.version_1_0 || line == "HTTP/1.1";
}

bool read_status_line(std::string_view line, HttpMessage& message) {
  constexpr std::string_view kProtocol = "HTTP/";
  const std::string_view version = take_word(line);
  const size_t size = line.size();
  message.status = take_number(line).value_or(0);
  message.reason = trimmed(line);
  message.version_1_0 = version.ends_with("/1.0");
  return iequals(version.substr(0, kProtocol.size()), kProtocol) && size - line.size() == 3 &&
         message.status >= kFirstStatus;
}

}  // namespace

bool HttpField::is(std::string_view other) const { return iequals(name, other); }

bool HttpMessage::lists(std::string_view name, std::string_view token) const {
  return std::ranges::any_of(fields, [&](const HttpField& field) {
    return field.is(name) && boost::beast::http::token_list(field.value).exists(token);
  });
}

bool HttpMessage::keep_alive() const {
  return !lists("Connection", "close") && (!version_1_0 || lists("Connection", "keep-alive"));
}

template <bool Requests>
Progress HttpReader<Requests>::read() {
  while (part_ != Part::nothing) {
    const std::string_view bytes = unparsed_.view();
    if (part_ == Part::sized_body || part_ == Part::chunk || part_ == Part::body_to_end) {
      const bool sized = part_ != Part::body_to_end;
      const size_t count = sized ? std::min(bytes.size(), bytes_left_) : bytes.size();
      if (count > body_limit_ - message_.body.size()) return Progress::too_large;
      message_.body += bytes.substr(0, count);
      unparsed_.drop(count);
      if (sized) bytes_left_ -= count;
      if (sized ? bytes_left_ > 0 : !ended_) return ended_ ? Progress::broken : Progress::waiting;
      part_ = part_ == Part::chunk ? Part::chunk_end : Part::nothing;
      continue;
    }

    const bool whole = bytes.find('\n') != std::string_view::npos;
    const size_t size = whole ? bytes.find('\n') + 1 : bytes.size();
    if (size > kMostHeadBytes - head_bytes_) return Progress::too_large;
    std::string line(bytes.substr(0, whole ? size - 1 : size));
    if (line.ends_with('\r')) line.pop_back();
    if (!whole) {
      if (!ended_) return Progress::waiting;
      // As for curl, the close may stand for a response's empty line.
      const bool ends_fields = part_ == Part::fields || (part_ == Part::trailers && size > 0);
      if (Requests || !line.empty() || !ends_fields) return Progress::broken;
    }
    const bool of_head = part_ != Part::chunk_size && part_ != Part::chunk_end;
    const bool was_first = part_ == Part::first_line;
    // Some clients would begin a new field there.
    std::ranges::replace(line, '\r', ' ');
    if (const Progress progress = take_line(line); progress != Progress::waiting) return progress;
    unparsed_.drop(size);
    if (of_head && (was_first || part_ != Part::first_line)) head_bytes_ += size;  // Unless a 1xx has ended.
  }
  return Progress::complete;
}

template <bool Requests>
Progress HttpReader<Requests>::take_line(std::string_view line) {
  if (line.find('\0') != std::string_view::npos) return Progress::broken;
  switch (part_) {
    case Part::first_line:
      if (line.empty()) return Progress::waiting;
      if (!(Requests ? read_request_line : read_status_line)(line, message_)) return Progress::broken;
      part_ = Part::fields;
      return Progress::waiting;
    case Part::fields:
      return line.empty() ? end_head() : take_field(line);
    case Part::chunk_size: {
      const std::optional<uint64_t> size = take_number(line, 16);
      line = trimmed(line);
      if (!size || !(line.empty() || line.starts_with(';'))) return Progress::broken;
      return expect_bytes(*size, *size == 0 ? Part::trailers : Part::chunk);
    }
    case Part::chunk_end:
      part_ = Part::chunk_size;
      return line.empty() ? Progress::waiting : Progress::broken;
    default:
      if (!line.empty()) return take_field(line);
      part_ = Part::nothing;
      return Progress::waiting;
  }
}

template <bool Requests>
Progress HttpReader<Requests>::take_field(std::string_view line) {
  if (kBlanks.find(line.front()) != std::string_view::npos) {  // The field before it goes on.
    if (message_.fields.empty()) return Progress::broken;
    std::string& value = message_.fields.back().value;
    value = std::string(trimmed(value + ' ' + std::string(trimmed(line))));
    return Progress::waiting;
  }
  const size_t colon = line.find(':');
  if (colon == std::string_view::npos) return Progress::broken;
  message_.fields.push_back(
      {std::string(trimmed(line.substr(0, colon))), std::string(trimmed(line.substr(colon + 1)))});
  return Progress::waiting;
}

template <bool Requests>
Progress HttpReader<Requests>::end_head() {
  if (!Requests && message_.status < kFirstFinalStatus && message_.status != kSwitchingProtocols) {
    next_message();
    return Progress::waiting;
  }
  message_.bodiless = heads_only_ || message_.status == kNoContent || message_.status == kNotModified;
  if (message_.bodiless) return expect_bytes(0, Part::nothing);
  if (message_.lists("Transfer-Encoding", "chunked")) return expect_bytes(0, Part::chunk_size);

  std::optional<uint64_t> length;
  for (const HttpField& field : message_.fields) {
    if (field.is("Transfer-Encoding"))
      return Requests ? Progress::broken : expect_bytes(0, Part::body_to_end);
    if (!field.is("Content-Length")) continue;
    std::string_view text = field.value;
    if (text.starts_with('+')) text.remove_prefix(1);
    const std::optional<uint64_t> before = std::exchange(length, take_number(text));
    // A request whose end is in doubt could make a swap with part of its value.
    if (!length || (Requests && (!text.empty() || (before && before != length)))) return Progress::broken;
  }
  return expect_bytes(length.value_or(0), length || Requests ? Part::sized_body : Part::body_to_end);
}

template <bool Requests>
Progress HttpReader<Requests>::expect_bytes(uint64_t count, Part part) {
  if (count > body_limit_ - message_.body.size()) return Progress::too_large;
  if (part == Part::sized_body) message_.body.reserve(count);
  bytes_left_ = count;
  part_ = part;
  return Progress::waiting;
}

template <bool Requests>
void HttpReader<Requests>::next_message() {
  message_ = {};
  part_ = Part::first_line;
  head_bytes_ = 0;
}

template class HttpReader<true>;
template class HttpReader<false>;

}  // namespace keel::kernel

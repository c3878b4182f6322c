#include "gateway/multipart.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/beast/core/string.hpp>

namespace keel::gateway {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kLongestBoundary = 70;
constexpr int kMostLevels = 4;  // Each reads its part again. Deeper boundaries count as text.

// A part of `content_type`, or else empty. No boundary has a semicolon or a quote.
std::string_view boundary_in(std::string_view content_type) {
  constexpr std::string_view kParameter = "boundary=";
  const auto trimmed = [](std::string_view text, const char* around) {
    text.remove_prefix(std::min(text.find_first_not_of(around), text.size()));
    return text.substr(0, text.find_last_not_of(around) + 1);
  };
  constexpr std::string_view kType = "multipart/";
  if (!boost::beast::iequals(trimmed(content_type, " \t").substr(0, kType.size()), kType)) return {};
  for (size_t at = content_type.find(';'); at != std::string_view::npos;) {
    const size_t next = content_type.find(';', at + 1);
    const std::string_view parameter = trimmed(content_type.substr(at + 1, next - at - 1), " \t\r\n");
    at = next;
    if (!boost::istarts_with(parameter, kParameter, std::locale::classic())) continue;
    const std::string_view boundary = trimmed(parameter.substr(kParameter.size()), "\"");
    return boundary.size() <= kLongestBoundary ? boundary : std::string_view();
  }
  return {};
}

// With the lines that continue it, which mail libraries write.
std::string_view content_type_in(std::string_view head) {
  constexpr std::string_view kField = "\r\nContent-Type:";
  const auto found = boost::ifind_first(head, kField, std::locale::classic());
  const std::string_view rest(found.empty() ? head.end() : found.end(), head.end());
  size_t end = rest.find(kLineEnd);
  while (end != std::string_view::npos && rest.substr(end + kLineEnd.size()).find_first_of(" \t") == 0)
    end = rest.find(kLineEnd, end + 1);
  return rest.substr(0, end);
}

void add_text(std::string& out, std::string_view text) {
  fmt::format_to(std::back_inserter(out), "{}:{}", text.size(), text);
}

// `body` begins with the end of the line before it, which belongs to its first delimiter.
void add_parts(std::string& out, std::string_view boundary, std::string_view body, int levels) {
  const std::string delimiter = fmt::format("{}--{}", kLineEnd, boundary);
  out += '(';
  for (size_t at = 0; at <= body.size();) {
    const std::string_view part = body.substr(at, body.find(delimiter, at) - at);
    at += part.size() + delimiter.size();
    const size_t head_size = part.find("\r\n\r\n");
    const bool may_nest = levels > 1 && head_size != std::string_view::npos;
    const std::string_view inner = may_nest ? boundary_in(content_type_in(part.substr(0, head_size))) : "";
    if (inner.empty()) {
      add_text(out, part);
      continue;
    }
    const char* const inner_body = part.data() + head_size + kLineEnd.size();
    out += '[';
    add_text(out, {part.data(), inner.data()});
    add_text(out, {inner.data() + inner.size(), inner_body});
    add_parts(out, inner, {inner_body, part.data() + part.size()}, levels - 1);
  }
  out += ')';
}

}  // namespace

std::optional<std::string> without_boundaries(std::string_view content_type, std::string_view body) {
  const std::string_view boundary = boundary_in(content_type);
  if (boundary.empty()) return std::nullopt;
  std::string out;
  add_parts(out, boundary, std::string(kLineEnd).append(body), kMostLevels);
  return out;
}

}  // namespace keel::gateway

// What hosts and the guest's kernel agree on for a VM that serves HTTP. VMs outlive releases, so none of it
// may change.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string>

#include "protocol/program/environment.h"

namespace keel::http_guest {

// These are in the program's environment, where the kernel reads them too.
inline constexpr const char* kPortVariable = "KEEL_HTTP_PORT";
inline constexpr const char* kOutletVariable = "KEEL_OUTLET_URL";
inline constexpr const char* kHealthVariable = "KEEL_HEALTH_PATH";
inline constexpr uint16_t kOutletPort = 4;            // No service is assigned to it.
inline constexpr const char* kOutletPath = "/swaps";  // The first outlet's. With /NAME after it, any one's.

inline std::string outlet_url() { return "http://127.0.0.1:" + std::to_string(kOutletPort) + kOutletPath; }

// 0 if the environment names none.
inline uint16_t port_in(const Environment& environment) {
  return std::strtoul(variable_in(environment, kPortVariable).value_or("").c_str(), nullptr, 10);
}

struct Request {
  std::string method = "POST";
  std::string path = "/";  // With any query.
  std::string content_type;
  std::string_view body;

  bool operator==(const Request&) const = default;

  // Whether the parts can go into a request's head without adding to it.
  bool valid() const {
    const auto all_within = [](std::string_view text, char least, char most) {
      return std::ranges::all_of(text, [=](char c) { return c >= least && c <= most; });
    };
    return !method.empty() && all_within(method, 'A', 'Z') && path.starts_with('/') &&
           all_within(path, '!', '~') && all_within(content_type, ' ', '~');
  }
};

// The inbox carries only bodies. One that begins like this has the other parts next, each on a line.
inline constexpr std::string_view kMark{"\0keel-http\x9d\x3b\xe1\x57\n", 15};

// A POST to / is its body alone, unless that could be mistaken for something else.
inline std::string wrap(const Request& request) {
  if (request == Request{.body = request.body} && !request.body.starts_with(kMark))
    return std::string(request.body);
  return std::string(kMark) + request.method + '\n' + request.path + '\n' + request.content_type + '\n' +
         std::string(request.body);
}

inline std::string health_check(std::string path) { return wrap({.method = "GET", .path = std::move(path)}); }

// Of a reply; 0 if it has none.
inline int status_of(std::string_view reply) {
  constexpr size_t kBefore = std::string_view("HTTP/1.1 ").size();
  int status = 0;
  if (reply.size() >= kBefore + 3) std::from_chars(&reply[kBefore], &reply[kBefore] + 3, status);
  return status;
}

// Whether the kernel wrote this reply in the program's place.
inline bool is_by_keel(std::string_view reply) {
  return reply.substr(0, reply.find("\r\n\r\n")).find("\r\nKeel-Error:") != std::string_view::npos;
}

// Whether the kernel says that the program gave no whole response.
inline bool says_no_response(std::string_view reply) {
  return reply.starts_with("HTTP/1.1 502 Bad Gateway\r\nKeel-Error: no-response\r\n");
}

inline constexpr std::string_view kNoMemoryForResponse =
    "the VM had no memory for the response; the request may have run";

// Whether the kernel has given up a response that the program may still be writing.
inline bool says_cut_off(std::string_view reply) {
  return reply.starts_with("HTTP/1.1 502 Bad Gateway\r\nKeel-Error: too-large\r\n") ||
         (says_no_response(reply) && reply.find(kNoMemoryForResponse) != std::string_view::npos);
}

// Whether the kernel says that it gave the program nothing of the request.
inline bool says_not_run(std::string_view reply) {
  return reply.starts_with("HTTP/1.1 400 Bad Request\r\nKeel-Error: invalid\r\n");
}

// A body that begins like this goes on with the very text that the program is to read. The kernels of 0.4.0
// and before find an empty method there, and so refuse it.
inline constexpr std::string_view kWholeMark{"\0keel-http\x9d\x3b\xe1\x57\n\n", 16};
static_assert(kWholeMark.starts_with(kMark));

// For operators. Empty if the body does not give them, or if they are long: a secret that was cut could not
// be hidden later.
inline std::string method_and_path(std::string_view body) {
  constexpr size_t kLongest = 256;
  if (!body.starts_with(kMark)) return "";
  const bool is_whole = body.starts_with(kWholeMark);
  const std::string_view start = body.substr(is_whole ? kWholeMark.size() : kMark.size(), kLongest);
  const char separator = is_whole ? ' ' : '\n';
  const size_t method_end = start.find(separator);
  const size_t end = start.find(separator, method_end + 1);
  if (end == std::string_view::npos) return "";
  std::string text(start.substr(0, end));
  text[method_end] = ' ';
  return text;
}

inline std::optional<Request> unwrap(std::string_view body) {
  Request request{.body = body};
  if (!body.starts_with(kMark)) return request;
  request.body.remove_prefix(kMark.size());
  for (std::string* part : {&request.method, &request.path, &request.content_type}) {
    const size_t end = request.body.find('\n');
    if (end == std::string_view::npos) return std::nullopt;
    *part = request.body.substr(0, end);
    request.body.remove_prefix(end + 1);
  }
  return request.valid() ? std::optional(request) : std::nullopt;
}

}  // namespace keel::http_guest

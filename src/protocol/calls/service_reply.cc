#include "protocol/calls/service_reply.h"

#include "protocol/calls/call_text.h"
#include "protocol/program/http_guest.h"

namespace keel {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kAroundLength = 32;  // Room for a Content-Length.

}  // namespace

ServiceReply read_service_reply(std::string reply, bool to_head) {
  using enum ServiceReply::Kind;
  if (http_guest::says_not_run(reply)) return {not_run};
  const size_t head_size = reply.find("\r\n\r\n");
  ServiceReply read{.status = http_guest::status_of(reply)};
  if (head_size == std::string::npos || read.status < 200 ||
      !reply.starts_with(fmt::format("HTTP/1.1 {} ", read.status)))
    return {malformed};
  const bool bodiless = to_head || read.status == 204 || read.status == 304;
  std::string length = bodiless ? "" : std::to_string(reply.size() - head_size - 2 * kLineEnd.size());
  read.head.reserve(head_size + kAroundLength);
  for (std::string_view rest(reply.data(), head_size + kLineEnd.size()); !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find(kLineEnd));
    rest.remove_prefix(line.size() + kLineEnd.size());
    if (line.find_first_of(std::string_view("\r\n\0", 3)) != std::string_view::npos) return {malformed};
    const std::string_view name = line.substr(0, line.find(": "));
    const std::string_view value = line.substr(std::min(line.size(), name.size() + 2));
    // The kernel has answered in the program's place.
    if (is_same_name(name, "Keel-Error")) return {value == "too-large" ? too_large : no_response};
    // Clients take it for Keel's word on this request, and a program may have it from a later step's refusal.
    if (is_same_name(name, "Keel-May-Have-Run")) continue;
    if (is_same_name(name, "Transfer-Encoding"))
      return {malformed};  // The kernel has undone all that it knows.
    // Without a body, the length tells of the one that a GET would have.
    if (is_same_name(name, "Content-Length") && bodiless && read.status != 204) length = value;
    if (read.head.empty() || (is_field_name(name) && name != line && !is_hop_field(name)))
      read.head.append(line).append(kLineEnd);
  }
  if (!length.empty()) read.head.append("Content-Length: ").append(length).append(kLineEnd);
  if (!bodiless) read.body = std::move(reply.erase(0, head_size + 2 * kLineEnd.size()));
  return read;
}

}  // namespace keel

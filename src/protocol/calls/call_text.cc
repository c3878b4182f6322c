#include "protocol/calls/call_text.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "base/hash.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"

namespace keel {
namespace {

constexpr const char* kUsualKeyHeader = "Idempotency-Key";
// A proxy and the server behind it may each decode a path.
constexpr int kMostDecodings = 3;
constexpr size_t kUsualFields = 8;

char lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; }

bool is_letter_or_digit(char c) { return (lower(c) >= 'a' && lower(c) <= 'z') || (c >= '0' && c <= '9'); }

template <class Number>
bool read_whole(std::string_view digits, Number& number, int base = 10) {
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
  return error == std::errc{} && end == digits.end();
}

std::string decoded_path(std::string_view target) {
  std::string path(target.substr(0, target.find('?')));
  for (int round = 0; round < kMostDecodings && path.find('%') != std::string::npos; ++round)
    path = percent_decoded(path);
  return path;
}

// Some servers take a backslash for a slash, and end a segment at a semicolon or a zero byte.
bool ends_segment(char c) { return c <= ' ' || c == '\\' || c == ';' || c == '?' || c == '#'; }

bool climbs(std::string_view target) {
  if (target.find_first_of(".%") == std::string_view::npos) return false;
  std::string path = decoded_path(target);
  std::ranges::replace_if(path, ends_segment, '/');
  return (path + '/').find("/../") != std::string::npos;
}

bool is_target(std::string_view target) {
  return (target.empty() || target.starts_with('/') || target.starts_with('?')) &&
         std::ranges::all_of(target, [](char c) { return c >= '!' && c <= '~' && c != '#'; });
}

Bytes own_response(std::string_view status, std::string_view error, std::string_view body) {
  return Bytes(
      fmt::format("HTTP/1.1 {}\r\nKeel-Error: {}\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\r\n{}",
                  status, error, body.size(), body));
}

}  // namespace

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
}

std::string percent_decoded(std::string_view text) {
  std::string out;
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t byte = 0;
    const bool escaped =
        text[at] == '%' && at + 2 < text.size() && read_whole(text.substr(at + 1, 2), byte, 16);
    out += escaped ? static_cast<char>(byte) : text[at];
    if (escaped) at += 2;
  }
  return out;
}

std::string lower_case(std::string_view text) {
  std::string lowered(text);
  std::ranges::transform(lowered, lowered.begin(), lower);
  return lowered;
}

bool is_same_name(std::string_view one, std::string_view other) {
  return std::ranges::equal(one, other, {}, lower, lower);
}

bool CallField::is(std::string_view other) const { return is_same_name(name, other); }

bool is_field_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char c) {
    return is_letter_or_digit(c) || std::string_view("!#$%&'*+-.^_`|~").find(c) != std::string_view::npos;
  });
}

bool is_field_value(std::string_view value) {
  return std::ranges::none_of(value, [](unsigned char c) { return (c < ' ' && c != '\t') || c == 0x7f; });
}

bool is_hop_field(std::string_view name) {
  static constexpr std::array<std::string_view, 11> kNames{
      "Connection", "Content-Length",      "Expect",           "Host",
      "Keep-Alive", "Proxy-Authorization", "Proxy-Connection", "TE",
      "Trailer",    "Transfer-Encoding",   "Upgrade"};
  return std::ranges::any_of(kNames, [&](std::string_view each) { return is_same_name(name, each); });
}

// Many frameworks read an underscore as a dash, and PHP reads a dot as one too.
bool is_keels_field(std::string_view name) {
  return name.size() > 4 && is_same_name(name.substr(0, 4), "Keel") && !is_letter_or_digit(name[4]);
}

Result<CallRequest> parse_call(std::string_view text) {
  std::string_view line = take_until(text, '\n');
  CallRequest request{.method = std::string(take_until(line, ' '))};
  request.target = line;
  // One would send the credentials back, and the other would leave the outlet.
  if (const CallField method{request.method};
      !is_field_name(method.name) || method.is("TRACE") || method.is("CONNECT"))
    return fail(Errc::invalid, "an outlet does not take this method");
  if (!is_target(request.target))
    return fail(Errc::invalid, "a path and its query are printable ASCII, with no space and no #");
  if (climbs(request.target)) return fail(Errc::invalid, "a path must not have .. as a segment");
  request.fields.reserve(kUsualFields);
  while (!(line = take_until(text, '\n')).empty()) {
    CallField field{std::string(take_until(line, ':'))};
    field.value = line;
    if (!is_field_name(field.name) || !is_field_value(field.value))
      return fail(Errc::invalid, "a header has a character that HTTP does not allow");
    if (!is_hop_field(field.name)) request.fields.push_back(std::move(field));
  }
  request.body = text;
  return request;
}

Result<std::string> key_in(const CallRequest& request, const std::string& key_header) {
  const CallField* key = nullptr;
  for (const CallField& field : request.fields) {
    if ((!field.is(key_header) && !field.is(kUsualKeyHeader)) || field.value.empty()) continue;
    if (field.value.size() > limits::kCallKey)
      return fail(Errc::invalid, "a call's {} has at most {} bytes", field.name, limits::kCallKey);
    if (key != nullptr && key->value != field.value) {
      return fail(Errc::invalid, "a call has one key, and this has one in {} and another in {}", key->name,
                  field.name);
    }
    key = &field;
  }
  return key != nullptr ? key->value : "";
}

void set_field(CallRequest& request, const std::string& name, std::string value) {
  std::erase_if(request.fields, [&](const CallField& field) { return field.is(name); });
  request.fields.push_back({name, std::move(value)});
}

std::string plainest_path(std::string_view target) {
  std::string path = decoded_path(target);
  std::ranges::replace(path, '\\', '/');
  std::string plain;
  for (std::string_view rest = path; !rest.empty();) {
    std::string_view segment = take_until(rest, '/');
    segment = {segment.begin(), std::ranges::find_if(segment, ends_segment)};
    if (segment.empty() || segment == ".") continue;
    std::ranges::transform(segment, std::back_inserter(plain += '/'), lower);
  }
  return plain;
}

uint64_t digest_of(const std::string& outlet, const CallRequest& request) {
  return hash64(request.body, hash64(fmt::format("{} {} {}", outlet, request.method, request.target)));
}

std::optional<size_t> find_location(std::string_view response) {
  constexpr std::string_view kName = "\r\nlocation: ";
  const std::string_view head = response.substr(0, response.find("\r\n\r\n"));
  const auto name = std::ranges::search(head, kName, {}, lower);
  return name.empty() ? std::nullopt : std::optional<size_t>(name.end() - head.begin());
}

uint64_t digest_after_redirect(const std::string& outlet, CallRequest request, std::string_view response) {
  std::string_view location = response.substr(find_location(response).value_or(response.size()));
  location = location.substr(0, location.find_first_of("#\r"));
  const std::string root = http_guest::outlet_url() + '/' + outlet;
  if (!location.starts_with(root)) return 0;
  request.target = location.substr(root.size());
  return digest_of(outlet, request);
}

std::string to_string(CallId id) { return fmt::format(FMT_COMPILE("{}.{}"), id.generation.value, id.number); }

Result<CallId> parse_call_id(std::string_view text) {
  CallId id;
  if (read_whole(take_until(text, '.'), id.generation.value) && read_whole(text, id.number)) return id;
  return fail(Errc::invalid, "a call's id is two numbers with a dot between, such as 3.17");
}

Bytes error_response(CallError error, std::string_view why) {
  static constexpr std::array<std::pair<std::string_view, std::string_view>, 8> kErrors{
      {{"400 Bad Request", "invalid"},
       {"503 Service Unavailable", "not-sent"},
       {"409 Conflict", "duplicate"},
       {"504 Gateway Timeout", "key-reused"},
       {"409 Conflict", "already-made"},
       {"504 Gateway Timeout", "already-made"},
       {"504 Gateway Timeout", "in-doubt"},
       {"502 Bad Gateway", "too-large"}}};
  const auto [status, name] = kErrors.at(static_cast<size_t>(error));
  return own_response(status, name, std::string(why) + '\n');
}

Bytes gone_response(uint32_t status, std::string_view why) {
  constexpr uint32_t kNotModified = 304;  // It has no body.
  return own_response(fmt::format("{} Response Gone", status), "response-gone",
                      status == kNotModified ? "" : std::string(why) + '\n');
}

}  // namespace keel

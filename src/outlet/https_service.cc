#include "outlet/https_service.h"

#include <algorithm>
#include <boost/algorithm/string/find.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/url.hpp>

#include "config/files.h"
#include "net/tcp.h"
#include "net/tcp_health.h"
#include "outlet/oauth_text.h"
#include "protocol/calls/call_kind.h"
#include "protocol/calls/call_text.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"

namespace keel {
namespace {

// A response could have a shorter text by chance, and would be spoilt.
constexpr size_t kShortestCredential = 8;

// Responses have the values of these for reasons of their own.
bool only_describes(const CallField& field) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"Accept", "Accept-Charset", "Accept-Encoding", "Accept-Language", "Cache-Control", "Content-Language",
       "Content-Type", "Prefer", "User-Agent"});
  return boost::iends_with(field.name, "-Version") ||
         std::ranges::any_of(kNames, [&](std::string_view name) { return field.is(name); });
}

// A service may quote any part of a value such as `Token token="abc", account="def"`. The scheme and the
// parameters' names are no secrets.
void add_credentials(const CallField& field, std::vector<std::string>& to) {
  const std::string& value = field.value;
  const auto add = [&](std::string_view part) {
    if (part.size() >= kShortestCredential && std::ranges::count(to, part) == 0) to.emplace_back(part);
  };
  add(value);
  std::string_view rest = value;
  if (const size_t space = rest.find(' ');
      field.is("Authorization") && space != std::string_view::npos && space < rest.find_first_of("=,;:\""))
    rest.remove_prefix(space + 1);
  add(rest);
  while (!rest.empty()) {
    const std::string_view word = rest.substr(0, rest.find_first_of(" \t=,;:&\"'"));
    rest.remove_prefix(word.size());
    // Base64 ends in equals signs too.
    const bool is_name = rest.size() > 1 && rest[0] == '=' &&
                         std::string_view("= ,;:&").find(rest[1]) == std::string_view::npos &&
                         (rest[1] != '"' || (rest.size() > 2 && std::string_view(" ,;").find(rest[2]) ==
                                                                    std::string_view::npos));
    if (!is_name) add(word);
    rest.remove_prefix(std::min<size_t>(1, rest.size()));
  }
}

// Clients take URLs with brackets, spaces and the like, which RFC 3986 allows only when they are escaped.
std::string strictly(std::string_view url) {
  const size_t slashes = url.find("//");
  const bool has_host = slashes != std::string_view::npos && slashes == url.find_first_of("/?#");
  std::string strict(url.substr(0, has_host ? url.find_first_of("/?#", slashes + 2) : 0));
  for (size_t at = strict.size(); at < url.size(); ++at) {
    const auto byte = static_cast<uint8_t>(url[at]);
    const auto is_hex = [&](size_t place) {
      return place < url.size() && std::isxdigit(static_cast<uint8_t>(url[place])) != 0;
    };
    const bool is_allowed =
        byte == '%' ? is_hex(at + 1) && is_hex(at + 2)
                    : byte > ' ' && byte < 0x7f &&
                          std::string_view("\"<>[\\]^`{|}").find(url[at]) == std::string_view::npos;
    strict += is_allowed ? std::string(1, url[at]) : fmt::format("%{:02X}", byte);
  }
  return strict;
}

uint16_t port_of(const boost::urls::url& url) { return url.has_port() ? url.port_number() : 443; }

Result<> add_oauth(HttpsService& service) {
  const OauthConfig& oauth = *service.config.oauth;
  std::optional<std::string> secret;
  if (oauth.secret_file) {
    const Result<std::string> text = read_file(*oauth.secret_file, limits::kCallHead);
    if (!text) return pass_on(text);
    secret = boost::trim_copy(std::string(as_typed(*text)));
    if (secret->empty() || !is_field_value(*secret))
      return fail(Errc::invalid, "{} must have the client's secret, on one line",
                  oauth.secret_file->native());
    service.credentials.push_back(*secret);
  }
  if (service.config.certificate) {
    const Result<std::string> text = read_file(*service.config.certificate, MiB);
    if (!text) return pass_on(text);
    service.shown_certificate = *text;
  }
  service.token_request = token_request(oauth, secret);
  for (const CallField& field : service.token_request.fields) {
    if (field.is("Authorization")) add_credentials(field, service.credentials);
  }
  // A request that met the close of an idle connection would fail the calls that wait for it.
  const HttpOutletConfig server{
      .address = oauth.address, .authority = oauth.authority, .timeout = service.config.timeout, .idle = 0s};
  service.token_server = std::make_shared<const HttpsService>(HttpsService{server, service.tls});
  service.config.terms.own_headers.emplace_back("Authorization");
  service.config.terms.client_id = oauth.client_id;
  service.bar(oauth);
  return {};
}

}  // namespace

Result<HttpsService> HttpsService::load(const HttpOutletConfig& config) {
  const Result<Tls> tls =
      Tls::for_service({config.ca.value_or(""), config.certificate.value_or(""), config.key.value_or("")});
  if (!tls) return pass_on(tls);
  HttpsService service{config, *tls};
  for (const auto& [name, given, file, is_public] : config.headers) {
    const Result<std::string> text = file ? read_file(*file, limits::kCallHead) : given;
    if (!text) return pass_on(text);
    const CallField field{name, boost::trim_copy(std::string(as_typed(*text)))};
    if (file && (field.value.empty() || !is_field_value(field.value)))
      return fail(Errc::invalid, "{} must have the value of {}, on one line", file->native(), name);
    service.fields.push_back(field);
    service.config.terms.own_headers.push_back(name);
    if (file || (!is_public && !only_describes(field))) add_credentials(field, service.credentials);
  }
  if (const Result<> added = config.oauth ? add_oauth(service) : Result<>(); !added) return pass_on(added);
  // Nobody could find a credential in a compressed response.
  if (service.has_credentials()) {
    std::erase_if(service.fields, [](const CallField& field) { return field.is("Accept-Encoding"); });
    service.fields.push_back({"Accept-Encoding", "identity"});
  }
  return service;
}

void HttpsService::bar(const OauthConfig& oauth) {
  if (oauth.address.port == config.address.port && boost::iequals(oauth.address.host, config.address.host))
    barred_paths.push_back(plainest_path(oauth.target));
}

// A server may give tokens at other paths too, to anyone who shows the host's certificate.
bool HttpsService::asks_for_token(const CallRequest& request) const {
  if (request.method.empty() || (barred_paths.empty() && !config.oauth)) return false;
  return !grant_in(request).empty() ||
         std::ranges::count(barred_paths, plainest_path(config.path + request.target)) > 0;
}

bool HttpsService::gets_tokens_as(const HttpsService& other) const {
  return token_server->config.authority == other.token_server->config.authority &&
         std::tie(token_request.target, token_request.fields, token_request.body, shown_certificate) ==
             std::tie(other.token_request.target, other.token_request.fields, other.token_request.body,
                      other.shown_certificate);
}

std::string HttpsService::path_of(const CallRequest& request) const {
  const std::string target = config.path + request.target;
  return target.starts_with('/') ? target : '/' + target;
}

std::vector<CallField> HttpsService::fields_of(const CallRequest& request) const {
  std::vector<CallField> all = fields;
  for (const CallField& field : request.fields) {
    if (std::ranges::none_of(fields, [&](const CallField& own) { return own.is(field.name); }))
      all.push_back(field);
  }
  if (!request.body.empty() || !request.only_reads())
    all.push_back({"Content-Length", std::to_string(request.body.size())});
  return all;
}

std::string HttpsService::head_of(const CallRequest& request) const {
  std::string head =
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n", request.method, path_of(request), config.authority);
  for (const auto& [name, value] : fields_of(request))
    head.append(name).append(": ").append(value).append("\r\n");
  return head += "\r\n";
}

Attempt HttpsService::cut_off(uint32_t status) {
  return {Delivery::unknown, "the request was still on its way as its key neared its end", status};
}

// Nothing is written in the last quarter of a key's lifetime, so the kernel has given up when that ends.
void HttpsService::prepare(const Socket& socket) const {
  constexpr Duration kKernelsOwnLimit = 15min;
  const Duration quarter = config.terms.key_lifetime / 4;
  if (quarter > 0s && quarter < kKernelsOwnLimit) limit_stall(socket.descriptor(), quarter);
}

bool HttpsService::should_leave(const Socket& socket, uint32_t status) const {
  return status >= 502 && status <= 504 && demote_peer(config.address, socket);
}

std::string HttpsService::why_overdue(uint32_t status) const {
  return fmt::format("the service did not {} within {:g} s", status == 0 ? "answer" : "finish its response",
                     to_ms(config.timeout) / 1000);
}

void HttpsService::fit_for_program(Attempt& attempt, const std::string& target) const {
  if (attempt.response.empty() || (!find_location(attempt.response.view()) && credentials.empty())) return;
  std::string text(attempt.response.view());
  lead_back(text, target);
  hide_credentials(text, credentials);
  attempt.response = Bytes(std::move(text));
}

void HttpsService::lead_back(std::string& response, const std::string& target) const {
  namespace urls = boost::urls;
  const std::string_view head = std::string_view(response).substr(0, response.find("\r\n\r\n"));
  const auto name = boost::ifind_first(head, "\r\nLocation: ");
  if (name.empty()) return;
  const size_t begin = name.end() - head.begin();
  const size_t size = response.find("\r\n", begin) - begin;
  const std::string given = strictly(head.substr(begin, size));
  const auto location = urls::parse_uri_reference(given);
  const std::string asked = fmt::format("https://{}{}{}", config.authority, config.path,
                                        strictly(target.substr(0, target.find('?'))));
  const auto base = urls::parse_uri(asked);
  urls::url whole;
  if (!location || !base || !urls::resolve(*base, *location, whole)) return;
  const std::string_view resource = whole.encoded_resource();
  const std::string_view rest = resource.substr(std::min(resource.size(), config.path.size()));
  const bool is_inside = whole.scheme_id() == urls::scheme::https &&
                         boost::iequals(whole.host(), base->host()) &&
                         port_of(whole) == config.address.port && resource.starts_with(config.path) &&
                         (rest.empty() || rest.find_first_of("/?#") == 0);
  response.replace(begin, size,
                   is_inside ? fmt::format("{}/{}{}", http_guest::outlet_url(), outlet, rest)
                             : std::string(whole.buffer()));
}

// One may be a part of another, so each is looked for in the text as it came.
void hide_credentials(std::string& response, const std::vector<std::string>& credentials) {
  const std::string original = response;
  const auto hide = [&](std::string_view text) {
    for (size_t at = original.find(text); at != std::string::npos; at = original.find(text, at + 1))
      response.replace(at, text.size(), text.size(), '*');
  };
  const bool has_location = find_location(original).has_value();
  for (const std::string& secret : credentials) {
    if (secret.size() < kShortestCredential) continue;
    hide(secret);
    if (has_location) hide(strictly('?' + secret).substr(1));  // As `lead_back` has written it.
  }
}

}  // namespace keel

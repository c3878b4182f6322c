#include "gateway/messages.h"

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/status.hpp>

#include "protocol/calls/call_text.h"
#include "protocol/calls/service_reply.h"
#include "protocol/wire/reasons.h"

namespace keel::gateway {
namespace {

using boost::beast::iequals;

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kUsualHead = 512;

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [name](std::string_view each) { return iequals(name, each); });
}

// These speak of one connection, and each side of the gateway has its own.
bool is_of_one_hop(std::string_view name) {
  return is_one_of(name, {"Connection", "Keep-Alive", "Proxy-Connection", "TE", "Trailer",
                          "Transfer-Encoding", "Upgrade", "Content-Length"});
}

// Keel or a load balancer has gone by these, so a client cannot hide them from the program by naming them in
// Connection.
bool is_relied_on(std::string_view name) {
  return is_one_of(name, {"Host", "Idempotency-Key", "Forwarded", "X-Real-IP"}) ||
         iequals(name.substr(0, std::strlen("X-Forwarded-")), "X-Forwarded-");
}

void add_field(std::string& head, std::string_view name, std::string_view value) {
  head.append(name).append(": ").append(value).append(kLineEnd);
}

// For a try that has not run. No VM can speak for a key's other tries, which may still be on their way to it.
HttpResponse refusal_for(const Error& error, Ran ran) {
  if (error.is(reason::kKeysFull))
    return refusal(503, "keys-full", "the service has no room for new keys", ran);
  // The cluster's own words name its VMs and hosts, which are no business of a stranger's.
  if (error.code == Errc::busy)
    return refusal(503, "busy", "too many requests are waiting for the service", ran);
  if (error.code == Errc::invalid) return refusal(502, "no-http-port", "the program has no HTTP port", ran);
  return refusal(503, "unavailable", "the service is not running, or cannot be reached from here", ran);
}

HttpResponse relay(ServiceReply reply, Ran earlier_tries) {
  switch (reply.kind) {
    case ServiceReply::Kind::response:
      break;
    case ServiceReply::Kind::not_run:
      return refusal(502, "old-kernel", "the service needs a restart before it can take requests from here",
                     earlier_tries);
    case ServiceReply::Kind::too_large:
      return refusal(502, "too-large", "the response is over the limit of 1 MiB", Ran::maybe);
    case ServiceReply::Kind::no_response:
      return refusal(502, "no-response", "the program gave no whole response", Ran::maybe);
    case ServiceReply::Kind::malformed:
      return refusal(502, "no-response", "the program's response cannot be passed on", Ran::maybe);
  }
  return {.status = reply.status, .body = std::move(reply.body), .head = std::move(reply.head)};
}

}  // namespace

FieldValues values_of(const HttpRequest& request, std::string_view wanted) {
  FieldValues values;
  for (const auto& [name, value] : request.fields) {
    if (iequals(name, wanted)) values.emplace_back(value);
  }
  return values;
}

Result<std::string> take_hostname(HttpRequest& request) {
  const FieldValues hosts = values_of(request, "Host");
  if (hosts.size() > 1) return fail(Errc::invalid, "a request has one Host");
  std::string host(hosts.empty() ? "" : hosts[0]);
  std::string& target = request.target;
  if (!target.starts_with('/') && !(target == "*" && request.method == "OPTIONS")) {
    const size_t scheme = target.find("://");
    if (scheme == std::string::npos) return fail(Errc::invalid, "a path begins with /");
    const size_t path = std::min(target.find_first_of("/?", scheme + 3), target.size());
    host = target.substr(scheme + 3, path - scheme - 3);
    target = fmt::format("{}{}", target[path] == '/' ? "" : "/", target.substr(path));
    std::erase_if(request.fields, [](const auto& field) { return iequals(field.first, "Host"); });
    request.fields.emplace(request.fields.begin(), "Host", host);
  }
  return parse_hostname(std::string_view(host).substr(0, host.find(':'))).value_or("");
}

std::string head_for_program(const HttpRequest& request,
                             const std::optional<ClientCertificate>& certificate) {
  std::string head;
  head.reserve(kUsualHead);
  head.append(request.method).append(" ").append(request.target).append(" HTTP/1.1\r\n");
  const FieldValues options = values_of(request, "Connection");
  bool has_body = false;
  for (const auto& [name, value] : request.fields) {
    has_body |= is_one_of(name, {"Content-Length", "Transfer-Encoding"});
    const auto names_it = [&name = name](std::string_view option) {
      return boost::beast::http::token_list(option).exists(name);
    };
    if (!is_of_one_hop(name) && !is_keels_field(name) && !iequals(name, "Expect") &&
        (is_relied_on(name) || std::ranges::none_of(options, names_it)))
      add_field(head, name, value);
  }
  if (has_body) add_field(head, "Content-Length", std::to_string(request.body.size()));
  add_field(head, "Connection", "close");
  add_field(head, "Keel-Client-Address", request.stranger->address);
  if (certificate) {
    add_field(head, "Keel-Client-Subject", certificate->subject);
    add_field(head, "Keel-Client-Certificate", certificate->sha256);
  }
  return head;
}

HttpResponse refusal(int status, std::string_view code, const std::string& message, Ran ran) {
  namespace http = boost::beast::http;
  const bool may_have_run = ran == Ran::maybe;
  std::string body = to_text({{"error", code}, {"message", message}, {"may_have_run", may_have_run}}) + '\n';
  std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\nKeel-Error: {}\r\nKeel-May-Have-Run: {}\r\nContent-Type: application/json\r\n"
      "Cache-Control: no-store\r\nContent-Length: {}\r\n",
      status, std::string_view(http::obsolete_reason(http::int_to_status(status))), code, may_have_run,
      body.size());
  if (status == 503) add_field(head, "Retry-After", "1");
  return {.status = status, .body = std::move(body), .head = std::move(head)};
}

HttpResponse response_for(Delivery delivery, bool to_head, Ran earlier_tries) {
  if (delivery.reply) return relay(read_service_reply(std::move(*delivery.reply), to_head), earlier_tries);
  const Error& error = delivery.reply.error();
  // What Keel takes for another request may be a repeat that the client has encoded or signed anew.
  if (error.is(reason::kKeyMismatch)) {
    return refusal(422, "key-mismatch",
                   "this Idempotency-Key was first used with another method, path, body or credentials. That "
                   "request may have run, so do not send the same work under a new key",
                   Ran::maybe);
  }
  if (error.code == Errc::abandoned)
    return refusal(502, "abandoned", "the program ended without a response, or an operator ended the request",
                   Ran::maybe);
  return delivery.may_have_run ? refusal(504, "in-doubt", "no response has come", Ran::maybe)
                               : refusal_for(error, earlier_tries);
}

}  // namespace keel::gateway

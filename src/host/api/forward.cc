#include "host/api/forward.h"

#include "host/api/routes.h"

namespace keel::host {
namespace {

constexpr const char* kForwardedHeader = "keel-forwarded-by";
constexpr Duration kRecordWait = 400ms;
constexpr Duration kLongestAnswer = 60s;  // Digests of large images, and waits for events.

HttpCall repeat_of(const Exchange& exchange, const HostId& self, Duration timeout) {
  HttpRequest& request = exchange.request();
  HttpCall call{.method = request.method,
                .target = "",
                .body = std::move(request.body),
                .content_type = "application/octet-stream",
                .headers = {{kForwardedHeader, self.value}},
                .timeout = timeout,
                .on_new_connection = request.method != "GET"};
  for (const std::string& part : request.path) call.target += "/" + url_escape(part);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    call.target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  }
  return call;
}

void relay(const Exchange& exchange, const HostId& host, Result<HttpResponse> answer) {
  if (!answer) {
    const bool in_doubt = answer.error().code == Errc::unknown && exchange.request().method != "GET";
    return exchange.refuse(fail(in_doubt ? Errc::unknown : Errc::unavailable, "{} does not answer: {}", host,
                                answer.error().message));
  }
  std::erase_if(answer->headers, [](const auto& header) { return !header.first.starts_with("keel-"); });
  exchange.respond(std::move(*answer));
}

}  // namespace

// Anybody can send the header, and would so stay out of the audit trail.
bool is_forwarded(const HttpRequest& request) {
  return request.caller.role == Role::host && request.headers.contains(kForwardedHeader);
}

void forward(const Services& services, const Exchange& exchange, const HostId& host, Duration timeout) {
  if (is_forwarded(exchange)) {
    return exchange.refuse(fail(Errc::unavailable, "this is now for {} to answer; try again", host));
  }
  services.addresses.look_up(host, exchange.then([&services, exchange, timeout](const HostRecord& record) {
    const Result<Address> address = parse_address(record.api_address);
    if (!address) return exchange.refuse(address.error());
    services.on_worker([&services, exchange, timeout, host = record.name, to = *address] {
      services.http.send(
          to, repeat_of(exchange, services.config.name, timeout),
          [exchange, host](Result<HttpResponse> answer) { relay(exchange, host, std::move(answer)); });
    });
  }));
}

void find_record(const Services& services, const std::string& vm, Callback<VmRecord> done) {
  const auto answered = [&services, vm, done = std::move(done)](Result<VmRecord> record) {
    if (!record && record.error().code != Errc::not_found) {
      const VmRecord* known = services.node.known_record(vm);
      if (known != nullptr && !known->goal.deleted) record = *known;
    }
    done(std::move(record));
  };
  services.node.read_record(vm, with_deadline<VmRecord>(services.core, kRecordWait, kStoreIsLate, answered));
}

std::function<void(const Exchange&)> on_core(const Services& services, Handler* handler) {
  return [&services, handler](const Exchange& exchange) {
    services.on_core([&services, handler, exchange] { handler(services, exchange); });
  };
}

std::function<void(const Exchange&)> on_named_host(const Services& services, Handler* handler) {
  return [&services, handler](const Exchange& exchange) {
    services.on_core([&services, handler, exchange] {
      const HostId& host = exchange.names().host;
      if (host == services.config.name) return handler(services, exchange);
      forward(services, exchange, host, kLongestAnswer);
    });
  };
}

}  // namespace keel::host

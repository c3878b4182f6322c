// Requests for guests. This is the path whose latency clients feel.
#include "api/client.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "protocol/limits.h"

namespace keel::host {
namespace {

void submit(const Services& services, const Exchange& exchange) {
  const PathNames& names = exchange.names();
  const Result<uint64_t> number = parse_number(names.number, "a request's number");
  if (!number) return exchange.refuse(number.error());
  if (*number == 0) return exchange.refuse(fail(Errc::invalid, "requests are numbered from 1"));

  const Time began = steady_now();
  Submission submission{names.vm, names.client, *number, std::move(exchange.request().body)};
  services.node.submit(std::move(submission), [&services, exchange, began](Result<Answer> answer) {
    if (!answer) {
      services.metrics.inbox_failed(answer.error().code);
      return exchange.refuse(answer.error());
    }
    HttpResponse response{.body = std::move(answer->reply), .content_type = "application/octet-stream"};
    response.headers[kPrimaryHeader] = answer->primary.value;
    if (const HostRecord* primary = services.addresses.find(answer->primary)) {
      response.headers[kPrimaryAddressHeader] = primary->api_address;
    }
    exchange.respond(std::move(response));
    services.metrics.inbox_answered(steady_now() - began);
  });
}

void forget_client(const Services& services, const Exchange& exchange) {
  on_holder(services, exchange, [&services, exchange] {
    const PathNames& names = exchange.names();
    const auto reply = [exchange, names] { exchange.reply({{"vm", names.vm}, {"forgotten", names.client}}); };
    services.node.forget_client(names.vm, names.client, while_holding<void>(services, exchange.then(reply)));
  });
}

}  // namespace

void add_inbox_routes(Router& router, const Services& services) {
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/inbox/{client}/{number}",
              .handler = on_core(services, submit),
              .access = Access::clients,
              .max_body = limits::kRequest});
  router.add({"DELETE", "/v1/vms/{vm}/inbox/{client}", on_core(services, forget_client)});
}

}  // namespace keel::host

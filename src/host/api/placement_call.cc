#include "host/api/placement_call.h"

#include "host/api/host_call.h"
#include "protocol/wire/wire_schema.h"

namespace keel::host {

void ask_controller(const Services& services, const HostRecord& controller, const PlacementRequest& request,
                    Callback<Placement> done) {
  std::string target =
      fmt::format("/v1/placements/{}?grows_on={}", request.name, fmt::join(request.grows_on, ","));
  if (!request.prefer_site.empty()) target += "&prefer_site=" + request.prefer_site;
  call_host(services, controller,
            {.method = "POST",
             .target = std::move(target),
             .body = protobuf::encode(request.sizes),
             .content_type = "application/octet-stream",
             .timeout = 3s},
            [done = std::move(done)](const Result<std::string>& answer) {
              done(answer.and_then([](const std::string& body) {
                return protobuf::decode<Placement>(Bytes(std::string(body)));
              }));
            });
}

void answer_as_controller(const Services& services, const Exchange& exchange) {
  const Result<ImageSizes> sizes = protobuf::decode<ImageSizes>(Bytes(exchange.request().body));
  if (!sizes) return exchange.refuse(sizes.error());
  services.control.place_here(
      {exchange.names().vm, *sizes, exchange.hosts("grows_on"),
       exchange.parameter("prefer_site").value_or("")},
      exchange.then([exchange](const Placement& hosts) {
        exchange.respond({.body = protobuf::encode(hosts), .content_type = "application/octet-stream"});
      }));
}

}  // namespace keel::host

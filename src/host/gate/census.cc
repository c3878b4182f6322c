#include "host/gate/census.h"

#include "host/services.h"
#include "net/http_client.h"

namespace keel::host {

void ask_for_gates(const Services& services, Duration patience, const std::function<void(Json)>& done) {
  // It is seldom asked, so it keeps no connections. The last callback destroys the client.
  const auto http = std::make_shared<HttpClient>(
      services.core, services.tls,
      HttpClientOptions{.source = services.config.peer_address.host, .spare_connections = 0});
  const auto gates = std::make_shared<Json>(Json::object());
  const auto open = std::make_shared<size_t>(services.config.lease_store.size());
  for (const Address& member : services.config.lease_store) {
    http->send(member, {.target = kGateTarget, .timeout = patience},
               [http, gates, open, member, done](const Result<HttpResponse>& answer) {
                 (*gates)[to_string(member)] = answer ? Json(answer->status == 200) : Json();
                 if (--*open == 0) done(*gates);
               });
  }
}

}  // namespace keel::host

#include "host/gate/census.h"

#include "host/services.h"
#include "net/http_client.h"

namespace keel::host {

std::string_view gate_answer(Gating gating) {
  return gating == Gating::both_ways ? "both-ways" : gating == Gating::ready ? "ready" : "";
}

Gating gating_in(const Result<HttpResponse>& answer) {
  if (!answer) return Gating::silent;
  if (answer->status != 200) return Gating::none;
  for (const Gating gating : {Gating::ready, Gating::both_ways}) {
    if (answer->body == gate_answer(gating)) return gating;
  }
  return Gating::inward;
}

std::string_view problem_of(Gating gating) {
  if (gating == Gating::silent || gating == Gating::both_ways) return "";
  return gating == Gating::none ? "it has no gate, and accepts revoked keys"
                                : "its own calls bypass its gate, and accept a revoked member";
}

void ask_for_gates(const Services& services, Duration patience, const std::function<void(GateCensus)>& done) {
  // It is seldom asked, so it keeps no connections. The last callback destroys the client.
  const auto http = std::make_shared<HttpClient>(
      services.core, services.tls,
      HttpClientOptions{.source = services.config.peer_address.host, .spare_connections = 0});
  const auto gates = std::make_shared<GateCensus>();
  const auto open = std::make_shared<size_t>(services.config.lease_store.size());
  for (const Address& member : services.config.lease_store) {
    http->send(member, {.target = kGateTarget, .timeout = patience},
               [http, gates, open, member, done](const Result<HttpResponse>& answer) {
                 (*gates)[member] = gating_in(answer);
                 if (--*open == 0) done(*gates);
               });
  }
}

}  // namespace keel::host

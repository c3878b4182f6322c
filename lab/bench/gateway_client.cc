#include "bench/gateway_client.h"

namespace keel::bench {
namespace {

constexpr Duration kTick = 25ms;
// A host that has answered nobody for so long is taken out of the turn for a while, as a balancer's checks
// would do. That is longer than a failover, which a gateway waits out.
constexpr Duration kPatience = 500ms;
constexpr Duration kShunned = 2s;
constexpr Duration kCallTimeout = 20s;

}  // namespace

void GatewayClient::submit(std::string body, Callback<std::string> done) {
  const uint64_t number = next_number_++;
  send(number, open_[number] = {std::move(body), std::move(done)});
  watch();
}

// About so many of its requests are at each host.
bool GatewayClient::has_credit() const {
  return connections_.has_credit(connections_.name_in_turn(turn_), open_.size() / connections_.size(),
                                 Door::gateway);
}

std::string GatewayClient::next_host() {
  const Time now = steady_now();
  for (size_t tries = 1; tries < connections_.size(); ++tries, ++turn_) {
    if (connections_.gateway_of(connections_.name_in_turn(turn_)).shunned_until <= now) break;
  }
  return connections_.name_in_turn(turn_++);
}

void GatewayClient::send(uint64_t number, Request& request) {
  if (request.call) connections_.cancel(request.host, *request.call);
  request.host = next_host();
  request.sent = steady_now();
  request.call = connections_.send(
      request.host,
      {.method = "POST",
       .body = request.body,
       .content_type = "application/octet-stream",
       .headers = {{"host", route_.hostname}, {"idempotency-key", std::to_string(number)}},
       .timeout = kCallTimeout},
      [this, number](Result<HttpResponse> response) { on_response(number, std::move(response)); },
      Door::gateway);
}

void GatewayClient::on_response(uint64_t number, Result<HttpResponse> response) {
  Request& request = open_.at(number);
  request.call.reset();
  Connections::Gateway& gateway = connections_.gateway_of(request.host);
  if (!response) return void(gateway.shunned_until = steady_now() + kShunned);
  gateway.heard = steady_now();
  if (response->status == 200) return open_.extract(number).mapped().done(std::move(response->body));
  if (const auto error = response->headers.find("keel-error");
      error != response->headers.end() && error->second == "busy")
    ++route_.refused_as_busy;
  if (response->status == 503 || response->status == 504) return;  // The next tick retries it.
  const std::string why =
      fmt::format("the request with the key {} was refused: {} {}", number, response->status, response->body);
  route_.note_wrong(why);
  open_.extract(number).mapped().done(fail(Errc::conflict, "{}", why));
}

void GatewayClient::watch() {
  if (watching_ || open_.empty()) return;
  watching_ = true;
  timer_.after(kTick, [this] {
    watching_ = false;
    on_tick();
    watch();
  });
}

void GatewayClient::on_tick() {
  const Time now = steady_now();
  for (auto& [number, request] : open_) {
    if (request.call && now - request.sent < kPatience) continue;
    if (request.call) {
      Connections::Gateway& gateway = connections_.gateway_of(request.host);
      if (now - gateway.heard < kPatience) continue;
      gateway.shunned_until = now + kShunned;
    }
    send(number, request);
  }
}

}  // namespace keel::bench

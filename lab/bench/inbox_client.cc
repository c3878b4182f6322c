#include "bench/inbox_client.h"

#include "bench/clocks.h"
#include "client/client.h"

namespace keel::bench {
namespace {

constexpr Duration kTick = 25ms;
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kMostPatience = 2s;
constexpr Duration kCallTimeout = 20s;  // A host gives up sooner.
constexpr size_t kMostExtras = 4;

// A service's reply is its whole response.
std::string body_of(std::string response) {
  constexpr std::string_view kEndOfHead = "\r\n\r\n";
  const size_t end = response.find(kEndOfHead);
  return std::move(end == std::string::npos ? response : response.erase(0, end + kEndOfHead.size()));
}

bool is_final(int status) { return status >= 400 && status < 500 && status != 404 && status != 429; }

}  // namespace

InboxClient::InboxClient(const Executor& executor, Connections& connections, VmRoute& route,
                         std::string client)
    : connections_(connections), route_(route), client_(std::move(client)), timer_(executor) {}

void InboxClient::submit(std::string body, Callback<std::string> done) {
  if (open_.empty()) heard_ = steady_now();
  const uint64_t number = next_number_++;
  Request& request = open_[number] = {std::move(body), std::move(done), steady_now()};
  send(number, request, route_.primary);
  watch();
}

// Each detour can cost a TLS handshake. If replies are slow for all VMs, impatience would only slow them
// more.
Duration InboxClient::patience() const {
  return std::clamp(4 * connections_.usual_reply, kLeastPatience, kMostPatience);
}

bool InboxClient::silent() const { return steady_now() - heard_ > patience(); }

// A host that answers nobody is not merely loaded, so the first copy goes as soon as the Python client's
// would. The usual reply is no guide then: the replies that end other VMs' outages stretch it.
bool InboxClient::needs_copy(const Request& oldest) const {
  const Time now = steady_now();
  const Time hosts_last_sign = std::max(oldest.sent, connections_.last_reply_of(oldest.host));
  if (extras_.empty() && now - hosts_last_sign >= kLeastPatience) return true;
  return now - oldest.sent >= patience() && extras_.size() < kMostExtras;
}

// The other members in turn. They are the likeliest to be the next primary.
std::string InboxClient::other_host() {
  for (size_t tries = 0; tries < route_.members.size(); ++tries) {
    const std::string& host = route_.members[turn_++ % route_.members.size()];
    if (host != route_.primary && connections_.has(host)) return host;
  }
  return connections_.name_in_turn(turn_++);
}

Connections::CallId InboxClient::call(uint64_t number, const Request& request, const std::string& host) {
  auto id = std::make_shared<Connections::CallId>();
  return *id = connections_.send(host,
                                 {.method = "PUT",
                                  .target = inbox_target(route_.name, client_, number),
                                  .body = request.body,
                                  .content_type = "application/octet-stream",
                                  .timeout = kCallTimeout},
                                 [this, number, id, host](Result<HttpResponse> response) {
                                   on_response(number, *id, host, std::move(response));
                                 });
}

void InboxClient::send(uint64_t number, Request& request, std::string host) {
  if (request.call) connections_.cancel(request.host, *request.call);
  request.call = call(number, request, host);
  request.host = std::move(host);
  request.sent = steady_now();
}

void InboxClient::on_response(uint64_t number, Connections::CallId call, const std::string& host,
                              Result<HttpResponse> response) {
  const bool replied = response && response->status == 200;
  if (response) connections_.last_reply_of(host) = steady_now();
  const auto extra = std::ranges::find_if(
      extras_, [&](const Extra& other) { return other.call == call && other.host == host; });
  const bool was_extra = extra != extras_.end();
  if (was_extra) {
    if (replied && extra->reply && *extra->reply != response->body) {
      route_.note_wrong(fmt::format("request {} of client {} got two different replies", number, client_));
    }
    extras_.erase(extra);
  }
  const auto request = open_.find(number);
  if (request == open_.end()) return;
  if (!was_extra) request->second.call.reset();
  if (replied) {
    on_reply(number, host, std::move(*response));
  } else if (!was_extra) {
    on_failure(number, request->second, response);
  }
}

void InboxClient::on_reply(uint64_t number, const std::string& host, HttpResponse response) {
  if (silent()) back_at_ = steady_now();
  heard_ = steady_now();
  Request request = std::move(open_.extract(number).mapped());
  connections_.usual_reply +=
      (std::min(heard_ - request.made, kMostPatience) - connections_.usual_reply) / 256;
  if (request.call) extras_.push_back({*request.call, number, request.host});
  for (Extra& extra : extras_) {
    if (extra.number != number) continue;
    extra.reply = response.body;
    extra.overtaken = heard_;
  }

  const auto named = response.headers.find(kPrimaryHeader);
  if (named != response.headers.end() && named->second != route_.primary && connections_.has(named->second)) {
    const std::string old = std::exchange(route_.primary, named->second);
    // An old primary that gave the news itself is passing the other requests on as well.
    if (host != old) resend_if([&](const Request& other) { return other.host == old; });
  }
  request.done(route_.is_service ? body_of(std::move(response.body)) : std::move(response.body));
}

void InboxClient::on_failure(uint64_t number, Request& request, const Result<HttpResponse>& response) {
  if (response && is_final(response->status)) {
    const std::string why = fmt::format("request {} of client {} was refused: {} {}", number, client_,
                                        response->status, response->body);
    route_.note_wrong(why);
    open_.extract(number).mapped().done(fail(Errc::conflict, "{}", why));
  } else if (response && response->status == 429) {
    ++route_.refused_as_busy;
    heard_ = steady_now();
  } else if (request.failures++ == 0) {
    send(number, request, other_host());
  }
  // Otherwise the next tick retries it.
}

void InboxClient::resend_if(const std::function<bool(const Request&)>& stuck) {
  for (auto& [number, request] : open_) {
    if (stuck(request)) send(number, request, route_.primary);
  }
}

void InboxClient::watch() {
  if (watching_ || (open_.empty() && extras_.empty())) return;
  watching_ = true;
  timer_.after(kTick, [this] {
    watching_ = false;
    on_tick();
    watch();
  });
}

void InboxClient::on_tick() {
  const Time now = steady_now();
  // An attempt that stays unanswered after its twin has a reply went to a dead host, or a dead connection.
  for (const Extra& extra : std::exchange(extras_, {})) {
    if (!extra.reply || now - extra.overtaken < patience()) {
      extras_.push_back(extra);
      continue;
    }
    connections_.cancel(extra.host, extra.call);
    for (auto& [number, request] : open_) {
      if (request.host == extra.host && request.sent < extra.overtaken)
        send(number, request, extra.host == route_.primary ? other_host() : route_.primary);
    }
  }
  for (auto& [number, request] : open_) {
    if (!request.call) send(number, request, silent() ? other_host() : route_.primary);
  }
  if (open_.empty()) return;
  // Just after an outage the other hosts are still answering, and each resend would cost a connection.
  if (!silent() && now - back_at_ > patience()) {
    resend_if([&](const Request& request) {
      return request.host != route_.primary && request.sent + patience() < heard_;
    });
  }

  const auto& [number, oldest] = *open_.begin();
  if (!needs_copy(oldest)) return;
  // The primary has a turn too: the first attempt may have gone elsewhere, or into a connection that died.
  const std::string host = extras_.size() == 2 ? route_.primary : other_host();
  if (extras_.size() == 2 || std::ranges::count(extras_, host, &Extra::host) == 0) {
    extras_.push_back({call(number, oldest, host), number, host});
  }
}

}  // namespace keel::bench

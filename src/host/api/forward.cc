#include "host/api/forward.h"

#include "client/client.h"
#include "client/errors.h"
#include "host/api/routes.h"

namespace keel::host {
namespace {

constexpr const char* kForwardedHeader = "keel-forwarded-by";
constexpr Duration kRecordWait = 400ms;
constexpr Duration kLongestAnswer = 60s;  // Digests of large images, and waits for events.
constexpr Duration kWatchCaller = 20ms;
constexpr Duration kListen = 5ms;
constexpr Duration kProbe = 5s;  // Between probes, and twice this for each.

HttpCall repeat_of(const Exchange& exchange, const HostId& self, Duration timeout) {
  HttpRequest& request = exchange.request();
  HttpCall call{.method = request.method,
                .target = "",
                .body = std::move(request.body),
                .content_type = "application/octet-stream",
                .headers = {{kForwardedHeader, self.value}},
                .timeout = timeout,
                .on_new_connection = request.method != "GET"};
  for (const char* name : {kDeleteMarkHeader, kRolloutHeader}) {
    if (const auto header = request.headers.find(name); header != request.headers.end())
      call.headers.insert(*header);
  }
  for (const std::string& part : request.path) call.target += "/" + url_escape(part);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    call.target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  }
  return call;
}

// A request on its way to another host. It runs on the worker.
class Forwarding : public std::enable_shared_from_this<Forwarding> {
 public:
  Forwarding(const Services& services, Exchange exchange, HostId host, Address address)
      : services_(services),
        exchange_(std::move(exchange)),
        host_(std::move(host)),
        address_(std::move(address)) {}

  void start(Duration timeout) {
    if (const Result<> wanted = exchange_.still_wanted(); !wanted) return exchange_.refuse(wanted.error());
    call_ = services_.http.send(address_, repeat_of(exchange_, services_.config.name, timeout),
                                std::bind_front(&Forwarding::finish, shared_from_this()));
    if (is_change()) later(kWatchCaller, &Forwarding::watch_caller);
    later(kProbe, &Forwarding::probe);
  }

 private:
  bool is_change() const { return exchange_.request().method != "GET"; }

  void later(Duration delay, void (Forwarding::*step)()) {
    run_after(services_.worker, delay, [weak = weak_from_this(), step] {
      if (const auto self = weak.lock(); self && self->call_) (*self.*step)();
    });
  }

  // The other host must see that the caller has left, and a dead link must not deliver the change later.
  void watch_caller() {
    exchange_.still_wanted() ? later(kWatchCaller, &Forwarding::watch_caller)
                             : finish(fail(Errc::unknown, "its caller has left"));
  }

  // A call may be allowed minutes for its work, but a silent host is not.
  void probe() {
    services_.http.send(address_, {.target = "/healthz", .timeout = 2 * kProbe},
                        [self = shared_from_this()](const Result<HttpResponse>& answer) {
                          answer ? self->later(kProbe, &Forwarding::probe)
                                 : self->finish(fail(Errc::unknown, "{}", answer.error().message));
                        });
  }

  void finish(Result<HttpResponse> answer) {
    if (!call_) return;
    const auto self = shared_from_this();  // The call may hold the last reference.
    services_.http.cancel(*std::exchange(call_, std::nullopt));
    if (!answer) {
      const bool in_doubt = answer.error().code == Errc::unknown && is_change();
      return exchange_.refuse(fail(in_doubt ? Errc::unknown : Errc::unavailable, "{} does not answer: {}",
                                   host_, answer.error().message));
    }
    std::erase_if(answer->headers, [](const auto& header) { return !header.first.starts_with("keel-"); });
    exchange_.respond(std::move(*answer));
  }

  const Services& services_;
  const Exchange exchange_;
  const HostId host_;
  const Address address_;
  std::optional<HttpClient::CallId> call_;  // Until it has ended.
};

// On the core thread. A returning link delivers a change ahead of its caller's close, so that is waited for.
void begin(const Services& services, const Exchange& exchange, const std::function<void()>& work,
           Duration waited = {}) {
  // Hosts may still be running that would misread what this one writes or passes on.
  if (exchange.request().method != "GET" && services.node.awaits_lift())
    return exchange.refuse(fail(Errc::unavailable, "this host waits for the cluster's level to rise"));
  if (exchange.request().caller_is_heard()) {
    const Result<> timely = may_begin(exchange);
    return timely ? work() : exchange.refuse(timely.error());
  }
  if (waited >= kProbe) return exchange.refuse(fail(Errc::unavailable, "its caller cannot be reached"));
  run_after(services.core, kListen, [=, &services] { begin(services, exchange, work, waited + kListen); });
}

}  // namespace

void begin_on_core(const Services& services, const Exchange& exchange, std::function<void()> work) {
  if (exchange.request().method != "GET") exchange.request().watch_caller();
  services.on_core([&services, exchange, work = std::move(work)] { begin(services, exchange, work); });
}

Result<> may_begin(const Exchange& exchange) {
  if (exchange.request().method == "GET" || exchange.request().unread_for < kStall)
    return exchange.still_wanted();
  return fail(Errc::unavailable, "the request waited through a stall of this host; send it again");
}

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
      std::make_shared<Forwarding>(services, exchange, host, to)->start(timeout);
    });
  }));
}

void read_record(const Services& services, const std::string& vm, Callback<VmRecord> done) {
  services.node.read_record(
      vm, with_deadline<VmRecord>(services.core, kRecordWait, kStoreIsLate, std::move(done)));
}

void find_record(const Services& services, const std::string& vm, Callback<VmRecord> done) {
  read_record(services, vm, [&services, vm, done = std::move(done)](Result<VmRecord> record) {
    if (!record && record.error().code != Errc::not_found) {
      const VmRecord* known = services.node.known_record(vm);
      if (known != nullptr && !known->goal.deleted) record = *known;
    }
    done(std::move(record));
  });
}

std::function<void(const Exchange&)> on_core(const Services& services, Handler* handler) {
  return [&services, handler](const Exchange& exchange) {
    begin_on_core(services, exchange, [&services, handler, exchange] { handler(services, exchange); });
  };
}

std::function<void(const Exchange&)> on_named_host(const Services& services, Handler* handler) {
  return [&services, handler](const Exchange& exchange) {
    begin_on_core(services, exchange, [&services, handler, exchange] {
      const HostId& host = exchange.names().host;
      if (host == services.config.name) return handler(services, exchange);
      forward(services, exchange, host, kLongestAnswer);
    });
  };
}

}  // namespace keel::host

#include "gateway/gateway.h"

#include <boost/url/parse.hpp>

#include "gateway/idempotency.h"
#include "net/timer.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"

namespace keel::gateway {
namespace {

bool asks_if_ready(const HttpRequest& request) {
  return std::string_view(request.target).substr(0, request.target.find('?')) == "/readyz";
}

// A balancer in front of a single service need not name it.
std::shared_ptr<const Exposure> find_served(const Hostnames& hostnames, std::string_view name) {
  if (!name.empty()) return hostnames.find(parse_hostname(name).value_or(""));
  std::shared_ptr<const Exposure> only;
  const Hostnames::Snapshot records = hostnames.snapshot();
  for (const auto& [hostname, record] : *records) {
    if (!record->exposure.exposed) continue;
    if (only && only->vm_id != record->exposure.vm_id) return nullptr;
    only = {record, &record->exposure};
  }
  return only;
}

// Clients that do not wait before they try again can get more of these than of all other responses.
const HttpResponse& busy_refusal(Ran ran) {
  const auto make = [](Ran of) {
    return refusal(503, "busy", "too many requests are waiting for the service", of);
  };
  static const HttpResponse kNotRun = make(Ran::no);
  static const HttpResponse kMaybeRun = make(Ran::maybe);
  return ran == Ran::no ? kNotRun : kMaybeRun;
}

HttpResponse word_refusal(const HttpRequest* head, int status, std::string_view code,
                          const std::string& message) {
  // 429 is left to programs, which mean one caller by it. A head that cannot be read may have a key.
  return refusal(code == "busy" ? 503 : status, code == "too_large" ? "too-large" : code, message,
                 head != nullptr ? earlier_tries_of(*head) : Ran::maybe);
}

}  // namespace

struct Gateway::Call {
  HttpRequest request;
  HttpRespond respond;
  std::string hostname;
  Time arrived;  // At this machine, which may be long before a process that was frozen read it.
  Ran earlier_tries = Ran::maybe;
  std::shared_ptr<const Exposure> came_by;  // For its latest try.

  void refuse(int status, std::string_view code, const std::string& message) const {
    respond(refusal(status, code, message, earlier_tries));
  }
};

Result<> Gateway::listen(const Address& address, const Tls& tls, size_t connections) {
  most_open_ = connections;
  HttpServerOptions options{
      .listen = address,
      .handler = std::bind_front(&Gateway::handle, this),
      .body_limit = [](const HttpRequest&) { return limits::kGatewayBody; },
      .admit = [this](const HttpRequest&, uint64_t size) { return bodies_->take(size); },
      .word_refusal = word_refusal,
      .max_connections = connections};
  return HttpServer::start(own_, tls, std::move(options)).map([this](auto server) {
    server_ = std::move(server);
  });
}

// A browser troubles its user when it is asked. One that names no known host may be for a new exposure.
bool Gateway::asks_for_certificate(std::string_view server_name) const {
  const auto exposure = hostnames_.find(parse_hostname(server_name).value_or(""));
  return !exposure || !exposure->terms.client_ca.empty();
}

void Gateway::handle(HttpRequest request, HttpRespond respond) {
  const Ran ran = earlier_tries_of(request);
  Result<std::string> hostname = take_hostname(request);
  if (!hostname) return respond(refusal(400, "invalid", hostname.error().message, ran));
  // Under an exposed hostname, every path is the program's.
  if (asks_if_ready(request) && !hostnames_.find(*hostname)) return check(request, std::move(respond));
  if (closed_) return respond(refusal(503, "unavailable", "this host is shutting down", ran));
  ++open_;
  auto counted = [this, respond = std::move(respond)](HttpResponse response) {
    respond(std::move(response));
    --open_;
  };
  const Time arrived = steady_now() - request.unread_for;
  route(std::make_shared<Call>(
            Call{std::move(request), std::move(counted), std::move(*hostname), arrived, ran}),
        Copy::as_it_is);
}

// 404 tells a balancer to send nothing new here, and to leave alone what this host holds.
void Gateway::check(const HttpRequest& request, HttpRespond respond) {
  const Ran ran = earlier_tries_of(request);
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) return respond(refusal(400, "invalid", "the query is malformed", ran));
  const auto query = url->params();
  const auto stopping = query.find("stopping");
  const bool drains = stopping != query.end() && (*stopping).value == "404";
  // The host may begin to stop while it waits for the VM.
  const auto answer = [this, ran, drains, respond = std::move(respond)](bool serves) {
    const Readiness readiness = readiness_;
    if (readiness == Readiness::stopping && drains)
      return respond(refusal(404, "unavailable", "this host is finishing its requests", ran));
    if (serves && readiness != Readiness::stopping)
      return respond({.body = "ready\n", .content_type = "text/plain"});
    respond(readiness == Readiness::ready
                ? refusal(404, "unavailable", "no service of that hostname answers this host", ran)
                : refusal(503, "unavailable", "this host is starting, stopping or cut off", ran));
  };
  const auto serves = query.find("serves");
  if (serves == query.end()) return answer(readiness_ == Readiness::ready);
  const std::shared_ptr<const Exposure> exposure = find_served(hostnames_, (*serves).value);
  if (!exposure) return answer(false);
  run_soon(core_, [this, exposure, answer] { ports_.reaches(*exposure, answer); });
}

// The VM checks the age of the record by which a request is let in. This host checks that of one by which it
// is kept out, so that a change holds on every host as soon as its command has returned.
void Gateway::route(const CallPointer& call, Copy copy) {
  const HttpRequest& request = call->request;
  const std::shared_ptr<const Exposure> exposure = hostnames_.find(call->hostname);
  if (!exposure && copy == Copy::as_it_is && !call->hostname.empty()) return refresh_and_route(call);
  if (!exposure && copy == Copy::unrefreshable)
    return call->refuse(503, "unavailable", "this host cannot look up the hostname");
  if (!exposure) return call->refuse(404, "not-exposed", "no service has this hostname");
  const auto certificate = check_caller(*exposure, *request.stranger);
  if (!certificate && copy == Copy::as_it_is) return refresh_and_route(call);
  // The connection is older than the setting, or was opened for another hostname.
  if (!certificate && !request.stranger->was_asked) {
    HttpResponse response =
        refusal(421, "misdirected", "this hostname needs a certificate: open a new connection to it",
                call->earlier_tries);
    response.is_last = true;
    return call->respond(std::move(response));
  }
  if (!certificate) return call->refuse(403, "forbidden", certificate.error().message);
  if (!has_room_for(exposure->vm_id)) return call->respond(busy_refusal(call->earlier_tries));
  auto idempotency = idempotency_of(request, *exposure, *certificate);
  if (!idempotency) return call->refuse(400, "invalid", idempotency.error().message);

  call->came_by = exposure;
  ++delivering_;
  ++delivering_to_[exposure->vm_id];
  Submission submission{.vm = exposure->vm,
                        .vm_id = exposure->vm_id,
                        .idempotency = std::move(*idempotency),
                        .came_by = HostnameEdition{exposure->hostname, exposure->changed_ns}};
  submission.count_wait(steady_now() - call->arrived);
  courier_.deliver(std::move(submission), head_for_program(request, *certificate), request.body,
                   request.caller_has_left, std::bind_front(&Gateway::answer, this, call, copy));
}

void Gateway::refresh_and_route(const CallPointer& call) {
  run_soon(core_, [this, call] {
    ports_.look_up(call->hostname, [this, call](const Result<>& found) {
      run_soon(own_,
               [this, call, copy = found ? Copy::refreshed : Copy::unrefreshable] { route(call, copy); });
    });
  });
}

// The VM has refused the record. It needs no lease store to give the next, and each round gets a later one.
void Gateway::catch_up_and_route(const CallPointer& call) {
  const auto has_caught_up = [this, call] {
    const std::shared_ptr<const Exposure> now = hostnames_.find(call->hostname);
    return !now || now->changed_ns > call->came_by->changed_ns;
  };
  const auto go_on = [=, this](const Result<>&) {
    run_soon(own_, [=, this] {
      has_caught_up() ? route(call, Copy::as_it_is)
                      : call->refuse(503, "unavailable", "this host cannot look up the hostname");
    });
  };
  if (has_caught_up()) return go_on({});
  run_soon(core_, [=, this] {
    ports_.ask_vm(*call->came_by, [=, this](const Result<>&) {
      has_caught_up() ? go_on({}) : ports_.look_up(call->hostname, go_on);
    });
  });
}

Result<std::optional<ClientCertificate>> Gateway::check_caller(const Exposure& exposure,
                                                               const Stranger& caller) {
  const std::string& pem = exposure.terms.client_ca;
  if (pem.empty()) return std::nullopt;
  ClientAuthority& authority = authorities_.try_emplace(pem, pem).first->second;
  return authority.check(caller.certificates, time(nullptr)).map([](ClientCertificate certificate) {
    return std::optional(std::move(certificate));
  });
}

// Requests for a stalled VM stay open, even if their callers leave. The last quarter is for the other VMs.
bool Gateway::has_room_for(VmId vm) const {
  if (delivering_ < most_open_ / 4 * 3) return true;
  const auto own = delivering_to_.find(vm);
  return own == delivering_to_.end() || own->second < most_open_ / 16;
}

void Gateway::answer(const CallPointer& call, Copy copy, Delivery delivery) {
  --delivering_;
  if (--delivering_to_.at(call->came_by->vm_id) == 0) delivering_to_.erase(call->came_by->vm_id);
  const bool vm_has_gone = !delivery.reply && delivery.reply.error().code == Errc::not_found;
  if (vm_has_gone && !delivery.may_have_run && copy == Copy::as_it_is) return refresh_and_route(call);
  if (!delivery.reply && delivery.reply.error().is(reason::kOutdatedRoute)) {
    if (delivery.may_have_run) call->earlier_tries = Ran::maybe;
    return catch_up_and_route(call);
  }
  HttpResponse response =
      response_for(std::move(delivery), call->request.method == "HEAD", call->earlier_tries);
  HttpRequest& request = call->request;
  const auto place = request.place.lock();
  BodyRoom::Response held{response.body.size(), request.stranger.get(), is_safe_to_repeat(request),
                          std::move(request.cut_off)};
  call->respond(std::move(response));
  if (place) bodies_->add_response(place, std::move(held));
}

}  // namespace keel::gateway

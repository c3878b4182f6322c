// Each request gets a connection of its own. One that was kept open could be closed by the program just as
// the next request is sent, and then nobody would know whether that request had run.
//
// The host's inbox is the listener's backlog. While a request waits there, the kernel offers the program one
// empty connection, and takes the request only as the program accepts that. So a request that the program has
// not accepted costs the VM no memory, and outlives a crash.
#include <list>

#include "kernel/calls.h"
#include "kernel/process.h"
#include "kernel/services/http/connection.h"
#include "kernel/services/http/devices.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

using vm::KernelCall;

// Each open request may need more descriptors than its own, for the outlet or for files.
constexpr size_t kDescriptorsEach = 4;
constexpr size_t kEarlyShare = 8;  // Of the VM's memory.

struct Request {
  uint64_t ticket = 0;
  std::string text;
};
struct Running {
  uint64_t ticket = 0;
  std::optional<HttpConnection<false>> connection;
};
struct Offer {
  SocketPointer socket;
  std::optional<Reaction> on_change;
};

uint16_t port = 0;
bool started = false;  // It takes inputs.
bool serving = false;
keel_event event;
std::optional<Offer> offer;
std::list<Running> running;
std::optional<Reaction> on_change;
// A VM can move to a host that is not upgraded yet, whose runner cannot let outcomes pass requests.
std::deque<Request> early;
size_t early_bytes = 0;

void reply(uint64_t ticket, std::string_view text) { keel_reply(ticket, text.data(), text.size()); }

// Deals with an event, unless it is a request for the program.
std::optional<Request> request_in_event(std::string_view owner) {
  if (event.type != KEEL_REQUEST) {
    on_outcome(event);
  } else if (const auto request = http_guest::unwrap({event.data, event.size})) {
    return Request{event.ticket, request_text(*request, port, event.client, event.number, owner)};
  } else {
    reply(event.ticket, error_reply(http::status::bad_request, "invalid", "the method or path is invalid"));
  }
  return std::nullopt;
}

void keep_early(Request request) {
  if (early_bytes + request.text.size() > keel_memory_size() / kEarlyShare) {
    return reply(request.ticket,
                 error_reply(http::status::service_unavailable, "full",
                             "the request did not run: waiting requests fill an eighth of the VM's memory"));
  }
  early_bytes += request.text.size();
  early.push_back(std::move(request));
}

std::optional<Request> take_request() {
  if (!early.empty()) {
    Request request = std::move(early.front());
    early.pop_front();
    early_bytes -= request.text.size();
    return request;
  }
  for (keel_owner owner; keel_wait_with_owner(&event, 0, &owner) > 0;) {
    if (auto request = request_in_event(owner.name)) return request;
  }
  return std::nullopt;
}

void advance(std::list<Running>::iterator request) {
  HttpConnection<false>& connection = *request->connection;
  connection.send();
  const Progress progress = connection.receive();
  if (progress == Progress::waiting) return;
  reply(request->ticket, reply_for(progress, connection.reader));
  running.erase(request);
  on_change->soon();
}

// False if the request has gone, as it does in a failover until its client has sent it again.
bool on_accept() {
  const SocketPointer socket = offer->socket;
  offer.reset();
  on_change->soon();
  const std::optional<Request> request = take_request();
  if (!request) return false;
  const auto added = running.emplace(running.end());
  added->ticket = request->ticket;
  added->connection.emplace(socket, KEEL_MAX_REPLY, request->text.starts_with("HEAD "),
                            [added] { advance(added); });
  added->connection->send(request->text);
  return true;
}

Address program_address() {
  const Address ipv6{.family = AF_INET6, .port = port, .any = false};
  return is_listening(ipv6) && !is_listening(loopback(port)) ? ipv6 : loopback(port);
}

void make_offer() {
  if (running.size() * kDescriptorsEach >= limit_of(RLIMIT_NOFILE).rlim_cur) return;
  const Address address = program_address();
  const auto socket = std::make_shared<Socket>(address.family, 0);
  if (socket->connect(address) != 0) return;
  socket->on_accept = on_accept;
  offer.emplace().socket = socket;
  offer->on_change.emplace(socket->changed, [] { on_change->soon(); });
}

void look() {
  while (keel_wait_for_outcome(&event, 0) > 0) {
    if (auto request = request_in_event("")) keep_early(std::move(*request));
  }
  for (int64_t ticket = 0; (ticket = call_runner(KernelCall::take_abandoned)) > 0;)
    running.remove_if([&](const Running& request) { return request.ticket == as_word(ticket); });

  if (offer && (*offer->socket->events() & (POLLHUP | POLLRDHUP)) != 0)
    offer.reset();  // Its listener closed.
  const bool waits = offer || !early.empty() || call_runner(KernelCall::has_input, vm::kRequests) > 0;
  if (waits && !offer) make_offer();
  watch_inputs(vm::kOutcomes | vm::kAbandonments | (waits ? 0 : vm::kRequests), look);
}

// An exit closes the program's connections, which is how some responses end. After a failure, such a response
// may be cut short, so its request is abandoned.
int64_t sys_exit_group(int code) try {
  for (Running& request : running) {
    HttpConnection<false>& connection = *request.connection;
    Progress progress = connection.receive();
    if (progress == Progress::waiting && code == 0) {
      connection.reader.end();
      progress = connection.reader.read();
    }
    if (progress == Progress::complete) reply(request.ticket, reply_for(progress, connection.reader));
  }
  return forward(SYS_exit_group, code);
} catch (const std::bad_alloc&) {
  return forward(SYS_exit_group, code);
}

void start_http() {
  port = http_guest::port_in(launch().environment);
  if (port == 0) return;
  on_change.emplace(Socket::listeners_changed(), [] {
    if (!serving && is_listening(program_address())) {
      call_runner(KernelCall::serving);
      serving = started = true;
    }
    if (started) look();
  });
  open_outlet();
  replace_calls({{SYS_exit_group, handler<sys_exit_group>}});
}

const AtStart kAtStart(start_http);

}  // namespace

void take_events_for_http() {
  if (!std::exchange(started, true)) on_change->soon();
}

}  // namespace keel::kernel

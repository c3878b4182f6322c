// Each request gets a connection of its own. One that was kept open could be closed by the program just as
// the next request is sent, and then nobody would know whether that request had run.
#include <list>

#include "kernel/process.h"
#include "kernel/services/http/connection.h"
#include "kernel/services/http/devices.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

// Open requests may fill this part of the VM's memory. Outcomes come behind requests, so the kernel cannot
// leave requests untaken.
constexpr size_t kMemoryShare = 8;

struct Request {
  uint64_t ticket = 0;
  std::string text;
  std::optional<HttpConnection<false>> connection;
};
using Requests = std::list<Request>;

uint16_t port = 0;
Requests waiting;
Requests running;
size_t held_bytes = 0;
std::optional<Reaction> on_listeners_changed;

size_t cost_of(const std::string& text) { return sizeof(Request) + text.size(); }

void reply(uint64_t ticket, std::string_view text) { keel_reply(ticket, text.data(), text.size()); }

void advance(Requests::iterator request) {
  HttpConnection<false>& connection = *request->connection;
  connection.send();
  const Progress progress = connection.receive();
  if (progress == Progress::waiting) return;
  reply(request->ticket, reply_for(progress, connection.reader));
  held_bytes -= cost_of(request->text);
  running.erase(request);
}

void start_waiting() {
  const Address ipv6{.family = AF_INET6, .port = port, .any = false};
  const Address address = is_listening(ipv6) && !is_listening(loopback(port)) ? ipv6 : loopback(port);
  if (is_listening(address)) {
    call_runner(vm::KernelCall::serving);
    take_events_for_http();
  }
  while (!waiting.empty()) {
    const auto socket = std::make_shared<Socket>(address.family, 0);
    if (socket->connect(address) != 0) return;
    const auto request = waiting.begin();
    running.splice(running.end(), waiting, request);
    request->connection.emplace(socket, KEEL_MAX_REPLY, request->text.starts_with("HEAD "),
                                [request] { advance(request); });
    request->connection->send(request->text);
  }
}

void on_request(const keel_event& event) {
  const auto request = http_guest::unwrap({event.data, event.size});
  if (!request)
    return reply(event.ticket,
                 error_reply(http::status::bad_request, "invalid", "the method or path is invalid"));
  std::string text = request_text(*request, port, event.client, event.number);
  if (held_bytes + cost_of(text) > keel_memory_size() / kMemoryShare) {
    return reply(event.ticket,
                 error_reply(http::status::service_unavailable, "full",
                             "the request did not run: open requests fill an eighth of the VM's memory"));
  }
  held_bytes += cost_of(text);
  Request& added = waiting.emplace_back();
  added.ticket = event.ticket;
  added.text = std::move(text);
  start_waiting();
}

void start_http() {
  port = http_guest::port_in(launch().environment);
  if (port == 0) return;
  on_listeners_changed.emplace(Socket::listeners_changed(), start_waiting);
  open_outlet();
}

const AtStart kAtStart(start_http);

}  // namespace

void take_events_for_http() {
  static bool taking = false;
  if (std::exchange(taking, true)) return;
  take_events(
      [](const keel_event& event) { event.type == KEEL_REQUEST ? on_request(event) : on_outcome(event); });
}

}  // namespace keel::kernel

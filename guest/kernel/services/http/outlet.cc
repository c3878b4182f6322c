// The server at KEEL_OUTLET_URL.
//
// From a restart's SIGTERM on, the program may end at any time, and its threads may stop for good long before
// that. So a form whose caller waits for it under the restart's hold is *parked*: it is no swap yet, and
// becomes one only if, after the hold, that caller could still hear the outcome.
#include <boost/url/parse.hpp>
#include <list>

#include "kernel/clocks.h"
#include "kernel/process.h"
#include "kernel/services/http/connection.h"
#include "kernel/services/http/devices.h"
#include "kernel/services/http/swap_book.h"
#include "kernel/signals.h"
#include "kernel/threads.h"
#include "protocol/program/outlets.h"

namespace keel::kernel {
namespace {

constexpr size_t kMostFormBytes = 32 * KiB;  // The largest swap, with every byte escaped.
// A caller that closes sooner never meant to wait.
constexpr int64_t kShortestTimeout = kSecond / 200;
// To read the second byte, a caller must have come back from reading the first.
constexpr std::string_view kStartOfResponse = "HT";

struct Client {
  std::optional<HttpConnection<true>> connection;
  std::optional<SwapForm> form;  // Until it is answered.
  SwapBook* book = nullptr;
  SwapPointer swap;
  int64_t asked_at = 0;
  std::optional<Reaction> waiting;
  bool told_to_continue = false;
  bool closing = false;
  bool asked_before_term = false;
  bool parked = false;
  bool alarmed = false;
  size_t sent_ahead = 0;  // Of kStartOfResponse.
};
using Clients = std::list<Client>;

std::optional<Socket> listener;
std::optional<Reaction> on_connection;
Clients clients;
std::deque<SwapBook> books;  // In the order of the program's outlets.
std::map<std::string, SwapBook*> books_by_path;

void next_request(Client& client, bool closing) {
  client.closing = closing;
  client.told_to_continue = client.parked = client.alarmed = false;
  client.sent_ahead = 0;
  client.connection->next_message();
  client.form.reset();
  client.waiting.reset();
  client.swap.reset();
}

void respond(Client& client, std::string response, bool in_step = true) {
  const HttpMessage& request = client.connection->reader.message();
  const bool closing = !in_step || !request.keep_alive();
  if (closing || request.version_1_0)
    response.insert(response.find('\n') + 1,
                    closing ? "Connection: close\r\n" : "Connection: keep-alive\r\n");
  constexpr std::string_view kEndOfHead = "\r\n\r\n";
  if (request.method == "HEAD") response.resize(response.find(kEndOfHead) + kEndOfHead.size());
  client.connection->queue(std::string_view(response).substr(client.sent_ahead));
  next_request(client, closing);
}

// A form that has been written cannot be refused, since its caller may not wait to hear that.
void hold_callers_while_full() { listener->hold_connections(std::ranges::any_of(books, &SwapBook::full)); }

// On a busy host, most of a retry's time can be gone before it has written its form.
bool has_timed_out(const Client& client) {
  const Socket& socket = *client.connection->socket;
  if (!socket.peer_closed()) return false;
  return now() - client.asked_at >= kShortestTimeout ||
         (socket.peer_missed() && client.book->was_retried(client.form->number));
}

// The swap goes on, and so do any behind it on the connection.
void go_on_without_caller(Client& client) {
  if (!client.swap) client.book->send_when_able(*client.form);
  if (has_timed_out(client)) client.book->note_caller_left(client.form->number);
  hold_callers_while_full();
  next_request(client, !client.connection->reader.message().keep_alive());
}

// A client may name the whole URL, as it would to a proxy.
std::string path_of(const std::string& target) {
  const auto url = boost::urls::parse_uri(target);
  return url ? std::string(url->encoded_resource()) : target;
}

void take_request(Client& client) {
  const HttpMessage& request = client.connection->reader.message();
  const auto book = books_by_path.find(path_of(request.target));
  if (book == books_by_path.end()) {
    return respond(client,
                   response_text(http::status::not_found, "the program has no outlet at this path\n"));
  }
  client.book = book->second;
  if (request.method == "POST") client.form = read_swap_form(request.body);
  client.asked_at = now();
  client.asked_before_term = !has_taken_term();
  if (client.form) return;
  respond(client, response_text(http::status::bad_request,
                                "POST a form with number, key and value, and perhaps expected\n"));
}

bool restart_holds_swaps() { return call_runner(vm::KernelCall::holds_swaps) == 1; }

// Under an edge-triggered epoll, a caller may wait without having tried to read, and then looks like one that
// will never read. A false alarm makes it try.
void ask_whether_caller_waits(Client& client) {
  Socket& socket = *client.connection->socket;
  if (!(client.swap && client.swap->sent) && !socket.peer_wants_data() && restart_holds_swaps())
    socket.alarm_peer();
}

// One that has written more behind its form may only be waiting for room to write.
bool waits_for_unsent(const Client& client) {
  const Socket& socket = *client.connection->socket;
  return client.form && !(client.swap && client.swap->sent) && socket.peer_wants_data() &&
         socket.unread().empty();
}

// A JVM stops its other threads long before it exits, and this is the one that does so.
bool may_stop_threads() {
  return std::ranges::any_of(all_threads(), [](const auto& entry) {
    return std::string_view(entry.second->name.data()) == "VM Thread";
  });
}

// To ask spoils the response for a caller that takes it in one read, so no other runtime is asked.
bool caller_still_runs(Client& client) {
  if (client.sent_ahead == 0 && !may_stop_threads()) return true;
  if (!client.connection->socket->peer_has_read_all()) return false;
  if (client.sent_ahead == kStartOfResponse.size()) return true;
  client.connection->queue(kStartOfResponse.substr(client.sent_ahead, 1));
  ++client.sent_ahead;
  client.connection->send();
  return false;
}

// False once the connection has no more use.
bool advance(Clients::iterator client) {
  HttpConnection<true>& connection = *client->connection;
  if (!connection.send()) return true;
  if (client->closing) return !connection.finish();
  if (!client->form) {
    const Progress progress = connection.receive();
    if (progress == Progress::waiting && connection.reader.has_head() &&
        connection.reader.message().lists("Expect", "100-continue") && !client->told_to_continue) {
      connection.queue("HTTP/1.1 100 Continue\r\n\r\n");
      client->told_to_continue = true;
      connection.send();
    }
    if (progress == Progress::broken) {
      if (!connection.reader.began()) return false;
      respond(*client, response_text(http::status::bad_request, "this is not a whole HTTP request\n"), false);
    }
    if (progress == Progress::too_large)
      respond(*client, response_text(http::status::payload_too_large, ""), false);
    if (progress == Progress::complete) take_request(*client);
    if (!client->form) return true;
  }
  if (client->swap && client->swap->awaited) {  // It has been withdrawn.
    client->waiting.reset();
    client->swap.reset();
  }
  if (client->parked && connection.socket->unread().empty()) {
    if (connection.socket->peer_closed()) return false;
    if (restart_holds_swaps() || !caller_still_runs(*client)) {
      client->waiting.reset();
      connection.reaction.later();
      return true;
    }
  }
  client->parked = false;
  if (!client->swap) client->swap = client->book->ask(*client->form);
  if (client->swap && !client->swap->response.empty()) {
    has_timed_out(*client) ? client->book->note_caller_left(client->form->number) : Absence::note_answer();
    respond(*client, client->swap->response);
    return true;
  }
  client->waiting.emplace(client->swap ? client->swap->decided : client->book->room,
                          [&connection] { connection.reaction.soon(); });
  ask_whether_caller_waits(*client);
  // A program that keeps timing out while the service is down must not fill the VM with connections.
  if (connection.socket->peer_closed()) go_on_without_caller(*client);
  return true;
}

void accept_clients() {
  while (!listener->idle()) {
    take_events_for_http();
    const auto client = clients.emplace(clients.end());
    client->connection.emplace(listener->accept(), kMostFormBytes, false, [client] {
      if (!advance(client)) clients.erase(client);
    });
  }
}

// A caller may give up because of the signal, and then looks like one that never meant to wait. So this looks
// as the signal is sent, and then whenever all threads are blocked, which one that posts and closes is not.
void park_waiting_callers() {
  if (!restart_holds_swaps()) return;
  for (Client& client : clients) {
    // It may have joined its epoll only after it wrote.
    if (client.form && !std::exchange(client.alarmed, true)) ask_whether_caller_waits(client);
    if (!waits_for_unsent(client)) continue;
    if (client.swap) client.swap->awaited = true;
    if (!std::exchange(client.parked, true)) client.connection->reaction.soon();
  }
  std::ranges::for_each(books, &SwapBook::withdraw_awaited);
  hold_callers_while_full();
}

void on_term() {
  before_idle = park_waiting_callers;
  park_waiting_callers();
}

bool has_unsent_swaps() { return std::ranges::any_of(books, &SwapBook::has_unsent); }

}  // namespace

void open_outlet() {
  for (const std::string& name : outlets_in(launch().environment))
    books_by_path[std::string(http_guest::kOutletPath) + '/' + name] = &books.emplace_back(books.size());
  books_by_path[http_guest::kOutletPath] = &books.front();
  listener.emplace(AF_INET, 0);
  listener->bind(loopback(http_guest::kOutletPort));
  listener->listen(SOMAXCONN);
  on_connection.emplace(listener->changed, accept_clients);
  before_term = on_term;
}

// A restart has kept these callers waiting so that their swaps are not made behind the program's back.
void drop_held_swaps() {
  park_waiting_callers();
  const bool holds = restart_holds_swaps();
  for (Client& client : clients) {
    if (client.swap && client.swap->awaited) client.swap.reset();
    const bool still_waits = client.asked_before_term && !client.connection->socket->peer_closed();
    if (client.parked || (holds && client.form && !client.swap && still_waits)) client.closing = true;
  }
}

// A form stays in its connection until there is room for it, since there may be no memory for a copy.
bool send_what_fits() try {
  accept_clients();
  bool all = !has_unsent_swaps();
  for (Client& client : clients) {
    while (!client.closing && client.connection->receive() == Progress::complete) {
      if (!client.form) take_request(client);
      if (!client.form) continue;
      if (!client.swap && !client.book->ask(*client.form)) {
        all = false;
        break;
      }
      next_request(client, !client.connection->reader.message().keep_alive());
    }
  }
  return all;
} catch (const std::bad_alloc&) {
  if (!has_unsent_swaps()) throw;
  return false;  // Sending those frees memory.
}

void on_outcome(const keel_event& event) {
  books.at(SwapId::unpack(event.number).outlet).on_outcome(event);
  hold_callers_while_full();
}

}  // namespace keel::kernel

#include "outlet/https_streams.h"

#include <boost/beast/http/status.hpp>

#include "outlet/response_reader.h"
#include "protocol/calls/call_text.h"
#include "protocol/limits.h"

namespace keel {
namespace {

constexpr Duration kLeastIdle = 100ms;
constexpr Duration kPingPatience = 2s;
// Over HTTP/2 nginx ends the whole connection for a field that is too long, and with it the others' streams.
constexpr size_t kLongestSharedHead = 4 * KiB;

using State = Http2Client::State;
using Kind = Http2Outcome::Kind;

// So that one reader judges the responses of both versions.
std::string as_http1(const Http2Outcome& whole, bool head_only) {
  namespace http = boost::beast::http;
  const bool bodiless = head_only || whole.status == 204 || whole.status == 304;
  std::string text = fmt::format("HTTP/1.1 {} {}\r\n", whole.status,
                                 std::string_view(http::obsolete_reason(http::int_to_status(whole.status))));
  for (const auto& [name, value] : whole.fields) {
    if (bodiless || name != "content-length")
      text.append(capitalized(name)).append(": ").append(value).append("\r\n");
  }
  if (!bodiless) text += fmt::format("Content-Length: {}\r\n", whole.body.size());
  return std::move(text.append("\r\n").append(whole.body));
}

}  // namespace

HttpsStreams::Connection::Connection(std::unique_ptr<TlsStream> stream, std::function<void()> changed)
    : idle_timer(stream->socket().executor()),
      client(std::move(stream), limits::kCallHead, limits::kCallBody, std::move(changed)) {}

HttpsStreams::HttpsStreams(Executor executor, std::shared_ptr<const HttpsService> service, std::string source,
                           size_t most_connections, FallBack fall_back)
    : executor_(std::move(executor)),
      service_(std::move(service)),
      source_(std::move(source)),
      most_connections_(most_connections),
      fall_back_(std::move(fall_back)),
      is_off_(!service_->config.http2 || service_->config.terms.key_header.empty() ||
              service_->config.idle == 0s),
      probe_timer_(executor_) {}

// A call that was made before its outlet had keys has none.
bool HttpsStreams::takes(const CallRequest& request) const {
  const auto is_key = [this](const CallField& field) { return field.is(service_->config.terms.key_header); };
  if (is_off_ || request.needs_http1) return false;
  size_t head = request.target.size();
  for (const std::vector<CallField>* fields : {&service_->fields, &request.fields}) {
    for (const CallField& field : *fields) head += field.name.size() + field.value.size();
  }
  return head <= kLongestSharedHead &&
         (request.method.empty() || request.only_reads() || std::ranges::any_of(request.fields, is_key));
}

void HttpsStreams::send(HttpsErrand errand) {
  waiting_.push_back(std::move(errand));
  dispatch();
}

void HttpsStreams::dispatch() {
  if (waiting_.empty()) return;
  if (is_off_) return fall_back_(std::exchange(waiting_, {}), nullptr);
  if (probe_ == Probe::flying) return;
  bool is_opening = dial_.has_value();
  for (auto& [id, connection] : connections_) {
    is_opening = is_opening || connection.client.state() == State::opening;
    if (!waiting_.empty()) connection.client.check_socket();
    while (!waiting_.empty() && connection.client.free_streams() > 0) {
      const CallRequest& next = waiting_.front().request;
      if (probe_ == Probe::due && !next.method.empty() && !next.only_reads()) return probe(connection);
      transmit(id, connection);
    }
  }
  if (waiting_.empty() || is_opening) return;
  connections_.size() < most_connections_
      ? dial()
      : turn_back(fmt::format("this host has {} calls open there", flights_.size()));
}

// A payment that met HTTP_1_1_REQUIRED would be unknown, and no refusal of its resend would count. So the
// server first gets a request that names no resource. Any end of that will do, and so will silence.
void HttpsStreams::probe(Connection& connection) {
  const auto go_on = [this](Duration delay) {
    probe_timer_.after(delay, [this] {
      probe_ = Probe::done;
      for (auto next = connections_.begin(); next != connections_.end();) review(next++->first);
      dispatch();
    });
  };
  probe_ = Probe::flying;
  go_on(kPingPatience);
  connection.idle_timer.cancel();
  connection.is_resting = false;
  connection.client.send({{":method", "OPTIONS"},
                          {":scheme", "https"},
                          {":authority", service_->config.authority},
                          {":path", "*"}},
                         {}, lifetime_.guard([go_on](const Http2Outcome&) { go_on({}); }));
}

void HttpsStreams::dial() {
  const Address& address = service_->config.address;
  dial_.emplace(executor_, service_->tls, address, source_,
                TlsClient{.server = address.host, .prefers_http2 = true, .ticket = ticket_},
                std::bind_front(&HttpsStreams::dialled, this, steady_now() + TlsDial::kDeadline));
}

// As in HttpsPool::dial.
void HttpsStreams::dialled(Time hasty_until, Result<std::unique_ptr<TlsStream>> stream) {
  dial_.reset();
  if (!stream)
    return std::exchange(ticket_, nullptr) && steady_now() < hasty_until ? dispatch()
                                                                         : turn_back(stream.error().message);
  service_->prepare((*stream)->socket());
  if (!(*stream)->speaks_http2()) {
    is_off_ = true;
    return fall_back_(std::exchange(waiting_, {}), std::move(*stream));
  }
  const uint64_t id = ++last_id_;
  connections_.try_emplace(id, std::move(*stream), lifetime_.guard([this, id] { review(id); }));
}

void HttpsStreams::turn_back(const std::string& why) {
  for (const HttpsErrand& errand : std::exchange(waiting_, {})) errand.done({Delivery::unsent, why});
}

void HttpsStreams::review(uint64_t id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  Http2Client& client = connection.client;
  is_off_ = is_off_ || client.server_needs_http1();
  if (client.state() != State::opening && !std::exchange(connection.has_opened, true) && !is_off_) {
    ticket_ = client.stream().ticket();
    // Or each new connection would only lead to the next.
    if (client.free_streams() == 0)
      turn_back(client.failure_to_open() ? client.failure_to_open()->message
                                         : "the service takes no request");
  }
  if (client.state() == State::closed) {
    connections_.erase(found);  // That resets its socket, which ends the attempts that were overdue.
    for (auto next = flights_.begin(); next != flights_.end();) {
      const auto& [number, flight] = *next++;
      if (flight.connection == id && flight.overdue) finish(number, *flight.overdue);
    }
    return dispatch();
  }
  dispatch();
  if (connection.flights > 0 || client.state() == State::opening || probe_ == Probe::flying) return;
  if (client.state() == State::closing) return void(connections_.erase(found));
  if (!std::exchange(connection.is_resting, true))
    connection.idle_timer.after(std::max(service_->config.idle, kLeastIdle),
                                [this, id] { connections_.erase(id); });
}

// A stream is free, so the library holds nothing back, and the permit is asked last of all.
void HttpsStreams::transmit(uint64_t id, Connection& connection) {
  HttpsErrand errand = std::move(waiting_.front());
  waiting_.pop_front();
  CallRequest& request = errand.request;
  const std::string path = service_->path_of(request);
  const std::vector<CallField> fields = service_->fields_of(request);
  Http2Head head{{":method", request.method},
                 {":scheme", "https"},
                 {":authority", service_->config.authority},
                 {":path", path}};
  for (const CallField& field : fields) head.emplace_back(field.name, field.value);
  if (!errand.permit.holds(steady_now())) return errand.done({Delivery::unsent});

  const uint64_t number = ++last_id_;
  Flight& flight = flights_.try_emplace(number, executor_).first->second;
  flight.connection = id;
  flight.head_only = request.method == "HEAD";
  flight.target = std::move(request.target);
  flight.done = std::move(errand.done);
  flight.stream = connection.client.send(
      head, Bytes(std::move(request.body)), lifetime_.guard([this, number](const Http2Outcome& outcome) {
        if (const auto found = flights_.find(number); found != flights_.end())
          finish(number, attempt_of(found->second, outcome));
      }));
  flight.timer.after(service_->config.timeout, [this, number] { time_out(number); });
  set_cut_off(connection, {flight.cut_off = errand.permit.cut_off, number}, true);
  if (flight.cut_off <= steady_now() + service_->config.timeout + kPingPatience)
    flight.cut_off_timer.at(flight.cut_off, [this, number] { cut_off(number); });
  ++connection.flights;
  if (std::exchange(connection.is_resting, false)) connection.idle_timer.cancel();
}

// A reset of the stream takes nothing back: it travels behind the request. So the attempt has ended only when
// the service has read both, or when the kernel will send no more.
void HttpsStreams::time_out(uint64_t id) {
  Flight& flight = flights_.at(id);
  Http2Client& client = connections_.at(flight.connection).client;
  const auto status = static_cast<uint32_t>(client.cancel(flight.stream));
  flight.overdue = {Delivery::unknown, service_->why_overdue(status), status};
  client.ping(lifetime_.guard([this, id] {
    if (const auto found = flights_.find(id); found != flights_.end()) finish(id, *found->second.overdue);
  }));
  flight.timer.after(kPingPatience, [&client] { client.abort({Errc::unavailable, "it answers no PING"}); });
}

// Frames that are encrypted cannot be taken back one by one, so the whole connection pays for a late request.
void HttpsStreams::cut_off(uint64_t id) {
  const Flight& flight = flights_.at(id);
  Connection& connection = connections_.at(flight.connection);
  connection.client.has_delivered(flight.stream)
      ? set_cut_off(connection, {flight.cut_off, id}, false)
      : connection.client.abort({Errc::unavailable, HttpsService::cut_off(0).why});
}

void HttpsStreams::set_cut_off(Connection& connection, std::pair<Time, uint64_t> flight, bool holds) {
  auto& all = connection.cut_offs;
  holds ? void(all.insert(all.end(), flight)) : void(all.erase(flight));
  connection.client.write_until(all.empty() ? Time::max() : all.begin()->first);
}

Attempt HttpsStreams::attempt_of(const Flight& flight, const Http2Outcome& outcome) const {
  const auto status = static_cast<uint32_t>(outcome.status);
  switch (outcome.kind) {
    case Kind::whole: {
      ResponseReader reader(flight.head_only, service_->has_credentials());
      Attempt attempt = reader.add(as_http1(outcome, flight.head_only));
      if (attempt.delivery == Delivery::pending) attempt = reader.end(false);
      service_->fit_for_program(attempt, flight.target);
      return attempt;
    }
    case Kind::unsent:
      return {Delivery::unsent, "the service closed its connection to new requests"};
    case Kind::too_large:
      return {.delivery = Delivery::answered, .status = status};
    case Kind::broken:
      break;
  }
  return {.delivery = Delivery::unknown,
          .why = "the service gave no whole response: " + outcome.error.message,
          .status = status,
          .is_unreadable = outcome.error.code == Errc::too_large,
          .stream_broke = true};
}

void HttpsStreams::finish(uint64_t id, Attempt attempt) {
  const auto flight = flights_.extract(id);
  if (const auto found = connections_.find(flight.mapped().connection); found != connections_.end()) {
    Connection& connection = found->second;
    --connection.flights;
    set_cut_off(connection, {flight.mapped().cut_off, id}, false);
    if (service_->should_leave(connection.client.stream().socket(), attempt.status))
      connection.client.retire();
  }
  flight.mapped().done(std::move(attempt));
}

}  // namespace keel

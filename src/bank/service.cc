#include "bank/service.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "bank/imitation.h"
#include "bank/ledger.h"
#include "bank/log_writer.h"
#include "bank/operator_json.h"
#include "bank/payments.h"
#include "base/lifetime.h"
#include "client/number.h"
#include "host/revocation_file.h"
#include "net/http_server.h"
#include "net/run_after.h"

namespace keel::bank {
namespace {

constexpr size_t kMaxBody = 1 * MiB;  // The largest batch is 360 KiB, without spaces or escapes.
constexpr size_t kMaxBacklog = 64 * MiB;
constexpr size_t kMaxConnections = 65536;
constexpr uint64_t kLongestHistory = 2048;
constexpr Duration kExpiryPeriod = 100ms;

template <class T, class Write>
HttpResponse to_response(const Result<T>& result, Write write) {
  return result ? HttpResponse{.body = serialize(write(*result))} : error_response(result.error());
}

bool is(const HttpRequest& request, std::string_view method, std::initializer_list<std::string_view> path) {
  const auto matches = [](std::string_view part, std::string_view want) {
    return want == "*" || part == want;
  };
  return request.method == method && std::ranges::equal(request.path, path, matches);
}

bool is_revocation(const HttpRequest& request) {
  return request.caller.role == Role::host && is(request, "POST", {"v1", "revocations"});
}

bool is_send(const HttpRequest& request) {
  return request.caller.role == Role::host && is(request, "POST", {"v1", "streams", "*", "send"});
}

bool is_payment(const HttpRequest& request) {
  return request.caller.role == Role::host && is(request, "POST", {"v1", "payments", "*"});
}

Result<uint64_t> number_in(const HttpRequest& request, const char* name, uint64_t fallback) {
  const auto given = request.query.find(name);
  return given == request.query.end() ? fallback : parse_number(given->second, name);
}

// Only the log has the requests themselves, and the outcomes that are settled.
Result<StreamHistory> search_log(LogReader& log, const std::string& stream, uint64_t first, uint64_t count,
                                 uint64_t last_applied) {
  StreamHistory history{last_applied};
  count = first > last_applied ? 0 : std::min(count, last_applied - first + 1);
  for (uint64_t offset = 0; history.decisions.size() < count;) {
    const Result<AuditPage> page = log.page(offset);
    if (!page) return pass_on(page);
    if (page->entries.empty()) break;
    for (const AuditEntry& entry : page->entries) {
      if (entry.kind != AuditKind::applied || entry.stream != stream) continue;
      if (entry.number >= first && entry.number - first < count)
        history.decisions.push_back({{entry.number, entry.swapped, entry.found}, {{entry.key, entry.value}}});
    }
    offset = page->next;
  }
  return history;
}

class HttpService final : public Service {
 public:
  HttpService(const Executor& executor, const Tls& tls, const LogFiles& files)
      : executor_(executor),
        revoked_(tls.revocations()),
        revocation_file_(files.directory, revoked_),
        audit_reader_(files),
        imitation_(executor),
        expiry_(executor) {}

  Result<> start(const Executor& executor, const Tls& tls, const ServiceOptions& options) {
    auto log = LogWriter::open(
        options.log, [this](const AuditEntry& entry) { return ledger_.replay(entry); }, options.on_failure);
    if (!log) return pass_on(log);
    log_ = std::move(*log);

    auto server = HttpServer::start(
        executor, tls,
        {.listen = options.listen,
         .handler = std::bind_front(&HttpService::handle, this),
         .body_limit =
             [](const HttpRequest& request) {
               return is_revocation(request) ? host::kMostRevokedBytes : kMaxBody;
             },
         .max_connections = kMaxConnections,
         .connection_loops = options.connection_loops,
         .handled_in_place =
             [](const HttpRequest& request) { return is_send(request) || is_payment(request); }});
    if (!server) return pass_on(server);
    server_ = std::move(*server);
    expire_early_batches();
    return {};
  }

  Address address() const override { return server_->address(); }

 private:
  struct SendCall {
    Identity caller;
    std::string stream;
    Result<Send> send;
    Executor connection;
    HttpRespond respond;
    Result<std::vector<Outcome>> outcomes;
  };

  struct Payment {
    Identity caller;
    std::string account;
    std::string key;
    std::string value;
    Executor connection;
    HttpRespond respond;
  };

  // Reading a batch and writing its answer take longer than deciding it, so the connection's thread does
  // both.
  void take_send(HttpRequest request, const HttpRespond& respond) {
    const auto call =
        std::make_shared<SendCall>(SendCall{std::move(request.caller), std::move(request.path[2]),
                                            parse(request.body, read_send), request.executor, respond});
    to_ledger(call, &HttpService::serve_send);
  }

  void take_payment(HttpRequest request, const HttpRespond& respond) {
    to_ledger(std::make_shared<Payment>(Payment{std::move(request.caller), std::move(request.path[2]),
                                                std::move(request.headers["idempotency-key"]),
                                                payment_value(request.body), request.executor, respond}),
              &HttpService::serve_payment);
  }

  template <class Call>
  void to_ledger(const std::shared_ptr<Call>& call,
                 void (HttpService::*serve)(const std::shared_ptr<Call>&)) {
    boost::asio::post(executor_, lifetime_.guard([this, call, serve] {
      revoked_.check(call->caller)
          .and_then([&] { return imitation_.admit([this, call, serve] { (this->*serve)(call); }); })
          .map_error([&](const Error& error) { call->respond(error_response(error)); });
    }));
  }

  void serve_payment(const std::shared_ptr<Payment>& call) {
    const Result<> paid =
        check_backlog().and_then([&] { return ledger_.pay(call->account, call->key, call->value); });
    const std::optional<Duration> delay = paid ? imitation_.draw_delay() : Duration{};
    const auto answer = [call, paid] {
      call->respond(paid ? HttpResponse{201, serialize(Object{{"key", call->key}})}
                         : error_response(paid.error()));
    };
    log_->sync([call, delay, answer] {
      if (delay) run_after(call->connection, *delay, answer);
    });
  }

  void serve_send(const std::shared_ptr<SendCall>& call) {
    const Result<> fit = check_backlog().and_then([&] { return call->send.map([](const Send&) {}); });
    if (!fit) return call->respond(error_response(fit.error()));
    ledger_.send(call->stream, call->send->token, std::move(call->send->batch), steady_now(),
                 [this, call](Result<std::vector<Outcome>> outcomes) {
                   const std::optional<Duration> delay = outcomes ? imitation_.draw_delay() : Duration{};
                   call->outcomes = std::move(outcomes);
                   log_->sync([call, delay] {
                     if (delay) answer_send(call, *delay);
                   });
                 });
  }

  static void answer_send(const std::shared_ptr<SendCall>& call, Duration delay) {
    const auto answer = [call] { call->respond(to_response(call->outcomes, write_outcomes)); };
    delay == Duration{} ? run_soon(call->connection, answer) : run_after(call->connection, delay, answer);
  }

  Result<> check_backlog() const {
    if (log_->backlog_bytes() > kMaxBacklog) return fail(Errc::busy, "the bank's disk is behind");
    return {};
  }

  void handle(HttpRequest request, const HttpRespond& respond) {
    if (is_send(request)) return take_send(std::move(request), respond);
    if (is_payment(request)) return take_payment(std::move(request), respond);
    const auto answer_error = [respond](const Error& error) { respond(error_response(error)); };
    // A request can lie in a socket's buffer from before the revocation closed its connection.
    if (const Result<> valid = revoked_.check(request.caller); !valid) {
      answer_error(valid.error());
    } else if (is_revocation(request)) {
      take_revocations(request, respond);
    } else if (request.caller.role == Role::host) {
      imitation_
          .admit([this, request = std::move(request), respond, answer_error] {
            serve_host(request, respond).map_error(answer_error);
          })
          .map_error(answer_error);
    } else if (request.caller.role == Role::operator_) {
      serve_operator(request, respond).map_error(answer_error);
    } else {
      answer_error({Errc::forbidden, "the bank serves only hosts and operators"});
    }
  }

  void take_revocations(const HttpRequest& request, const HttpRespond& respond) {
    revoked_.add(host::revocations_in(request.body));
    boost::asio::post(audit_thread_, [this, respond] {
      const Result<> saved = revocation_file_.save();
      respond(saved ? HttpResponse{.body = "{}"} : error_response(saved.error()));
    });
  }

  // An error from these has not been answered yet.
  Result<> serve_host(const HttpRequest& request, const HttpRespond& respond) {
    if (Result<> fit = check_backlog(); !fit) return fit;
    if (is(request, "POST", {"v1", "streams", "*", "open"})) {
      return parse(request.body, read_token).map([&](Token token) {
        serve_open(request.path[2], token, respond);
      });
    }
    if (is(request, "GET", {"v1", "streams", "*"})) return serve_history(request, respond);
    return serve_anyone(request, respond);
  }

  void serve_open(const std::string& stream, Token token, const HttpRespond& respond) {
    // A bank that is slow to tell outcomes is no quicker for a sender that looks for them.
    const bool looks = token.attempt > 0 && ledger_.has_token(stream, token);
    const Duration delay = looks ? imitation_.draw_lateness() : Duration{};
    HttpResponse response = to_response(ledger_.open(stream, token), write_opened);
    if (delay == Duration{}) return answer_when_durable(respond, std::move(response));
    run_after(executor_, delay, lifetime_.guard([this, respond, response = std::move(response)] {
      answer_when_durable(respond, response);
    }));
  }

  Result<> serve_operator(const HttpRequest& request, const HttpRespond& respond) {
    const auto answer = [&] { respond({.body = "{}"}); };
    if (is(request, "GET", {"v1", "audit"})) return serve_audit(request, respond);
    if (is(request, "PUT", {"v1", "behaviour"})) {
      return parse(request.body, read_behaviour)
          .map([&](auto given) { imitation_.behave(given); })
          .map(answer);
    }
    if (is(request, "PUT", {"v1", "stall"})) {
      return parse(request.body, read_stall).map([&](auto length) { imitation_.stall(length); }).map(answer);
    }
    return serve_anyone(request, respond);
  }

  static Result<> serve_anyone(const HttpRequest& request, const HttpRespond& respond) {
    if (!is(request, "GET", {"v1", "ping"})) {
      return fail(Errc::not_found, "the bank has no such request for the role {}",
                  to_string(request.caller.role));
    }
    respond({.body = serialize(Object{{"now_ns", wall_clock_ns()}})});
    return {};
  }

  Result<> serve_audit(const HttpRequest& request, const HttpRespond& respond) {
    return number_in(request, "from", 0).map([&](uint64_t offset) {
      read_log([this, offset, respond] { respond(to_response(audit_reader_.page(offset), write_page)); });
    });
  }

  Result<> serve_history(const HttpRequest& request, const HttpRespond& respond) {
    const Result<uint64_t> first = number_in(request, "first", 1);
    const Result<uint64_t> count = number_in(request, "count", 0);
    if (!first || !count) return pass_on(first ? count : first);
    const std::string& stream = request.path[2];
    read_log([=, this, last = ledger_.last_applied(stream)] {
      respond(to_response(search_log(audit_reader_, stream, *first, std::min(*count, kLongestHistory), last),
                          write_history));
    });
    return {};
  }

  // `read` runs on the audit thread, once all that is recorded so far can be read.
  void read_log(const std::function<void()>& read) {
    log_->publish([this, read] { boost::asio::post(audit_thread_, read); });
  }

  void answer_when_durable(HttpRespond respond, HttpResponse response) {
    log_->sync([respond = std::move(respond), response = std::move(response)]() mutable {
      respond(std::move(response));
    });
  }

  void record(AuditEntry entry) {
    entry.decided_ns = wall_clock_ns();
    log_->append(entry);
  }

  void expire_early_batches() {
    ledger_.expire(steady_now());
    expiry_.after(kExpiryPeriod, [this] { expire_early_batches(); });
  }

  const Executor executor_;
  Ledger ledger_{[this](AuditEntry entry) { record(std::move(entry)); }};
  Revocations& revoked_;
  host::RevocationFile revocation_file_;  // Only on `audit_thread_`.
  LogReader audit_reader_;                // Only on `audit_thread_`.
  boost::asio::thread_pool audit_thread_{1};
  std::unique_ptr<LogWriter> log_;
  Imitation imitation_;
  Timer expiry_;
  std::unique_ptr<HttpServer> server_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Service>> Service::start(const Executor& executor, const Tls& tls,
                                                const ServiceOptions& options) {
  auto service = std::make_unique<HttpService>(executor, tls, options.log);
  if (auto started = service->start(executor, tls, options); !started) return pass_on(started);
  return service;
}

}  // namespace keel::bank

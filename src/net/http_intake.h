// What a server does with a request before its handler has it, in either version of HTTP.
#pragma once

#include <atomic>
#include <mutex>

#include "net/http_server.h"
#include "net/tcp_health.h"
#include "net/timer.h"

namespace keel {

struct HttpRefusal {
  int status;
  std::string_view code;
  std::string message;
};

// Who is at the other end of a connection.
struct HttpCaller {
  Result<Identity> identity;
  std::shared_ptr<const Stranger> stranger;

  bool may_change_cluster() const {
    return identity && (identity->role == Role::operator_ || identity->role == Role::host);
  }
};

// One request, from its head until its answer has left.
class HttpIntake {
 public:
  using Verdict = std::optional<HttpRefusal>;

  explicit HttpIntake(const HttpServerOptions& options) : options_(&options) {}

  // `head` has only the method, the headers and the fields. `length` is what they declare.
  Verdict take_head(const HttpCaller& caller, HttpRequest head, const std::string& target, uint64_t length);
  Verdict check_size(uint64_t size);  // Of the body so far.
  Verdict admit();                    // Once the request is whole.
  // Takes the request, which must have been admitted.
  HttpRequest finish(std::string body, const Executor& executor);
  // The work goes on if the caller leaves, so the handler keeps the request's place taken.
  void hand_over(HttpRequest request, HttpRespond respond) const;
  HttpResponse answer_to(const HttpRefusal& refusal) const;

  const HttpRequest& head() const { return request_; }
  bool is_handled_in_place() const {
    return options_->handled_in_place && options_->handled_in_place(request_);
  }

 private:
  Verdict decode_target(const std::string& target);
  Verdict admit(uint64_t large_body);

  const HttpServerOptions* options_;
  HttpRequest request_;
  size_t body_limit_ = 0;
  std::optional<std::shared_ptr<void>> place_;  // Once the request is admitted.
};

// A connection as other threads see it. It can outlive the session.
class CallerLine {
 public:
  explicit CallerLine(int descriptor) : descriptor_(descriptor) {}

  void end();  // Before the descriptor is closed.
  bool closed();
  bool acknowledged();
  void watch(Watch wanted);

  std::atomic<int> unsent_probes = 0;

 private:
  std::mutex mutex_;
  int descriptor_;  // -1 once the session has ended.
  Watch watching_ = Watch::loosely;
};

// Calls `task` on the executor's thread, unless it was told that an answer came.
struct UnlessAnswered {
  Executor executor;
  std::function<void()> task;
  std::atomic<bool> answered = false;

  ~UnlessAnswered() {
    if (!answered) run_soon(executor, std::move(task));
  }
};

}  // namespace keel

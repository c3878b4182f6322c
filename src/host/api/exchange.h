// One API request, on its way to an answer.
#pragma once

#include <memory>
#include <optional>

#include "base/ids.h"
#include "client/json.h"
#include "client/number.h"
#include "net/http_server.h"

namespace keel::host {

// The variable parts of a route's path.
struct PathNames {
  std::string vm;
  std::string client;
  std::string number;
  std::string file;
  HostId host;
  std::string site;
};

template <class Next>
struct Continuation;

// Copies share one request. It may pass from thread to thread, and is answered once.
class Exchange {
 public:
  Exchange(HttpRequest request, PathNames names, HttpRespond respond)
      : state_(std::make_shared<State>(State{std::move(request), std::move(names), std::move(respond)})) {}

  HttpRequest& request() const { return state_->request; }
  const PathNames& names() const { return state_->names; }
  // Frees the request's path, headers and body, which is cheapest on the thread that has just read them.
  void drop_content() const;

  std::optional<std::string> parameter(std::string_view name) const;
  // Without a fallback it is required.
  Result<uint64_t> number(std::string_view name, std::optional<uint64_t> fallback = {}) const;
  Result<bool> flag(std::string_view name) const;
  // Names with commas between.
  std::vector<HostId> hosts(std::string_view name) const;

  // Fails for a change whose caller has left. That caller may have repeated it elsewhere and made later ones,
  // so ask again after every wait, until the change has begun.
  Result<> still_wanted() const;
  auto wanted() const { return std::bind_front(&Exchange::still_wanted, *this); }

  // Shows it the answer before that is sent. Only for the thread that has the exchange at present.
  void when_answered(std::function<void(const HttpResponse&)> observe) const;
  // The same, but `review` has to send it, or another.
  void review_answer(std::function<void(HttpResponse, const HttpRespond& send)> review) const;
  void respond(HttpResponse response) const;
  void reply(const Json& body, int status = 200) const;
  void refuse(const Error& error) const;
  void refuse(const tl::unexpected<Error>& error) const { refuse(error.value()); }

  // A callback that answers with its error, or else goes on to `next` with its value.
  template <class Next>
  Continuation<Next> then(Next next) const {
    return {*this, std::move(next)};
  }

 private:
  struct State {
    HttpRequest request;
    PathNames names;
    HttpRespond respond;
  };

  std::shared_ptr<State> state_;
};

template <class Next>
struct Continuation {
  template <class T>
  void operator()(Result<T> result) const {
    if (!result) {
      exchange.refuse(result.error());
    } else if constexpr (std::is_void_v<T>) {
      next();
    } else {
      next(std::move(*result));
    }
  }

  Exchange exchange;
  Next next;
};

}  // namespace keel::host

#pragma once

#include "base/lifetime.h"
#include "net/http_server.h"
#include "net/http_wire.h"

namespace keel {

// The server's end of one connection. It takes one request at a time.
class HttpSession {
 public:
  // `options` outlives it. `close` destroys it.
  HttpSession(const Executor& executor, const Tls& tls, std::unique_ptr<Socket> socket,
              const HttpServerOptions& options, std::function<void()> close);
  ~HttpSession();

  // Since when it has been waiting for its client; nothing while it waits for the handler.
  std::optional<Time> idle_since();

 private:
  enum class Phase : uint8_t { greeting, reading, answering, discarding };
  struct Refusal {
    int status;
    std::string_view code;
    std::string message;
  };

  struct Line;

  void read();
  void read_later();
  std::optional<Refusal> take_head();
  std::optional<Refusal> decode_target(const std::string& target);
  std::optional<Refusal> check_size(uint64_t size);
  std::optional<Refusal> admit(uint64_t large_body);
  void handle();
  void refuse(const Refusal& refusal, bool read_whole = false);
  void answer(HttpResponse response);
  void hand_over(const HttpResponse& response);
  void stream_next();
  void answered();
  void close();
  template <class T>
  std::function<void(T)> reply_to(std::function<void(T)> take);

  const Executor executor_;
  const HttpServerOptions& options_;
  const std::function<void()> close_;
  std::unique_ptr<TlsStream> stream_;
  const std::shared_ptr<Line> line_;
  HttpReader reader_{*stream_, HttpReader::Kind::request};
  HttpWriter writer_{*stream_};
  Result<Identity> caller_;
  std::shared_ptr<const Stranger> stranger_;
  Phase phase_ = Phase::greeting;
  bool read_pending_ = false;
  Time active_at_;
  Time answered_at_ = active_at_;  // Or opened. The next request was first sent after that.
  uint64_t written_ = 0;

  HttpRequest request_;
  size_t body_limit_ = 0;
  std::optional<std::shared_ptr<void>> place_;  // Once the request is admitted.
  bool keep_alive_ = false;
  bool head_only_ = false;
  bool chunked_ = false;
  HttpBodySource source_;
  Lifetime lifetime_;
};

}  // namespace keel

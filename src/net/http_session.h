#pragma once

#include "base/lifetime.h"
#include "net/http2_session.h"
#include "net/http_wire.h"

namespace keel {

// The server's end of one connection. It takes one request at a time, unless the client has chosen HTTP/2.
class HttpSession {
 public:
  // `options` and `commons` outlive it. `close` destroys it.
  HttpSession(const Executor& executor, const Tls& tls, std::unique_ptr<Socket> socket,
              const HttpServerOptions& options, Http2Commons& commons, std::function<void()> close);
  ~HttpSession();

  // Since when it has been waiting for its client; nothing while it waits for the handler.
  std::optional<Time> idle_since();
  void drop_streams_idle_since(Time limit);

 private:
  enum class Phase : uint8_t { greeting, reading, answering, discarding };

  void read();
  void read_later();
  HttpIntake::Verdict take_head();
  void handle();
  void refuse(const HttpRefusal& refusal, bool read_whole = false);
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
  const std::shared_ptr<CallerLine> line_;
  HttpReader reader_{*stream_, HttpReader::Kind::request};
  HttpWriter writer_{*stream_};
  HttpCaller caller_;
  std::unique_ptr<Http2Session> http2_;  // If it is set, nothing below is used.
  Phase phase_ = Phase::greeting;
  bool read_pending_ = false;
  Time active_at_;
  Time answered_at_ = active_at_;  // Or opened. The next request was first sent after that.
  uint64_t written_ = 0;

  HttpIntake intake_{options_};
  bool keep_alive_ = false;
  bool head_only_ = false;
  bool chunked_ = false;
  HttpBodySource source_;
  Lifetime lifetime_;
};

}  // namespace keel

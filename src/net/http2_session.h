#pragma once

#include <deque>
#include <unordered_map>

#include "net/http2_link.h"
#include "net/http_intake.h"
#include "net/stream_budget.h"

namespace keel {

// Bounds how long a request can have lain unread while the process was frozen. On a connection of many
// requests, the kernel knows only when the latest arrived.
class StallWatch {
 public:
  explicit StallWatch(const Executor& executor) : timer_(executor) {}

  // It runs while any of these exists.
  std::shared_ptr<void> use();
  // The loop has looked at its sockets since then. After a stall its timers may ring first, so this is not
  // the last beat.
  Time awake_at() const { return beat_before_; }

 private:
  void beat();

  Timer timer_;
  std::weak_ptr<void> users_;
  Time last_beat_;
  Time beat_before_;
};

// What the HTTP/2 connections of one thread share.
struct Http2Commons {
  std::shared_ptr<StreamBudget> budget;
  StallWatch stalls;
};

// The server's end of one HTTP/2 connection.
class Http2Session final : Http2Link::Owner {
 public:
  // All that it refers to outlives it. `close` destroys it.
  Http2Session(TlsStream& stream, const HttpServerOptions& options, Http2Commons& commons, HttpCaller caller,
               std::shared_ptr<CallerLine> line, std::function<void()> close);
  ~Http2Session();

  // Since when it has been waiting for its client; nothing while any request waits for the handler.
  std::optional<Time> idle_since() const;
  void drop_streams_idle_since(Time limit);

 private:
  enum class Phase : uint8_t {
    head,
    body,
    whole,     // It waits for `settle`.
    handling,  // The handler, or the source of its response's body, has it. It outlasts a reset then.
    sending,   // What more comes of the request is dropped.
  };

  // What other threads may know of a stream.
  struct Signs {
    std::shared_ptr<CallerLine> line;
    std::atomic<bool> is_reset = false;
    std::atomic<bool> is_heard = false;

    bool has_left() const { return is_reset || line->closed(); }
  };

  struct Stream {
    Stream(const HttpServerOptions& options, Time now) : intake(options), active_at(now) {}

    Phase phase = Phase::head;
    HttpIntake intake;
    Time active_at;
    std::string method;
    std::string target;
    std::string authority;
    HttpFieldList fields;
    size_t head_bytes = 0;
    std::string body;
    bool declares_length = true;
    bool is_closed = false;
    bool watches_caller = false;
    std::shared_ptr<Signs> signs;
    HttpBodySource source;
  };

  void on_field(Http2Id id, std::string_view name, std::string_view value) override;
  void on_head(Http2Id id, bool is_last) override;
  void on_data(Http2Id id, std::string_view piece) override;
  void on_end(Http2Id id) override;
  void on_close(Http2Id id, Http2Code code) override;
  void on_sent(Http2Id id, bool wants_piece) override;
  void settle() override;
  void on_broken(const Error& error) override;

  Stream* find(Http2Id id);
  Stream* find(Http2Id id, Phase phase);
  void forget(Http2Id id);
  void raise_credit();
  void handle_some();
  HttpIntake::Verdict take_head(Http2Id id, Stream& stream, bool has_body, bool has_room);
  void handle(Http2Id id);
  Time earliest_arrival();
  void watch_caller(Http2Id id);
  Stream* take_back(Http2Id id);
  void answer(Http2Id id, Stream& stream, HttpResponse response);
  void ask_for_piece(Http2Id id);
  void give_up(Http2Id id);
  void cut_off(Http2Id id);
  template <class T, class Take>
  std::function<void(T)> reply_to(Http2Id id, Take take);

  const Executor executor_;
  const int descriptor_;
  const HttpServerOptions& options_;
  Http2Commons& commons_;
  const std::shared_ptr<void> stall_watch_;
  const HttpCaller caller_;
  const std::shared_ptr<CallerLine> line_;
  const std::function<void()> close_;
  const StreamBudget::Share share_;
  uint32_t credit_;
  Http2Link link_;
  std::unordered_map<Http2Id, Stream> streams_;
  std::deque<Http2Id> whole_;
  std::optional<Time> arrived_after_;  // For all of those, once it has been worked out.
  bool is_behind_ = false;             // They wait for a later turn of the loop.
  bool is_ending_ = false;             // It has told the client that later streams are not looked at.
  size_t watchers_ = 0;                // The streams with `watches_caller`.
  Time active_at_;
  Lifetime lifetime_;
};

}  // namespace keel

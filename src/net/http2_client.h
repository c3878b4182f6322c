#pragma once

#include "net/http.h"
#include "net/http2_link.h"
#include "net/timer.h"

namespace keel {

// How a request on an HTTP/2 connection ended, and as much of its response as had come.
struct Http2Outcome {
  enum class Kind : uint8_t {
    whole,
    unsent,     // Its head was never written, or its id is above the last that a GOAWAY names.
    too_large,  // The response's body.
    broken,     // It may have run.
  };

  Kind kind = Kind::broken;
  int status = 0;  // 0 unless a final one has come.
  HttpFieldList fields;
  std::string body;
  Error error;  // Unless it is whole.
};

// A client's end of one HTTP/2 connection. It never queues a request: its user asks for a free stream first.
// No callback runs inside a call, and any may destroy it. Destroying it resets a connection that has requests
// open, so that the kernel sends no more of them.
class Http2Client final : Http2Link::Owner {
 public:
  enum class State : uint8_t {
    opening,  // The server has not yet said how many streams it allows.
    open,
    closing,  // It only finishes what is open.
    closed,
  };
  using Done = std::function<void(Http2Outcome)>;

  // `changed` follows whatever may have freed a stream or changed the state.
  Http2Client(std::unique_ptr<TlsStream> stream, size_t max_head, size_t max_body,
              std::function<void()> changed);
  ~Http2Client();

  State state() const { return state_; }
  // Set if it closed while it was opening. No request was sent then.
  const std::optional<Error>& failure_to_open() const { return failure_to_open_; }
  // It has asked for that, or has given a response that HTTP/2 does not allow.
  bool server_needs_http1() const { return server_needs_http1_; }
  bool is_done() const { return state_ >= State::closing && awaited_ == 0; }  // It is of no more use.
  size_t open_streams() const { return streams_.size(); }
  size_t free_streams() const;
  Time heard_at() const { return link_.heard_at(); }
  const TlsStream& stream() const { return *stream_; }

  bool has_delivered(Http2Id id) const;  // The server's kernel has acknowledged all of the request.
  void write_until(Time last) { stream_->write_until(last); }

  // Retires it if the kernel knows that a new request would meet a close, or a dead link.
  void check_socket();
  void retire();
  void abort(const Error& why);  // All open requests end as broken, soon.

  Http2Id send(const Http2Head& head, Bytes body, Done done);
  // Its `done` will not run, unless it has ended already. Gives the status that has come, or 0.
  int cancel(Http2Id id);
  // `answered` runs when the server has read all that was sent before. It never does if the connection
  // breaks.
  void ping(std::function<void()> answered);

 private:
  struct Stream {
    Done done;  // Empty once the outcome is known, though the stream may still take a slot.
    Http2Outcome outcome;
    size_t head_bytes = 0;
    bool has_head = false;
    bool was_reset = false;  // By the server.
  };

  void on_field(Http2Id id, std::string_view name, std::string_view value) override;
  void on_head(Http2Id id, bool is_last) override;
  void on_data(Http2Id id, std::string_view piece) override;
  void on_end(Http2Id id) override;
  void on_close(Http2Id id, Http2Code code) override;
  void on_reset(Http2Id id) override;
  void on_settings() override;
  void on_goaway(Http2Code code) override;
  void settle() override;
  void on_broken(const Error& error) override;

  Stream* awaited(Http2Id id);
  void end(Stream& stream, Http2Outcome::Kind kind, Error error = {});

  const std::unique_ptr<TlsStream> stream_;
  const size_t max_head_;
  const size_t max_body_;
  const std::function<void()> changed_;
  Http2Link link_;
  State state_ = State::opening;
  std::optional<Error> failure_to_open_;
  bool server_needs_http1_ = false;
  boost::unordered_flat_map<Http2Id, Stream> streams_;
  size_t awaited_ = 0;                                // Those with a `done`.
  std::vector<std::pair<Done, Http2Outcome>> ended_;  // For `settle`.
  std::vector<std::function<void()>> answered_pings_;
  std::vector<Http2Id> answered_early_;  // Their responses are whole, but maybe not their requests.
  Timer deadline_;
};

}  // namespace keel

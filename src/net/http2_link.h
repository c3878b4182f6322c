// HTTP/2's frames on a TLS stream, for servers and clients alike. All that is sent in one turn of the event
// loop leaves in one write.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/lifetime.h"
#include "base/time.h"
#include "net/http.h"
#include "net/tls_stream.h"

struct nghttp2_session;

namespace keel {

using Http2Id = int32_t;  // Of a stream.
// Names may be in either case, and the pseudo-fields come first.
using Http2Head = std::vector<std::pair<std::string_view, std::string_view>>;

// Those around a value are no part of it in HTTP/1.1, and a key must be the same in both versions.
std::string_view without_blanks(std::string_view value);
// Control characters become spaces, as they do in HTTP/1.1.
void make_printable(std::string& value);
// A name as HTTP/1.1's senders write it, for programs that compare names exactly.
std::string capitalized(std::string name);
HttpFields joined(HttpFieldList fields);  // Their names are in lower case already.

// The error codes of RFC 9113, section 7, that mean something here.
enum class Http2Code : uint32_t { none = 0, internal = 2, refused = 7, cancel = 8, needs_http1 = 13 };

class Http2Link {
 public:
  enum class End : uint8_t { server, client };
  enum class Body : uint8_t { whole, in_pieces };

  class Owner {
   public:
    // These run inside the library. They may send, but must not destroy the link, so they call no stranger.
    virtual void on_field(Http2Id id, std::string_view name, std::string_view value) = 0;
    virtual void on_head(Http2Id id, bool is_last) = 0;  // After the fields of a head, or of trailers.
    virtual void on_data(Http2Id id, std::string_view piece) = 0;
    virtual void on_end(Http2Id id) = 0;  // The peer's message is whole.
    virtual void on_close(Http2Id id, Http2Code code) = 0;
    virtual void on_reset(Http2Id) {}                       // By the peer. `on_close` follows.
    virtual void on_sent(Http2Id, bool /*wants_piece*/) {}  // Some of a body has left.
    virtual void on_settings() {}
    virtual void on_goaway(Http2Code) {}

    // These may destroy the link. `settle` follows each spell of reading or writing.
    virtual void settle() = 0;
    virtual void on_broken(const Error& error) = 0;  // It is the last call.

   protected:
    ~Owner() = default;
  };

  // Both outlive it. No call to the owner runs inside any function here.
  Http2Link(TlsStream& stream, End end, Owner& owner, uint32_t stream_limit = 0);
  ~Http2Link();

  Http2Id request(const Http2Head& head, Bytes body);  // Only while `takes_requests`.
  void inform(Http2Id id, const Http2Head& head);      // With a status below 200.
  void respond(Http2Id id, const Http2Head& head, Bytes body, Body kind = Body::whole);
  void send_piece(Http2Id id, Bytes piece);  // One at first, and one when it is wanted. The last is empty.
  void reset(Http2Id id, Http2Code code);
  void limit_streams(uint32_t most);
  // `answered` runs like `on_field`, once the peer has read all that was sent before.
  void ping(std::function<void()> answered);
  void take_no_more();  // Of a client's requests. The link ends once those that it has are answered.
  void say_goodbye();   // Tells the peer which streams were never looked at. Destroy the link next.

  bool takes_requests() const;
  bool is_backed_up() const { return is_backed_up_; }  // The kernel has not taken all that was sent.
  bool has_written(Http2Id id) const;                  // It has taken all of this stream's message.
  size_t peers_stream_limit() const;
  Time heard_at() const { return heard_at_; }
  // All that has been read since the last `settle` arrived after this.
  Time drained_at() const { return drained_at_; }

 private:
  friend struct Http2Callbacks;

  struct Outgoing {
    Bytes rest;
    bool is_last = true;
  };

  void read();
  void write_soon();
  void write();
  Result<bool> write_some();
  void fail_with(const Error& error);

  TlsStream& stream_;
  Owner& owner_;
  const Executor executor_;
  const std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
  boost::unordered_flat_map<Http2Id, Outgoing> outgoing_;
  std::vector<std::function<void()>> unsent_pings_;
  boost::unordered_flat_map<uint64_t, std::vector<std::function<void()>>> pings_;
  uint64_t last_ping_ = 0;
  size_t unpacked_ = 0;  // Bytes of fields, in this turn.
  bool write_is_due_ = false;
  bool is_backed_up_ = false;
  bool is_broken_ = false;
  Time heard_at_;
  Time drained_at_;
  Lifetime lifetime_;
};

}  // namespace keel

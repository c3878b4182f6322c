// HTTP/1.1 messages on a TLS stream, for the server and the client alike.
#pragma once

#include <optional>

#include "net/http.h"
#include "net/tls_stream.h"

namespace keel {

struct HttpMessage {
  std::string method;
  std::string target;
  int status = 0;
  int version = 0;  // 11 for HTTP/1.1.
  HttpFields headers;
  HttpFieldList fields;  // Only after HttpReader::keep_fields.
  std::optional<uint64_t> length;
  bool keep_alive = false;
  std::string body;  // What has arrived so far, which the caller may take.
};

class HttpReader {
 public:
  enum class Kind : uint8_t { request, response };
  enum class Step : uint8_t {
    wait,  // For the socket to become readable.
    head,  // All but the body is there.
    body,  // More of the body is there.
    end,   // The message is whole. The next step begins another.
  };

  HttpReader(TlsStream& stream, Kind kind);
  ~HttpReader();

  // Errc::invalid or too_large if the message is at fault; otherwise the stream's error.
  Result<Step> step();
  HttpMessage& message() { return message_; }
  // Lets the first line of later requests take this much beyond the limit on a head.
  void allow_longer_line(size_t bytes) { longer_line_ = bytes; }
  void keep_fields() { keeps_fields_ = true; }  // Of later heads. Trailers are not kept.

  // Between messages: reads without parsing, to notice that the peer has left. Says whether to go on
  // watching the socket, which stops once a later message has begun to arrive.
  Result<bool> watch();

 private:
  class Parser;
  template <bool kRequest>
  class ParserOf;

  Result<size_t> fill();

  TlsStream& stream_;
  const Kind kind_;
  size_t longer_line_ = 0;
  bool keeps_fields_ = false;
  std::unique_ptr<Parser> parser_;
  HttpMessage message_;
  std::string input_;
};

class HttpWriter {
 public:
  explicit HttpWriter(TlsStream& stream) : stream_(stream) {}

  // A small message leaves in one write. `sent` may run inside this call. Only a message without a body
  // may be followed by another before that, and then its own `sent` never runs.
  void send(std::string_view head, std::string body, Callback<> sent);
  bool busy() const { return sent_ != nullptr; }
  uint64_t progress() const { return progress_; }  // Rises while the peer takes data.

 private:
  void push();

  TlsStream& stream_;
  std::string body_;
  size_t offset_ = 0;
  Callback<> sent_;
  bool waiting_ = false;
  uint64_t progress_ = 0;
};

// Adds a header line. Control characters become spaces, so that no value can begin another line.
void add_header(std::string& head, std::string_view name, std::string_view value);

}  // namespace keel

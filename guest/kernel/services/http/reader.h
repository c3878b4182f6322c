// Finds HTTP/1 messages in a stream of bytes. A request has run by the time that its response is read, so the
// reader takes any response that curl takes. Beast's parser refuses many of those.
#pragma once

#include <optional>
#include <vector>

#include "kernel/byte_queue.h"

namespace keel::kernel {

enum class Progress : uint8_t { waiting, complete, too_large, broken };

inline constexpr uint32_t kMostHeadBytes = 16'384;

struct HttpField {
  std::string name;
  std::string value;  // On one line.

  bool is(std::string_view other) const;
};

struct HttpMessage {
  std::string method;  // Of a request,
  std::string target;
  unsigned status = 0;  // or of a response.
  std::string reason;
  bool version_1_0 = false;
  std::vector<HttpField> fields;  // Trailers come last.
  bool bodiless = false;          // A response that has no body, whatever length it gives.
  std::string body;

  // Whether the comma-separated values of the fields of this name include the token.
  bool lists(std::string_view name, std::string_view token) const;
  // Whether its sender means to use the connection again.
  bool keep_alive() const;
};

// Reads requests, or else responses.
template <bool Requests>
class HttpReader {
 public:
  // The response to a HEAD has no body, whatever its head says.
  explicit HttpReader(size_t body_limit, bool heads_only = false)
      : body_limit_(body_limit), heads_only_(heads_only) {}

  void add(std::string_view bytes) { unparsed_.push(bytes); }
  void end() { ended_ = true; }
  // Parses what was added, up to the end of one message. It passes over responses that are not final.
  // After std::bad_alloc it can be called again.
  Progress read();
  const HttpMessage& message() const { return message_; }
  bool began() const { return part_ != Part::first_line || !unparsed_.empty(); }
  bool has_head() const { return part_ > Part::fields; }
  size_t unparsed() const { return unparsed_.size(); }
  void next_message();
  // Gives the body so far. It still counts towards the limit.
  std::string take_body() {
    body_limit_ -= message_.body.size();
    return std::exchange(message_.body, {});
  }

 private:
  // What comes next.
  enum class Part : uint8_t {
    first_line,
    fields,
    sized_body,
    body_to_end,
    chunk_size,
    chunk,
    chunk_end,
    trailers,
    nothing
  };

  // These give `waiting` unless the message has failed.
  Progress take_line(std::string_view line);
  Progress take_field(std::string_view line);
  Progress end_head();
  Progress expect_bytes(uint64_t count, Part part);

  size_t body_limit_;
  bool heads_only_;
  bool ended_ = false;
  ByteQueue unparsed_;
  HttpMessage message_;
  Part part_ = Part::first_line;
  size_t head_bytes_ = 0;  // With those of the trailers.
  size_t bytes_left_ = 0;  // Of a sized body or a chunk.
};

}  // namespace keel::kernel

// The input is taken as the body of an inbox request, as the program's response, and as its call to the
// outlet.
#include <keel/guest.h>

#include "base/result.h"
#include "kernel/services/http/messages.h"

namespace keel::kernel {
namespace {

template <bool Requests>
Progress read_all(HttpReader<Requests>& reader, std::string_view text, size_t piece) {
  for (; !text.empty(); text.remove_prefix(std::min(piece, text.size()))) {
    reader.add(text.substr(0, piece));
    if (const Progress progress = reader.read(); progress != Progress::waiting) return progress;
  }
  reader.end();
  const Progress progress = reader.read();
  KEEL_ASSERT(progress != Progress::waiting);
  return progress;
}

// The program reads one request, with the parts that the client gave and no other headers.
void check_request(std::string_view body) {
  const http_guest::Request plain{.body = body};
  KEEL_ASSERT(http_guest::unwrap(http_guest::wrap(plain)) == plain);
  const std::string wrapped = std::string(http_guest::kMark).append(body);
  const auto request = http_guest::unwrap(wrapped);
  if (!request) return;
  HttpReader<true> reader(KEEL_MAX_REQUEST);
  KEEL_ASSERT(read_all(reader, request_text(*request, 80, "client", 1), SIZE_MAX) == Progress::complete);
  const auto& read = reader.message();
  KEEL_ASSERT(read.method == request->method && read.target == request->path);
  KEEL_ASSERT(read.body == request->body);
  KEEL_ASSERT(std::ssize(read.fields) == (request->content_type.empty() ? 5 : 6));
}

// Whatever the program sends, the client gets one whole response.
void check_response(std::string_view text, size_t piece) {
  HttpReader<false> reader(KEEL_MAX_LARGE_REPLY);
  const Progress progress = read_all(reader, text, piece);
  const std::string reply = reply_for(progress, reader, KEEL_MAX_LARGE_REPLY);
  KEEL_ASSERT(reply.size() <= KEEL_MAX_LARGE_REPLY);
  HttpReader<false> client(KEEL_MAX_LARGE_REPLY);
  KEEL_ASSERT(read_all(client, reply, SIZE_MAX) == Progress::complete);
  const HttpMessage& got = client.message();
  if (std::ranges::any_of(got.fields, [](const HttpField& field) { return field.is("Keel-Error"); })) {
    KEEL_ASSERT(got.status == static_cast<unsigned>(http::status::bad_gateway));
    return;
  }
  KEEL_ASSERT(got.status == reader.message().status && got.body == reader.message().body);
}

}  // namespace
}  // namespace keel::kernel

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace keel::kernel;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const size_t piece = size % 7 + 1;
  if (size < kMostHeadBytes / 2) check_request(text);
  for (const char* start :
       {"", "HTTP/1.1 200 OK\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"})
    check_response(std::string(start).append(text), piece);
  HttpReader<true> outlet(KEEL_MAX_REQUEST);
  read_all(outlet, text, piece);
  if (const auto form = read_swap_form(std::string("number=1&key=").append(text)))
    KEEL_ASSERT(form->number == 1);
  read_swap_form(std::string(text));
  return 0;
}

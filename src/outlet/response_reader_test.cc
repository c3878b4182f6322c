#include "outlet/response_reader.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"

namespace keel {
namespace {

// The connection closes after the text.
Attempt read(std::string_view text, size_t piece = 1) {
  ResponseReader reader(false);
  for (size_t at = 0; at < text.size(); at += piece) {
    if (Attempt attempt = reader.add(text.substr(at, piece)); attempt.delivery != Delivery::pending)
      return attempt;
  }
  return reader.end(true);
}

TEST(ResponseReader, NoPartOfAResponseIsTakenForTheWhole) {
  for (const std::string_view text :
       {"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201 Made\r\nA: 1\r\nConnection: close\r\nContent-Length: "
        "2\r\n\r\nab",
        "HTTP/1.1 201 Made\r\nTransfer-Encoding: chunked\r\nA: 1\r\n\r\n1\r\na\r\n1;x=y\r\nb\r\n0\r\n\r\n"}) {
    for (size_t size = 1; size < text.size(); ++size) {
      EXPECT_EQ(read(text, size).response.view(), "HTTP/1.1 201 Made\r\nA: 1\r\nContent-Length: 2\r\n\r\nab");
      EXPECT_EQ(read(text.substr(0, size)).delivery, Delivery::unknown) << size;
    }
  }
}

TEST(ResponseReader, TakesWhatHasOneReading) {
  for (const std::string_view text :
       {"HTTP/1.1 201\r\nA: 1 2\r\nContent-Length: 2\r\n\r\nab",
        "\r\nHTTP/1.1 201\nA: 1 2\nContent-Length: 2\n\nab",
        "HTTP/1.1  201 \r\nA : 1\0012\r\nContent-Length: 2\r\ncontent-length: 2\r\n\r\nab",
        "HTTP/1.1 201\r\nA: 1\r2\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n"
        "1 \r\na\r\n1\nb\n0 \r\n\r\n"}) {
    for (size_t size = 1; size < text.size(); ++size) {
      EXPECT_EQ(read(text, size).response.view(),
                "HTTP/1.1 201 Created\r\nA: 1 2\r\nContent-Length: 2\r\n\r\nab");
      EXPECT_EQ(read(text.substr(0, size)).delivery, Delivery::unknown) << size;
    }
  }
}

TEST(ResponseReader, RefusesWhatHasTwo) {
  for (const char* framing : {"Content-Length: 1\r\nContent-Length: 2", "Content-Length: 1\001",
                              "Content-Length: 1\r\nTransfer-Encoding: chunked"})
    EXPECT_TRUE(
        read(fmt::format("HTTP/1.1 201 Made\r\n{}\r\n\r\n1\r\na\r\n0\r\n\r\n", framing)).is_unreadable);
}

TEST(ResponseReader, ABodyOverTheLimitLeavesOnlyItsStatus) {
  for (const size_t size : {limits::kCallBody, limits::kCallBody + 1}) {
    const std::string body(size, 'x');
    for (const std::string& rest :
         {"\r\n" + body, fmt::format("Content-Length: {}\r\n\r\n{}", size, body),
          fmt::format("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n", size, body)}) {
      const Attempt attempt = read("HTTP/1.1 200 OK\r\n" + rest, 5000);
      EXPECT_EQ(attempt.status, 200);
      EXPECT_EQ(attempt.response.empty(), size > limits::kCallBody);
    }
  }
}

TEST(ResponseReader, AStatusBelow100IsNoOutcome) {
  EXPECT_EQ(read("HTTP/1.1 000 \r\n\r\n").delivery, Delivery::unknown);
}

TEST(ResponseReader, NothingEndlessIsKept) {
  for (const auto& [start, repeated] :
       {std::pair("", "HTTP/1.1 102 Processing\r\n\r\n"),
        {"HTTP/1.1 200 OK\r\n", "A: b\r\n"},
        {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n", "A: b\r\n"},
        {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;", "xxxx"}}) {
    ResponseReader reader(false);
    Attempt attempt = reader.add(start);
    for (size_t count = 0; count < limits::kCallHead && attempt.delivery == Delivery::pending; ++count)
      attempt = reader.add(repeated);
    EXPECT_EQ(attempt.delivery, Delivery::unknown) << start << repeated;
  }
}

TEST(ResponseReader, RetryAfterIsSecondsOrADateByTheServicesClock) {
  const auto wait_for = [](std::string_view value) {
    return read(fmt::format("HTTP/1.1 429 \r\nDate: Sun, 06 Nov 1994 08:49:37 GMT\r\nRetry-After: {}\r\n\r\n",
                            value))
        .retry_after;
  };
  EXPECT_EQ(wait_for("120"), 2min);
  EXPECT_EQ(wait_for("Sun, 06 Nov 1994 08:50:00 GMT"), 23s);
  EXPECT_EQ(wait_for("-5"), 0s);
  EXPECT_EQ(wait_for("soon"), 0s);
  EXPECT_GT(wait_for("9000000000000000000"), 24h);
}

TEST(ResponseReader, AConnectionWithBytesAfterItsResponseIsNotKept) {
  for (const std::string more : {"", "HTTP/1.1 200 OK"}) {
    ResponseReader reader(false);
    EXPECT_EQ(reader.add("HTTP/1.1 204 No Content\r\n\r\n" + more).status, 204);
    EXPECT_EQ(reader.keeps_connection(), more.empty());
  }
}

}  // namespace
}  // namespace keel

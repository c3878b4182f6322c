#include "net/http_wire.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace keel {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

constexpr size_t kMaxHead = 16 * KiB;
constexpr size_t kReadPiece = 16 * KiB;
constexpr size_t kWritePiece = 128 * KiB;

void append_printable(std::string& out, std::string_view text) {
  out += text;
  std::ranges::replace_if(
      std::span(out).last(text.size()), [](unsigned char c) { return c < ' ' || c == 0x7f; }, ' ');
}

}  // namespace

class HttpReader::Parser {
 public:
  virtual ~Parser() = default;

  // Takes what it can off `input`.
  virtual Result<Step> parse(std::string& input) = 0;
  // Whether the end of the connection is a proper end of the message.
  virtual bool ends_with_connection() const = 0;
};

template <bool kRequest>
class HttpReader::ParserOf final : public Parser, http::basic_parser<kRequest> {
 public:
  ParserOf(HttpMessage& message, size_t longer_line, bool keeps_fields)
      : message_(message), keeps_fields_(keeps_fields) {
    limit_head(kMaxHead + longer_line);
    this->body_limit(UINT64_MAX);
  }

  Result<Step> parse(std::string& input) override {
    const bool had_head = this->is_header_done();
    const size_t had_body = message_.body.size();
    std::string_view rest = input;
    error_code error;
    while (!rest.empty() && !error && !this->is_done() && this->is_header_done() == had_head) {
      rest.remove_prefix(this->put(boost::asio::const_buffer(rest.data(), rest.size()), error));
    }
    // Beast's own limit counts only what one `put` sees, and it consumes whole fields as they come.
    if (!had_head) head_bytes_ += input.size() - rest.size();
    input.erase(0, input.size() - rest.size());
    if (error == http::error::header_limit || head_bytes_ > line_bytes_ + max_head_ ||
        (error == http::error::need_more && input.size() > max_head_)) {
      return fail(Errc::too_large, "HTTP headers may hold {} bytes at most", max_head_);
    }
    if (error && error != http::error::need_more) {
      return fail(Errc::invalid, "malformed HTTP: {}", error.message());
    }
    if (this->is_header_done() != had_head) {
      // Beast takes a request in any other coding to have no body, or leaves the body coded.
      if (const auto coding = message_.headers.find("transfer-encoding");
          kRequest && coding != message_.headers.end() && !boost::beast::iequals(coding->second, "chunked"))
        return fail(Errc::invalid, "the only Transfer-Encoding that is understood is chunked");
      message_.keep_alive = this->keep_alive();
      if (const auto length = this->content_length()) message_.length = *length;
      return Step::head;
    }
    if (message_.body.size() > had_body) return Step::body;
    return this->is_done() ? Step::end : Step::wait;
  }

  bool ends_with_connection() const override { return this->is_header_done() && this->need_eof(); }

 private:
  void limit_head(size_t most) { this->header_limit(max_head_ = most); }

  void on_request_impl(http::verb, string_view method, string_view target, int version,
                       error_code&) override {
    limit_head(kMaxHead);  // For the fields, which follow.
    line_bytes_ = method.size() + target.size() + std::string_view("  HTTP/1.1\r\n").size();
    message_.method = method;
    message_.target = target;
    message_.version = version;
  }

  void on_response_impl(int status, string_view, int version, error_code&) override {
    message_.status = status;
    message_.version = version;
  }

  void on_field_impl(http::field, string_view name, string_view value, error_code&) override {
    if (keeps_fields_ && !this->is_header_done()) message_.fields.emplace_back(name, value);
    std::string lower(name);
    for (char& letter : lower) {
      if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
    }
    std::string& field = message_.headers[std::move(lower)];
    if (!field.empty()) field += ", ";
    field += value;
  }

  size_t on_body_impl(string_view piece, error_code&) override {
    message_.body += piece;
    return piece.size();
  }

  size_t on_chunk_body_impl(uint64_t, string_view piece, error_code& error) override {
    return on_body_impl(piece, error);
  }

  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  HttpMessage& message_;
  const bool keeps_fields_;
  size_t max_head_ = 0;
  size_t head_bytes_ = 0;
  size_t line_bytes_ = 0;  // Of a request's first line, which has a limit of its own.
};

HttpReader::HttpReader(TlsStream& stream, Kind kind) : stream_(stream), kind_(kind) {}

HttpReader::~HttpReader() = default;

Result<HttpReader::Step> HttpReader::step() {
  if (!parser_) {
    message_ = {};
    if (kind_ == Kind::request)
      parser_ = std::make_unique<ParserOf<true>>(message_, longer_line_, keeps_fields_);
    if (kind_ == Kind::response) parser_ = std::make_unique<ParserOf<false>>(message_, 0, keeps_fields_);
  }
  while (true) {
    auto reached = parser_->parse(input_);
    if (reached == Step::wait) {
      const auto got = fill();
      if (got && *got > 0) continue;
      if (!got && !parser_->ends_with_connection()) return pass_on(got);
      if (!got) reached = Step::end;
    }
    if (reached == Step::end) parser_.reset();
    return reached;
  }
}

Result<bool> HttpReader::watch() {
  if (!input_.empty()) return false;
  if (stream_.is_quiet()) return true;
  return fill().map([](size_t got) { return got == 0; });
}

Result<size_t> HttpReader::fill() {
  std::array<char, kReadPiece> piece;
  auto got = stream_.read(piece);
  if (got) input_.append(piece.data(), *got);
  return got;
}

void HttpWriter::send(std::string_view head, std::string body, Callback<> sent) {
  KEEL_ASSERT(body_.empty());
  stream_.write(head);
  body_ = std::move(body);
  offset_ = 0;
  sent_ = std::move(sent);
  if (!waiting_) push();
}

// One piece for each turn of the event loop, so that a large body delays no other connection.
void HttpWriter::push() {
  ++progress_;
  Result<bool> flushed = std::exchange(waiting_, false) ? stream_.flush() : true;
  if (flushed == true) {
    const std::string_view piece = std::string_view(body_).substr(offset_, kWritePiece);
    offset_ += piece.size();
    stream_.write(piece);
    flushed = stream_.flush();
  }
  if (flushed && (!*flushed || offset_ < body_.size())) {
    waiting_ = true;
    return stream_.socket().when_writable([this] { push(); });
  }
  std::string().swap(body_);
  std::exchange(sent_, {})(flushed.map([](bool) {}));
}

void add_header(std::string& head, std::string_view name, std::string_view value) {
  append_printable(head, name);
  head += ": ";
  append_printable(head, value);
  head += "\r\n";
}

std::string url_escape(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string url_unescape(std::string_view text) { return boost::urls::pct_string_view(text).decode(); }

}  // namespace keel

#include "cli/local_http.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "protocol/limits.h"
#include "protocol/program/http_guest.h"

namespace keel::cli {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, LocalVm& vm) : socket_(std::move(socket)), vm_(vm) {}

  void read() {
    parser_.emplace();
    parser_->body_limit(limits::kRequest);
    http::async_read(socket_, buffer_, *parser_, [self = shared_from_this()](error_code error, size_t) {
      if (error == http::error::body_limit) self->refuse("413 Payload Too Large");
      if (!error) self->pass_on();
    });
  }

 private:
  void pass_on() {
    const auto& given = parser_->get();
    const http_guest::Request request{given.method_string(), given.target(), given[http::field::content_type],
                                      given.body()};
    std::string body = http_guest::wrap(request);
    if (!request.valid()) return refuse("400 Bad Request");
    if (body.size() > limits::kRequest) return refuse("413 Payload Too Large");
    vm_.send(std::move(body), [self = shared_from_this(), goes_on = given.keep_alive()](std::string reply) {
      self->write(std::move(reply), goes_on);
    });
  }

  void refuse(std::string_view status) {
    write(fmt::format("HTTP/1.1 {}\r\nContent-Length: 0\r\n\r\n", status), false);
  }

  void write(std::string response, bool goes_on) {
    response_ = std::move(response);
    asio::async_write(socket_, asio::buffer(response_),
                      [self = shared_from_this(), goes_on](error_code error, size_t) {
                        if (goes_on && !error) self->read();
                      });
  }

  tcp::socket socket_;
  LocalVm& vm_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  std::string response_;
};

void accept(const std::shared_ptr<tcp::acceptor>& acceptor, LocalVm& vm) {
  acceptor->async_accept([acceptor, &vm](error_code error, tcp::socket socket) {
    if (!error) std::make_shared<Connection>(std::move(socket), vm)->read();
    accept(acceptor, vm);
  });
}

}  // namespace

Result<> serve_http(asio::io_context& io, uint16_t port, LocalVm& vm) try {
  accept(std::make_shared<tcp::acceptor>(io, tcp::endpoint(asio::ip::address_v4::loopback(), port)), vm);
  return {};
} catch (const boost::system::system_error& error) {
  return fail(Errc::invalid, "cannot listen on 127.0.0.1:{}: {}", port, error.code().message());
}

}  // namespace keel::cli

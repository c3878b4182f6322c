#include "outlet/https_pool.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/http_server.h"
#include "net/test_support.h"

// Every name has two addresses.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (std::string_view(name).starts_with("127.")) return real(name, service, hints, found);
  const int error = real("127.0.0.1", service, hints, found);
  return error == 0 ? real("127.0.0.2", service, hints, &(*found)->ai_next) : error;
}

namespace keel {
namespace {

TEST(HttpsPool, LeavesAnAddressThatAnswers503) {
  for (const bool http2 : {false, true}) {
    boost::asio::io_context context;
    const std::string name = http2 ? "shared.test" : "bank.test";
    const test::Authority authority;
    const Tls tls = authority.tls({"h1", Role::host}, {name});
    const auto serve = [&](const Address& address, int status) {
      const auto answer = [status](const HttpRequest&, const HttpRespond& respond) { respond({status}); };
      return HttpServer::start(context.get_executor(), tls, {.listen = address, .handler = answer}).value();
    };
    const auto bad = serve({"127.0.0.1", 0}, 503);
    const auto good = serve({"127.0.0.2", bad->address().port}, 200);
    const HttpOutletConfig config{.address = {name, bad->address().port},
                                  .authority = name,
                                  .terms = {.key_header = "Key", .key_lifetime = 24h},
                                  .idle = 1h,
                                  .http2 = http2};
    HttpsPool pool(context.get_executor(), std::make_shared<HttpsService>(HttpsService{config, tls}), "");
    for (const uint32_t status : {503, 200}) {
      const Result<Attempt> attempt = test::await<Attempt>(context, [&](const auto& done) {
        pool.send({"GET", "/"}, Permit::always(), done);
      });
      EXPECT_EQ(attempt->status, status) << attempt->why;
    }
  }
}

// OpenSSL ends such a handshake if it verifies clients and has no context for its sessions.
TEST(HttpsPool, DialsAgainWithoutATicketThatTheServiceCannotTake) {
  boost::asio::io_context context;
  const test::Authority authority;
  const TlsFiles files = authority.files({"h1", Role::host});
  namespace ssl = boost::asio::ssl;
  using boost::asio::ip::tcp;
  ssl::context server(ssl::context::tls_server);
  server.use_certificate_chain_file(files.certificate);
  server.use_private_key_file(files.key, ssl::context::pem);
  server.load_verify_file(files.ca);
  server.set_verify_mode(ssl::verify_peer);
  tcp::acceptor door(context, {boost::asio::ip::make_address("127.0.0.1"), 0});
  const Address address{"127.0.0.1", door.local_endpoint().port()};
  int failed = 0;
  std::jthread bank([&] {
    for (int answered = 0; answered < 2;) {
      ssl::stream<tcp::socket> peer(door.accept(), server);
      boost::system::error_code error;
      std::string head;
      peer.handshake(ssl::stream_base::server, error);
      if (error && ++failed == 1) continue;
      boost::asio::read_until(peer, boost::asio::dynamic_buffer(head), "\r\n\r\n", error);
      boost::asio::write(peer, boost::asio::buffer(std::string_view("HTTP/1.0 204 \r\n\r\n")), error);
      ++answered;
    }
  });
  const HttpsService service{{.address = address, .authority = "bank"}, authority.tls({"h1", Role::host})};
  HttpsPool pool(context.get_executor(), std::make_shared<HttpsService>(service), "");
  const auto status = [&] {
    return test::await<Attempt>(context,
                                [&](const auto& done) {
                                  pool.send({"GET", "/"}, Permit::always(), done);
                                })
        ->status;
  };
  EXPECT_EQ(status(), 204);
  const uint32_t second = status();
  EXPECT_EQ(second, 204);
  if (second != 204) status();  // Or the bank would never end.
  bank.join();
  EXPECT_EQ(failed, 1);
}

}  // namespace
}  // namespace keel

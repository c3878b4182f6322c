#include "outlet/https_pool.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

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

}  // namespace
}  // namespace keel

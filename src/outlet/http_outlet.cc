#include "outlet/http_outlet.h"

#include <algorithm>

#include "net/http_client.h"
#include "outlet/bank_json.h"
#include "protocol/limits.h"

namespace keel {
namespace {

constexpr Duration kCallTimeout = 4s;
constexpr Duration kPingTimeout = 1s;
// Many VMs send at once after a failover, which is the worst time for every host to need handshakes.
constexpr size_t kKeptOpen = 12;

// The service is someone else's, and what it says reaches a guest and its checkpoints.
Result<> check_outcomes(const std::vector<Outcome>& outcomes, uint64_t first, size_t count) {
  if (outcomes.size() != count) {
    return fail(Errc::unknown, "the bank gave {} outcomes for {} requests", outcomes.size(), count);
  }
  for (uint64_t number = first; const Outcome& outcome : outcomes) {
    if (outcome.number != number++) return fail(Errc::unknown, "the bank gave outcomes out of order");
    if (outcome.found && outcome.found->size() > limits::kValue) {
      return fail(Errc::unknown, "the bank gave a value of over {} bytes", limits::kValue);
    }
  }
  return {};
}

Result<> check_opened(const Opened& opened) {
  const uint64_t count = std::min<uint64_t>(opened.outcomes.size(), opened.last_applied);
  return check_outcomes(opened.outcomes, opened.last_applied - count + 1, count);
}

class HttpOutlet final : public Outlet {
 public:
  HttpOutlet(const Executor& executor, const Tls& tls, Address bank, const std::string& source)
      : client_(executor, tls, {.source = source, .least_connections = kKeptOpen}), bank_(std::move(bank)) {
    client_.warm(bank_);
  }

  void open(const std::string& stream, Token token, Callback<Opened> done) override {
    post(stream, "open", bank::write_token(token), [done = std::move(done)](const auto& response) {
      auto opened = bank::parse_response(response, bank::read_opened);
      const auto valid = opened.and_then(check_opened);
      done(valid ? std::move(opened) : pass_on(valid));
    });
  }

  void send(const std::string& stream, Token token, Batch batch,
            Callback<std::vector<Outcome>> done) override {
    post(stream, "send", bank::write_send(token, batch),
         [done = std::move(done), first = batch.first, count = batch.requests.size()](const auto& response) {
           auto outcomes = bank::parse_response(response, bank::read_outcomes);
           const auto valid = outcomes.and_then([&](auto& all) { return check_outcomes(all, first, count); });
           done(valid ? std::move(outcomes) : pass_on(valid));
         });
  }

  void ping(Callback<> done) override {
    client_.send(bank_, {.target = "/v1/ping", .timeout = kPingTimeout},
                 [done = std::move(done)](const Result<HttpResponse>& response) {
                   done(response.and_then(check_response).map([](const HttpResponse&) {}));
                 });
  }

 private:
  void post(const std::string& stream, std::string_view verb, const bank::Object& body,
            Callback<HttpResponse> done) {
    client_.send(bank_,
                 {.method = "POST",
                  .target = fmt::format("/v1/streams/{}/{}", url_escape(stream), verb),
                  .body = serialize(body),
                  .timeout = kCallTimeout},
                 std::move(done));
  }

  HttpClient client_;
  Address bank_;
};

}  // namespace

std::unique_ptr<Outlet> make_http_outlet(const Executor& executor, const Tls& tls, const Address& bank,
                                         const std::string& source) {
  return std::make_unique<HttpOutlet>(executor, tls, bank, source);
}

}  // namespace keel

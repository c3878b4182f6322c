#include "outlet/http_outlet.h"

#include <algorithm>
#include <ctime>

#include "base/lifetime.h"
#include "client/number.h"
#include "net/http_client.h"
#include "net/timer.h"
#include "outlet/bank_json.h"

namespace keel {
namespace {

constexpr Duration kCallTimeout = 4s;
// Many VMs send at once after a failover, which is the worst time for every host to need handshakes.
// A bank with HTTP/2 needs only one.
constexpr size_t kKeptOpen = 12;
// A service that asks for longer by mistake is asked again after this long.
constexpr std::chrono::seconds kLongestPause = 600s;
constexpr size_t kLongestMessage = 200;  // Of a refusal, which goes into statuses and events.

// Retry-After is a number of seconds or a date (RFC 9110, section 10.2.3).
std::chrono::seconds pause_asked_by(const HttpResponse& response) {
  const auto header = response.headers.find("retry-after");
  if (header == response.headers.end()) return 0s;
  if (const Result<uint64_t> seconds = parse_number(header->second, ""))
    return std::chrono::seconds(std::min<uint64_t>(*seconds, kLongestPause.count()));
  std::tm date{};
  if (strptime(header->second.c_str(), "%a, %d %b %Y %H:%M:%S GMT", &date) == nullptr) return 0s;
  return std::clamp(std::chrono::seconds(timegm(&date) - std::time(nullptr)), 0s, kLongestPause);
}

Error refusal(std::string_view verb, const HttpResponse& response) {
  Error error = check_response(response).error();
  const std::string detail =
      error.code == Errc::unknown ? "" : ": " + error.message.substr(0, kLongestMessage);
  error.message = fmt::format("it answered `{}` with status {}{}", verb, response.status, detail);
  return error;
}

// The service is someone else's, and what it says reaches a guest and its checkpoints.
Result<> check_outcomes(const std::vector<Outcome>& outcomes, uint64_t first, size_t count) {
  if (outcomes.size() != count) {
    return fail(Errc::unknown, "the bank gave {} outcomes for {} requests", outcomes.size(), count);
  }
  for (uint64_t number = first; const Outcome& outcome : outcomes) {
    if (outcome.number != number++) return fail(Errc::unknown, "the bank gave outcomes out of order");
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
      : executor_(executor),
        client_(executor, tls, {.source = source, .http2 = true, .least_connections = kKeptOpen}),
        bank_(std::move(bank)) {
    client_.warm(bank_);
  }

  void open(const std::string& stream, Token token, Callback<Opened> done) override {
    post(stream, "open", serialize(bank::write_token(token)), [done = std::move(done)](const auto& response) {
      auto opened = bank::parse_response(response, bank::read_opened);
      const auto valid = opened.and_then(check_opened);
      done(valid ? std::move(opened) : pass_on(valid));
    });
  }

  void send(const std::string& stream, Token token, Batch batch,
            Callback<std::vector<Outcome>> done) override {
    post(stream, "send", bank::send_text(token, batch),
         [done = std::move(done), first = batch.first, count = batch.requests.size()](const auto& response) {
           auto outcomes = bank::parse_response(response, bank::read_outcomes);
           const auto valid = outcomes.and_then([&](auto& all) { return check_outcomes(all, first, count); });
           done(valid ? std::move(outcomes) : pass_on(valid));
         });
  }

  void ping(Callback<> done) override {
    client_.send(bank_, {.target = "/v1/ping", .timeout = kCallTimeout},
                 [done = std::move(done)](const Result<HttpResponse>& response) {
                   done(response.and_then(check_response).map([](const HttpResponse&) {}));
                 });
  }

  void read(const std::string& stream, uint64_t first, size_t count, Callback<StreamHistory> done) override {
    client_.send(bank_,
                 {.target = fmt::format("/v1/streams/{}?first={}&count={}", url_escape(stream), first, count),
                  .timeout = kCallTimeout},
                 [done = std::move(done)](const Result<HttpResponse>& response) {
                   done(bank::parse_response(response, bank::read_history));
                 });
  }

 private:
  // The service has asked for no calls about a stream until then.
  struct Pause {
    Time until;
    Error why;
  };

  void post(const std::string& stream, std::string_view verb, std::string body, Callback<HttpResponse> done) {
    std::erase_if(pauses_, [](const auto& pause) { return pause.second.until <= steady_now(); });
    if (const auto pause = pauses_.find(stream); pause != pauses_.end()) {
      return run_soon(executor_, lifetime_.guard([done = std::move(done), why = pause->second.why] {
        done(tl::unexpected(why));
      }));
    }
    client_.send(bank_,
                 {.method = "POST",
                  .target = fmt::format("/v1/streams/{}/{}", url_escape(stream), verb),
                  .body = std::move(body),
                  .timeout = kCallTimeout},
                 [this, stream, verb, done = std::move(done)](Result<HttpResponse> response) {
                   if (!response || response->status / 100 == 2) return done(std::move(response));
                   done(tl::unexpected(take_refusal(stream, verb, *response)));
                 });
  }

  Error take_refusal(const std::string& stream, std::string_view verb, const HttpResponse& response) {
    Error error = refusal(verb, response);
    const std::chrono::seconds asked = pause_asked_by(response);
    if (asked == 0s) return error;
    error.message += fmt::format(", and asked for a pause of {} s", asked.count());
    Pause& pause = pauses_[stream];
    pause = {std::max(pause.until, steady_now() + asked), error};
    return error;
  }

  const Executor executor_;
  HttpClient client_;
  Address bank_;
  std::map<std::string, Pause> pauses_;  // By stream.
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Outlet> make_http_outlet(const Executor& executor, const Tls& tls, const Address& bank,
                                         const std::string& source) {
  return std::make_unique<HttpOutlet>(executor, tls, bank, source);
}

}  // namespace keel

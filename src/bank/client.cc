#include "bank/client.h"

#include <mutex>

#include "bank/operator_json.h"
#include "net/http_client.h"

namespace keel::bank {
namespace {

class HttpsClient final : public Client {
 public:
  HttpsClient(const Tls& tls, Address bank) : client_(tls), bank_(std::move(bank)) {}

  Result<int64_t> ping() override {
    return parse_response(call({.target = "/v1/ping", .timeout = 500ms}),
                          [](const Object& in) { return read_time(in, "now_ns"); });
  }

  Result<AuditPage> audit(uint64_t offset) override {
    return parse_response(call({.target = fmt::format("/v1/audit?from={}", offset)}), read_page);
  }

  Result<> behave(const Behaviour& behaviour) override {
    return put("/v1/behaviour", write_behaviour(behaviour));
  }

  Result<> stall(Duration length) override { return put("/v1/stall", write_stall(length)); }

 private:
  Result<HttpResponse> call(HttpCall request) {
    const std::lock_guard held(mutex_);
    return client_.send(bank_, std::move(request));
  }

  Result<> put(const std::string& target, const Object& body) {
    return call({.method = "PUT", .target = target, .body = serialize(body)})
        .and_then(check_response)
        .map([](const HttpResponse&) {});
  }

  std::mutex mutex_;
  BlockingHttpClient client_;
  Address bank_;
};

}  // namespace

Result<std::unique_ptr<Client>> Client::create(const ClientOptions& options) {
  const auto address = parse_address(options.address);
  if (!address) return pass_on(address);
  const auto tls = Tls::load({options.ca, options.certificate, options.key});
  if (!tls) return pass_on(tls);
  return std::make_unique<HttpsClient>(*tls, *address);
}

}  // namespace keel::bank

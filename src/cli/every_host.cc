#include "cli/every_host.h"

#include "cli/text.h"
#include "client/errors.h"

namespace keel::cli {

Result<std::unique_ptr<EveryHost>> EveryHost::find(const Cli& cli, ApiClient& api) {
  const Result<Json> listed = api.get("/v1/hosts");
  if (!listed) return pass_on(listed);
  auto hosts = std::make_unique<EveryHost>(api.tls());
  for (const Json& host : listed->at("hosts")) {
    const Result<Address> address = parse_address(word(host.at("api_address")));
    if (!address) return pass_on(address);
    hosts->addresses_[host.at("name")] = *address;
    (host.at("up") ? hosts->up : hosts->down).insert(word(host.at("name")));
  }
  if (listed->value("complete", listed->at("lease_store_error").is_null())) return hosts;

  const Result<Profile> profile = load_profile(cli.profile_option());
  if (!profile) return pass_on(profile);
  for (const auto& [host, address] : hosts->addresses_) hosts->ask_for_peers(host, address);
  for (const auto& [host, address] : profile->hosts) {
    if (!hosts->addresses_.contains(host.value)) hosts->ask_for_peers(host.value, address);
  }
  return hosts->wait().map([&] { return std::move(hosts); });
}

// One that answers gives its own name, which a profile need not have right.
void EveryHost::ask_for_peers(const std::string& host, const Address& address) {
  call(address, {.target = "/v1/hosts/-/peers", .timeout = 2s},
       [this, host, address](const Result<std::string>& body) {
         if (const Result<Json> answer = body.and_then(parse_json)) return take_peers(*answer);
         if (addresses_.emplace(host, address).second) down.insert(host);
       });
}

void EveryHost::take_peers(const Json& answer) {
  for (const auto& [host, text] : answer.at("peers").items()) {
    const Result<Address> address = parse_address(word(text));
    if (!address || !addresses_.emplace(host, *address).second) continue;
    down.insert(host);
    ask_for_peers(host, *address);
  }
  up.insert(down.extract(word(answer.at("host"))));
}

void EveryHost::ask(const std::string& host, const std::string& route, Duration timeout,
                    Callback<std::string> done) {
  call(addresses_.at(host), {.target = fmt::format("/v1/hosts/{}{}", host, route), .timeout = timeout},
       std::move(done));
}

void EveryHost::post(const std::string& host, std::string target, Duration timeout) {
  call(addresses_.at(host), {.method = "POST", .target = std::move(target), .timeout = timeout},
       [](const Result<std::string>&) {});
}

void EveryHost::call(const Address& address, HttpCall call, Callback<std::string> done) {
  ++open_;
  http_.send(address, std::move(call), [this, done = std::move(done)](Result<HttpResponse> answer) {
    --open_;
    done(std::move(answer).and_then(check_response).map([](HttpResponse ok) { return std::move(ok.body); }));
  });
}

Result<> EveryHost::wait() {
  const auto busy = boost::asio::make_work_guard(context_);
  Progress progress;
  while (open_ > 0) {
    if (interrupted()) return fail(Errc::unknown, "stopped waiting for the hosts");
    context_.run_one_for(100ms);
    progress.show(fmt::format("waiting for {} answers", open_));
  }
  return {};
}

}  // namespace keel::cli

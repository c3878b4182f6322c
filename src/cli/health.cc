#include "cli/health.h"

#include "cli/text.h"
#include "net/timer.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/submission.h"

namespace keel::cli {

std::optional<std::string> HealthCheck::ask(ApiClient& api) {
  const Result<Reply> reply = api.identify(vm_, kCommonClient, 2s).and_then([&](const Addressee& to) {
    if (!number_) number_ = to.next_number();
    return api.submit(vm_, kCommonClient, number_.value_or(UINT64_MAX), "", 2s,
                      {{"method", "GET"}, {"path", path_}}, {{kVmIdHeader, to.vm_id}});
  });
  unanswered_ = !reply && (reply.error().code == Errc::unknown || reply.error().code == Errc::unavailable);
  if (!unanswered_) number_.reset();
  if (!reply) return fmt::format("its health path {} gets no reply: {}", path_, reply.error().message);
  const int status = http_guest::status_of(reply->body);
  if (status / 100 == 2) return std::nullopt;
  return fmt::format("its health path {} answers {}", path_, status);
}

Result<> await_health(ApiClient& api, const Json& vm, Duration within) {
  if (vm.value("state", "") != "running" || vm.at("program").is_null()) return {};
  const Json path = vm.at("program").value("health", Json());
  if (path.is_null()) return {};
  HealthCheck check(vm.at("name"), path);
  const Time until = steady_now() + within;
  return wait_for({.timeout_s = 0}, [&]() -> Pending {
    std::optional<std::string> trouble = check.ask(api);
    if (!trouble || steady_now() < until) return trouble;
    return fail(Errc::conflict, "{} does not serve: {}", word(vm.at("name")), *trouble);
  });
}

}  // namespace keel::cli

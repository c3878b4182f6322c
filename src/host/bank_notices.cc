#include "host/bank_notices.h"

#include "host/revocation_file.h"

namespace keel::host {
namespace {

constexpr Duration kRetry = 200ms;
constexpr Duration kPatience = 2s;
constexpr Duration kRemind = 10s;  // The bank may have been upgraded or replaced.

}  // namespace

BankNotices::BankNotices(const Services& services) : services_(services), timer_(services.core) {
  for (const auto& [name, outlet] : services.config.outlets) {
    if (outlet.kind == OutletKind::bank && !outlet.has_own_trust())
      banks_.push_back({outlet.addresses.front()});
  }
}

void BankNotices::send() {
  std::set<Revocation> callers = services_.tls.revocations().list();
  std::erase_if(callers, [](const Revocation& revocation) {
    const Result<Identity> holder = parse_holder(revocation.holder);
    return !holder || (holder->role != Role::host && holder->role != Role::operator_);
  });
  lines_ = lines_of(callers);
  if (!lines_.empty()) tick();
}

void BankNotices::tick() {
  timer_.after(kRetry, [this] { tick(); });
  for (Bank& bank : banks_) {
    if (bank.told == lines_ && steady_now() < bank.told_at + kRemind) continue;
    if (std::exchange(bank.telling, true)) continue;
    HttpCall call{.method = "POST",
                  .target = "/v1/revocations",
                  .body = lines_,
                  .content_type = "application/x-ndjson",
                  .timeout = kPatience};
    // A service need not have the route, so any answer will do but a failure of its own.
    auto done = [this, &bank, lines = lines_](const Result<HttpResponse>& answer) {
      services_.on_core([&bank, lines, answered = answer && (answer->status < 500 || answer->status == 501)] {
        bank.telling = false;
        if (!answered) return;
        bank.told = lines;
        bank.told_at = steady_now();
      });
    };
    run_soon(services_.errands, [this, to = bank.address, call = std::move(call), done = std::move(done)] {
      services_.errand_http.send(to, call, done);
    });
  }
}

}  // namespace keel::host

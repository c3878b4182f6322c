#include "host/bank_notices.h"

#include "host/revocation_file.h"

namespace keel::host {
namespace {

constexpr Duration kRetry = 200ms;
constexpr Duration kPatience = 2s;
constexpr Duration kRemind = 10s;  // The bank may have been upgraded or replaced.

// How keel-bank refused the route up to 0.3.0. Another service need not have it.
constexpr std::string_view kOldRefusal = "the bank has no such request";

std::vector<Address> trusting_banks(const Services& services) {
  std::vector<Address> banks;
  for (const auto& [name, outlet] : services.config.outlets) {
    if (outlet.kind == OutletKind::bank && !outlet.has_own_trust()) banks.push_back(outlet.addresses.front());
  }
  return banks;
}

std::string revoked_callers(const Services& services) {
  std::set<Revocation> callers = services.tls.revocations().list();
  std::erase_if(callers, [](const Revocation& revocation) {
    const Result<Identity> holder = parse_holder(revocation.holder);
    return !holder || (holder->role != Role::host && holder->role != Role::operator_);
  });
  return lines_of(callers);
}

void tell(const Services& services, const Address& bank, std::string lines, Duration patience,
          Callback<HttpResponse> done) {
  HttpCall call{.method = "POST",
                .target = "/v1/revocations",
                .body = std::move(lines),
                .content_type = "application/x-ndjson",
                .timeout = patience};
  run_soon(services.errands, [&services, bank, call = std::move(call), done = std::move(done)] {
    services.errand_http.send(bank, call, [&services, done](const Result<HttpResponse>& answer) {
      services.on_core([done, answer] { done(answer); });
    });
  });
}

}  // namespace

void ask_for_old_banks(const Services& services, Duration patience, const std::function<void(Json)>& done) {
  const std::vector<Address> banks = trusting_banks(services);
  const std::string lines = revoked_callers(services);
  if (banks.empty() || lines.empty()) return done(Json::array());
  const auto old = std::make_shared<Json>(Json::array());
  const auto open = std::make_shared<size_t>(banks.size());
  for (const Address& bank : banks) {
    tell(services, bank, lines, patience, [old, open, bank, done](const Result<HttpResponse>& answer) {
      if (answer && answer->status == 404 && answer->body.find(kOldRefusal) != std::string::npos)
        old->push_back(to_string(bank));
      if (--*open == 0) done(*old);
    });
  }
}

BankNotices::BankNotices(const Services& services) : services_(services), timer_(services.core) {
  for (const Address& bank : trusting_banks(services)) banks_.push_back({bank});
}

void BankNotices::send() {
  lines_ = revoked_callers(services_);
  if (!lines_.empty()) tick();
}

void BankNotices::tick() {
  timer_.after(kRetry, [this] { tick(); });
  for (Bank& bank : banks_) {
    if (bank.told == lines_ && steady_now() < bank.told_at + kRemind) continue;
    if (std::exchange(bank.telling, true)) continue;
    tell(services_, bank.address, lines_, kPatience,
         [&bank, lines = lines_](const Result<HttpResponse>& answer) {
           bank.telling = false;
           // A service need not have the route, so any answer will do but a failure of its own.
           if (!answer || (answer->status >= 500 && answer->status != 501)) return;
           bank.told = lines;
           bank.told_at = steady_now();
         });
  }
}

}  // namespace keel::host

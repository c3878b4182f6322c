// An HTTP service that takes payments, behind a network that delays requests and loses answers. Nothing
// fences it. Two outlets lead there: at one it remembers keys, and at the other it ignores them.
#pragma once

#include <set>

#include "protocol/ports/call_outlet.h"
#include "sim/check/audit.h"
#include "sim/world/process.h"

namespace keel::sim {

inline constexpr const char* kPlainOutlet = "plain";
inline constexpr const char* kKeyedOutlet = "keyed";
// This one leads to a VM instead.
inline constexpr const char* kVmOutlet = "peer";
inline constexpr const char* kCallee = "y";
// VMs whose names are this and a digit are services, and each has an outlet of its name.
inline constexpr const char* kRing = "ring";

class FakeReceiver {
 public:
  static constexpr uint32_t kPaid = 201;
  static constexpr uint32_t kDeclined = 402;  // The keyed outlet declares it final.

  struct Arrival {
    Duration at{};
    HostId from;
    std::string key;
    std::vector<CallField> fields;
  };
  struct Payment {
    std::vector<Arrival> arrivals;
    size_t applied = 0;
  };

  FakeReceiver(Simulation& sim, Audit& audit) : sim_(sim), audit_(audit) {}

  const Payment& payment(uint32_t number) { return with_body(fmt::to_string(number)); }
  const Payment& with_body(const std::string& body) { return payments_[body]; }

  CallTerms keyed_terms{"Idempotency-Key", 1h, {kDeclined}};
  bool down = false;
  bool gives_no_token = false;
  std::set<HostId> cut_off;
  Duration dial_takes{};
  Duration latency = 1ms;  // From a request's arrival to its answer's.
  size_t response_bytes = 0;
  size_t answers_to_lose = 0;
  double flakiness = 0;      // The share of connections that break. Their requests may arrive late, or never.
  uint32_t turns_away = 0;   // A status that it gives before it looks at the key.
  Duration retry_after{};    // With that one.
  std::string always_fails;  // The body of a request that gets 500.
  Action after_permit;       // Runs between a host's check of its permit and its write.

 private:
  friend class ReceiverOutlet;

  Attempt serve(const HostId& from, bool has_keys, const CallRequest& request);

  Simulation& sim_;
  Audit& audit_;
  std::map<std::string, Payment> payments_;                       // By body.
  std::map<std::string, std::pair<std::string, Duration>> keys_;  // The body that each paid, and when.
};

class ReceiverOutlet final : public CallOutlet {
 public:
  ReceiverOutlet(FakeReceiver& receiver, Process& process, bool has_keys)
      : receiver_(receiver), process_(process), has_keys_(has_keys) {}

  const CallTerms& terms() const override { return has_keys_ ? receiver_.keyed_terms : no_terms_; }
  void send(CallRequest request, Permit permit, std::function<void(Attempt)> done) override;
  void ping(Callback<> done) override;

 private:
  bool connects() const { return !receiver_.down && !receiver_.cut_off.contains(process_.host()); }

  FakeReceiver& receiver_;
  Process& process_;
  const bool has_keys_;
  const CallTerms no_terms_;
};

}  // namespace keel::sim

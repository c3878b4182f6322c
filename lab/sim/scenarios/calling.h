// The stage for scripts in which "vm" makes calls.
#pragma once

#include "sim/scenarios/scenario.h"

namespace keel::sim {

inline constexpr uint32_t kPaid = FakeReceiver::kPaid;
inline constexpr uint32_t kConflict = 409;
inline constexpr uint32_t kNotSent = 503;
inline constexpr uint32_t kInDoubt = 504;

class Calling : public Scenario {
 protected:
  explicit Calling(sim::Setup setup = {.controller = true, .repair_after = 5s}) : Scenario(std::move(setup)) {
    operate.makes_calls = true;
  }

  // Gives the order's id.
  uint32_t call(CallOrder how, std::vector<Host*> through = {}) {
    return clients.send("vm", {.kind = Order::Kind::call, .outlet = how.pack()}, std::move(through)).order;
  }
  uint32_t told(uint32_t order, Duration patience = 10s) {
    within(patience, [&] { return vm().calls_told.contains(order); });
    return vm().calls_told.contains(order) ? vm().calls_told.at(order) : 0;
  }
  size_t arrivals(uint32_t payment = 0) { return receiver.payment(payment).arrivals.size(); }
  size_t applied(uint32_t payment = 0) { return receiver.payment(payment).applied; }

  // The receiver has it, and answers only after this long.
  uint32_t slow_call(CallOrder how, Duration takes = 8s) {
    const Duration usual = std::exchange(receiver.latency, takes);
    const uint32_t order = call(how);
    EXPECT_TRUE(within(kPromised, [&] { return arrivals(how.payment) > 0; }));
    receiver.latency = usual;
    return order;
  }

  template <class T>
  Result<T> ask(const std::function<void(Callback<T>)>& question) {
    const auto answer = std::make_shared<std::optional<Result<T>>>();
    question([answer](Result<T> result) { *answer = std::move(result); });
    within(10s, [&] { return answer->has_value(); });
    return answer->value_or(fail(Errc::unknown, "no answer"));
  }
  std::vector<ListedCall> listed() {
    return ask<CallList>([&](auto done) { holder().node().list_calls("vm", std::move(done)); }).value().calls;
  }
  Result<> resolve(Resolution as) {
    const CallId id = listed().at(0).id;
    return ask<void>([&](const auto& done) { holder().node().resolve_call("vm", id, as, done); });
  }
  bool move_to(Host& host) {
    operate.move("vm", host.name);
    return within(kPromised, [&] { return running_on() == &host; });
  }

  FakeReceiver& receiver = world.receiver;
};

// Of each storm. KEEL_CALL_SEEDS asks for more.
inline int call_seeds() {
  const char* given = std::getenv("KEEL_CALL_SEEDS");
  return given != nullptr ? std::stoi(given) : 40;
}

}  // namespace keel::sim

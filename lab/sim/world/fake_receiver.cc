#include "sim/world/fake_receiver.h"

namespace keel::sim {
namespace {

std::string field_of(const CallRequest& request, std::string_view name) {
  const auto found = std::ranges::find(request.fields, name, &CallField::name);
  return found == request.fields.end() ? "" : found->value;
}

}  // namespace

Attempt FakeReceiver::serve(const HostId& from, bool has_keys, const CallRequest& request) {
  audit_.released(field_of(request, "Trace-Epoch"), "promise 1: a call was sent");
  const std::string key = field_of(request, keyed_terms.key_header);
  sim_.trace("receiver: {} {} from {} with key {}", request.method, request.body, from, key);
  Payment& payment = payments_[request.body];
  payment.arrivals.push_back({sim_.now(), from, key, request.fields});
  const uint32_t status = request.body == always_fails ? 500 : turns_away != 0 ? turns_away : kPaid;
  if (status == kPaid && !request.only_reads()) {
    const auto known = has_keys ? keys_.find(key) : keys_.end();
    if (known != keys_.end() && known->second.first != request.body)
      sim_.fail("two calls have the key {}", key);
    if (known == keys_.end() || sim_.now() - known->second.second > keyed_terms.key_lifetime) {
      ++payment.applied;
      if (has_keys) keys_[key] = {request.body, sim_.now()};
    }
  }
  return {Delivery::answered, "", status,
          Bytes(fmt::format("HTTP/1.1 {} \r\n\r\n", status) + std::string(response_bytes, '.')), retry_after};
}

// What has been written outlives this object.
void ReceiverOutlet::send(CallRequest request, Permit permit, std::function<void(Attempt)> done) {
  Simulation& sim = receiver_.sim_;
  const auto write = [&sim, &receiver = receiver_, &process = process_, has_keys = has_keys_,
                      request = std::move(request), done] {
    const auto lose = [done] { done({Delivery::unknown, "the connection broke"}); };
    const bool breaks = sim.random.chance(receiver.flakiness);
    if (breaks) process.post(sim.random.spread(1ms, 1s), lose);
    if (breaks && sim.random.chance(0.3)) return;
    sim.after(sim.random.spread(100us, breaks ? 3000ms : 1ms), [=, &receiver, &process] {
      const Attempt answer = receiver.serve(process.host(), has_keys, request);
      if (breaks) return;
      if (receiver.answers_to_lose == 0) return process.post(receiver.latency, [=] { done(answer); });
      --receiver.answers_to_lose;
      process.post(receiver.latency, lose);
    });
  };
  process_.post(receiver_.dial_takes + sim.random.spread(50us, 5ms),
                [this, write, permit = std::move(permit), done = std::move(done)] {
                  if (!connects()) return done({Delivery::unsent, "the connection was refused"});
                  if (receiver_.gives_no_token)
                    return done({.delivery = Delivery::unsent, .why = "no token", .lacks_token = true});
                  if (!permit.holds(process_.now())) return done({Delivery::unsent});
                  if (receiver_.after_permit) std::exchange(receiver_.after_permit, nullptr)();
                  process_.run(write);
                });
}

void ReceiverOutlet::ping(Callback<> done) {
  process_.post(1ms, [this, done = std::move(done)] {
    done(connects() ? Result<>() : fail(Errc::unavailable, "the connection was refused"));
  });
}

}  // namespace keel::sim

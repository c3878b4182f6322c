#include "sim/callers.h"

namespace keel::sim {
namespace {

constexpr uint32_t kInDoubt = 504;
constexpr uint32_t kNotSent = 503;

}  // namespace

bool has_payment(World& world, const VmAudit& callee, uint32_t payment) {
  const VmRecord& record = callee.record();
  bool found = false;
  std::ignore =
      read_image(world.host(record.holder).store(), record.id, Space::disk, [&](uint32_t page, auto bytes) {
        if (page == 0) found = has_taken(bytes, order_for_payment(payment));
      });
  return found;
}

void Callers::order_any(const std::string& vm) {
  Random& random = world_.sim.random;
  const VmAudit* caller = operator_.find(vm);
  world_.receiver.latency = random.spread(1ms, 1s);
  CallOrder how{.payment = static_cast<uint32_t>(made_.size()),
                .keyed = random.chance(0.5),
                .reads = random.chance(0.2),
                .own_key = random.chance(0.5),
                .gives_up = random.chance(0.2),
                .to_vm = vm != kCallee && random.chance(0.7),
                .settles = random.chance(0.3)};
  if (!made_.empty() && random.chance(0.3)) {
    if (const Made& earlier = random.pick(made_); earlier.caller == caller && earlier.how.own_key)
      how = earlier.how;
  }
  made_.push_back({caller, clients_.send(vm, {.kind = Order::Kind::call, .outlet = how.pack()}).order, how});
}

void Callers::check(bool callee_was_interrupted) {
  Simulation& sim = world_.sim;
  for (const Made& made : made_) {
    const auto& [caller, order, how] = made;
    const uint32_t payment = how.payment;
    const uint32_t status = caller->calls_told.contains(order) ? caller->calls_told.at(order) : 0;
    const bool paid = status == FakeReceiver::kPaid;
    if (paid) {
      ++sim.counters[how.reads   ? Sight::reads_answered
                     : how.to_vm ? Sight::vm_calls_paid
                     : how.keyed ? Sight::keyed_calls_paid
                                 : Sight::plain_calls_paid];
    }
    if (how.reads) continue;
    const auto& [arrivals, applied] = world_.receiver.payment(payment);
    if (how.to_vm) {
      check_call_to_vm(made, status, callee_was_interrupted);
    } else if ((how.keyed ? applied : arrivals.size()) > 1 || (paid && applied == 0)) {
      sim.fail("promise 1: payment {} got {}, after {} arrivals of which {} were applied", payment, status,
               arrivals.size(), applied);
    }
  }
}

// The callee's guest has checked that it got none twice.
void Callers::check_call_to_vm(const Made& made, uint32_t status, bool callee_was_interrupted) {
  const uint32_t payment = made.how.payment;
  const VmAudit& callee = *operator_.find(kCallee);
  const bool arrived = has_payment(world_, callee, payment);
  const bool is_lost = status == FakeReceiver::kPaid && !arrived && !callee.record().name_reused;
  const bool is_denied = status == kNotSent && arrived && !made.how.own_key;
  if (is_lost || is_denied ||
      (status == kInDoubt && !callee_was_interrupted && callee.record().buried.empty())) {
    world_.sim.fail("promise 1: payment {} got {}, and its callee {} it", payment, status,
                    arrived ? "has" : "lacks");
  }
}

}  // namespace keel::sim

#include "sim/clients.h"

#include "base/codec.h"
#include "protocol/wire/reasons.h"

namespace keel::sim {
namespace {

constexpr uint32_t kClients = 3;

bool did_nothing(Errc code) { return code == Errc::unavailable || code == Errc::busy; }

}  // namespace

Request& Clients::add(const std::string& vm, Order order, bool may_have_key) {
  order.id = static_cast<uint32_t>(requests_.size());
  KEEL_ASSERT(order.id < kMaxOrders);
  // As a plain client does, it gives the VM's id only if it must.
  const VmAudit* present = world_.audit.find(vm);
  const VmId vm_id = present != nullptr && present->record().name_reused ? present->record().id : VmId{};
  Request& request = requests_.emplace_back(
      Request{.submission = {vm, fmt::format("c{}", order.id % kClients), order.id / kClients + 1,
                             encode(order), fmt::format("client:c{}", order.id % kClients), vm_id},
              .order = order.id,
              .sent_at = world_.sim.now()});
  if (may_have_key && present != nullptr && present->record().sizes.key_pages > 0 && order.id % 2 == 1) {
    request.submission.idempotency = {fmt::format("order {}", order.id), request.submission.body,
                                      key_lifetime};
    request.submission.owner = "host:any";
  }
  return request;
}

Submission Clients::next_try(const Request& request, const Host& host) {
  Submission submission = request.submission;
  if (!submission.idempotency) return submission;
  submission.client = fmt::format("gateway-{}", host.name);
  submission.number = ++keyed_tries_;
  return submission;
}

const Request& Clients::send(const std::string& vm, Order order, std::vector<Host*> through) {
  Request& request = add(vm, order);
  request.through = std::move(through);
  persist(request);
  return request;
}

const Request& Clients::probe(const std::string& vm, Order order, std::vector<Host*> through) {
  Request& request = add(vm, order, /*may_have_key=*/!may_have_used_up_key_room(vm));
  request.through = std::move(through);
  persist(request);
  return request;
}

void Clients::send_once(const std::string& vm, Order order) {
  Request& request = add(vm, order);
  request.refusal = Error{Errc::unknown, "it is sent only once"};
  Host& host = world_.any_host();
  host.run([this, &host, &request] {
    host.node().submit(next_try(request, host), [this, &request](const Result<Answer>& answer) {
      hear(request, answer);
      if (!answer && did_nothing(answer.error().code)) disowned_.push_back(&request);
    });
  });
}

void Clients::persist(Request& request) {
  if (!request.open()) return;
  ask(request, request.through.empty() ? world_.any_host() : *world_.sim.random.pick(request.through));
  world_.sim.after(world_.sim.random.between(patience / 2, patience), [this, &request] { persist(request); });
}

void Clients::ask(Request& request, Host& host) {
  if (request.refusal) return;
  host.run([this, &host, &request] {
    world_.sim.trace("{} is given order {} for {}", host.name, request.order, request.submission.vm);
    host.node().submit(next_try(request, host),
                       [this, &request](const auto& answer) { hear(request, answer); });
  });
}

void Clients::hear(Request& request, const Result<Answer>& answer) {
  Simulation& sim = world_.sim;
  sim.trace("order {}: {:.60}", request.order, answer ? answer->reply : answer.error().message);
  if (answer) world_.audit.released(answer->reply, "promise 1: a client got a reply");
  if (request.refusal) return;
  request.met_full_room = !answer && answer.error().is(reason::kKeysFull);
  if (!answer) {
    if (answer.error().code == Errc::unknown || did_nothing(answer.error().code)) return;
    // Only this try's number is too old.
    if (request.submission.idempotency && answer.error().is(reason::kOnlyTry)) return;
    if (!excused_.contains(request.submission.vm)) {
      sim.fail("order {} was refused: {}", request.order, answer.error().message);
    }
    if (!request.answered_at) request.refusal = answer.error();
    return;
  }
  if (answer->reply.find(fmt::format(" order {} ", request.order)) == std::string::npos) {
    return sim.fail("order {} got another's reply, '{}'", request.order, answer->reply);
  }
  if (request.answered_at) {
    ++sim.counters[Sight::answers_repeated];
    if (request.submission.idempotency) ++sim.counters[Sight::answers_found_by_key];
    if (request.reply == answer->reply) return;
    return sim.fail("a client got two replies: '{:.30}', then '{:.30}'", request.reply, answer->reply);
  }
  ++sim.counters[Sight::requests_answered];
  request.answered_at = sim.now();
  request.reply = answer->reply;
}

void Clients::abandon(const std::string& vm) {
  for (Request& request : requests_) {
    if (request.submission.vm == vm) request.refusal = Error{Errc::not_found, "the VM was deleted"};
  }
}

size_t Clients::open_count(const std::string& vm) const {
  return std::ranges::count_if(requests_,
                               [&](const Request& each) { return each.open() && each.submission.vm == vm; });
}

const Request* Clients::first_open() const {
  const auto found = std::ranges::find_if(requests_, &Request::open);
  return found == requests_.end() ? nullptr : &*found;
}

bool Clients::may_have_used_up_key_room(const std::string& vm) const {
  const VmAudit* present = world_.audit.find(vm);
  uint64_t kept = 0;
  for (const Request& each : requests_) {
    if (each.submission.vm == vm && each.submission.idempotency) kept += each.reply.size();
  }
  return present != nullptr && 2 * kept >= present->record().sizes.key_pages * kPageSize;
}

}  // namespace keel::sim

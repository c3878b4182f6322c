#include "bench/vm_driver.h"

#include "base/codec.h"
#include "bench/gateway_client.h"
#include "load/content.h"
#include "protocol/limits.h"

namespace keel::bench {
namespace {

// A request that is still being retried must not be pushed under its client's floor by later replies.
uint64_t window_for(uint32_t chain) {
  constexpr uint64_t kWindow = 1024;
  static_assert(kWindow <= limits::kOpenRequests && 2 * kWindow <= limits::kRememberedReplies);
  const size_t reply_bytes = 256 + chain * sizeof(load::SwapSeen);
  return std::min(kWindow, limits::kRememberedReplyBytes / 2 / reply_bytes);
}

std::unique_ptr<Courier> courier_for(const Executor& executor, Connections& connections, VmRoute& route) {
  if (route.hostname.empty()) return std::make_unique<InboxClient>(executor, connections, route, "bench");
  return std::make_unique<GatewayClient>(executor, connections, route);
}

std::string request_body(load::Instruction instruction, Seconds now) {
  static const size_t unpadded = encode(load::Request{.order = load::Instruction{}}).size();
  instruction.padding.resize(std::max<size_t>(instruction.bytes, unpadded) - unpadded);
  load::fill_random(instruction.padding.data(), instruction.padding.size(), instruction.id);
  return encode(load::Request{.now = now, .order = std::move(instruction)});
}

}  // namespace

VmDriver::VmDriver(const Executor& executor, Connections& connections, Arrivals arrivals, uint32_t chain,
                   VmRoute route, Tally& tally)
    : route_(std::move(route)),
      tally_(tally),
      instructions_(courier_for(executor, connections, route_)),
      orders_(executor, connections, route_, "bench-orders"),
      arrivals_(std::move(arrivals)),
      chain_(chain),
      window_(window_for(chain)),
      arrival_timer_(executor),
      probe_timer_(executor) {
  ++tally_.arriving;
}

void VmDriver::order(load::Order order, Callback<std::string> done) {
  orders_.submit(encode(load::Request{.now = clock_ ? clock_->now() : -kNever, .order = std::move(order)}),
                 std::move(done));
}

void VmDriver::start(RunClock clock) {
  clock_ = clock;
  order(load::Start{}, [](const Result<std::string>&) {});
  await_arrival();
}

void VmDriver::await_arrival() {
  if (arrivals_.due() == kNever) {
    --tally_.arriving;
    return;
  }
  arrival_timer_.at(clock_->at(arrivals_.due()), [this] {
    const Seconds now = std::max(clock_->now(), arrivals_.due());
    while (arrivals_.due() <= now) {
      const Seconds due = arrivals_.due();
      arrive(due, arrivals_.take());
    }
    await_arrival();
  });
}

void VmDriver::arrive(Seconds scheduled, load::Instruction instruction) {
  instruction.id = static_cast<uint32_t>(record_.size());
  record_.push_back({.scheduled = scheduled,
                     .probe = instruction.space == load::KeySpace::probe,
                     .lag = clock_->now() - scheduled,
                     .held_back = !has_room()});
  if (chain_ > 1) chain_keys_.push_back(load::key_id(instruction.space, instruction.key));
  waiting_.push_back(std::move(instruction));
  ++tally_.open;
  send_waiting();
}

void VmDriver::send_waiting() {
  for (; !waiting_.empty() && has_room(); waiting_.pop_front()) {
    const uint32_t id = waiting_.front().id;
    record_[id].sent = clock_->now();
    instructions_->submit(request_body(std::move(waiting_.front()), record_[id].sent),
                          [this, id](Result<std::string> reply) { on_receipt(id, std::move(reply)); });
  }
}

void VmDriver::on_receipt(uint32_t id, Result<std::string> reply) {
  record_[id].answered = clock_->now();
  if (reply) {
    auto receipt = decode<load::Receipt>(Bytes(std::move(*reply)));
    if (receipt) record_[id].receipt = std::move(*receipt);
  }
  ++tally_.answered;
  --tally_.open;
  if (awaited_from_ && id >= *awaited_from_) {
    awaited_from_.reset();
    --tally_.awaited;
  }
  if (outage_probe_ == id) outage_probe_.reset();
  probe_outage();
  send_waiting();
}

void VmDriver::probe_until_answered() {
  if (awaited_from_) --tally_.awaited;
  awaited_from_ = record_.size();
  probe_outage();
}

void VmDriver::probe_outage() {
  if (!awaited_from_ || outage_probe_ || window_ == 0) return;
  outage_probe_ = record_.size();
  probe();
}

void VmDriver::probe() {
  arrive(clock_->now(), {.space = load::KeySpace::probe, .key = static_cast<uint32_t>(record_.size())});
}

void VmDriver::add_probes(Seconds period) {
  probe_periods_.push_back(period);
  await_probe(clock_->now());
}

void VmDriver::remove_probes(Seconds period) {
  probe_periods_.erase(std::ranges::find(probe_periods_, period));
  if (probe_periods_.empty()) probe_timer_.cancel();
}

void VmDriver::await_probe(Seconds due) {
  probe_timer_.at(clock_->at(due), [this, due] {
    // Behind a full window, one waiting probe tells as much as many.
    if (waiting_.empty() || waiting_.back().space != load::KeySpace::probe) probe();
    await_probe(std::max(due + std::ranges::min(probe_periods_), clock_->now()));
  });
}

void VmDriver::stop_sending() {
  window_ = 0;
  arrival_timer_.cancel();
  probe_timer_.cancel();
}

void VmDriver::move_record_to(VmHistory& history, std::vector<uint64_t>& chain_keys) {
  for (; arrivals_.due() != kNever; arrivals_.take()) record_.push_back({.scheduled = arrivals_.due()});
  history.instructions.assign(std::make_move_iterator(record_.begin()),
                              std::make_move_iterator(record_.end()));
  record_.clear();
  chain_keys = std::move(chain_keys_);
  history.refused_as_busy = route_.refused_as_busy;
  history.wrong_answers = std::move(route_.wrong_answers);
}

}  // namespace keel::bench

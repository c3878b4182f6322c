#include "load/teller.h"

#include <cstring>
#include <utility>

#include "load/content.h"
#include "protocol/limits.h"

namespace keel::load {
namespace {

KeySpace space_of(uint64_t key) { return static_cast<KeySpace>((key >> 32) - 1); }

}  // namespace

std::string value_of(const Stamp& stamp) {
  std::string value(stamp.size, 0);
  fill_random(value.data(), value.size(), stamp.fresh);
  std::memcpy(value.data(), &stamp, std::min(sizeof stamp, value.size()));
  return value;
}

Stamp stamp_of(std::string_view value) {
  Stamp stamp;
  value.copy(reinterpret_cast<char*>(&stamp), sizeof stamp);
  stamp.size = static_cast<uint16_t>(value.size());
  return stamp;
}

Teller::Teller(Devices& devices, Numbers& numbers, Ledger& ledger, const Setup& setup)
    : devices_(devices),
      numbers_(numbers),
      ledger_(ledger),
      plan_(setup.swaps),
      flush_(setup.disk.flush_per_instruction) {
  const size_t pages =
      std::min(pages_for((2 * plan_.keys + 1) * sizeof(Belief)), devices.memory_size() / kPage / 16);
  beliefs_ = {reinterpret_cast<Belief*>(devices.allocate(pages)), pages * kPage / sizeof(Belief)};
}

Teller::Belief& Teller::belief(uint64_t key) {
  constexpr size_t kTries = 32;
  const size_t home = mix(key) % beliefs_.size();
  for (size_t step = 0; step < kTries; ++step) {
    Belief& slot = beliefs_[(home + step) % beliefs_.size()];
    if (slot.key == key || slot.key == 0) return slot;
  }
  return beliefs_[home] = {};
}

std::string Teller::name_of(uint64_t key) const {
  const std::string number = std::to_string(static_cast<uint32_t>(key));
  if (space_of(key) == KeySpace::shared) return plan_.shared_prefix + number;
  return plan_.own_prefix + (space_of(key) == KeySpace::probe ? "probe/" : "") + number;
}

void Teller::begin(const Instruction& instruction, uint64_t ticket, double sent) {
  const uint64_t key = key_id(instruction.space, instruction.key);
  const size_t most = plan_.account.empty() ? limits::kValue : limits::kCallBody;
  const auto size = static_cast<uint32_t>(std::clamp<size_t>(instruction.bytes, sizeof(Stamp), most));
  std::list<Open>& queue = by_key_[key];
  queue.push_back(
      {.ticket = ticket, .key = key, .value_size = size, .sent = sent, .receipt = {instruction.id}});
  if (queue.size() == 1) ready_.push_back(&queue.front());
  issue_ready();
}

void Teller::issue_ready() {
  for (; !ready_.empty() && in_flight_.size() < limits::kOpenSwaps; ready_.pop_front())
    issue(*ready_.front());
}

void Teller::issue(Open& open) {
  Receipt& receipt = open.receipt;
  if (receipt.swaps.empty()) {
    receipt.fresh = numbers_.draw();
    if (flush_) devices_.flush();
  }
  const uint64_t number = plan_.account.empty() ? swap(open) : pay(open);
  if (number != ++swaps_) ledger_.note_damage("swap " + std::to_string(swaps_) + " got another number");
  in_flight_.push_back(&open);
}

uint64_t Teller::pay(Open& open) {
  const Stamp stamp{open.receipt.fresh, open.receipt.instruction,
                    static_cast<uint16_t>(open.receipt.swaps.size())};
  std::string body(open.value_size, 0);
  fill_random(body.data(), body.size(), stamp.fresh);
  std::memcpy(body.data(), &stamp, sizeof stamp);
  open.digest = hash64(body);
  return devices_.pay(plan_.account, plan_.own_prefix + std::to_string(swaps_ + 1), body);
}

uint64_t Teller::swap(Open& open) {
  const Receipt& receipt = open.receipt;
  const bool probe = space_of(open.key) == KeySpace::probe;
  const Stamp held = probe ? Stamp{} : belief(open.key).stamp;
  const std::string expected = value_of(held);
  open.stamp = plan_.toggle && !probe
                   ? stamp_of(expected == "a" ? "b" : "a")
                   : Stamp{receipt.fresh, receipt.instruction, static_cast<uint16_t>(receipt.swaps.size()),
                           static_cast<uint16_t>(open.value_size)};
  const std::string key = name_of(open.key);
  const std::string value = value_of(open.stamp);
  open.digest = request_digest(key, value);
  return devices_.swap(key, held.size > 0 ? std::optional<std::string_view>(expected) : std::nullopt, value);
}

std::optional<Teller::Finished> Teller::take(const SwapOutcome& outcome, double now) {
  const uint64_t place = outcome.number - (swaps_ - in_flight_.size() + 1);
  if (place >= in_flight_.size() || in_flight_[place] == nullptr || (place > 0 && !plan_.is_service)) {
    ledger_.note_damage("the outcome of swap " + std::to_string(outcome.number) + " came out of turn");
    return std::nullopt;
  }
  Open& open = *std::exchange(in_flight_[place], nullptr);
  while (!in_flight_.empty() && in_flight_.front() == nullptr) in_flight_.pop_front();
  open.receipt.swaps.push_back({static_cast<uint32_t>(outcome.number), static_cast<float>(now - open.sent),
                                outcome_digest(open.digest, outcome.swapped, outcome.found)});
  const bool probe = space_of(open.key) == KeySpace::probe;
  if (!probe && plan_.account.empty())
    belief(open.key) = {open.key, outcome.swapped ? open.stamp : stamp_of(outcome.found.value_or(""))};

  std::optional<Finished> finished;
  const auto queue = by_key_.find(open.key);
  if (probe || open.receipt.swaps.size() == plan_.chain) {
    finished = {open.ticket, std::move(open.receipt)};
    queue->second.pop_front();
  }
  if (queue->second.empty()) {
    by_key_.erase(queue);
  } else {
    ready_.push_back(&queue->second.front());
  }
  issue_ready();
  return finished;
}

}  // namespace keel::load

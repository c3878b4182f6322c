#include "protocol/node/watchdog.h"

namespace keel {
namespace {

// The other backup's grant may end a heartbeat later, so at first ask on every tick.
constexpr Duration kEager = 2 * timing::kHeartbeat;

}  // namespace

void Watchdog::excuse(Duration stall) {
  const Time deadline = std::max(local_.granted_until(), not_before_);
  hold_off(std::min(deadline + stall, context_.now() + timing::kLease));
  answers_.clear();
}

void Watchdog::forget_answers() {
  since_ = majority_since_ = std::nullopt;
  answers_.clear();
}

void Watchdog::tick(const VmRecord& record) {
  const Time now = context_.now();
  if (!holder_silent()) return forget_answers();
  if (!since_) {
    since_ = now;
    local_.note(EventKind::suspected, record.generation, record.holder.value);
  }
  const bool member = std::ranges::count(record.members, Member{context_.self(), local_.id()}) > 0;
  if (!member || (now - *since_ > kEager && now - asked_at_ < timing::kRetry)) return;
  asked_at_ = now;
  for (const Member& other : record.members) context_.send(other.host, Ask{record.id, now});
}

void Watchdog::on(const HostId& from, const AskAnswer& answer) {
  if (!since_ || answer.asked_at < *since_ || answer.asked_at > context_.now()) return;
  const auto [known, added] = answers_.try_emplace(from, answer);
  if (known->second.asked_at < answer.asked_at) known->second = answer;
}

const AskAnswer* Watchdog::answer_of(const Member& member) const {
  const auto found = answers_.find(member.host);
  if (found == answers_.end()) return nullptr;
  const AskAnswer& answer = found->second;
  const bool fresh = context_.now() - answer.asked_at < timing::kSilence;
  return fresh && answer.replica == member.replica ? &answer : nullptr;
}

bool Watchdog::should_claim(const VmRecord& record) {
  const AskAnswer* own = answer_of({context_.self(), local_.id()});
  if (own == nullptr || !own->holder_silent || !holder_silent()) {
    majority_since_.reset();
    return false;
  }
  // The hash spreads a dead host's VMs over their backups.
  const auto merit = [&](const HostId& host, const AskAnswer& answer) {
    return std::tuple(answer.freshness.whole, answer.able, answer.freshness,
                      hash64(host.value, record.id.value));
  };
  // Whatever the others still hear from this host's earlier life is only late.
  const bool holder_gone = record.holder == context_.self() && record.holder_boot != context_.boot;
  size_t agree = 0;
  int better = 0;
  bool awaited = false;
  for (const Member& member : record.members) {
    const AskAnswer* answer = answer_of(member);
    if (answer == nullptr || !(answer->holder_silent || holder_gone)) {
      awaited = awaited || member.host != record.holder;
      continue;
    }
    ++agree;
    if (merit(member.host, *answer) > merit(context_.self(), *own)) ++better;
  }
  if (2 * agree <= record.members.size()) {
    majority_since_.reset();
    return false;
  }
  const Time now = context_.now();
  if (!majority_since_) majority_since_ = now;
  return now - *majority_since_ >= better * timing::kClaimStagger + (awaited ? timing::kTick : Duration{});
}

}  // namespace keel

#include "protocol/holder/call_ring.h"

#include "protocol/context.h"

namespace keel {
namespace {

constexpr Duration kBetweenRounds = 500ms;

std::set<std::string> awaited_among(const std::vector<PendingOutput>& pending) {
  std::set<std::string> outlets;
  for (const PendingOutput& each : pending) {
    if (each.awaited) outlets.insert(each.outlet);
  }
  return outlets;
}

}  // namespace

bool CallRing::is_closed(Context& context, const std::string& vm, const std::vector<PendingOutput>& pending) {
  if (std::set<std::string> outlets = awaited_among(pending); outlets != outlets_) {
    outlets_ = std::move(outlets);
    round_.reset();
    is_closed_ = false;
  }
  if (round_ && round_->unanswered == 0) {
    is_closed_ = round_->leads_back && !round_->leads_elsewhere;
    round_.reset();
    next_round_ = context.now() + kBetweenRounds;
  }
  if (!round_ && !outlets_.empty() && context.now() >= next_round_) {
    round_ = std::make_unique<Round>();
    follow(context, vm, outlets_);
  }
  return is_closed_;
}

void CallRing::follow(Context& context, const std::string& vm, const std::set<std::string>& outlets) {
  Round& round = *round_;
  if (outlets.empty()) round.leads_elsewhere = true;
  for (const std::string& outlet : outlets) {
    const std::string callee = context.ports.outlets.callee_of(outlet);
    if (callee.empty()) {
      round.leads_elsewhere = true;
    } else if (callee == vm) {
      round.leads_back = true;
    } else if (round.asked.insert(callee).second) {
      ++round.unanswered;
      context.ask_about(callee, round.life.guard([this, &context, vm](const std::optional<VmStatus>& status) {
        --round_->unanswered;
        const bool runs = status && status->state == VmState::running && status->pending;
        follow(context, vm, runs ? awaited_among(*status->pending) : std::set<std::string>{});
      }));
    }
  }
}

}  // namespace keel

#include "protocol/calls/call_cycles.h"

#include <set>

namespace keel {
namespace {

constexpr Duration kAskEvery = 500ms;  // Each question reads the lease store.

}  // namespace

CallCycles::Counts CallCycles::follow(const Counts& calls) const {
  Counts reached;
  for (const auto& [callee, count] : calls) {
    std::set<std::string> seen{self_};
    for (std::vector<std::string> next{callee}; !next.empty();) {
      const std::string vm = std::move(next.back());
      next.pop_back();
      if (!seen.insert(vm).second) continue;
      reached[vm] += count;
      if (const auto known = known_.find(vm); known != known_.end())
        std::ranges::copy(known->second.callees, std::back_inserter(next));
    }
  }
  return reached;
}

void CallCycles::refresh(const Counts& calls) {
  const Counts reached = follow(calls);
  std::erase_if(known_, [&](const auto& each) {
    return each.second.ask_at && *each.second.ask_at <= context_.now() && !reached.contains(each.first);
  });
  for (const auto& each : reached) {
    std::optional<Time>& ask_at = known_[each.first].ask_at;
    if (!ask_at || context_.now() < *ask_at) continue;
    ask_at.reset();
    context_.ask_about(each.first, life_.guard([this, vm = each.first](std::optional<VmStatus> status) {
      known_[vm] = {status ? std::move(status->callees) : std::vector<std::string>(),
                    context_.now() + kAskEvery};
    }));
  }
}

}  // namespace keel

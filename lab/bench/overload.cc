#include "bench/overload.h"

#include <map>

namespace keel::bench {
namespace {

constexpr double kClearlyMore =
    1.2;  // Chance alone makes some second's arrivals a little more than the best.
constexpr Seconds kTimeToCalm = 3;

struct Second {
  uint64_t due = 0;
  uint64_t decided = 0;
  Seconds last_decision = 0;  // Of those that were due.
};

void each_instruction(const History& history, const DecisionTimes& decided, const auto& visit) {
  for (VmIndex vm = 0; vm < history.vms.size(); ++vm) {
    for (size_t id = 0; id < decided[vm].size(); ++id) {
      const Sent& sent = history.vms[vm].instructions[id];
      if (!sent.probe && sent.scheduled >= 0 && sent.scheduled <= history.duration)
        visit(sent.scheduled, std::min(decided[vm][id].last, history.end),
              decided[vm][id].last <= history.end);
    }
  }
}

}  // namespace

Overload measure_overload(const History& history, const DecisionTimes& decided) {
  std::map<Seconds, Second> seconds;
  each_instruction(history, decided, [&](Seconds due, Seconds ended, bool was_decided) {
    Second& second = seconds[std::floor(due)];
    ++second.due;
    second.last_decision = std::max(second.last_decision, ended);
    if (was_decided && !std::isnan(ended)) ++seconds[std::floor(ended)].decided;
  });
  Overload overload;
  for (const auto& [at, second] : seconds)
    overload.best_per_s = std::max(overload.best_per_s, second.decided);
  const auto best = static_cast<double>(overload.best_per_s);
  Seconds backlog_gone = 0;
  for (const auto& [at, second] : seconds) {
    const double times = static_cast<double>(second.due) / best;
    if (best == 0 || times <= kClearlyMore) continue;
    overload.times = std::max(overload.times.value_or(0), times);
    overload.goodput_kept =
        std::min(overload.goodput_kept.value_or(1), static_cast<double>(second.decided) / best);
    backlog_gone = std::max(backlog_gone, second.last_decision);
  }
  if (!overload.times) return overload;
  each_instruction(history, decided, [&](Seconds due, Seconds ended, bool) {
    if (due >= backlog_gone + kTimeToCalm) overload.after_backlog.push_back(ended - due);
  });
  return overload;
}

}  // namespace keel::bench

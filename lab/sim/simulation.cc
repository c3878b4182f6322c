#include "sim/simulation.h"

namespace keel::sim {

void Simulation::after(Duration delay, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot] = std::move(action);
  queue_.push({now_ + std::max(delay, 0ns), ++scheduled_, slot});
}

bool Simulation::step(Duration end) {
  if (failed()) return false;
  const bool due = !queue_.empty() && queue_.top().at <= end;
  const Duration next = due ? queue_.top().at : end;
  counters.simulated += next - std::exchange(now_, next);
  if (!due) return false;
  const Action action = std::exchange(actions_[queue_.top().slot], nullptr);
  free_slots_.push_back(queue_.top().slot);
  queue_.pop();
  action();
  return true;
}

void Simulation::run_for(Duration span) {
  const Duration end = now_ + span;
  while (step(end)) {
  }
}

bool Simulation::run_until(const std::function<bool()>& reached, Duration limit) {
  const Duration end = now_ + limit;
  while (!reached()) {
    if (!step(end)) return false;
  }
  return true;
}

void Simulation::record_failure(const std::string& what) {
  if (failed()) return;
  failure_ = fmt::format("at {:.3f} s: {}", to_ms(now_) / 1000, what);
  trace("FAILURE: {}", what);
}

std::string Simulation::stamped(std::string_view text) const {
  return fmt::format("{:10.3f} {}", to_ms(now_), text);
}

}  // namespace keel::sim

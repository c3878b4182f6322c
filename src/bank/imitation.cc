#include "bank/imitation.h"

#include <algorithm>

namespace keel::bank {
namespace {

constexpr size_t kMaxHeld = 65536;
constexpr double kNormalP99 = 2.3263;  // Standard deviations.

}  // namespace

void Imitation::behave(const Behaviour& behaviour) {
  behaviour_ = behaviour;
  random_.seed(behaviour.seed);
}

void Imitation::stall(Duration length) {
  stalled_ = true;
  stall_end_.after(length, [this] { release(); });
}

void Imitation::release() {
  stalled_ = false;
  std::ranges::shuffle(held_, random_);
  for (const auto& request : std::exchange(held_, {})) request();
}

Result<> Imitation::admit(std::function<void()> request) {
  if (held_.size() >= kMaxHeld) return fail(Errc::busy, "the bank is stalled");
  if (stalled_) {
    held_.push_back(std::move(request));
  } else {
    request();
  }
  return {};
}

std::optional<Duration> Imitation::draw_delay() {
  if (std::bernoulli_distribution(behaviour_.lose_reply)(random_)) return std::nullopt;
  return draw_lateness();
}

Duration Imitation::draw_lateness() {
  if (behaviour_.reply_median_ms == 0) return Duration{};

  const double sigma = std::log(behaviour_.reply_p99_ms / behaviour_.reply_median_ms) / kNormalP99;
  const double ms = behaviour_.reply_median_ms * std::exp(sigma * std::normal_distribution()(random_));
  return std::chrono::round<Duration>(std::min(1ms * ms, 1ms * 100 * behaviour_.reply_p99_ms));
}

}  // namespace keel::bank

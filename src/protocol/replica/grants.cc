#include "protocol/replica/grants.h"

namespace keel {
namespace {

// A holder that is alive has found a restarted replica by then.
constexpr Duration kToFindRestarted = 3 * timing::kHeartbeat;

}  // namespace

Terms grant_pulse(Context& context, const HostId& holder, Life life, std::optional<Duration> wanted) {
  if (holder == context.self()) return {timing::kLease};
  const Terms terms = context.ports.pulse.grant(holder, life, wanted, context.now());
  context.peers[holder].pulse = context.ports.pulse.status(holder);
  return terms;
}

void Grants::assume_longest() {
  if (context_.earlier_grants_end) {
    fixed_until_ = *context_.earlier_grants_end;
    heard_until_ = context_.now() + kToFindRestarted;
  } else {
    assume_renewed();
  }
  earlier_until_ = fixed_until_;
}

// A takeover can be under way while the assumed grant runs out, so suspicion does not wait for all of it.
void Grants::assume_renewed() {
  fixed_until_ = context_.now() + timing::kLongestLease;
  context_.ports.pulse.answer_for_grants(timing::kLongestLease, context_.now());
  heard_until_ = std::max(heard_until_, context_.now() + timing::kLease);
}

void Grants::renew(const HostId& holder, Life life, Terms terms) {
  const Time now = context_.now();
  const Time until = now + timing::for_vm(terms.length);
  // A request that the release has overtaken is no sign of a holder.
  if (!released_) {
    renewed_at_ = now;
    heard_until_ = std::max(heard_until_, until);
  }
  if (pulsed_ && (terms.term == 0 || pulsed_->holder != holder || pulsed_->life != life))
    fixed_until_ = std::max(fixed_until_, std::exchange(pulsed_, std::nullopt)->until);
  if (terms.term == 0) return void(fixed_until_ = std::max(fixed_until_, until));
  if (!pulsed_) pulsed_ = {holder, &context_.peers[holder], life};
  pulsed_->term = terms.term;
  pulsed_->until = std::max(pulsed_->until, until);
}

void Grants::note_guest_alive() {
  const Time now = context_.now();
  if (released_) return;
  if (now - guest_alive_.end > timing::kLease) guest_alive_.begin = now;
  guest_alive_.end = now;
}

Terms Grants::grant(const HostId& holder, Life life) {
  const Terms terms = grant_pulse(context_, holder, life, std::nullopt);
  renew(holder, life, terms);
  return terms;
}

void Grants::release() {
  released_ = true;
  pulsed_.reset();
  fixed_until_ = kLongAgo;
  heard_until_ = std::min(heard_until_, context_.now());
}

void Grants::supersede() {
  released_ = false;
  earlier_until_ = std::max(earlier_until_, std::exchange(fixed_until_, kLongAgo));
  const std::optional<Pulsed> pulsed = std::exchange(pulsed_, std::nullopt);
  if (!pulsed || pulsed->until <= context_.now()) return;
  const Time pulse_ends = context_.ports.pulse.end_term(pulsed->holder, pulsed->life, pulsed->term);
  earlier_until_ = std::max(earlier_until_, std::min(pulsed->until, pulse_ends));
}

std::string Grants::why_unheard() const {
  if (until() != kLongAgo || !pulsed_) return "it has not renewed this VM's lease";
  const PulseStatus& pulse = pulsed_->peer->pulse;
  if (pulse.life > pulsed_->life) return "it has restarted";
  if (pulse.ended) return "its supervisor has seen it end";
  return fmt::format("it has been silent for its lease of {:.0f} ms", to_ms(pulse.length));
}

Time Grants::until() const {
  const bool gone = pulsed_ && (pulsed_->peer->pulse.lapsed || pulsed_->peer->pulse.life > pulsed_->life);
  return gone ? kLongAgo : heard_until_;
}

}  // namespace keel

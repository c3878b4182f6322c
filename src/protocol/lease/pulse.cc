#include "protocol/lease/pulse.h"

namespace keel {
namespace {

// Beats outlast their use, so that a VM which comes straight back finds the path's record unbroken.
constexpr Duration kLinger = 10s;
// Hosts read 512 bytes of a datagram.
constexpr size_t kInvitationsInBeat = 10;

}  // namespace

Pulse::Path* Pulse::newest(const HostId& host, Life life) {
  Path& path = paths_[host];
  if (life > path.life) {
    next_term(path);
    path = {.life = life,
            .ended = path.ended,
            .needed_at = path.needed_at,
            .term = path.term,
            .earlier_terms_until = path.earlier_terms_until};
  }
  return life == path.life && life != path.ended ? &path : nullptr;
}

void Pulse::next_term(Path& path) {
  ++path.term;
  path.earlier_terms_until = std::max(path.earlier_terms_until, path.granted_until);
}

Terms Pulse::extend(Path& path, Duration length, Time now) {
  path.length = std::clamp(length, timing::kShortestLease, path.chart.longest_lease(now));
  note_grant(path.length, now);
  path.granted_until = std::max(path.granted_until, now + path.length);
  // The part of a lease that only spans the distance bridges no silence, so a takeover may begin in it.
  // The longest lease may be less than its holder needs, and has no such part to spare.
  const Duration spare = path.length < timing::kLongestLease ? path.record.distance(now) : Duration{};
  path.heard_until = std::max(path.heard_until, now + std::max(path.length - spare, timing::kShortestLease));
  path.unheard_after = path.heard_until - now;
  return {path.length, path.term};
}

void Pulse::note_grant(Duration length, Time now) {
  grants_end_ = std::max(grants_end_, now + length);
  if (evidence_ != nullptr) evidence_->note_grants(grants_end_ - now);
}

void Pulse::keep_evidence_in(EvidenceKeeper* evidence) {
  const std::scoped_lock lock(mutex_);
  evidence_ = evidence;
}

void Pulse::answer_for_grants(Duration length, Time now) {
  const std::scoped_lock lock(mutex_);
  note_grant(length, now);
}

void Pulse::hold(Path& path, Time asked_at, Terms terms, Time now) const {
  if (terms.term == 0 || terms.term < path.held_term) return;
  if (std::exchange(path.held_term, terms.term) != terms.term) path.held_until = kLongAgo;
  path.held_until = std::max(path.held_until, asked_at + timing::held(terms.length));
  path.record.answered(policy_, asked_at, now);
}

void Pulse::receive(const HostId& from, const Beat& beat, Time now) {
  const std::scoped_lock lock(mutex_);
  Path* path = newest(from, beat.mine);
  if (path == nullptr) return;
  if (beat.last) {
    path->ended = beat.mine;
    news_ = true;
    return;
  }
  if (beat.sent_at <= path->latest_beat) return;  // Overtaken, or played again.
  path->latest_beat = beat.sent_at;
  path->asked = beat.wanted;
  path->chart.heard(beat, now);
  for (const Invitation& invitation : beat.invitations) invitations_.emplace_back(from, invitation);
  news_ = news_ || !beat.invitations.empty();
  // A time from another life is on another clock.
  if (!beat.answers || beat.yours != life_) return;
  path->record.beat(now);
  hold(*path, *beat.answers, beat.terms, now);
}

// If most hosts look unwell from here, the trouble is this one's or everyone's, and none is blamed.
void Pulse::examine_all(Time now) {
  size_t in_touch = 0;
  size_t well = 0;
  for (auto& [host, path] : paths_) {
    path.chart.examine(path.record.answered_for(), now);
    if (now - path.needed_at > kLinger / 2) continue;  // Its beats may end at any time, for no fault.
    in_touch += path.chart.in_touch(now) ? 1 : 0;
    well += path.chart.condition(now) == Condition::well ? 1 : 0;
  }
  for (auto& [host, path] : paths_) path.chart.judge(2 * well >= std::max<size_t>(in_touch, 2), now);
}

Pulse::Ticked Pulse::tick(Time now) {
  const std::scoped_lock lock(mutex_);
  const Duration since = now - std::exchange(ticked_at_, now);
  if (life_ && since < -kLongAgo.time_since_epoch()) {
    strain_.note_pulse(policy_, since, now);
    vigour_.note_pulse(since, now);
  }
  // Time in which this thread did not run is no evidence against another host, which may have stalled too.
  const Duration listened = std::min(since, 2 * timing::kBeat);
  const bool beating = life_ && now + timing::kShortestLease < hung_at_;
  const bool was_held_up = since > kMissedBeat && since < kPulseStall;
  examine_all(now);
  Ticked ticked;
  for (auto& [host, path] : paths_) {
    // The grant has waited for the examination, since the first sign of trouble comes with a larger request.
    const std::optional<Duration> asked = std::exchange(path.asked, std::nullopt);
    const Terms terms = asked ? extend(path, *asked, now) : Terms{};
    // A grant made since the last tick has not been waited for all that time.
    if (path.unheard_after > Duration{}) {
      path.unheard_after = std::max(path.unheard_after - listened, path.heard_until - now);
      news_ = news_ || path.unheard_after <= Duration{};
    }
    if (!beating || now - path.needed_at > kLinger) continue;
    Beat beat{.mine = life_,
              .yours = path.life,
              .sent_at = now,
              .wanted = wanted(path, now),
              .terms = terms,
              .has_no_excuse = !was_held_up && !path.record.lacks_only_beats(),
              .loaded = load_.heavy(now)};
    if (asked) beat.answers = path.latest_beat;
    beat.invitations = next_invitations(path, now);
    ticked.beats.emplace_back(host, std::move(beat));
  }
  ticked.news = std::exchange(news_, false);
  return ticked;
}

std::vector<Invitation> Pulse::next_invitations(Path& path, Time now) {
  std::erase_if(path.inviting, [now](const auto& each) { return each.second < now; });
  std::vector<Invitation> next;
  while (next.size() < std::min(path.inviting.size(), kInvitationsInBeat))
    next.push_back(path.inviting[next.size()].first);
  std::ranges::rotate(path.inviting, path.inviting.begin() + std::ssize(next));
  return next;
}

void Pulse::invite(const HostId& host, Invitation invitation, Time now) {
  const std::scoped_lock lock(mutex_);
  paths_[host].inviting.emplace_back(invitation, now + timing::kLongestLease);
}

std::vector<std::pair<HostId, Invitation>> Pulse::take_invitations() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(invitations_, {});
}

Pulse::Beats Pulse::last_beats() const {
  const std::scoped_lock lock(mutex_);
  Beats beats;
  for (const auto& [host, path] : paths_) {
    if (life_ && ticked_at_ - path.needed_at <= kLinger)
      beats.emplace_back(host, Beat{.mine = life_, .last = true});
  }
  return beats;
}

Pulse::Summary Pulse::summary(Time now) const {
  const std::scoped_lock lock(mutex_);
  Summary summary;
  for (const auto& [host, path] : paths_) {
    if (path.held_until < now) continue;
    summary.longest = std::max(summary.longest, wanted(path, now));
    summary.without_beats += path.record.beating(now) ? 0 : 1;
  }
  return summary;
}

void Pulse::tell(Life own, Peers& peers, Time now) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(life_, own)) {
    strain_.note_node(policy_, now - progress_at_, now);
    vigour_.note_node(now - progress_at_, now);
  }
  progress_at_ = now;
  hung_at_ = now + std::clamp(strain_.length(policy_, now), timing::kHung, timing::kLongestLease);
  for (const auto& [host, path] : paths_) peers[host].pulse = status_of(path);
}

void Pulse::note_carried(uint64_t bytes, Time now) {
  const std::scoped_lock lock(mutex_);
  load_.carried(bytes, now);
}

size_t Pulse::just_gone(Time now) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(paths_, [&](const auto& named) {
    return named.second.chart.has_just_gone(ticked_at_) &&
           now - named.second.needed_at < timing::kLongestLease;
  });
}

Vigour Pulse::vigour(Time now) const {
  const std::scoped_lock lock(mutex_);
  return vigour_.read(now);
}

Duration Pulse::wanted(const Path& path, Time now) const {
  const Duration useful =
      std::max(path.record.present_need(now), path.longest_of_partners.value_or(timing::kLongestLease));
  const Duration for_path = std::min(path.record.length(policy_, now), useful);
  // While the daemon stands still its guests are paused, and need no lease beyond the time that it is given.
  const Duration most = now - progress_at_ > timing::kStall ? std::max(hung_at_ - now, timing::kShortestLease)
                                                            : timing::kLongestLease;
  return std::min(std::max(for_path, strain_.length(policy_, now)), most);
}

void Pulse::note_partners(const Pairs& backups, Time now) {
  const std::scoped_lock lock(mutex_);
  for (auto& [host, path] : paths_) path.longest_of_partners.reset();
  const auto note = [&](Path& path, const Path& partner) {
    // One that may be dead leaves the other to carry the VM alone.
    const Duration its =
        partner.record.proven(policy_, now) ? partner.record.length(policy_, now) : timing::kLongestLease;
    path.longest_of_partners = std::max(path.longest_of_partners.value_or(its), its);
  };
  for (const auto& [one, other] : backups) {
    note(paths_[one], paths_[other]);
    note(paths_[other], paths_[one]);
  }
}

Duration Pulse::ask(const HostId& host, Time now) {
  const std::scoped_lock lock(mutex_);
  Path& path = paths_[host];
  path.needed_at = now;
  return wanted(path, now);
}

Terms Pulse::grant(const HostId& holder, Life life, std::optional<Duration> length, Time now) {
  const std::scoped_lock lock(mutex_);
  Path* path = newest(holder, life);
  if (path == nullptr) {
    note_grant(timing::kLease, now);
    return {timing::kLease};
  }
  // What it asked for in an earlier acquaintance may be too little for a path without beats.
  if (now - std::exchange(path->needed_at, now) > kLinger) path->length = timing::kLease;
  return extend(*path, length.value_or(path->length), now);
}

void Pulse::take(const HostId& from, Life life, Time asked_at, Terms terms, Time now) {
  const std::scoped_lock lock(mutex_);
  if (Path* path = newest(from, life)) hold(*path, asked_at, terms, now);
}

Time Pulse::end_term(const HostId& holder, Life life, uint64_t term) {
  const std::scoped_lock lock(mutex_);
  Path& path = paths_.at(holder);
  if (life == path.ended) return kLongAgo;
  if (term == path.term) next_term(path);
  return path.earlier_terms_until;
}

PulseStatus Pulse::status_of(const Path& path) const {
  return {.life = path.life,
          .lapsed = path.unheard_after <= Duration{} || path.life == path.ended,
          .ended = path.life == path.ended,
          .length = path.length,
          .held_term = path.held_term,
          .held_until = path.held_until,
          .condition = path.chart.condition(ticked_at_)};
}

PulseStatus Pulse::status(const HostId& host) const {
  const std::scoped_lock lock(mutex_);
  return status_of(paths_.at(host));
}

}  // namespace keel

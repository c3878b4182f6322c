#include "protocol/holder/membership.h"

namespace keel {
namespace {

// Commits may be waiting for the new members, so an unsent change is soon given up.
constexpr Duration kPatience = 300ms;

std::vector<Seat> changed_seats(const std::vector<Member>& before, const std::vector<Member>& after) {
  std::vector<Seat> seats;
  for (const Member& member : after) {
    if (std::ranges::count(before, member.replica, &Member::replica) == 0)
      seats.push_back({member.host, member.replica});
  }
  for (const Member& member : before) {
    if (std::ranges::count(after, member.replica, &Member::replica) == 0) seats.push_back({member.host, {}});
  }
  return seats;
}

// An heir has not read its predecessor's note, but has committed all that it covers. A takeover may not have.
Position latest_commit(const Group& group) {
  const Position noted = group.noted_commit();
  const bool ahead = noted.generation >= group.record().forced && noted.number >= group.committed();
  return ahead ? noted : Position{group.generation(), group.committed()};
}

}  // namespace

void Membership::stand_by() {
  const Time now = context_.now();
  const bool back = group_.may_void_mark();
  back_since_ = back ? std::optional(back_since_.value_or(now)) : std::nullopt;
  if (back && now - *back_since_ > kPatience) group_.void_mark();
}

void Membership::advance(bool taking_over) {
  const Time now = context_.now();
  back_since_.reset();
  // The swap names a revision, so any later record decides it.
  if (change_ && group_.record().revision != change_->before.revision) end_change();
  if (change_ && change_->sent && now - change_->began > kPatience && group_.may_void_mark())
    group_.void_mark();
  if (now < next_try_) return;
  if (!change_) {
    std::vector<Member> members = propose(taking_over);
    if (members == group_.record().members) {
      if (!taking_over) group_.propose({});  // The takeover may have done without its relief.
      return;
    }
    if (!same_replicas(members, group_.record().members)) {
      // A proposal can make a takeover wait, so it must not stand through an outage.
      if (group_.record().members.size() == kReplicas && !store_answers()) return note_wait(members);
      local_.note(EventKind::members_changing, group_.generation(), host_list(members));
    }
    begin_change(std::move(members));
  }
  if (change_->sent || (group_.proposal_is_durable() && group_.next_members_suffice())) {
    send_swap();
  } else if (now - change_->began > kPatience + longest_round_trip() && !awaits_slow_disk()) {
    end_change();
    next_try_ = now + timing::kLease;
  }
}

// With one member dead, the other stores a proposal only behind its backlog. A new one would queue again.
bool Membership::awaits_slow_disk() const {
  const std::vector<Member>& members = group_.record().members;
  const auto is_heard = [this](const Member& member) {
    return member.host == context_.self() || !context_.peers[member.host].silent(context_.now());
  };
  return std::ranges::count_if(members, is_heard) == 2 && group_.next_members_suffice();
}

// With one member dead, a proposal needs the other however distant that is.
Duration Membership::longest_round_trip() const {
  Duration longest{};
  for (const auto& [host, follower] : group_.followers()) {
    const Peer& peer = context_.peers[host];
    if (!peer.silent(context_.now())) longest = std::max(longest, peer.link.round_trip());
  }
  return longest;
}

std::vector<Member> Membership::with_relief() const {
  const VmRecord& record = group_.record();
  const std::optional<Spare>& stand_in = record.goal.stand_in;
  std::vector<Member> members = record.members;
  if (!stand_in || record.member_on(stand_in->host) != nullptr || members.size() != kReplicas ||
      !may_change())
    return members;
  const auto seat = std::ranges::find(members, stand_in->seat, &Member::host);
  const std::optional<Promise>& promise = group_.followers().at(stand_in->host).promise;
  // A seat that is out changes hands as it does at any other time.
  if (promise && seat != members.end() && seat->host != context_.self() && !seat->out)
    *seat = {stand_in->host, promise->route.replica};
  return members;
}

// A proposal would reach a slow disk only behind all that it lacks.
void Membership::foresee_relief() {
  const VmRecord& record = group_.record();
  const Log& log = local_.log();
  const auto is_close = [&](const Member& member) {
    const Follower* follower = group_.follower(member);
    if (member.host == context_.self() || follower == nullptr || follower->promise->log.needs_copy)
      return false;
    const auto shared = log.match(follower->promise->log);
    return shared && log.bytes_after(*shared) <= flow::kFirstWindow;
  };
  if (!change_ && !record.goal.spares.empty() && record.members.size() == kReplicas &&
      record.has_member(context_.self(), local_.id()) && std::ranges::none_of(record.members, is_close))
    group_.forewarn();
}

void Membership::propose_relief() {
  const std::vector<Member> members = with_relief();
  if (!change_ && members != group_.record().members)
    group_.propose(changed_seats(group_.record().members, members));
}

// A majority of the new members have all of the adopted log under this generation's stamp, so every quorum of
// them has each earlier commit. The old members need have stored only the proposal.
void Membership::seat_relief() {
  std::vector<Member> members = with_relief();
  const auto has_log = [this](const Member& member) { return !member.out && group_.votes(member); };
  if (change_ || context_.now() < next_try_ || members == group_.record().members ||
      !group_.proposal_is_durable() || 2 * std::ranges::count_if(members, has_log) < std::ssize(members))
    return;
  local_.note(EventKind::members_changing, group_.generation(), host_list(members));
  begin_change(std::move(members));
  if (group_.proposal_is_durable() && group_.next_members_suffice()) send_swap();
}

void Membership::begin_change(std::vector<Member> members) {
  group_.propose(changed_seats(group_.record().members, members));
  group_.also_require(members);
  change_ = {group_.record(), std::move(members), context_.now()};
}

std::vector<Member> Membership::propose(bool taking_over) {
  std::vector<Member> members = group_.record().members;
  const auto out = std::ranges::find_if(members, &Member::out);
  if (out != members.end() && (group_.votes(*out) || group_.mark_is_void())) {
    out->out = false;
    return members;
  }
  const bool marked = out != members.end();
  members = with_fitter_host(taking_over);
  if (taking_over || members != group_.record().members) return members;
  members = with_replacement();
  if (!marked && members == group_.record().members) return with_mark();
  unreachable_since_.reset();
  return members;
}

std::vector<Member> Membership::with_mark() {
  const Time now = context_.now();
  std::vector<Member> members = group_.record().members;
  const auto voting = std::bind_front(&Group::votes, &group_);
  const auto away = std::ranges::find_if_not(members, voting);
  if (std::ranges::count_if(members, voting) != 2 || away == members.end() || away->host == context_.self() ||
      (group_.follower(*away) != nullptr && group_.state_of(away->host) != ReplicaState::unreachable)) {
    unreachable_since_.reset();
    return members;
  }
  if (!unreachable_since_) unreachable_since_ = now;
  if (now - *unreachable_since_ < timing::kOutAfter || context_.claims_come_first()) return members;
  // A mark whose fate is unknown would keep the member from counting for as long as the store is down.
  away->out = store_answers();
  return members;
}

// If it has not just done so, it is asked, and nothing is proposed until that ends.
bool Membership::store_answers() {
  if (context_.now() - store_answered_ < timing::kRetry) return true;
  next_try_ = Time::max();
  context_.leases.check({}, life_.guard([this](const Result<>& answered) {
    if (answered) store_answered_ = context_.now();
    failed_checks_ = answered ? 0 : failed_checks_ + 1;
    next_try_ = context_.now() + (answered ? Duration{} : timing::kLease);
  }));
  return false;
}

void Membership::note_wait(const std::vector<Member>& members) const {
  if (failed_checks_ != 1) return;
  local_.note(EventKind::members_changing, group_.generation(),
              fmt::format("{}, once the lease store answers", host_list(members)));
}

// A move that can still be cancelled needs the members as they are.
bool Membership::may_change() const {
  const VmRecord& record = group_.record();
  const auto& moving_to = record.goal.primary;
  return std::ranges::count(record.goal.hosts, context_.self()) > 0 &&
         (!moving_to || record.member_on(*moving_to) || moving_to == context_.self());
}

std::vector<Member> Membership::with_fitter_host(bool taking_over) {
  const Time now = context_.now();
  const Time since = std::exchange(fitter_since_, std::nullopt).value_or(now);
  const std::optional<Spare>& stand_in = group_.record().goal.stand_in;
  std::vector<Member> members = group_.record().members;
  if (!stand_in || members.size() != kReplicas || !may_change()) return members;
  const auto seat = std::ranges::find_if(members, [&](const Member& member) {
    return member.host == stand_in->seat || member.host == stand_in->host;
  });
  if (seat == members.end() || seat->host == context_.self() || (taking_over && !seat->out)) return members;

  const auto has_every_commit = [&](const HostId& host) {
    return group_.followers().at(host).feeder->vote() >= group_.committed();
  };
  // Between two that are well, the goal decides. While nothing commits, none can apply its log, and so even
  // a fast one looks slow.
  const auto merit = [&](const HostId& host) {
    const Fitness fitness = group_.fitness(host);
    return std::pair(fitness, (fitness == Fitness::well && host == stand_in->seat) ||
                                  (fitness == Fitness::slow && has_every_commit(host)));
  };
  const HostId& best = merit(stand_in->seat) >= merit(stand_in->host) ? stand_in->seat : stand_in->host;
  const auto present = group_.is_member(seat->host) ? merit(seat->host) : std::pair(Fitness::stalled, false);
  const bool filling = group_.fitness(best) == Fitness::filling;
  // One that is filling counts for nothing, so the change would wait for a backup that lacks some commit.
  const auto others_vote = [&](const Member& member) {
    if (&member == &*seat) return true;
    if (member.out || !group_.votes(member)) return false;
    return member.host == context_.self() || has_every_commit(member.host);
  };
  if (merit(best) <= present || (filling && !std::ranges::all_of(members, others_vote))) return members;
  fitter_since_ = since;
  // A passing delay is not worth a change, unless the seat counts for nothing as it is.
  if (!seat->out && present.first != Fitness::stalled && now - since < flow::kLate) return members;
  *seat = {best, group_.followers().at(best).promise->route.replica, filling};
  return members;
}

std::vector<Member> Membership::with_replacement() const {
  const VmRecord& record = group_.record();
  const auto wanted = [&](const HostId& host) { return std::ranges::count(record.goal.hosts, host) > 0; };
  if (!may_change()) return record.members;
  std::vector<Member> members = record.members;
  for (const HostId& host : record.goal.hosts) {
    if (group_.is_member(host) || group_.state_of(host) != ReplicaState::current) continue;
    if (record.stand_in_has_seat_of(host)) continue;
    const Member joining{host, group_.followers().at(host).promise->route.replica};
    // It replaces its own host's lost replica, or else an unwanted one, the sickest first.
    const auto leaving = std::ranges::max_element(members, {}, [&](const Member& member) {
      return std::tuple(member.host == host, !wanted(member.host), group_.state_of(member.host));
    });
    if (leaving->host != host && members.size() < kReplicas) {
      members.push_back(joining);
    } else if (leaving->host == host || !wanted(leaving->host)) {
      *leaving = joining;
      break;
    }
  }
  return members.size() == kReplicas ? members : record.members;
}

void Membership::send_swap() {
  change_->sent = true;
  next_try_ = Time::max();
  VmRecord next = change_->before;
  next.members = change_->members;
  if (!same_replicas(next.members, change_->before.members)) {
    next.raise_roster();
    next.committed = latest_commit(group_);
  }
  context_.directory.swap(next, life_.guard([this](const Result<VmRecord>&) {
    // The same swap again is harmless, and its answer settles the first one too.
    next_try_ = context_.now() + timing::kLease / 2;
  }));
}

void Membership::note_change() const {
  const std::vector<Member>& before = change_->before.members;
  if (!same_replicas(before, change_->members))
    return local_.note(EventKind::members_changed, group_.generation(), host_list(change_->members));
  const Member& changed = *std::ranges::mismatch(change_->members, before).in1;
  local_.note(changed.out ? EventKind::member_out : EventKind::member_back, group_.generation(),
              changed.host.value);
}

void Membership::end_change() {
  if (group_.record().members == change_->members) {
    note_change();
    context_.directory.announce(change_->before, group_.record());
  }
  group_.also_require({});
  group_.propose({});
  change_.reset();
  next_try_ = kLongAgo;
  life_.renew();
}

}  // namespace keel

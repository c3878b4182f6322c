// Keeps a change of members safe from a lease store that later forgets it. A majority of the old members
// store the proposal before the swap, and a majority of the new ones store the outcome before they commit by
// themselves. So a takeover by old members meets the proposal, and then the outcome if it mattered.
#include "protocol/holder/group.h"

namespace keel {
namespace {

bool any_out(const std::vector<Member>& members) { return std::ranges::any_of(members, &Member::out); }

}  // namespace

void Group::propose(std::vector<Seat> newcomers) {
  if (newcomers != seating_.newcomers) reseat(std::move(newcomers));
}

// It has the form of a proposal in which all others leave. So a takeover that meets it waits for this host.
void Group::forewarn() {
  std::vector<Seat> others;
  for (const Member& member : record_.members) {
    if (member.host != context_.self()) others.push_back({member.host, {}});
  }
  reseat(std::move(others));
  warning_ = seating_;
}

void Group::reseat(std::vector<Seat> newcomers) {
  seating_ = {record_.roster, generation(), seating_.edition + 1, std::move(newcomers), mark_is_void_};
  if (seating_.newcomers.empty()) warning_.reset();
  for (auto& [host, follower] : followers_) {
    if (follower.promise && context_.peers[host].deserves_renewal(context_.now())) fence(host, follower);
  }
}

// A member that is out counts here, since it also counts in a takeover.
bool Group::proposal_is_durable() const {
  const auto has_it = [this](const Member& member) {
    const Follower* promised = follower(member);
    return promised != nullptr && promised->promise->seating == seating_;
  };
  const Member* own = record_.member_on(context_.self());
  const bool can_tell = own != nullptr && has_it(*own);
  const auto leads_to_it = [&](const Member& member) {
    const Follower* promised = follower(member);
    return has_it(member) || (can_tell && promised != nullptr && promised->promise->seating == warning_);
  };
  return seating_.newcomers.empty() ||
         2 * std::ranges::count_if(record_.members, leads_to_it) > std::ssize(record_.members);
}

void Group::also_require(std::vector<Member> members) {
  next_ = std::move(members);
  end_needless_void();
}

// With the mark of the record, or of a swap that may land and changes nothing else.
const std::vector<Member>& Group::marked_members() const {
  return any_out(next_) && same_replicas(next_, record_.members) ? next_ : record_.members;
}

// Replicas drop a void when they learn of a later roster, so it cannot cover a mark among other members.
bool Group::may_void_mark() const {
  if (any_out(next_) && !same_replicas(next_, record_.members)) return false;
  const auto is_back = [this](const Member& member) { return member.out && votes(member); };
  return mark_is_void_ || std::ranges::any_of(marked_members(), is_back);
}

void Group::end_needless_void() {
  if (!any_out(marked_members())) mark_is_void_ = pair_knows_void_ = false;
  if (seating_.mark_is_void && !mark_is_void_) reseat(seating_.newcomers);
}

void Group::void_mark() {
  if (seating_.mark_is_void) return;
  mark_is_void_ = true;
  reseat(seating_.newcomers);
}

// A takeover that relies on the mark hears from a sound one of the pair, so only their word matters.
void Group::note_void(const HostId& from, const Seating& stored) {
  const Member* member = record_.member_on(from);
  if (!stored.mark_is_void || member == nullptr || member->out) return;
  if (stored.generation < generation() && any_out(record_.members)) mark_is_void_ = true;
  pair_knows_void_ =
      pair_knows_void_ ||
      (seating_.mark_is_void && std::ranges::all_of(marked_members(), [this](const Member& each) {
         return each.out || (follower(each) != nullptr && follower(each)->promise->seating == seating_);
       }));
}

// An earlier holder may have left a proposal behind, or a void that would apply to the next mark too.
void Group::on_seating(const Seating& stored) {
  const bool left = !stored.newcomers.empty() || stored.mark_is_void;
  if (!left || stored < seating_ || stored.generation == generation()) return;
  if (adopted_) return reseat({});
  for (const Seat& seat : stored.newcomers) {
    if (seat.replica) enlist(seat.host);
  }
}

std::vector<HostId> Group::awaited_witnesses() const {
  const Seating* latest = &seating_;
  for (const auto& [host, follower] : followers_) {
    if (follower.promise && follower.promise->seating > *latest) latest = &follower.promise->seating;
  }
  std::vector<HostId> absent;
  std::vector<Member> staying = record_.members;
  for (const auto& [host, replica] : latest->newcomers) {
    if (!replica) {
      std::erase_if(staying, [&, leaver = host](const Member& member) { return member.host == leaver; });
      continue;
    }
    // With a quorum of the old members it makes a majority of the new ones.
    if (follower({host, replica}) != nullptr) return {};
    if (standing({host, replica}) == Standing::absent) absent.push_back(host);
  }
  if (latest->newcomers.empty() || record_.members.size() < kReplicas) return absent;
  // So do the two that stay,
  const auto sound = [this](const Member& member) { return standing(member) == Standing::trusted; };
  if (std::ranges::all_of(staying, sound)) return {};
  // and all of the old members.
  absent.clear();
  for (const Member& member : record_.members) {
    if (standing(member) == Standing::absent) absent.push_back(member.host);
  }
  return absent;
}

}  // namespace keel

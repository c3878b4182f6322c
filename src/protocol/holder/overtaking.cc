#include "protocol/holder/overtaking.h"

#include "protocol/ports/kernel_notes.h"
#include "protocol/program/outlets.h"

namespace keel {

void Overtaking::suspect_open_requests(const DeviceState& state) {
  if (!state.open.empty()) last_ticket_ = state.open.rbegin()->first;
}

void Overtaking::note_call(const GuestCall& call, const DeviceState& state) {
  if (call.outlet >= dead_.places.size() || !dead_.places[call.outlet]) return;
  if (call.ticket == kernel_notes::kTicket
          ? kernel_notes::note_in(call).kind == kernel_notes::Note::Kind::repeated_swap
          : call.step == CallStep::made)
    suspect_open_requests(state);
}

void Overtaking::note_outlets(const DeadOutlets& dead, bool tells, const DeviceState& state,
                              const Inbox& inbox) {
  if (std::exchange(dead_, dead).outputs < dead.outputs || !tells) suspect_open_requests(state);
  if (dead_.outputs == 0) return seen_.clear();
  fills_an_outlet_ = dead_.outputs >= open_swaps_each(state.outlets.size());
  std::erase_if(seen_, [&](const auto& each) { return !inbox.has_ticket(each.first); });
}

void Overtaking::note_taken(const GuestRequest& request, Time now) {
  if (dead_.outputs > 0) see(request).taken_at = now;
}

Overtaking::Seen& Overtaking::see(const GuestRequest& request) { return seen_[request.ticket]; }

uint64_t Overtaking::stuck_at_most(const DeviceState& state) const {
  if (dead_.outputs == 0) return 0;
  return std::min<uint64_t>(dead_.outputs,
                            std::distance(state.open.begin(), state.open.upper_bound(last_ticket_)));
}

std::vector<GuestRequest> Overtaking::give(Inbox& inbox, const Places& places, Time now) {
  if (places.at_dead_outlets == 0) return {};
  uint64_t recent = places.untaken;
  for (const auto& [ticket, seen] : seen_) {
    if (seen.taken_at && now - *seen.taken_at < kStandstill) ++recent;
  }
  const uint64_t open = inbox.open_requests() - inbox.untaken_requests() + places.untaken;
  const uint64_t at_work = fills_an_outlet_ ? recent : std::max(recent, open - places.at_dead_outlets);

  const GuestRequest& latest = *std::ranges::max(inbox.waiting_requests(), {}, &GuestRequest::ticket);
  if (recent > 0 || !places.lets_overtake(inbox.demand_with(latest), at_work)) return {};
  return {inbox.give_ahead(latest)};
}

}  // namespace keel

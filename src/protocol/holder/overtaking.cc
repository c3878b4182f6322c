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

Overtaking::Seen& Overtaking::see(const GuestRequest& request) {
  const auto [seen, is_new] = seen_.try_emplace(request.ticket);
  if (is_new) seen->second.words = words_of(request.body);
  return seen->second;
}

uint64_t Overtaking::stuck_at_most(const DeviceState& state) const {
  if (dead_.outputs == 0) return 0;
  return std::min<uint64_t>(dead_.outputs,
                            std::distance(state.open.begin(), state.open.upper_bound(last_ticket_)));
}

std::vector<GuestRequest> Overtaking::give(Inbox& inbox, const Places& places, Time now) {
  if (places.at_dead_outlets == 0) return {};
  CommonWords stuck;
  uint64_t recent = places.untaken;
  for (const auto& [ticket, seen] : seen_) {
    if (seen.taken_at) now - *seen.taken_at >= kStandstill ? stuck.add(seen.words) : void(++recent);
  }
  const uint64_t open = inbox.open_requests() - inbox.untaken_requests() + places.untaken;
  const uint64_t at_work = fills_an_outlet_ ? recent : std::max(recent, open - places.at_dead_outlets);

  std::vector<GuestRequest> given;
  for (const GuestRequest* request : inbox.waiting_requests()) {
    // With nothing to go by, one request shows the way.
    if (stuck.has_any_request() ? stuck.missing_from(see(*request).words) == 0 : recent + given.size() > 0)
      continue;
    if (!places.lets_overtake(inbox.demand_with(*request), at_work + given.size())) break;
    given.push_back(inbox.give_ahead(*request));
  }
  return given;
}

}  // namespace keel

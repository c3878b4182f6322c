#include "protocol/holder/loans.h"

#include "protocol/calls/calls.h"
#include "protocol/calls/service_reply.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/wire/senders.h"

namespace keel {

using kernel_notes::Order;

void Loans::tick(Guest guest) {
  guest_ = guest;
  const Time now = context_.now();
  std::set<std::string> owners;
  for (const std::string& callee : calls_.awaited_at_vms()) owners.insert(std::string(senders::kVm) + callee);
  if (guest == Guest::away || owners.empty() || !inbox_.has_waiting_calls()) moved_at_ = now;
  inbox_.expect_calls_of(std::move(owners));

  if (guest != Guest::telling) list_due_ = kLongAgo;
  if (guest != Guest::telling || !inbox_.has_calls() || !calls_.may_fill_an_outlet()) {
    held_since_ = now;
    return held_.clear();
  }
  if (!list_due_ || now < *list_due_) return;
  lend_room();
  list_due_.reset();
  hooks_.deliver(as_input(Order::list));
}

void Loans::lend_room() {
  const Time now = context_.now();
  if (held_.empty()) return void(held_since_ = now);
  const auto& [number, callee] = *held_.rbegin();
  const bool is_late = now - std::max(held_since_, calls_.last_end_at(callee)) >= kLongStandstill;
  if (is_late) held_since_ = now;
  hooks_.deliver(
      as_input(is_late || calls_.has_room_at(callee) ? Order::lend_any : Order::lend_spare, number));
}

void Loans::note_taken(const CallAnswer& order) {
  if (order.offset != static_cast<uint32_t>(Order::list)) return;
  held_.clear();
  list_due_ = context_.now() + timing::kRetry;
}

void Loans::note_held(const GuestCall& write) {
  const kernel_notes::Note note = kernel_notes::note_in(write);
  std::string callee = calls_.callee_at(write.outlet);
  if (note.kind != kernel_notes::Note::Kind::held_write || callee.empty()) return;
  held_[note.number] = std::move(callee);
  if (held_.size() > 2 * limits::kOpenRequests) held_.erase(held_.begin());
}

void Loans::advance(bool guest_runs, bool takes_calls) {
  if (!guest_runs) guest_ = Guest::away;
  if (guest_ == Guest::away || !inbox_.has_waiting_calls()) return;
  const Time now = context_.now();
  if (!takes_calls || inbox_.given_untaken() > 0 || calls_.awaited_at_vms().empty())
    return void(moved_at_ = now);

  const GuestRequest& latest =
      *std::ranges::max(inbox_.waiting_requests(senders::kVm), {}, &GuestRequest::ticket);
  if (hooks_.places().lend(inbox_.demand_with(latest))) {
    moved_at_ = now;
    hooks_.deliver(inbox_.give_ahead(latest));
  } else if (now - moved_at_ >= kLongStandstill) {
    moved_at_ = now;
    const uint64_t ticket = latest.ticket;
    inbox_.turn_away(ticket, std::string(kNoMemoryInRing));
    hooks_.turned_away(ticket);
  }
}

}  // namespace keel

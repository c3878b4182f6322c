#include "protocol/holder/loans.h"

#include <ranges>

#include "protocol/calls/calls.h"
#include "protocol/calls/service_reply.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

using kernel_notes::Order;

constexpr Duration kPauseForEachItem = 20us;  // Between surveys, which thus take little of the thread.
constexpr size_t kSpareLoansAtOnce = 32;
// For a ring whose calls cannot all be paired. Such a one is far more often slow than stuck.
constexpr Duration kLongestStandstill = 60s;

std::string vm_of(std::string_view owner) {
  return std::string(senders::is_vm(owner) ? owner.substr(senders::kVm.size()) : "");
}

// A call that is left over shows that the program makes several at once. So those that were paired with its
// other requests may not be theirs, and those requests may be at work.
bool may_hide_work(const std::string& vm, const Waits& waits) {
  const size_t paired = waits.taken.size() - WaitGraph(vm, waits, {}).at_work();
  return waits.taken.size() > 1 && waits.calls.size() + waits.held.size() > paired;
}

// Such a knot is reason enough for a loan, but not for a refusal.
bool is_knot_a_guess(const std::string& self, const Waits& own, const std::map<std::string, Waits>& others) {
  return may_hide_work(self, own) ||
         std::ranges::any_of(others, [](const auto& each) { return may_hide_work(each.first, each.second); });
}

}  // namespace

Loans::Loans(Context& context, std::string self, Inbox& inbox, Calls& calls, Hooks hooks)
    : context_(context), self_(std::move(self)), inbox_(inbox), calls_(calls), hooks_(std::move(hooks)) {}

bool Loans::has_work() const {
  return inbox_.has_waiting_calls() || !held_.empty() || calls_.withholds_any();
}

void Loans::tick(Guest guest) {
  guest_ = guest;
  ask_for_held_writes();
  const Waits own = has_work() ? waits() : Waits{};
  cycles_.refresh(own);
  std::set<std::string> owners;
  for (const auto& [vm, waits] : cycles_.others()) owners.insert(std::string(senders::kVm) + vm);
  inbox_.expect_calls_of(std::move(owners));

  const auto has_ended = [this](const auto& each) { return !inbox_.has_ticket(each.first); };
  std::erase_if(borrowers_, has_ended);
  std::erase_if(queued_words_, has_ended);
  std::erase_if(resumed_, [this](uint64_t ticket) { return !inbox_.has_ticket(ticket); });
  const Time now = context_.now();
  if (own.calls.empty() || own.queued.empty()) moved_at_ = knotted_since_ = now;
  if (own.calls.empty() || !calls_.withholds_any()) resumed_at_ = now;
  if (own.held.empty()) held_since_ = now;
}

void Loans::ask_for_held_writes() {
  if (guest_ != Guest::telling) list_due_ = kLongAgo;
  if (guest_ != Guest::telling || !inbox_.has_calls() || !calls_.may_fill_an_outlet()) return held_.clear();
  if (!list_due_ || context_.now() < *list_due_) return;
  list_due_.reset();
  hooks_.deliver(as_input(Order::list));
}

void Loans::note_taken(const CallAnswer& order) {
  if (order.offset != static_cast<uint32_t>(Order::list)) return;
  held_.clear();
  list_due_ = context_.now() + timing::kRetry;
}

void Loans::note_held(const GuestCall& write) {
  const auto [kind, number, after_ticket] = kernel_notes::note_in(write);
  std::string callee = calls_.callee_at(write.outlet);
  if (kind != kernel_notes::Note::Kind::held_write || callee.empty()) return;
  held_[number] = {std::move(callee), after_ticket};
  if (held_.size() > 2 * limits::kOpenRequests) held_.erase(held_.begin());
}

void Loans::note_reply(uint64_t ticket) {
  borrowers_.erase(ticket);
  resumed_.erase(ticket);
  waiting_borrowers_.erase(ticket);
  moved_at_ = knotted_since_ = context_.now();
}

// A guest that does not run is waiting for something else.
Waits Loans::waits() const {
  Waits waits;
  if (guest_ != Guest::away) waits.calls = calls_.awaited_at_vms();
  if (waits.calls.empty()) return waits;
  std::map<uint64_t, Time> taken_at;
  for (const Inbox::TakenRequest& request : inbox_.taken_requests()) {
    waits.taken.push_back({vm_of(request.owner), request.number, request.since});
    if (!held_.empty()) taken_at[request.ticket] = request.since;
  }
  for (const GuestRequest* call : inbox_.waiting_requests(senders::kVm))
    waits.queued.push_back({vm_of(call->owner), call->number});
  for (const uint64_t number : calls_.withheld()) waits.queued.push_back({self_, number});
  for (const auto& [number, write] : held_ | std::views::reverse) {
    const auto request = taken_at.find(write.after_ticket);
    waits.held.push_back({write.callee, number, request != taken_at.end() ? request->second : Time::min()});
  }
  return waits;
}

void Loans::advance(bool guest_runs, bool takes_calls) {
  if (!guest_runs) guest_ = Guest::away;
  if (!has_work()) return;
  if (context_.now() < survey_due_)
    return takes_calls && guest_ != Guest::away ? lend_to_known_call_back() : void();
  calls_back_.clear();
  const Places places = hooks_.places();
  if (!places.is_crowded(taken())) {
    for (const uint64_t number : calls_.withheld()) calls_.give_answer(number);
  }
  const Waits own = waits();
  if (own.calls.empty()) return;
  size_t items = own.size();
  for (const auto& [vm, waits] : cycles_.others()) items += waits.size();
  survey_due_ = context_.now() + kPauseForEachItem * static_cast<int64_t>(items);

  const Survey now = survey(own);
  if (resume(now, places)) return;
  takes_calls&& places.untaken == 0 ? lend_place(now, places) : void(knotted_since_ = context_.now());
  // Once for each list, so that the next shows what came of it.
  if (!list_due_ || room_lent_at_ + timing::kRetry >= *list_due_) return;
  std::set<std::string> callees;
  for (const auto& [number, write] : held_) callees.insert(write.callee);
  for (const std::string& callee : callees) lend_room(now, callee);
}

// An earlier holder's loans are not known.
bool Loans::is_borrower(const Inbox::TakenRequest& request) const {
  return borrowers_.contains(request.ticket) || (request.since == kLongAgo && senders::is_vm(request.owner));
}

Loans::Survey Loans::survey(const Waits& own) const {
  Survey survey{WaitGraph(self_, own, cycles_.others())};
  auto call = survey.graph.own_calls().begin();
  for (const Inbox::TakenRequest& request : inbox_.taken_requests()) {
    if (const std::optional<uint64_t> number = *call++) {
      if (!is_borrower(request)) {
        ++survey.occupancy.lenders;
      } else {
        survey.waiting_borrowers[*number] = request.ticket;
      }
    } else if (const auto borrower = borrowers_.find(request.ticket); borrower != borrowers_.end()) {
      survey.working_borrowers.add(borrower->second);
    }
  }
  survey.occupancy.at_work = survey.graph.at_work();
  survey.occupancy.borrowers_wait = !survey.waiting_borrowers.empty();
  return survey;
}

// The latest goes first, so a request that calls several times ends before others begin.
bool Loans::resume(const Survey& survey, const Places& places) {
  const std::vector<uint64_t> withheld = calls_.withheld();
  if (withheld.empty()) return false;
  if (resumed_.empty() || places.free_bytes > free_before_resumed_) free_before_resumed_ = places.free_bytes;
  uint64_t room = places.may_resume(survey.graph.at_work(), resumed_.size(),
                                    free_before_resumed_ - places.free_bytes, context_.now() - resumed_at_);
  // The place that is kept is then for those that have resumed before, and have called again.
  Occupancy occupancy = survey.occupancy;
  const bool resumed_wait =
      std::ranges::any_of(survey.waiting_borrowers | std::views::values,
                          [this](uint64_t ticket) { return resumed_.contains(ticket); });
  bool any = false;
  for (const uint64_t number : withheld | std::views::reverse) {
    if (const auto borrower = survey.waiting_borrowers.find(number);
        borrower != survey.waiting_borrowers.end()) {
      const bool is_first = !resumed_.contains(borrower->second);
      occupancy.borrowers_wait = is_first && resumed_wait;
      if (places.spare(occupancy) == 0 || (is_first && room == 0)) continue;
      ++occupancy.at_work;
      if (is_first) {
        --room;
        resumed_.insert(borrower->second);
        resumed_at_ = context_.now();
      }
    }
    calls_.give_answer(number);
    any = true;
  }
  return any;
}

const RequestWords& Loans::words(const GuestRequest& request) {
  const auto [known, is_new] = queued_words_.try_emplace(request.ticket);
  if (is_new) known->second = words_of(request.body);
  return known->second;
}

// The deepest call is the nearest to the end of its chain, so that the fewest loans undo a knot. But if
// borrowers are still at work, they may be waiting for a lock, and so would a call that is like them.
void Loans::lend_place(const Survey& survey, const Places& places) {
  const Time now = context_.now();
  const WaitGraph::Trail trail = survey.graph.follow();
  using Rank = std::tuple<Need, size_t, uint32_t, uint64_t>;
  std::map<std::string_view, std::pair<Rank, const GuestRequest*>> best;  // Of each caller.
  std::set<Rank> calls_back;
  for (const GuestRequest* call : inbox_.waiting_requests(senders::kVm)) {
    const std::string caller = vm_of(call->owner);
    if (!cycles_.others().contains(caller)) continue;
    const auto found = trail.queued.find({caller, call->number});
    const auto [need, depth] =
        found != trail.queued.end() ? found->second : WaitGraph::Verdict{Need::possible};
    const size_t unlike = survey.working_borrowers.missing_from(words(*call));
    auto& choice = best[call->owner];
    const Rank rank{need, unlike, depth, call->ticket};
    choice = std::max(choice, {rank, call});
    if (need >= Need::call_back && depth > 0) calls_back.insert(rank);
  }
  for (const Rank& rank : calls_back) calls_back_.push_back(std::get<3>(rank));
  lenders_ = survey.occupancy.lenders;
  const auto waiting = std::views::values(survey.waiting_borrowers);
  waiting_borrowers_ = {waiting.begin(), waiting.end()};
  std::map<Rank, const GuestRequest*, std::greater<>> ranked;
  for (const auto& [owner, choice] : best) ranked.insert(choice);
  for (const auto& [rank, call] : ranked) {
    const Demand demand = inbox_.demand_with(*call);
    const Duration standstill = std::min(now - moved_at_, demand.waited);
    if (places.lend(demand, {std::get<Need>(rank), survey.occupancy, standstill})) return give(*call);
  }

  if (ranked.empty() ||
      (std::get<Need>(ranked.begin()->first) != Need::knot && places.spare(survey.occupancy) > 0))
    knotted_since_ = now;
  // Meanwhile another VM of the ring may find the memory.
  if (now - knotted_since_ < kLongStandstill) return;
  if (now - knotted_since_ < kLongestStandstill && is_knot_a_guess(self_, waits(), cycles_.others())) return;
  knotted_since_ = now;
  const uint64_t ticket = ranked.begin()->second->ticket;
  inbox_.turn_away(ticket, std::string(kNoMemoryInRing));
  hooks_.turned_away(ticket);
}

void Loans::lend_to_known_call_back() {
  if (calls_back_.empty() || inbox_.given_untaken() > 0) return;
  const std::vector<const GuestRequest*> queued = inbox_.waiting_requests(senders::kVm);
  const auto call = std::ranges::find(queued, calls_back_.back(), &GuestRequest::ticket);
  calls_back_.pop_back();
  const uint64_t at_work = taken() - std::min(taken(), lenders_ + waiting_borrowers_.size());
  const Plea plea{Need::call_back, {lenders_, at_work, !waiting_borrowers_.empty()}};
  if (call != queued.end() && hooks_.places().lend(inbox_.demand_with(**call), plea)) give(**call);
}

void Loans::give(const GuestRequest& call) {
  moved_at_ = knotted_since_ = context_.now();
  borrowers_[call.ticket] = words(call);
  hooks_.deliver(inbox_.give_ahead(call));
}

void Loans::lend_room(const Survey& survey, const std::string& callee) {
  const WaitGraph::Trail trail = survey.graph.follow(callee);
  std::set<std::tuple<Need, uint32_t, uint64_t>, std::greater<>> ranked;
  for (const auto& [number, verdict] : trail.held) {
    if (held_.at(number).callee == callee) ranked.emplace(verdict.need, verdict.depth, number);
  }
  if (ranked.empty()) return;
  for (const auto& [need, depth, number] : ranked | std::views::take(kSpareLoansAtOnce))
    hooks_.deliver(as_input(Order::lend_spare, number));

  // The rest of the room must last to the end of a chain, so the ring follows only its deepest.
  const Time now = room_lent_at_ = context_.now();
  const auto [need, depth, number] = *ranked.begin();
  const Duration standstill = now - std::max(held_since_, calls_.last_end_at(callee));
  const bool has_room = calls_.has_room_at(callee);
  const bool is_due = need != Need::knot || !has_room
                          ? (need == Need::knot || has_room) && standstill >= kLongStandstill
                          : depth >= trail.deepest_held || standstill >= kStandstill;
  if (!is_due) return;
  held_since_ = now;
  if (!has_room && is_knot_a_guess(self_, waits(), cycles_.others())) return;  // It would be refused.
  hooks_.deliver(as_input(Order::lend_any, number));
}

}  // namespace keel

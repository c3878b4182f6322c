// When a primary gives its guest the requests that wait in the inbox.
#include "protocol/calls/calls.h"
#include "protocol/holder/loans.h"
#include "protocol/holder/overtaking.h"
#include "protocol/holder/primary.h"

namespace keel {
namespace {

// A busy service fills its places for an instant all the time, which is no news for an operator.
constexpr Duration kNotableWait = 1s;

}  // namespace

Places Primary::places() const {
  const DeviceState& state = journal_.state();
  Places places{declared_concurrency(state), uint64_t{guest_sizes().memory_pages} * kPageSize};
  if (const std::optional<Vitals> vitals = machine_ ? machine_->vitals() : std::nullopt)
    places.free_bytes = vitals->free_bytes;
  places.untaken = inbox_.given_untaken();
  // A new holder gives requests before a tick has recorded the mark.
  places.guarded = is_guarded(state) || needs_guard();
  for (const auto& [outlet, stream] : state.streams) places.open_swaps += stream.swaps.size();
  places.at_dead_outlets = overtaking_->stuck_at_most(state);
  places.at_silent_hosts = calls_->awaiting_silent_senders();
  places.used_at_rest = used_at_rest_;
  return places;
}

// An import may come from a host of 0.4.0 at any level. A kernel of that time keeps no account of what is
// owed.
bool Primary::needs_guard() const {
  if (!old_kernel_.value_or(false)) return false;
  if (context_.level() < kSeventhLevel) return true;
  if (journal_.state().import.parts == 0 || was_ever_guarded(journal_.state())) return false;
  const std::optional<Vitals> vitals = machine_ ? machine_->vitals() : std::nullopt;
  return vitals ? !vitals->owing.known : owing_ && !owing_->known;
}

void Primary::note_dead_outlets(bool kernel_tells) {
  const DeviceState& state = journal_.state();
  // If all outlets are dead, more requests would only wait too.
  const auto is_dead = [this](const std::string& outlet) {
    return std::ranges::count(streams_.in_use(), outlet) > 0 ? streams_.in_trouble(outlet)
                                                             : calls_->stuck_at(outlet) > 0;
  };
  const bool has_working = state.outlets.size() > 1 && !std::ranges::all_of(state.outlets, is_dead);
  Overtaking::DeadOutlets dead;
  for (size_t place = 0; has_working && place < std::min(state.outlets.size(), dead.places.size()); ++place) {
    const std::string& outlet = state.outlets[place];
    dead.places[place] = is_dead(outlet);
    if (dead.places[place]) dead.outputs += state.stream(outlet).swaps.size() + calls_->stuck_at(outlet);
  }
  overtaking_->note_outlets(dead, kernel_tells, state, inbox_);
}

void Primary::start_admission() {
  overtaking_ = std::make_unique<Overtaking>();
  loans_ = std::make_unique<Loans>(
      context_, local_.meta().name, inbox_, *calls_,
      Loans::Hooks{
          .places = [this] { return places(); },
          .deliver = [this](GuestInput input) { machine_->deliver(untaken_.emplace_back(std::move(input))); },
          .turned_away = [this](uint64_t ticket) { activity_.abandoned({ticket}); }});
}

void Primary::overtake() {
  if (!machine_ || !serves_http() || holds_requests()) return;
  for (GuestRequest& request : overtaking_->give(inbox_, places(), context_.now()))
    machine_->deliver(untaken_.emplace_back(std::move(request)));
}

void Primary::tick_admission() {
  using enum Loans::Guest;
  const bool tells = context_.level() >= kEighthLevel && !old_kernel_.value_or(true);
  loans_->tick(!machine_ || !leased() || !serves_http() ? away : tells ? telling : running);

  const DeviceState& state = journal_.state();
  if (state.open.empty() && machine_ && machine_->vitals()) {
    const Places now = places();
    used_at_rest_ = now.memory_bytes - std::min(now.memory_bytes, now.free_bytes);
  }
  note_dead_outlets(tells && began_at_eighth_level_);
  if (inbox_.has_waiting()) overtake();
  if (context_.leases.seal() && needs_guard() && !handing_over_ && serves_http() &&
      declared_concurrency(state) == 0 && !is_guarded(state))
    journal_.record(guard_event(true));
}

std::string Primary::why_requests_wait() const {
  const std::optional<Demand> demand = inbox_.next_demand();
  if (!demand || demand->waited < kNotableWait || !serves_http() || holds_requests()) return "";
  const Places now = places();
  if (!now.has_place(*demand)) {
    return fmt::format("all {} of its places for requests are held; see `keel vm set --concurrency`",
                       now.count());
  }
  if (now.has_memory(*demand)) return "";
  return fmt::format("it has too little free memory for another request{}",
                     now.guarded ? "; see `keel vm set --concurrency`" : "");
}

void Primary::set_concurrency(uint32_t concurrency, Callback<> done) {
  // The import's end brings the original's.
  if (journal_.state().import.open) return done(fail(Errc::conflict, "{}", why_closed()));
  journal_.record(concurrency_event(concurrency));
  if (is_guarded(journal_.state())) journal_.record(guard_event(false));
  commit_change({}, std::move(done));
  wake();
}

}  // namespace keel

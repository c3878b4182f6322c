// When a primary gives its guest the requests that wait in the inbox.
#include "protocol/calls/calls.h"
#include "protocol/holder/loans.h"
#include "protocol/holder/primary.h"
#include "protocol/program/overtaking.h"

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
  places.guarded = is_guarded(state) || (context_.level() < kSeventhLevel && old_kernel_.value_or(false));
  for (const auto& [outlet, stream] : state.streams) places.open_swaps += stream.swaps.size();
  places.at_dead_outlets = overtaking_->stuck_at_most(state);
  places.used_at_rest = used_at_rest_;
  return places;
}

uint64_t Primary::outputs_at_dead_outlets() const {
  const DeviceState& state = journal_.state();
  // If all outlets are dead, more requests would only wait too.
  const auto is_dead = [this](const std::string& outlet) {
    return std::ranges::count(streams_.in_use(), outlet) > 0 ? streams_.in_trouble(outlet)
                                                             : calls_->stuck_at(outlet) > 0;
  };
  if (state.outlets.size() == 1 || std::ranges::all_of(state.outlets, is_dead)) return 0;
  uint64_t outputs = 0;
  for (const std::string& outlet : state.outlets) {
    if (is_dead(outlet)) outputs += state.stream(outlet).swaps.size() + calls_->stuck_at(outlet);
  }
  return outputs;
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
  overtaking_->note_outputs(outputs_at_dead_outlets(), state, inbox_);
  if (inbox_.has_waiting()) overtake();
  if (context_.leases.seal() && context_.level() < kSeventhLevel && old_kernel_.value_or(false) &&
      !handing_over_ && serves_http() && declared_concurrency(state) == 0 && !is_guarded(state))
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

#include "protocol/holder/admission.h"

#include "protocol/calls/calls.h"
#include "protocol/devices/streams.h"
#include "protocol/ports/kernel_notes.h"

namespace keel {
namespace {

// A busy service fills its places for an instant all the time, which is no news for an operator.
constexpr Duration kNotableWait = 1s;
// With as many again as it took in its last epoch, enough to keep a service busy for the next. The rest wait
// where another owner's can pass them.
constexpr size_t kMostUnaccepted = 64;

}  // namespace

Admission::Admission(Tenure& tenure, const OutputCommit& output, Guest& guest, Inbox& inbox,
                     const Streams& streams, Calls& calls, std::function<bool()> holds_requests)
    : tenure_(tenure),
      output_(output),
      guest_(guest),
      inbox_(inbox),
      streams_(streams),
      calls_(calls),
      holds_requests_(std::move(holds_requests)),
      loans_(tenure.context, tenure.meta().name, inbox, calls,
             {.places = [this] { return places(); },
              .deliver = [this](GuestInput input) { guest_.deliver(std::move(input)); },
              .turned_away = [this](uint64_t ticket) { tenure_.activity.abandoned({ticket}); }}) {}

void Admission::tick() {
  using enum Loans::Guest;
  const bool tells = !guest_.old_kernel().value_or(true);
  loans_.tick(!guest_.runs() || !tenure_.leased() || !tenure_.serves_http() ? away
              : tells                                                       ? telling
                                                                            : running);

  const DeviceState& state = tenure_.state();
  if (state.open.empty() && guest_.vitals()) {
    const Places now = places();
    used_at_rest_ = now.memory_bytes - std::min(now.memory_bytes, now.free_bytes);
  }
  note_dead_outlets(tells);
  if (inbox_.has_waiting()) overtake();
  if (needs_guard() && !tenure_.handing_over && tenure_.serves_http() && declared_concurrency(state) == 0 &&
      !is_guarded(state))
    tenure_.journal.record(guard_event(true));
}

void Admission::advance() {
  give_requests();
  loans_.advance(guest_.runs(), !holds_requests_() || needs_call_back());
}

// A program with the devices takes requests when it chooses to, so it can be given them all.
void Admission::give_requests() {
  if (!guest_.runs()) return take_back_requests();
  guest_.note_kernel_age();
  const bool only_calls = needs_call_back();
  if ((holds_requests_() && !only_calls) || !inbox_.has_waiting()) return;
  std::function<bool(const Demand&)> fits;
  if (tenure_.serves_http()) {
    fits = [this, now = places()](const Demand& demand) {
      return inbox_.given_untaken() < kMostUnaccepted + taken_in_last_epoch_ && now.admit(demand);
    };
  }
  while (auto request = only_calls ? inbox_.give_from_vm(fits) : inbox_.give(fits))
    guest_.deliver(std::move(*request));
}

void Admission::take_back_requests() {
  std::deque<GuestInput>& untaken = guest_.untaken();
  for (GuestInput& input : std::exchange(untaken, {})) {
    auto* request = std::get_if<GuestRequest>(&input);
    request != nullptr ? inbox_.hold(std::move(*request)) : untaken.push_back(std::move(input));
  }
}

// A callee may be silent because its call back is among the requests that are kept waiting. Nothing marks
// such a call, and other VMs' new work could keep the program busy for ever. So they get in only once it
// seems stuck.
bool Admission::needs_call_back() {
  constexpr Duration kStuck = 2s;
  if (!holds_requests_()) {
    callee_silent_since_.reset();
    return false;
  }
  const Time now = tenure_.context.now();
  const auto is_silent_vm = [this](const PendingOutput& pending) {
    return pending.awaited && !tenure_.context.ports.outlets.callee_of(pending.outlet).empty();
  };
  const bool waits = tenure_.serves_http() && std::ranges::any_of(output_.pending(), is_silent_vm);
  const bool has_stuck = callee_silent_since_ && now - *callee_silent_since_ >= kStuck;
  if (!has_stuck)
    callee_silent_since_ = waits ? std::optional(callee_silent_since_.value_or(now)) : std::nullopt;
  return waits && has_stuck;
}

void Admission::note_taken(const GuestInput& input) {
  if (const auto* request = std::get_if<GuestRequest>(&input)) {
    ++taken_in_epoch_;
    overtaking_.note_taken(*request, tenure_.context.now());
  } else if (const auto* answer = std::get_if<CallAnswer>(&input);
             answer != nullptr && answer->ticket == kernel_notes::kTicket) {
    loans_.note_taken(*answer);
  }
}

void Admission::note_outputs(const Epoch& epoch) {
  taken_in_last_epoch_ = std::exchange(taken_in_epoch_, 0);
  for (const GuestCall& call : epoch.calls) {
    overtaking_.note_call(call, tenure_.state());
    if (call.ticket == kernel_notes::kTicket) loans_.note_held(call);
  }
  for (const GuestReply& reply : epoch.replies) loans_.note_reply(reply.ticket);
}

Places Admission::places() const {
  const DeviceState& state = tenure_.state();
  Places places{declared_concurrency(state), uint64_t{tenure_.guest_sizes().memory_pages} * kPageSize};
  if (const std::optional<Vitals> vitals = guest_.vitals()) places.free_bytes = vitals->free_bytes;
  places.untaken = inbox_.given_untaken();
  // A new holder gives requests before a tick has recorded the mark.
  places.guarded = is_guarded(state) || needs_guard();
  for (const auto& [outlet, stream] : state.streams) places.open_swaps += stream.swaps.size();
  places.at_dead_outlets = overtaking_.stuck_at_most(state);
  places.at_silent_hosts = calls_.awaiting_silent_senders();
  places.used_at_rest = used_at_rest_;
  return places;
}

// The guest may come straight from a host of 0.4.0, by a lift or an import. A kernel of that time keeps no
// account of what is owed.
bool Admission::needs_guard() const {
  const DeviceState& state = tenure_.state();
  if (!guest_.old_kernel().value_or(false) || was_ever_guarded(state)) return false;
  const std::optional<Vitals> vitals = guest_.vitals();
  return vitals ? !vitals->owing.known : guest_.owing() && !guest_.owing()->known;
}

void Admission::note_dead_outlets(bool kernel_tells) {
  const DeviceState& state = tenure_.state();
  Overtaking::DeadOutlets dead;
  if (state.outlets.size() > 1) {
    std::map<std::string, size_t> stuck = calls_.stuck();
    for (const std::string& outlet : streams_.in_trouble())
      stuck[outlet] += state.stream(outlet).swaps.size();
    for (size_t place = 0; place < std::min(state.outlets.size(), dead.places.size()); ++place) {
      const auto found = stuck.find(state.outlets[place]);
      if (found == stuck.end()) continue;
      dead.places.set(place);
      dead.outputs += found->second;
    }
    // If all outlets are dead, more requests would only wait too.
    if (dead.places.count() == state.outlets.size()) dead = {};
  }
  overtaking_.note_outlets(dead, kernel_tells, state, inbox_);
}

void Admission::overtake() {
  if (!guest_.runs() || !tenure_.serves_http() || holds_requests_()) return;
  for (GuestRequest& request : overtaking_.give(inbox_, places(), tenure_.context.now()))
    guest_.deliver(std::move(request));
}

std::string Admission::why_requests_wait() const {
  const std::optional<Demand> demand = inbox_.next_demand();
  if (!demand || demand->waited < kNotableWait || !tenure_.serves_http() || holds_requests_()) return "";
  const Places now = places();
  if (!now.has_place(*demand)) {
    return fmt::format("all {} of its places for requests are held; see `keel vm set --concurrency`",
                       now.count());
  }
  if (now.has_memory(*demand)) return "";
  return fmt::format("it has too little free memory for another request{}",
                     now.guarded ? "; see `keel vm set --concurrency`" : "");
}

}  // namespace keel

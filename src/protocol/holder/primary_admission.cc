// When a primary gives its guest the requests that wait in the inbox.
#include "protocol/calls/calls.h"
#include "protocol/holder/primary.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

// A busy service fills its places for an instant all the time, which is no news for an operator.
constexpr Duration kNotableWait = 1s;

std::string caller_of(const GuestRequest& request) { return request.owner.substr(senders::kVm.size()); }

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
  places.at_dead_outlets = stuck_requests_.at_most(state);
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

// The latest call is the likeliest to be at the end of a chain, so that the fewest loans undo a knot.
void Primary::lend_place() {
  const std::vector<const GuestRequest*> waiting = inbox_.latest_from_vms();
  if (waiting.empty() || inbox_.given_untaken() > 0) return;
  const CallCycles::Counts calls = cycles_.follow(calls_->awaited_at_vms());
  const Places now = places();
  for (const GuestRequest* request : waiting) {
    if (!calls.contains(caller_of(*request))) continue;
    const auto older_than = [&](Duration age) {
      return cycles_.follow(calls_->awaited_at_vms(context_.now() - age))[caller_of(*request)];
    };
    // A call back comes after its call. The inbox's clock is up to a tick behind.
    const Demand demand = inbox_.demand_with(*request);
    const size_t lenders = older_than(demand.waited - timing::kTick);
    Duration standstill = std::chrono::floor<std::chrono::seconds>(context_.now() - lent_at_);
    while (standstill >= 1s && older_than(standstill) == 0) standstill /= 2;
    if (!now.lend(demand, lenders, standstill)) continue;
    lent_at_ = context_.now();
    return machine_->deliver(untaken_.emplace_back(inbox_.give_ahead(*request)));
  }
}

void Primary::tick_admission() {
  const std::vector<const GuestRequest*> waiting = inbox_.latest_from_vms();
  CallCycles::Counts calls;
  if (machine_ && !waiting.empty()) calls = calls_->awaited_at_vms();
  const auto is_callees = [&](const GuestRequest* request) { return calls.contains(caller_of(*request)); };
  cycles_.refresh(std::ranges::all_of(waiting, is_callees) ? CallCycles::Counts{} : calls);

  const DeviceState& state = journal_.state();
  stuck_requests_.note_outputs(outputs_at_dead_outlets(), state);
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

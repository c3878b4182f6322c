// When a primary gives its guest the requests that wait in the inbox.
#include "protocol/calls/calls.h"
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
  // If all outlets are dead, more requests would only wait too.
  const auto is_dead = [this](const std::string& outlet) {
    return std::ranges::count(streams_.in_use(), outlet) > 0 ? streams_.in_trouble(outlet)
                                                             : calls_->stuck_at(outlet) > 0;
  };
  if (state.outlets.size() == 1 || std::ranges::all_of(state.outlets, is_dead)) return places;
  for (const std::string& outlet : state.outlets) {
    if (is_dead(outlet))
      places.at_dead_outlets += state.stream(outlet).swaps.size() + calls_->stuck_at(outlet);
  }
  return places;
}

std::string Primary::why_requests_wait() const {
  const std::optional<Demand> demand = inbox_.next_demand();
  if (!demand || demand->waited < kNotableWait || !serves_http() || holds_requests()) return "";
  const Places now = places();
  if (!now.has_place(*demand)) {
    return fmt::format("all {} of its places for requests are held; see `keel vm set --concurrency`",
                       now.count());
  }
  return now.has_memory(*demand) ? "" : "it has too little free memory for another request";
}

void Primary::set_concurrency(uint32_t concurrency, Callback<> done) {
  // The import's end brings the original's.
  if (journal_.state().import.open) return done(fail(Errc::conflict, "{}", why_closed()));
  journal_.record(concurrency_event(concurrency));
  commit_change({}, std::move(done));
  wake();
}

}  // namespace keel

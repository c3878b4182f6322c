#include "protocol/devices/streams.h"

#include <boost/container/small_vector.hpp>

#include "protocol/lineage/lineage.h"
#include "protocol/program/http_guest.h"
#include "protocol/usage/ties.h"

namespace keel {

Streams::Streams(Context& context, const Replica& local, Generation generation, Journal& journal,
                 Debts& debts, Hooks hooks)
    : context_(context),
      local_(local),
      generation_(generation),
      journal_(journal),
      debts_(debts),
      hooks_(std::move(hooks)) {
  update_in_use();
  release()();
}

void Streams::update_in_use() {
  in_use_ = state().outlets_in_use();
  if (state().unchecked) add_missing(in_use_, context_.ports.outlets.names());
  for (const std::string& outlet : in_use_) {
    streams_.try_emplace(
        outlet, context_, local_, generation_, outlet, state(),
        Stream::Hooks{.deliver = [this, outlet](Outcome outcome) { answered(outlet, std::move(outcome)); },
                      .verified = [this] { lift_ceilings(); },
                      .halt = hooks_.halt,
                      .bulkhead = hooks_.bulkhead});
  }
}

void Streams::salvaged(bool in_doubt) {
  journal_.record(device::Salvaged{true});
  for (const std::string& outlet : in_doubt ? in_use_ : OutletNames{})
    journal_.record(device::OnOutlet{outlet, device::Ceiling{state().stream(outlet).answered()}});
  start_from_state();
}

void Streams::start_from_state() {
  update_in_use();
  for (auto& [outlet, stream] : streams_) stream.start_from_state();
}

void Streams::lift_ceilings() {
  const auto verified = [this](const std::string& outlet) { return streams_.at(outlet).verified(); };
  if (state().unchecked) {
    if (!std::ranges::all_of(in_use_, verified)) return;
    journal_.record(device::Salvaged{false});
  }
  for (const std::string& outlet : in_use_) {
    if (verified(outlet) && state().stream(outlet).ceiling)
      journal_.record(device::OnOutlet{outlet, device::Ceiling{}});
  }
  update_in_use();
  if (journal_.changed()) hooks_.cut();
}

void Streams::change_program(const Program& program, std::deque<GuestInput>& untaken) {
  const OutletNames before = state().outlets;
  journal_.record(program);
  update_in_use();
  for (GuestInput& input : std::exchange(untaken, {})) {
    if (auto* outcome = std::get_if<Outcome>(&input)) {
      const auto [place, number] = SwapId::unpack(outcome->number);
      outcome->number = number;
      answered(before[place], std::move(*outcome));
    } else {
      untaken.push_back(std::move(input));
    }
  }
}

void Streams::answered(const std::string& outlet, Outcome outcome) {
  debts_.decided(outlet, outcome);
  const OutletNames& outlets = state().outlets;
  const size_t place = std::ranges::find(outlets, outlet) - outlets.begin();
  if (place == outlets.size()) {  // The program that made the swap is gone, and so is its outlet.
    ties::note_outcome(journal_, outlet, outcome.number, outcome.swapped);
    journal_.record(device::OnOutlet{outlet, device::Learned{outcome.number}});
    return update_in_use();
  }
  outcome.number = SwapId{place, outcome.number}.pack();
  hooks_.deliver(std::move(outcome));
}

std::vector<SwapNumbers> Streams::numbers(const OutletNames& outlets) const {
  std::vector<SwapNumbers> all;
  // A service's kernel tells them apart itself, and wakes its writers at each.
  const bool has_port = state().program && http_guest::port_in(state().program->environment) != 0;
  for (const std::string& outlet : outlets) {
    const StreamState& stream = state().stream(outlet);
    all.push_back(
        {outlet, stream.issued() + 1, stream.learned + 1, has_port ? 1 : debts_.first_own_swap(outlet)});
  }
  return all;
}

std::string Streams::why_no_room(const OutletNames& outlets) const {
  const size_t share = OutletShares(limits::kOpenSwaps, outlets.size()).own;
  size_t left_over = 0;
  for (const auto& [outlet, stream] : state().streams)
    left_over +=
        stream.swaps.size() - std::min(stream.swaps.size(), std::ranges::count(outlets, outlet) * share);
  if (left_over <= limits::kOpenSwaps) return "";
  return fmt::format("earlier programs have left {} swaps open, so its outlets cannot change yet", left_over);
}

bool Streams::plausible(const Epoch& epoch, const std::deque<GuestInput>& untaken) const {
  if (epoch.swaps.empty()) return true;
  const OutletNames& outlets = state().outlets;
  boost::container::small_vector<size_t, limits::kFewOutlets> open;
  for (const std::string& outlet : outlets) open.push_back(state().stream(outlet).swaps.size());
  // The guest may have taken each of these before it made any swap.
  for (const GuestInput& input : untaken | std::views::take(epoch.inputs_taken)) {
    if (const auto* outcome = std::get_if<Outcome>(&input)) {
      size_t& count = open.at(SwapId::unpack(outcome->number).outlet);
      count -= std::min<size_t>(count, 1);
    }
  }
  const OutletShares shares(limits::kOpenSwaps, outlets.size());
  size_t borrowed = 0;
  for (const size_t count : open) borrowed += shares.borrowed(count);
  for (const GuestSwap& swap : epoch.swaps) {
    if (swap.outlet >= open.size() || !shares.has_room(open[swap.outlet], borrowed)) return false;
    if (++open[swap.outlet] > shares.own) ++borrowed;
  }
  return true;
}

void Streams::taken(const GuestInput& input) {
  const auto* outcome = std::get_if<Outcome>(&input);
  if (outcome == nullptr) return;
  const auto [place, number] = SwapId::unpack(outcome->number);
  ties::note_outcome(journal_, state().outlets[place], number, outcome->swapped);
  journal_.record(device::OnOutlet{state().outlets[place], device::Learned{number}});
}

bool Streams::take(Epoch& epoch, Secrets& /*secrets*/) {
  for (GuestSwap& swap : epoch.swaps) issued(std::move(swap));
  return !epoch.swaps.empty();
}

void Streams::issued(GuestSwap swap) {
  const std::string& outlet = state().outlets[swap.outlet];
  const StreamState& stream = state().stream(outlet);
  if (!stream.ceiling && (state().unchecked || !streams_.at(outlet).verified()))
    journal_.record(device::OnOutlet{outlet, device::Ceiling{stream.issued()}});
  journal_.record(device::OnOutlet{outlet, device::Issued{std::move(static_cast<SwapRequest&>(swap))}});
}

std::function<void()> Streams::release() {
  std::vector<std::tuple<Stream*, uint64_t, uint64_t>> marks;
  marks.reserve(streams_.size());
  for (auto& [outlet, stream] : streams_)
    marks.emplace_back(&stream, state().stream(outlet).sendable(), state().stream(outlet).learned);
  return [marks = std::move(marks)] {
    for (const auto& [stream, sendable, learned] : marks) stream->release(sendable, learned);
  };
}

void Streams::pump(Time lease_deadline) {
  for (const std::string& outlet : in_use_) streams_.at(outlet).pump(lease_deadline);
}

void Streams::fence_earlier() {
  for (const std::string& outlet : in_use_) streams_.at(outlet).fence_earlier();
}

OutletNames Streams::in_use_where(bool (Stream::*holds)() const) const {
  OutletNames names;
  std::ranges::copy_if(in_use_, std::back_inserter(names),
                       [&](const std::string& outlet) { return (streams_.at(outlet).*holds)(); });
  return names;
}

uint64_t Streams::unanswered(const std::string& outlet) const {
  const StreamState& stream = state().stream(outlet);
  return stream.issued() -
         std::min(stream.issued(), std::max(stream.answered(), streams_.at(outlet).answered()));
}

void Streams::add_pending(std::vector<PendingOutput>& all) const {
  for (const std::string& outlet : in_use_) {
    if (const uint64_t open = unanswered(outlet); open > 0)
      all.push_back({.outlet = outlet,
                     .open_swaps = open,
                     .awaited = debts_.has_open_swaps_at(outlet) && streams_.at(outlet).held_up()});
  }
}

std::string Streams::trouble() const {
  std::string all;
  const OutletNames names = in_trouble();
  for (const std::string& outlet : names | std::views::take(limits::kFewOutlets))
    all += (all.empty() ? "" : "; ") + streams_.at(outlet).trouble();
  if (names.size() > limits::kFewOutlets)
    all += fmt::format("; and for {} more outlets", names.size() - limits::kFewOutlets);
  return all;
}

void Streams::describe(VmStatus& status) const {
  for (const auto& [outlet, stream] : state().streams) {
    status.swaps_issued += stream.issued();
    status.swaps_answered += streams_.contains(outlet) ? streams_.at(outlet).answered() : stream.learned;
  }
  for (const std::string& outlet : in_use_) {
    const Stream& stream = streams_.at(outlet);
    status.streams.push_back(
        {outlet, state().stream(outlet).issued(), stream.answered(), stream.verified(), stream.trouble()});
  }
  status.drill = lineage::is_drill(state());
  status.unstarted = state().import.open || lineage::awaits_start(state());
  if (const auto& origin = state().origin; origin && origin->end && origin->name == status.name)
    status.replaces = origin->id;
  status.worth_backing_up = !status.drill && !state().import.open && !state().origin;
  // A copy that has never run has sent nothing that a service could contradict.
  status.stream_checked = state().import.open || state().origin || lineage::awaits_start(state()) ||
                          std::ranges::all_of(status.streams, &StreamStatus::checked);
}

void Streams::check() const {
  KEEL_ASSERT_VM(state().outlets.size() <= limits::kOutlets);
  for (const std::string& outlet : in_use_) KEEL_ASSERT_VM(streams_.contains(outlet));
  for (const auto& [outlet, stream] : state().streams) {
    KEEL_ASSERT_VM(stream.inherited.outcomes.size() <= stream.inherited.last);
    KEEL_ASSERT_VM(stream.swaps.empty() || std::ranges::count(in_use_, outlet) == 1);
  }
}

}  // namespace keel

#include "protocol/lineage/origin.h"

namespace keel {
namespace {

// A forced recovery can drop a swap and give its number to another, so the number alone proves nothing.
bool is_next_open_swap(const Decision& decision, const HeldCopy& copy, const Findings& findings) {
  const SwapRequest& open = copy.open.front();
  if (decision.request) return decision.request->key == open.key && decision.request->value == open.value;
  const auto not_since_export = [&](const std::optional<Generation>& generation) {
    return generation && *generation <= copy.origin.generation;
  };
  return copy.inherited.last < copy.exported.sendable &&
         (not_since_export(findings.forced) || not_since_export(decision.latest_sender));
}

void take_outcomes(HeldCopy& copy, const Findings& findings) {
  for (; !copy.open.empty(); copy.open.pop_front()) {
    const auto decided = findings.decisions.find(copy.next());
    if (decided == findings.decisions.end() || !is_next_open_swap(decided->second, copy, findings)) return;
    copy.inherited.outcomes.push_back(decided->second.outcome);
    copy.inherited.outcomes.back().number = ++copy.inherited.last;
  }
}

// Empty if `last_applied` is the last swap that the copy could ever repeat.
std::string why_endless(const HeldCopy& copy, const Findings& findings) {
  const std::string& name = copy.origin.name;
  if (!copy.origin.id) return "the import did not say which VM the export is of";
  if (!copy.origin.end) return name + " is not known to be deleted or halted, so it may send more";
  if (!findings.fenced) return "the stream of " + name + " is not yet fenced";
  if (findings.last_applied < copy.next() - 1)
    return "the service lacks swaps that it had answered for " + name;
  if (copy.ancestors.shared || findings.other_kin)
    return name + " was itself a copy, and another VM of its line may have run";
  if (copy.from_first_release)
    return "release 0.1.0 loaded " + name + ", and left no sign of the copies that it ran";
  return findings.other_copy ? "another copy of " + name + " has been allowed to run" : "";
}

}  // namespace

std::string SwapRange::text() const {
  return last == kEndless ? fmt::format("{}-", first) : fmt::format("{}-{}", first, last);
}

HeldCopy HeldCopy::of(const DeviceState& state, const std::string& outlet) {
  const StreamState& stream = state.stream(outlet);
  const auto answered =
      static_cast<ptrdiff_t>(std::min(stream.answered() - stream.learned, stream.swaps.size()));
  return {outlet,
          *state.origin,
          stream.exported,
          stream.inherited,
          {stream.swaps.begin() + answered, stream.swaps.end()},
          lineage::of_original(state),
          !state.program};
}

void Findings::learn(Decision decision) {
  const auto [known, added] = decisions.try_emplace(decision.outcome.number, decision);
  if (!added && !known->second.request && known->second.outcome.swapped == decision.outcome.swapped)
    known->second.request = std::move(decision.request);
}

bool Risk::accepted_by(const Consent& consent) const {
  if (!swaps) return true;
  if (!copy.origin.end && !consent.beside_original) return false;
  return consent.swaps && consent.swaps->covers(*swaps) && (copy.open.empty() || consent.resend_open);
}

std::string Risk::swaps_text() const {
  return copy.outlet == kDefaultOutlet ? swaps->text() : copy.outlet + ':' + swaps->text();
}

std::string Risk::reason_to_hold(const std::string& vm) const {
  return fmt::format("it could repeat swaps {} of its original: {}; see `keel vm accept {}`", swaps_text(),
                     why, vm);
}

Risk assess(HeldCopy copy, const Findings& findings) {
  take_outcomes(copy, findings);
  const uint64_t first = copy.next();
  if (std::string why = why_endless(copy, findings); !why.empty())
    return {std::move(copy), SwapRange{first}, std::move(why)};
  if (findings.last_applied < first) return {std::move(copy)};
  return {std::move(copy), SwapRange{first, *findings.last_applied},
          "the service decided them, and the export does not account for them"};
}

std::vector<DeviceEvent> hold_events(const DeviceState& state, const device::Origin& origin,
                                     const std::vector<Risk>& risks, bool runs_alone,
                                     const std::string& reason) {
  if (!state.origin) return {};
  std::vector<DeviceEvent> events{device::Halted{reason},
                                  reason.empty() ? device::Held{} : device::Held{origin}};
  if (reason.empty() && runs_alone && std::ranges::none_of(risks, &Risk::endless)) {
    std::map<std::string, uint64_t> accepted_until;
    for (const Risk& risk : risks) {
      if (risk.swaps) accepted_until[risk.copy.outlet] = risk.swaps->last + risk.copy.exported.offset;
    }
    events.emplace_back(lineage::only_copy_of(state.origin->id, accepted_until));
  }
  for (const Risk& risk : risks) {
    const HeldCopy& copy = risk.copy;
    // A stream in the state would make the VM wait for that outlet after a power cut.
    if (!state.streams.contains(copy.outlet)) continue;
    events.emplace_back(device::OnOutlet{copy.outlet, copy.inherited});
    // The copy was itself recovered by force, and its own stream must still be found empty.
    if (state.stream(copy.outlet).ceiling)
      events.emplace_back(device::OnOutlet{copy.outlet, device::Ceiling{copy.inherited.last}});
  }
  return events;
}

}  // namespace keel

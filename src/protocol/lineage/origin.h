// Decides whether a copy may run, given what its original has done since the export.
//
// The copy has a stream of its own, so the service cannot tell that one of its swaps repeats the original's.
// A client's repeat can cause such a swap, and so can the guest's own timer or queue. So the copy is held
// until nothing is left that it could repeat, or until an operator has accepted all of that. Either stays
// true for good, which is why nothing is checked when the copy starts.
//
// Each outlet is judged by itself, and the copy runs once all pass. Numbers are those of the original's
// stream.
#pragma once

#include "protocol/lineage/lineage.h"

namespace keel {

struct SwapRange {
  static constexpr uint64_t kEndless = UINT64_MAX;

  uint64_t first = 0;
  uint64_t last = kEndless;

  bool covers(const SwapRange& other) const { return first <= other.first && last >= other.last; }
  std::string text() const;  // "3-7", or "3-".
};

// The part of a copy's state that matters for one outlet while it is held.
struct HeldCopy {
  static bool is_held(const DeviceState& state) { return state.origin && !state.import.open; }
  static HeldCopy of(const DeviceState& state, const std::string& outlet);

  // The first swap whose outcome the copy does not have.
  uint64_t next() const { return inherited.last + 1 - exported.offset; }

  std::string outlet = kDefaultOutlet;
  device::Origin origin;
  device::Exported exported;
  device::Inherited inherited;
  std::deque<SwapRequest> open;  // From `next` on.
  lineage::Ancestors ancestors;
  bool from_first_release = false;  // Only that one recorded no program.
};

// What could be learned about the original. Each default assumes the worst.
struct Findings {
  std::optional<Generation> forced;  // It has had no forced recovery after this one.
  std::optional<uint64_t> last_applied;
  bool fenced = false;     // So `last_applied` is final.
  bool other_copy = true;  // Another copy of it has been allowed to run.
  bool other_kin = false;  // So has a second copy of an ancestor. Known before `other_copy` is.
  std::map<uint64_t, Decision> decisions;

  // What is already known stays, unless it lacks the request and this has it.
  void learn(Decision decision);
};

// From an operator, for open swaps that a service no longer shows. By outlet.
using GivenDecisions = std::map<std::string, std::vector<Decision>>;

// What an operator allows at one outlet.
struct Consent {
  std::optional<SwapRange> swaps;
  bool resend_open = false;
  bool beside_original = false;  // Both may then pay, so a range alone does not allow it.
};

struct Risk {
  HeldCopy copy;                   // With the outcomes that were found. Those still open it would send.
  std::optional<SwapRange> swaps;  // The original's swaps that it may do again.
  std::string why;

  bool endless() const { return swaps && swaps->last == SwapRange::kEndless; }
  bool accepted_by(const Consent& consent) const;
  std::string swaps_text() const;  // As `keel vm accept` takes them: "3-7", or "london:3-7".
  std::string reason_to_hold(const std::string& vm) const;
};

Risk assess(HeldCopy copy, const Findings& findings);

// Events that store what the copy has learned, and let it run if `reason` is empty. None if it runs already.
// `runs_alone` says that the original has ended, and that no other copy of it is known.
std::vector<DeviceEvent> hold_events(const DeviceState& state, const device::Origin& origin,
                                     const std::vector<Risk>& risks, bool runs_alone,
                                     const std::string& reason);

}  // namespace keel

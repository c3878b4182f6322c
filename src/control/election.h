// Chooses the controller. It rewrites one key every second, and a host that sees the key unchanged for a
// whole term swaps itself in. Two controllers would do no harm to data: each change is a compare-and-swap.
#pragma once

#include "base/lifetime.h"
#include "protocol/ports/ports.h"

namespace keel {

inline constexpr std::string_view kControllerKey = "/keel/controller";
inline constexpr Duration kTerm = 3s;

class Election {
 public:
  Election(HostId self, Clock& clock, LeaseStore& leases)
      : self_(std::move(self)), clock_(clock), leases_(leases) {}

  // Other hosts look less often in a larger fleet, so that the store's load stays the same.
  void tick(const std::function<size_t()>& fleet_size);
  bool leading() const;
  // Stops leading, and leaves the others time to step in.
  void resign();
  // The last host to have led. This counts as a look, so a host that needs a controller soon has one.
  void find(Callback<HostId> done);

 private:
  void saw(const Entry& entry);
  bool vacant() const;
  void look(size_t fleet_size);
  void claim();

  HostId self_;
  Clock& clock_;
  LeaseStore& leases_;

  std::optional<Entry> seen_;
  Time seen_since_;
  bool watching_ = false;  // The next look is the second of a pair, a term after the first.
  bool asking_ = false;
  bool claimed_slowly_ = false;  // The last claim that was answered.
  Time next_step_ = kLongAgo;
  Time leads_until_ = kLongAgo;
  Time abstains_until_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace keel

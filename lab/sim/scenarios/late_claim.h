#pragma once

#include "sim/scenarios/scenario.h"

namespace keel::sim {

class ScenarioWithLateClaim : public Scenario {
 protected:
  // B claims while A is cut off, and A then gets a lease from C again, with `lost` still dropped. The claim
  // lands at `let_the_claim_land`.
  void claim_while_c_renews(Match lost, Duration least_cut = {}) {
    world.leases.cut_off = {C.name};
    world.leases.rule = [this](const HostId& host, const Entry& proposed) {
      claiming_ |= host == B.name && proposed.key == vm_key("vm");
      return Fate::drop;
    };
    const auto cut = drop(touching(A));
    wait(least_cut);
    ASSERT_TRUE(within(kPromised, [this] { return claiming_; }));
    drop(std::move(lost));
    lift(cut);
    ASSERT_TRUE(within(1s, [this] { return running_on() == &A; }));
  }

  // C may have been claiming too, and must not come first.
  void let_the_claim_land() {
    world.leases.heal();
    world.leases.rule = [this](const HostId& host, const Entry& proposed) {
      return host == C.name && proposed.key == vm_key("vm") && generation() == 1 ? Fate::drop : Fate::pass;
    };
  }

 private:
  bool claiming_ = false;
};

}  // namespace keel::sim

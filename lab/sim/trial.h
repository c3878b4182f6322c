// One seed: a cluster drawn at random, its faults, and the verdict.
#pragma once

#include "sim/simulation.h"

namespace keel::sim {

struct Verdict {
  std::string failure;  // Empty if it passed.
  Counters counters;
};

Verdict run_trial(uint64_t seed, Tracer tracer = nullptr);
// The same on six to eight hosts in three or four sites, which also fail as wholes.
Verdict run_trial_with_sites(uint64_t seed, Tracer tracer = nullptr);
// One VM with backups, through wrong clocks, a failing store and a forced recovery too.
Verdict run_trial_with_backups(uint64_t seed, Tracer tracer = nullptr);
// Services that call each other in a ring, with large responses and dead gateways. `run_trial` goes on to
// this for some of its seeds.
Verdict run_trial_with_cycles(uint64_t seed, Tracer tracer = nullptr);
// Peers whose TCP connections to a VM must outlive its hosts. Likewise.
Verdict run_trial_with_packets(uint64_t seed, Tracer tracer = nullptr);

}  // namespace keel::sim

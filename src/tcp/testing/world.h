// Two stacks and their programs on a bad network, all drawn from a seed. One of them is a guest: its output
// waits for commits, and it can go back to a checkpoint. The programs write random bytes, so a guest that has
// gone back writes other ones than before.
#pragma once

#include <cstdint>
#include <string>

namespace keel::tcp {

struct Scenario {
  uint64_t seed = 0;
  bool bad_network = false;
  bool pauses = false;
  bool scarce_memory = false;
  bool failovers = false;
  bool by_tunnel = false;    // The guest's peer acknowledges only what its program has read.
  bool holds_output = true;  // False is the control, which must break.
};

struct Report {
  std::string violation;  // Empty if each end read exactly what the other wrote, and all ended cleanly.
  uint64_t repeated_segments = 0;
  uint64_t dropped_for_memory = 0;
  int failovers = 0;
  int pauses = 0;
};

Report run_world(const Scenario& scenario);

}  // namespace keel::tcp

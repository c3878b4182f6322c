// What `keel` and the lab's `keel-lab` have in common, so that the two look like one program.
#pragma once

#include "cli/cli.h"

namespace keel::cli {

// All of `main`: runs the command that the arguments choose, and gives the exit code.
int run_program(int argc, char** argv, const std::function<void(Cli&)>& add_commands);

// The commands that `keel` leaves to `keel-lab`.
struct LabCommand {
  const char* name;
  const char* summary;
};
inline constexpr LabCommand kDev{"dev", "Run a cluster on this machine, and inject faults into it"};
inline constexpr LabCommand kBench{"bench", "Run a workload, check the promises and report"};
inline constexpr LabCommand kCheck{"check", "Judge a history that keel bench saved"};

// Once the command is named, `keel-lab` takes this process's place, with the same arguments.
void leave_to_lab(Cli& cli, LabCommand command, char** argv);

}  // namespace keel::cli

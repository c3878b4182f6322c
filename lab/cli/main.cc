// keel-lab, which `keel` runs for `keel dev`, `keel bench` and `keel check`.
#include "cli/lab.h"

int main(int argc, char** argv) {
  using namespace keel::cli;
  return run_program(argc, argv, [](Cli& cli) {
    add_dev_commands(cli);
    add_bench_commands(cli);
  });
}

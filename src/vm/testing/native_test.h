// Runs the scenarios of lab/guests/testing/native*.cc in a VM that keeps being moved, and compares with
// Linux.
#pragma once

#include <regex>

#include "vm/testing/machine_test.h"

namespace keel::vm {

class NativeTest : public MachineTest {
 protected:
  virtual void start_native(TestVmOptions options) { start(std::move(options)); }

  Ending run_in_vm(const std::string& scenario, uint64_t number, size_t memory = 32 * MiB) {
    start_native({.guest = "native",
                  .arguments = {scenario, std::to_string(number)},
                  .environment = environment,
                  .memory = memory});
    for (size_t seen = 0;;) {
      const auto asks = [&] { return vm->console.find("move me\n", seen) != std::string::npos; };
      // Moves also come unasked, in the middle of whatever the guest does.
      if (!vm->run_until([&] { return asks() || vm->stopped || vm->failure; }, 500ms)) {
        vm->move();
        continue;
      }
      if (vm->stopped || vm->failure) break;
      seen = vm->console.find("move me\n", seen) + 1;
      vm->move();
      vm->send("");
    }
    EXPECT_FALSE(vm->failure) << vm->failure->message;
    return {vm->console, vm->exit.value_or(GuestExit{-1})};
  }

  // Returns the signal that ended it.
  int expect_as_on_linux(const std::string& scenario, uint64_t number = 0, size_t memory = 32 * MiB) {
    SCOPED_TRACE(fmt::format("native {} {}", scenario, number));
    const Ending native = run_natively("native", {scenario, std::to_string(number)});
    const Ending guest = run_in_vm(scenario, number, memory);
    EXPECT_EQ(
        std::regex_replace(guest.console, std::regex("keel: (the guest|process [0-9]+) crashed.*\n"), ""),
        native.console);
    EXPECT_EQ(guest.exit.signal, native.exit.signal);
    EXPECT_EQ(guest.exit.code, native.exit.code);
    return guest.exit.signal;
  }

  std::vector<std::string> environment;
};

}  // namespace keel::vm

// What the tests of real runners share.
#pragma once

#include <gmock/gmock.h>

#include "vm/layout.h"
#include "vm/testing/test_vm.h"

namespace keel::vm {

// Runs once for each tracker, starting with a probe guest (lab/guests/testing/probe.cc).
class MachineTest : public testing::TestWithParam<Tracker> {
 protected:
  void SetUp() override {
    if (GetParam() == Tracker::userfaultfd && probe_host() != GetParam())
      GTEST_SKIP() << "no userfaultfd here";
    start({});
  }

  void start(TestVmOptions options) {
    options.tracker = GetParam();
    vm = std::make_unique<TestVm>(options);
    vm->resume();
  }

  // Gives the probe a command, and returns its answer.
  template <class... Numbers>
  int64_t ask(std::string_view command, Numbers... numbers) {
    const std::string reply = vm->await_reply(tell(command, numbers...));
    if (!reply.starts_with("no reply")) return std::stoll(reply);
    throw std::runtime_error(fmt::format("{}: {}", command, reply));
  }

  template <class... Numbers>
  uint64_t tell(std::string_view command, Numbers... numbers) {
    return vm->send(fmt::format("{} {}", command, fmt::join(std::vector{int64_t(numbers)..., 0L}, " ")));
  }

  bool ends() {
    return vm->run_until([this] { return vm->stopped || vm->failure; });
  }

  std::unique_ptr<TestVm> vm;
};

inline const auto kBothTrackers = testing::Values(Tracker::userfaultfd, Tracker::mprotect);

inline std::string tracker_name(const testing::TestParamInfo<Tracker>& info) {
  return info.param == Tracker::userfaultfd ? "userfaultfd" : "mprotect";
}

}  // namespace keel::vm

// What a machine tells the protocol about a runner's start and a program's, and a program on trial.
#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "os/scheduling.h"
#include "protocol/ports/program.h"
#include "vm/layout.h"
#include "vm/loader.h"
#include "vm/testing/test_vm.h"

namespace keel::vm {
namespace {

constexpr size_t kMemory = 32 * MiB;

class Starting : public testing::Test {
 protected:
  void try_program(const std::string& guest, const std::vector<std::string>& arguments = {}) {
    vm.trial = *load_program(read_guest(guest), arguments, page_of(kMemory));
    vm.applying = false;
    vm.window = UINT32_MAX;
    vm.resume();
  }

  TestVm vm{{.memory = kMemory}};
};

TEST_F(Starting, AGuestIsUpAtItsFirstWaitAndSaysSoOnlyWhenAsked) {
  size_t ups = 0;
  vm.on_epoch = [&](const Epoch& epoch) { ups += epoch.up ? 1 : 0; };
  vm.report_up = true;
  vm.resume();
  ASSERT_TRUE(vm.run_until([&] { return ups > 0; }));
  EXPECT_TRUE(vm.started);
  EXPECT_EQ(vm.call("nothing"), "0");
  vm.report_up = false;
  vm.move();
  EXPECT_EQ(vm.call("nothing"), "0");
  EXPECT_EQ(ups, 1);
}

TEST_F(Starting, AProgramOnTrialRunsInsteadOfTheOneInTheImage) {
  try_program("settle");
  ASSERT_TRUE(vm.run_until([&] { return !vm.pending.empty(); }));
  vm.send("count");
  ASSERT_TRUE(vm.run_until([&] { return !vm.pending.back().replies.empty(); }));
  EXPECT_EQ(vm.pending.back().replies.front().body, "settled 0 refused 0");
}

TEST_F(Starting, AProgramOnTrialReadsBackMoreThanAGuestMayLeaveUnapplied) {
  try_program("probe");
  vm.send("scribble 0 1024 1 4096 7");
  for (int block = 0; block < 16384; block += 1024) vm.send(fmt::format("write {} 0 1024", block));
  vm.send("read 0 1024 1024");
  vm.send("digest 0 1024");
  const uint64_t last = vm.send("digest 1024 1024");
  std::map<uint64_t, std::string> replies;
  vm.on_epoch = [&](const Epoch& epoch) {
    for (const GuestReply& reply : epoch.replies) replies[reply.ticket] = reply.body;
  };
  ASSERT_TRUE(vm.run_until([&] { return replies.contains(last) || vm.failure; }));
  EXPECT_NE(replies[last], "0");
  EXPECT_EQ(replies[last], replies[last - 1]);
}

TEST_F(Starting, ARunnerStartsWhileReadsOfAnotherVmHang) {
  constexpr VmId kHung{2};
  std::promise<void> returns;
  vm.read_of_other_vms = [returned = returns.get_future().share()](auto&&...) -> Result<uint32_t> {
    returned.wait();
    return fail(Errc::io, "the disk timed out");
  };
  for (int count = 0; count < 8; ++count) {
    vm.machines().load_again(kHung, {}, {}, std::nullopt, [](const Result<Bytes>&) {});
    vm.machines().read_clock(kHung, [](const Result<GuestClock>&) {});
    vm.machines().is_kernel_old(kHung, [](const Result<bool>&) {});
  }
  vm.resume();
  EXPECT_TRUE(vm.run_until([&] { return vm.started; }, 30s));
  returns.set_value();
}

// Nothing, on a kernel that does not tell.
std::optional<Duration> slice_of(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/sched", thread));
  std::string word;
  while (file >> word && word != "se.slice") continue;
  int64_t nanoseconds = 0;
  return file >> word >> nanoseconds ? std::optional(nanoseconds * 1ns) : std::nullopt;
}

TEST_F(Starting, ARunnerIsNicerThanItsDaemon) {
  vm.resume();
  ASSERT_EQ(vm.call("nothing"), "0");
  EXPECT_EQ(getpriority(PRIO_PROCESS, vm.runner_pid()), std::min(getpriority(PRIO_PROCESS, 0) + 10, 19));
}

TEST_F(Starting, OnlyAGuestThatAnswersKeepsItsShortSlice) {
  ask_for_slice(0, kShortSlice);
  if (slice_of(gettid()) != kShortSlice) GTEST_SKIP() << "this kernel has no slices for each thread";
  vm.resume();
  EXPECT_EQ(vm.call("background 1000"), "1000000");
  EXPECT_TRUE(vm.run_until([&] { return slice_of(vm.runner_pid()) > kShortSlice; }));
  vm.send("spin");
  EXPECT_EQ(slice_of(vm.runner_pid()), kShortSlice);
  EXPECT_TRUE(vm.run_until([&] { return slice_of(vm.runner_pid()) > kShortSlice; }));
}

}  // namespace
}  // namespace keel::vm

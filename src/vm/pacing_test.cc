// When a guest runs, when epochs are cut, and how large they are.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "vm/testing/machine_test.h"
#include "vm/wake_ups.h"

namespace keel::vm {
namespace {

class Pacing : public MachineTest {};
INSTANTIATE_TEST_SUITE_P(, Pacing, kBothTrackers, tracker_name);

Time now() { return std::chrono::steady_clock::now(); }

// R for running, S for asleep, Z or nothing for dead.
std::string state_of(pid_t pid) {
  std::string word;
  std::ifstream(fmt::format("/proc/{}/stat", pid)) >> word >> word >> word;
  return word;
}

Duration cpu_time(pid_t pid) {
  int64_t nanoseconds = 0;
  EXPECT_TRUE(std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds);
  return Duration(nanoseconds);
}

TEST_P(Pacing, GuestDoesNotRunBeforeItsFirstLeaseAndCanStillFinish) {
  vm->resume(-1h);
  tell("nothing");
  vm->run_for(100ms);
  EXPECT_EQ(vm->epochs, 0);
  vm->machine->pace({});
  vm->machine->finish();
  ASSERT_TRUE(ends());
  EXPECT_EQ(vm->epochs, 1);
  EXPECT_TRUE(vm->replies.empty());
}

TEST_P(Pacing, RunnerStopsABusyGuestAtItsDeadlineWithoutTheDaemon) {
  const uint32_t page = page_of(ask("address", 0));
  ask("spin");
  vm->resume(0s);
  vm->window = 1000;  // So that only the lease can stop it.
  vm->send_pace();
  const auto asleep = [&] { return vm->started && state_of(vm->runner_pid()) == "S"; };
  while (!vm->run_until(asleep, 1ms)) ASSERT_FALSE(vm->failure);
  const pid_t runner = vm->runner_pid();
  const Duration before = cpu_time(runner);
  vm->machine->lease_until(now() + 100ms);
  usleep(200'000);  // The daemon is frozen.
  for (const Time end = now() + 30s; state_of(runner) != "S" && now() < end;) usleep(1000);
  // A loaded machine can delay the stop, but cannot give the guest more CPU time than its lease has.
  EXPECT_LT(cpu_time(runner) - before, 110ms);

  const auto settled = [&] {
    vm->run_for(200ms);
    return vm->memory.read(page);
  };
  const std::string at_deadline = settled();
  EXPECT_EQ(settled(), at_deadline);
  vm->machine->lease_until(now() + 1h);
  EXPECT_TRUE(vm->run_until([&] { return vm->memory.read(page) != at_deadline; }));
}

TEST_P(Pacing, GuestNeverOutlivesItsDaemon) {
  vm.reset();  // Forking needs a single thread.
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const pid_t daemon = fork();
  pid_t runner = 0;
  if (daemon == 0) {
    start({});
    ask("spin");
    runner = vm->runner_pid();
    _exit(write(ends[1], &runner, sizeof runner) == sizeof runner ? raise(SIGKILL) : 1);
  }
  close(ends[1]);
  ASSERT_EQ(read(ends[0], &runner, sizeof runner), sizeof runner);
  close(ends[0]);
  waitpid(daemon, nullptr, 0);
  ASSERT_NE(runner, 0);
  for (const Time deadline = now() + 30s; state_of(runner) == "R" && now() < deadline;) usleep(1000);
  EXPECT_THAT(state_of(runner), testing::AnyOf("", "Z", "X"));
}

TEST_P(Pacing, RunnerKilledFromOutsideIsTheHostsFailure) {
  for (const int signal : {SIGKILL, SIGSEGV}) {
    ask("poke", ask("address", 0), signal);
    kill(vm->runner_pid(), signal);
    ASSERT_TRUE(ends());
    ASSERT_TRUE(vm->failure);
    EXPECT_EQ(vm->failure->code, Errc::io);
    vm->resume();
    EXPECT_EQ(ask("peek", ask("address", 0)), signal);
  }
}

TEST_P(Pacing, MachineMayBeDestroyedAtAnyMoment) {
  for (int i = 0; i < 100; ++i) {
    vm->resume();
    if (i % 2 == 0) vm->run_for(20us * i);
  }
  ask("nothing");
  vm->applying = false;
  vm->on_epoch = [&](const Epoch&) { vm->machine.reset(); };
  const uint64_t before = vm->epochs;
  tell("burst", 3000, 4096, 1, 0);
  ASSERT_TRUE(vm->run_until([&] { return !vm->machine; }));
  vm->run_for(100ms);
  EXPECT_EQ(vm->epochs, before + 1);
  EXPECT_FALSE(vm->failure);
}

TEST_P(Pacing, ParkedGuestCutsNothingAndIsNotWokenByLeasesOrPace) {
  ask("nothing");
  const auto switches = [status = fmt::format("/proc/{}/status", vm->runner_pid())] {
    std::ifstream in(status);
    std::string line;
    while (std::getline(in, line) && !line.starts_with("voluntary_ctxt_switches")) continue;
    return line;
  };
  vm->run_for(1500ms);
  const auto before = std::pair{switches(), vm->epochs};
  for (int i = 0; i < 20; ++i) {
    vm->machine->lease_until(now() + 2h);
    ++vm->window;
    vm->send_pace();
    vm->run_for(5ms);
  }
  EXPECT_EQ(std::pair(switches(), vm->epochs), before);
}

TEST_P(Pacing, GuestThatMostlySleepsIsCutSeldomButIsCut) {
  ask("background", 2);
  const Time start = now();
  const uint64_t before = vm->epochs;
  ASSERT_TRUE(vm->run_until([&] { return vm->epochs > before; }));
  EXPECT_GT(now() - start, 1s);
}

TEST_P(Pacing, ShortWakesDoNotAddUpToACut) {
  tell("tick", 500, 15);
  Time latest = now();
  Duration longest{};
  vm->on_epoch = [&](const Epoch&) {
    longest = std::max<Duration>(longest, now() - latest);
    latest = now();
  };
  EXPECT_TRUE(vm->run_until([&] { return longest > 3s; }, 60s));
}

TEST_P(Pacing, BurstBecomesSmallEpochsAndWaitsForThePace) {
  start({.memory = 128 * MiB});
  ask("nothing");
  std::vector<size_t> sizes;
  vm->on_epoch = [&](const Epoch& epoch) { sizes.push_back(epoch.changes.size()); };
  vm->applying = false;
  vm->window = 3;
  vm->epoch_bytes = 256 * KiB;
  vm->send_pace();
  const uint64_t ticket = tell("burst", 20'000, 4096, 1, 0);
  ASSERT_TRUE(vm->run_until([&] { return vm->pending.size() == 3; }));
  vm->run_for(200ms);
  EXPECT_EQ(vm->pending.size(), 3);
  EXPECT_EQ(state_of(vm->runner_pid()), "S");
  std::ranges::sort(sizes, std::greater());
  EXPECT_LE(sizes.at(0), 1068 * KiB);  // With the request's overdraft.
  EXPECT_LE(sizes.at(1), 300 * KiB);
  vm->applying = true;
  vm->apply_pending();
  EXPECT_EQ(vm->await_reply(ticket), "0");
  EXPECT_GE(vm->epochs, 100);
}

TEST_P(Pacing, AHeldGuestAnswersAnInputAndIsCutWithinThePaceForOutputs) {
  start({.memory = 128 * MiB});
  ask("nothing");
  vm->applying = false;
  vm->window = 3;
  vm->epoch_bytes = 128 * KiB;
  vm->send_pace();
  tell("burst", 20'000, 4096, 1, 4);
  ASSERT_TRUE(vm->run_until([&] { return vm->pending.size() == 3; }));
  const auto await_hold = [&] {
    while (!vm->run_until([&] { return state_of(vm->runner_pid()) == "S"; }, 1ms)) ASSERT_FALSE(vm->failure);
  };
  await_hold();

  vm->machine->pace({.epoch_bytes = 128 * KiB, .output_epochs = vm->epochs + 1, .output_bytes = UINT64_MAX});
  const uint64_t ticket = tell("nothing");
  ASSERT_TRUE(vm->run_until([&] { return vm->pending.size() == 4; }));
  ASSERT_EQ(vm->pending.back().replies.size(), 1);
  EXPECT_EQ(vm->pending.back().replies[0].ticket, ticket);
  EXPECT_LE(vm->pending.back().changes.size(), 256 * KiB);

  const uint64_t beyond = tell("nothing");
  await_hold();
  vm->run_for(50ms);
  EXPECT_EQ(vm->pending.size(), 4);
  vm->applying = true;
  vm->apply_pending();
  EXPECT_EQ(vm->await_reply(beyond), "0");
}

TEST_P(Pacing, OutputsCarryNoBulkPastThePace) {
  start({.memory = 128 * MiB});
  ask("nothing");
  vm->applying = false;
  vm->window = 3;
  vm->epoch_bytes = 128 * KiB;
  vm->send_pace();
  tell("burst", 20'000, 4096, 1, 16);  // It writes 64 KiB whenever it finds no input.
  ASSERT_TRUE(vm->run_until([&] { return vm->pending.size() == 3; }));
  vm->machine->pace({.epoch_bytes = 128 * KiB, .output_epochs = UINT64_MAX, .output_bytes = UINT64_MAX});
  const auto bytes_for_answers = [&](size_t count) {
    const uint64_t before = vm->bytes;
    for (const size_t end = vm->pending.size() + count; vm->pending.size() < end && !vm->failure;) {
      if (!vm->run_until([&] { return state_of(vm->runner_pid()) == "S"; }, 1ms)) continue;
      const size_t cut = vm->pending.size();
      tell("nothing");
      if (!vm->run_until([&] { return vm->pending.size() > cut; })) return UINT64_MAX;
    }
    return vm->bytes - before;
  };
  EXPECT_LT(bytes_for_answers(2), MiB);  // With what it was held on.
  EXPECT_LT(bytes_for_answers(20), 20 * 16 * KiB);
  EXPECT_FALSE(vm->failure);
}

// Each epoch costs a round trip, so a slow link would otherwise hold the guest for few bytes.
TEST_P(Pacing, PagesThatHardlyChangeShareLargerEpochs) {
  start({.memory = 128 * MiB});
  vm->epoch_bytes = 128 * KiB;
  vm->send_pace();
  const uint64_t before = vm->epochs;
  ask("burst", 20'000, 8, 1, 0);
  // At 32 pages each there would be 625.
  EXPECT_LT(vm->epochs - before, 400);
}

// An output would wait behind all of them.
TEST_P(Pacing, SuchPagesEarnDiskBlocksNoLargerEpoch) {
  start({.memory = 128 * MiB, .disk = 16 * MiB});
  ask("scribble", 0, 250, 1, 4096, 1);
  vm->epoch_bytes = 32 * KiB;
  vm->send_pace();
  for (int seed = 2; seed < 6; ++seed) ask("scribble", 1000, 1100, 1, 8, seed);
  size_t largest = 0;
  vm->on_epoch = [&](const Epoch& epoch) { largest = std::max(largest, epoch.changes.size()); };
  for (int block = 0; block < 250; block += 125) ask("write", block, block, 125);
  vm->on_epoch = nullptr;
  EXPECT_GT(largest, 16 * KiB);
  EXPECT_LT(largest, 2 * Pace::kOverdraft * 32 * KiB);
}

TEST_P(Pacing, HotPagesDoNotFillEpochsWhateverCameBefore) {
  start({.memory = 128 * MiB});
  for (const size_t epoch_bytes : {MiB, 128 * KiB}) {
    vm->epoch_bytes = epoch_bytes;
    vm->send_pace();
    tell("burst", 20'000, 4096, epoch_bytes / KiB, 0);
    ask("nothing");
    const uint64_t before = vm->epochs;
    ask("rewrite", 1000, 10'000, 8);
    // If each write faulted, there would be 40,000 or more.
    EXPECT_LE(vm->epochs - before, 1500);
  }
}

TEST_P(Pacing, HotPagesStayOpenThoughEachEpochIsTakenSlowly) {
  vm->epoch_bytes = 128 * KiB;
  vm->window = 1;
  vm->send_pace();
  ask("nothing");
  vm->on_epoch = [](const Epoch&) { usleep(2000); };
  const uint64_t before = vm->epochs;
  ask("rewrite", 1000, 100, 8);
  // If each write faulted, there would be 3,000 or more.
  EXPECT_LE(vm->epochs - before, 500);
}

TEST_P(Pacing, PagesThatWereRewrittenWholeGoBackToSmallPatches) {
  ask("rewrite", 1000, 1500, 4096);
  ask("rewrite", 1000, 1, 8);
  const uint64_t before = vm->bytes;
  ask("scribble", 0, 1000, 1, 8, 7);
  EXPECT_LE(vm->bytes - before, 1000 * 48);
}

TEST_P(Pacing, OutputIsNotHeldBehindTheWorkThatFollowsIt) {
  ask("nothing");
  const uint64_t ticket = tell("nothing");
  const uint64_t before = vm->bytes;
  tell("burst", 5000, 4096, 1, 0);
  vm->window = 1;
  vm->send_pace();
  vm->on_epoch = [&](const Epoch& epoch) {
    if (!epoch.replies.empty() && epoch.replies[0].ticket == ticket) {
      EXPECT_LE(vm->bytes - before, 2 * vm->epoch_bytes);
    }
  };
  EXPECT_EQ(vm->await_reply(ticket), "0");
  EXPECT_EQ(ask("spin"), 0);  // It never waits again.
}

TEST_P(Pacing, OnABusyHostAnOutputWaitsForCompanyButNotForEver) {
  constexpr Duration kLinger = WakeUps::delay_at(1) / 2;
  static_assert(kLinger > 1ms && WakeUps::delay_at(0.5) == 0s);
  start({.host_load = 1});
  ask("nothing");
  vm->run_for(30ms);  // An input after a pause wakes the guest at once.
  const Time sent = now();
  EXPECT_EQ(ask("spin"), 0);  // It never waits again.
  EXPECT_GE(now() - sent, kLinger);
}

TEST_P(Pacing, BytesSentFollowTheBytesChanged) {
  const auto bytes_for = [&](int64_t bytes, int64_t seed) {
    const uint64_t before = vm->bytes;
    ask("scribble", 0, 5000, 1, bytes, seed);
    return vm->bytes - before;
  };
  ask("nothing");
  EXPECT_LE(bytes_for(16, 1), 5000 * 48);
  EXPECT_LE(bytes_for(16, 1), 5000 * 4);  // The same bytes again.
  EXPECT_GE(bytes_for(4096, 2), 5000 * 4096);
}

TEST_P(Pacing, BlockWrittenAgainSoonIsSentAsItsDifferences) {
  ask("scribble", 0, 1, 1, 4096, 1);
  ask("write", 3, 0, 1);
  for (int seed = 2; seed < 100; ++seed) {
    ask("scribble", 0, 1, 1, 8 * (seed % 5), seed);
    size_t disk_bytes = 0;
    vm->on_epoch = [&](const Epoch& epoch) {
      std::string_view changes = epoch.changes.view();
      while (const auto patch = take_patch(changes)) {
        disk_bytes += patch->header.space == Space::disk ? patch->payload.size() : 0;
      }
    };
    ask("write", 3, 0, 1);
    vm->on_epoch = nullptr;
    EXPECT_LE(disk_bytes, 40);
    EXPECT_TRUE(vm->disk.read(3) == vm->memory.read(page_of(ask("address", 0))));
  }
}

TEST_P(Pacing, PagesAreCompressedWhenTheGuestIsHeldBack) {
  const int64_t address = ask("address", 0);
  const uint64_t before = vm->bytes;
  vm->applying = false;
  vm->window = 1;
  vm->send_pace();
  const uint64_t ticket = tell("memset", address, 'x', 16 * MiB);
  // On a loaded machine it can take longer to fill an epoch than it is then held for.
  const auto is_held = [&] { return !vm->pending.empty() && state_of(vm->runner_pid()) == "S"; };
  while (!vm->replies.contains(ticket)) {
    while (!vm->run_until(is_held, 1ms)) ASSERT_FALSE(vm->failure);
    vm->run_for(20ms);
    vm->apply_pending();
  }
  EXPECT_LE(vm->bytes - before, 8 * MiB);
  EXPECT_EQ(vm->memory.read(page_of(address + 16 * MiB) - 1), std::string(kPageSize, 'x'));
}

TEST_P(Pacing, UnappliedDiskWritesAreBounded) {
  start({.disk = 256 * MiB});
  ask("scribble", 0, 5000, 1, 4096, 1);
  const uint64_t before = vm->bytes;
  vm->applying = false;
  vm->window = 10'000;
  vm->send_pace();
  uint64_t ticket = 0;
  for (int i = 0; i < 4; ++i) ticket = tell("write", i * 5000, 0, 5000);
  ASSERT_TRUE(vm->run_until([&] { return vm->bytes - before > 30 * MiB; }));
  vm->run_for(300ms);
  EXPECT_LE(vm->bytes - before, 34 * MiB);
  vm->applying = true;
  vm->apply_pending();
  EXPECT_EQ(vm->await_reply(ticket), "0");
}

}  // namespace
}  // namespace keel::vm

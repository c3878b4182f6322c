// A guest can harm nothing but itself, even with the run of its runner. These tests tell it where the
// runner's code and the channel are, which a real attacker would have to find.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <random>

#include "vm/channel.h"
#include "vm/testing/machine_test.h"

namespace keel::vm {
namespace {

using Call = std::array<int64_t, 6>;

struct Region {
  uint64_t first = 0;
  uint64_t end = 0;
  std::string line;
};

class Sandbox : public MachineTest {
 protected:
  // The runner's mappings outside the guest's memory whose line in /proc matches.
  std::vector<Region> regions(const std::string& pattern) {
    ask("nothing");
    std::vector<Region> found;
    std::ifstream maps(fmt::format("/proc/{}/maps", vm->runner_pid()));
    for (Region region; std::getline(maps, region.line);) {
      std::sscanf(region.line.c_str(), "%lx-%lx", &region.first, &region.end);  // NOLINT(cert-err34-c)
      if (region.first > address_of(kEndOfPages) &&
          testing::Value(region.line, testing::ContainsRegex(pattern)))
        found.push_back(region);
    }
    return found;
  }

  uint64_t channel_address() { return regions("keel-channel").at(0).first; }

  // Makes the guest jump to the runner's own copy of libc's `syscall`, found by its first instructions, so
  // that the kernel takes the call for the runner's.
  std::string call_as_runner(const Call& call) {
    const Region code = regions("r-xp.*keel-runner").at(0);
    std::string bytes(code.end - code.first, '\0');
    std::ifstream memory(fmt::format("/proc/{}/mem", vm->runner_pid()), std::ios::binary);
    memory.seekg(static_cast<std::streamoff>(code.first)).read(bytes.data(), std::ssize(bytes));
    const size_t offset = bytes.find("\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca\x4d\x89\xc2");
    EXPECT_NE(offset, std::string::npos);
    return vm->call(fmt::format("jump {} {}", code.first + offset, fmt::join(call, " ")));
  }

  std::vector<Call> forbidden_calls() {
    const int64_t path = ask("address", 0);
    ask("poke", path, '/');
    const pid_t daemon = getpid();
    return {{SYS_open, path, O_RDONLY},
            {SYS_openat, AT_FDCWD, path, O_RDONLY},
            {SYS_socket, AF_UNIX, SOCK_STREAM},
            {SYS_kill, daemon, 0},
            {SYS_tgkill, daemon, daemon, 0},
            {SYS_ptrace, PTRACE_PEEKDATA, daemon},
            {SYS_process_vm_readv, daemon},
            {SYS_pidfd_open, daemon},
            {SYS_fork},
            {SYS_execve, path},
            {SYS_prctl, 1, 0},
            {SYS_io_uring_setup, 1, path},
            {SYS_pwrite64, kDoorbellFd, path, 1},
            {SYS_write, kChannelFd, path, 1},
            {SYS_ftruncate, kChannelFd, 0},
            {SYS_fcntl, kDoorbellFd, F_SETFL, 0},
            {SYS_ioctl, kDoorbellFd, 0},
            {SYS_mmap, 0, kPageSize, PROT_READ, MAP_SHARED, kDoorbellFd}};
  }

  // Whatever happened, this thread is still free, and the VM can resume or has stopped for good.
  void expect_contained() {
    vm->run_for(30ms);
    vm->machine->finish();
    EXPECT_TRUE(ends());
  }
};

INSTANTIATE_TEST_SUITE_P(, Sandbox, kBothTrackers, tracker_name);

TEST_P(Sandbox, GuestCannotOpenFilesOrSocketsNorSignalOrTrace) {
  for (const Call& call : forbidden_calls()) {
    const std::string result = vm->call(fmt::format("syscall {}", fmt::join(call, " ")));
    if (call[0] == SYS_prctl) {
      // The guest's kernel keeps that setting itself. Passing the call on would have killed the runner.
      EXPECT_EQ(result, "0");
    } else {
      EXPECT_THAT(std::stoi(result), testing::AnyOf(-ENOSYS, -EBADF, -ESRCH)) << "call " << call[0];
    }
  }
}

TEST_P(Sandbox, TheSameCallsFromTheRunnersCodeKillIt) {
  EXPECT_EQ(call_as_runner({SYS_getrandom, ask("event"), 8}), "8");
  for (const Call& call : forbidden_calls()) {
    EXPECT_EQ(call_as_runner(call), "no reply: the runner was killed") << "call " << call[0];
    vm->forget_inputs();
    vm->resume();
  }
}

TEST_P(Sandbox, RunnerHoldsNoDescriptorThatCanWriteAFile) {
  const int leaky = open("/dev/null", O_WRONLY);  // Not close-on-exec.
  vm->resume();
  ask("nothing");
  close(leaky);
  const std::filesystem::path folder = fmt::format("/proc/{}/fd", vm->runner_pid());
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const std::string target = read_symlink(entry.path());
    const auto mode = entry.symlink_status().permissions();
    if ((mode & std::filesystem::perms::owner_write) == std::filesystem::perms::none) continue;
    EXPECT_THAT(target, testing::AnyOf(testing::StartsWith("pipe:"), testing::HasSubstr("userfaultfd")));
  }
}

TEST_P(Sandbox, RunnerCannotTakeMuchMemory) {
  const int64_t heap = std::stoll(call_as_runner({SYS_brk, 0}));
  EXPECT_EQ(std::stoll(call_as_runner({SYS_brk, heap + static_cast<int64_t>(GiB)})), heap);
}

TEST_P(Sandbox, OverwritingTheRunnersMemoryDoesNotCrashOrHangTheDaemon) {
  const size_t count = regions("rw-").size();
  ASSERT_GE(count, 4);
  for (size_t i = 0; i < count; ++i) {
    start({});
    vm->patching = false;  // The sums that an overwritten runner sends may be false, at its own VM's cost.
    const std::vector<Region> writable = regions("rw-");
    const Region& region = writable.at(i % writable.size());
    tell("memset", region.first, i % 2 == 0 ? 0xff : 0x41, region.end - region.first);
    expect_contained();
  }
}

TEST_P(Sandbox, FalsePositionsInTheChannelAreAFailureOfThatMachineAlone) {
  std::mt19937_64 random(1);
  for (const size_t field : {offsetof(Control, outputs.written), offsetof(Control, inputs.read),
                             offsetof(Control, waiting_for), offsetof(Control, failure)}) {
    for (int round = 0; round < 4; ++round) {
      start({});
      tell("poke", channel_address() + field, random() >> 16 * round);
      for (int i = 0; i < 10; ++i) vm->send("nothing" + std::string(60'000, ' '));
      expect_contained();
    }
  }
}

TEST_P(Sandbox, GuestThatGivesItselfMorePaceIsStopped) {
  const uint64_t epochs = channel_address() + offsetof(Control, epochs);
  vm->applying = false;
  tell("poke", epochs, 1'000'000);
  tell("burst", 6000, 4096, 1, 0);
  ASSERT_TRUE(ends());
  EXPECT_THAT(vm->failure->message, testing::HasSubstr("may not"));
  EXPECT_LE(vm->pending.size(), vm->window);
}

}  // namespace
}  // namespace keel::vm

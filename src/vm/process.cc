#include "vm/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <system_error>
#include <utility>

#include "os/scheduling.h"
#include "vm/layout.h"

namespace keel::vm {
namespace {

// Every guest waits for the daemon, so each of its threads weighs as much as nine runners.
constexpr int kNicerThanDaemon = 10;

// Returns 0, or an errno value.
int spawn_with(pid_t& pid, const char* program, const char* name, Inheritance& inheritance) {
  // One with a low number could be overwritten before its own turn.
  for (int target = kChannelFd; target < kEndOfDescriptors; ++target) {
    int& fd = inheritance[target];
    if (fd >= kEndOfDescriptors) continue;
    close(std::exchange(fd, fcntl(fd, F_DUPFD_CLOEXEC, kEndOfDescriptors)));
    if (fd < 0) return EMFILE;
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int target = kChannelFd; target < kEndOfDescriptors; ++target) {
    posix_spawn_file_actions_adddup2(&actions, inheritance[target], target);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, kEndOfDescriptors);

  // An interrupt must wait until the runner has a handler for it.
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, kInterruptSignal);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  const std::array<const char*, 3> arguments{kRunnerName, name, nullptr};
  const std::array<const char*, 2> environment{kBaselineCpu, nullptr};
  const int error = posix_spawn(&pid, program, &actions, &attributes, const_cast<char**>(arguments.data()),
                                const_cast<char**>(environment.data()));
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

Inheritance::~Inheritance() {
  for (const int fd : fds_) {
    if (fd >= 0) close(fd);
  }
}

Result<> Process::spawn(const std::filesystem::path& program, const std::string& name,
                        Inheritance& inheritance) {
  const std::lock_guard spawning(spawning_);
  if (const std::lock_guard lock(mutex_); killed_) return {};
  pid_t pid = 0;
  if (const int error = spawn_with(pid, program.c_str(), name.c_str(), inheritance); error != 0) {
    return fail(Errc::io, "cannot start {}: {}", program.string(), std::generic_category().message(error));
  }
  setpriority(PRIO_PROCESS, pid, getpriority(PRIO_PROCESS, 0) + kNicerThanDaemon);
  const std::lock_guard lock(mutex_);
  pid_ = pid;
  ask_for_slice(pid_, slice_);
  // Either call may have come while the process had no id.
  ::kill(pid_, killed_ ? SIGKILL : kInterruptSignal);
  return {};
}

void Process::interrupt() {
  const std::lock_guard lock(mutex_);
  if (pid_ != 0 && !killed_) ::kill(pid_, kInterruptSignal);
}

void Process::set_slice(Duration slice) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(slice_, slice) != slice && pid_ != 0 && !killed_) ask_for_slice(pid_, slice);
}

bool Process::stands_still() {
  const Duration used = cpu_time();
  const std::lock_guard lock(mutex_);
  if (pid_ == 0 || killed_ || std::exchange(used_, used) != used) return false;
  // The state follows the program's name, which is in brackets and may hold any character.
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid_)), stat, '\0');
  const size_t name_ends = stat.rfind(") ");
  return name_ends != std::string::npos && stat[name_ends + 2] != 'R';
}

Duration Process::cpu_time() {
  const std::lock_guard lock(mutex_);
  clockid_t clock = 0;
  timespec used{};
  if (pid_ != 0 && !killed_ && clock_getcpuclockid(pid_, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

void Process::kill() {
  const std::lock_guard lock(mutex_);
  if (pid_ != 0 && !killed_) ::kill(pid_, SIGKILL);
  killed_ = true;
}

void Process::reap() {
  const std::lock_guard spawning(spawning_);
  if (pid_ != 0) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

}  // namespace keel::vm

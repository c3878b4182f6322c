// A scenario of flags that a guest's kernel must refuse. It is only for a VM.
#include <fcntl.h>
#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "native.h"

namespace {

void unobeyed_flags(uint64_t) {
  const int file = dup(STDOUT_FILENO);
  std::thread([file] { show("unshared", close_range(file, file, CLOSE_RANGE_UNSHARE)); }).join();
  show("still open", fcntl(file, F_GETFD));

  const pid_t id = 77;
  clone_args arguments{.exit_signal = SIGCHLD, .set_tid = reinterpret_cast<uint64_t>(&id), .set_tid_size = 1};
  const int64_t child = syscall(SYS_clone3, &arguments, sizeof arguments);
  if (child == 0) _exit(0);
  show("chosen", child);
}

const Scenarios kScenarios{{"unobeyed-flags", unobeyed_flags}};

}  // namespace

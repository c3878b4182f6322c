#include "vm/runner/sandbox.h"

#include <asm/prctl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <malloc.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <vector>

#include "vm/runner/cpu.h"
#include "vm/runner/pagemap_scan.h"
#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// The runner's own code, stack, channel and heap. Its heap holds unapplied blocks and copies of pages.
constexpr size_t kRunnerAddressSpace = 256 * MiB;

// Written by hand, because libseccomp cannot test the address that a call comes from.
class Filter {
 public:
  Filter() {
    load(offsetof(seccomp_data, instruction_pointer) + sizeof(uint32_t));
    jump_if(kVsyscallPage >> 32, 1, 0);
    program_.push_back(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, address_of(kEndOfPages) >> 32, 1, 0));
    decide(SECCOMP_RET_TRAP);
    load(offsetof(seccomp_data, arch));
    jump_if(AUDIT_ARCH_X86_64, 1, 0);
    decide(SECCOMP_RET_KILL_PROCESS);
    load(offsetof(seccomp_data, nr));
  }

  void allow(uint32_t call) {
    jump_if(call, 0, 1);
    decide(SECCOMP_RET_ALLOW);
  }

  // The argument must be one whose upper 32 bits mean nothing to the kernel.
  void allow(uint32_t call, size_t argument, std::initializer_list<uint32_t> values) {
    jump_if(call, 0, 2 * values.size() + 2);
    load(offsetof(seccomp_data, args) + argument * sizeof(uint64_t));
    for (const uint32_t value : values) allow(value);
    decide(SECCOMP_RET_KILL_PROCESS);
  }

  void install() {
    decide(SECCOMP_RET_KILL_PROCESS);
    const sock_fprog program{static_cast<uint16_t>(program_.size()), program_.data()};
    must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up privileges");
    must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), "install its seccomp filter");
  }

 private:
  void load(uint32_t offset) { program_.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); }
  void decide(uint32_t action) { program_.push_back(BPF_STMT(BPF_RET | BPF_K, action)); }
  void jump_if(uint32_t value, uint8_t if_equal, uint8_t otherwise) {
    program_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, otherwise));
  }

  std::vector<sock_filter> program_;
};

void set_limit(int resource, rlim_t most) {
  rlimit limit{};
  getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_max, most);
  must(setrlimit(resource, &limit), "limit its resources");
}

}  // namespace

void die_with(pid_t daemon) {
  must(prctl(PR_SET_PDEATHSIG, SIGKILL), "tie its life to the daemon's");
  if (getppid() != daemon) _exit(1);
  // These reach a whole process group from a terminal or a service manager. The daemon acts on them.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, SIG_IGN);
}

void enter_sandbox(uint64_t guest_memory) {
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO, int{kChannelFd}}) close(fd);
  set_limit(RLIMIT_CORE, 0);
  set_limit(RLIMIT_AS, guest_memory + kRunnerAddressSpace);
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, kRunnerAddressSpace);  // Guest::trim does that, when the guest is quiet.

  Filter filter;
  filter.allow(
      SYS_ioctl, 1,
      {UFFDIO_WRITEPROTECT, UFFDIO_COPY, UFFDIO_ZEROPAGE, UFFDIO_REGISTER, UFFDIO_UNREGISTER, kPagemapScan});
  filter.allow(SYS_futex, 1, {FUTEX_WAIT_BITSET, FUTEX_WAKE, FUTEX_WAKE_PRIVATE});  // The first throw wakes.
  filter.allow(SYS_arch_prctl, 0, {ARCH_SET_CPUID});
  filter.allow(SYS_write, 0, {kDoorbellFd});
  filter.allow(SYS_madvise, 2, {MADV_POPULATE_WRITE, MADV_DONTNEED, MADV_REMOVE, MADV_NOHUGEPAGE});
  filter.allow(SYS_mmap, 3, {kGuestMemoryFlags});
  filter.allow(SYS_clock_gettime, 0, {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_THREAD_CPUTIME_ID});
  for (const int call : {SYS_timer_settime, SYS_mprotect, SYS_munmap, SYS_getrandom, SYS_getrusage, SYS_brk,
                         SYS_rt_sigreturn, SYS_restart_syscall, SYS_exit_group}) {
    filter.allow(call);
  }
  filter.install();
}

}  // namespace keel::vm

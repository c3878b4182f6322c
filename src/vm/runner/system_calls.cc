#include "vm/runner/system_calls.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/sysmacros.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

namespace keel::vm {
namespace {

constexpr int64_t kGuestPid = 1;
constexpr int64_t kSecond = 1'000'000'000;
constexpr uint64_t kEndOfUserAddresses = 0x7fff'ffff'f000;

bool is_console(uint64_t fd) { return fd == STDOUT_FILENO || fd == STDERR_FILENO; }

}  // namespace

template <class T>
std::optional<T> SystemCalls::get(uint64_t address) {
  if (!guest_.memory.allows(address, sizeof(T), PROT_READ)) return std::nullopt;
  T value;
  std::memcpy(&value, guest_.memory.readable(address, sizeof value).data(), sizeof value);
  return value;
}

bool SystemCalls::needs_no_kernel(const SystemCall& call) const {
  switch (call.number) {
    case SYS_clock_gettime:
      return call.arguments[0] == CLOCK_REALTIME || call.arguments[0] == CLOCK_MONOTONIC;
    case SYS_brk:
    case SYS_getpid:
      return guest_.state.has_processes == 0;
    case SYS_arch_prctl:
    case SYS_getrandom:
    case SYS_gettimeofday:
    case SYS_time:
      return true;
    default:
      return false;
  }
}

int64_t SystemCalls::serve_forwarded(uint64_t address) {
  const auto call = get<SystemCall>(address);
  if (!call) return -EFAULT;
  const auto result = serve(*call);
  return result ? *result : refuse(*call);
}

std::optional<int64_t> SystemCalls::serve(const SystemCall& call) {
  GuestState& state = guest_.state;
  const auto [a, b, c, d, e, unused] = call.arguments;
  switch (call.number) {
    case SYS_read:
      return a == STDIN_FILENO ? 0 : -EBADF;
    case SYS_write:
      return write(a, b, c);
    case SYS_writev:
      return writev(a, b, c);
    case SYS_fstat:
      return stat(a, b);
    case SYS_newfstatat:
      if (get<char>(b) != '\0') return std::nullopt;
      return stat(a, c);
    case SYS_readlink:
      return read_link(a);
    case SYS_readlinkat:
      return read_link(b);
    case SYS_getrandom:
      return random(a, b);

    case SYS_brk:
      if (state.kernel.heap_start == 0 || state.kernel.turn != 0)
        return memory_.brk(a, state.heap_start, state.heap_end);
      return memory_.brk(a, state.kernel.heap_start, state.kernel.heap_end);
    case SYS_mmap:
      return (d & MAP_ANONYMOUS) == 0 ? -EBADF : memory_.mmap(a, b, c, d);
    case SYS_munmap:
      return memory_.munmap(a, b);
    case SYS_mprotect:
      return memory_.mprotect(a, b, c);
    case SYS_mremap:
      return memory_.mremap(a, b, c, d, e);
    case SYS_madvise:
      return memory_.madvise(a, b, c);
    case SYS_msync:
      return a % kPageSize != 0 ? -EINVAL : memory_.check_mapped(a, b);
    case SYS_mlock:
    case SYS_munlock:
      return memory_.check_mapped(a, b);
    case SYS_sysinfo: {  // qsort asks how much memory there is.
      struct sysinfo info {};
      info.totalram = guest_.sizes.memory_pages;
      info.freeram = guest_.largest_mapping();
      info.mem_unit = kPageSize;
      return put(a, info);
    }

    case SYS_clock_gettime: {
      const auto now = read_clock(a);
      return now ? put(b, to_timespec(Duration(*now))) : -EINVAL;
    }
    case SYS_clock_getres:
      if (!read_clock(a)) return -EINVAL;
      return b == 0 ? 0 : put(b, timespec{0, 1});
    case SYS_gettimeofday: {
      const int64_t now = wall_clock();
      return a == 0 ? 0 : put(a, timeval{now / kSecond, now % kSecond / 1000});
    }
    case SYS_time: {
      const time_t now = wall_clock() / kSecond;
      return a != 0 && put(a, now) != 0 ? -EFAULT : now;
    }
    case SYS_nanosleep:
      return sleep(CLOCK_MONOTONIC, 0, a);
    case SYS_clock_nanosleep:
      return sleep(a, b, c);

    case SYS_arch_prctl:
      return set_or_get_base(a, b);
    case SYS_getpid:
    case SYS_gettid:
      return kGuestPid;
    case SYS_set_tid_address:
      if (state.kernel.heap_start == 0) state.clear_tid = a;
      return kGuestPid;
    case SYS_exit:
    case SYS_exit_group:
      guest_.exit(static_cast<int>(a), 0);
      return 0;
    case SYS_tgkill:  // abort and raise.
      return a == kGuestPid && b == kGuestPid ? raise(c) : -ESRCH;
    case SYS_futex:  // call_once wakes its waiters, of which there are none.
      if ((b & FUTEX_CMD_MASK) != FUTEX_WAKE) return std::nullopt;
      return 0;
    case SYS_rt_sigprocmask:
      return mask_signals(a, b, c);
    case SYS_sched_yield:
      return 0;

    case SYS_prlimit64: {
      if (b != RLIMIT_STACK || c != 0) return std::nullopt;
      const rlim_t size = address_of(stack_pages(guest_.sizes.memory_pages));
      return put(d, rlimit{size, size});
    }
    case SYS_rseq:  // libc tries it by itself, and does without.
      return -ENOSYS;
    case SYS_set_robust_list:  // A kernel that passes this on walks no list.
      if (state.kernel.heap_start != 0) return -ENOSYS;
      state.robust_list = a;
      return 0;
    case SYS_get_robust_list:
      return put(c, sizeof(robust_list_head)) != 0 ? -EFAULT : put(b, state.robust_list);
    default:
      return std::nullopt;
  }
}

// Static glibc asks where its program is as it starts, and needs the answer only to load libraries.
std::optional<int64_t> SystemCalls::read_link(uint64_t path) {
  if (refusals_.quoted_path(path) != R"("/proc/self/exe")" ||
      std::exchange(guest_.state.asked_for_path, 1) != 0) {
    return std::nullopt;
  }
  return -ENOSYS;
}

int64_t SystemCalls::set_or_get_base(uint64_t what, uint64_t value) {
  if (what < ARCH_SET_GS || what > ARCH_GET_GS) return -EINVAL;
  Registers& registers = guest_.registers;
  const bool fs = what == ARCH_SET_FS || what == ARCH_GET_FS;
  uint64_t& base = fs ? registers.fs_base : registers.gs_base;
  if (what == ARCH_GET_FS || what == ARCH_GET_GS) return put(value, base);
  if (value >= kEndOfUserAddresses) return -EPERM;
  (fs ? registers.selectors.fs : registers.selectors.gs) = 0;
  base = value;
  return 0;
}

// There are no handlers, so a signal that is not blocked has its default effect.
int64_t SystemCalls::raise(uint64_t signal) {
  if (signal >= NSIG) return -EINVAL;
  GuestState& state = guest_.state;
  if (signal != 0) state.pending_signals |= set_of(static_cast<int>(signal)) & ~kHarmlessSignals;
  const uint64_t fatal = state.pending_signals & ~state.blocked_signals;
  if (fatal != 0) guest_.exit(0, std::countr_zero(fatal) + 1);
  return 0;
}

int64_t SystemCalls::mask_signals(uint64_t how, uint64_t address, uint64_t old_address) {
  uint64_t& blocked = guest_.state.blocked_signals;
  const uint64_t old = blocked;
  if (address != 0) {
    const auto set = get<uint64_t>(address);
    const auto changed = set ? change_signal_mask(old, static_cast<int>(how), *set) : std::nullopt;
    if (!changed) return set ? -EINVAL : -EFAULT;
    blocked = *changed;
  }
  raise(0);
  return old_address == 0 ? 0 : put(old_address, old);
}

int64_t SystemCalls::write(uint64_t fd, uint64_t address, uint64_t size) {
  if (!is_console(fd)) return -EBADF;
  size = std::min(size, kMaxConsoleStep);
  if (!guest_.memory.allows(address, size, PROT_READ)) return -EFAULT;
  guest_.link.send_console(guest_.memory.readable(address, size));
  return static_cast<int64_t>(size);
}

int64_t SystemCalls::writev(uint64_t fd, uint64_t vectors, uint64_t count) {
  if (count > IOV_MAX) return -EINVAL;
  int64_t total = 0;
  for (uint64_t i = 0; i < count; ++i) {
    const auto vector = get<iovec>(vectors + i * sizeof(iovec));
    const int64_t written = vector ? write(fd, reinterpret_cast<uint64_t>(vector->iov_base),
                                           std::min(vector->iov_len, kMaxConsoleStep - total))
                                   : -EFAULT;
    if (written < 0) return total > 0 ? total : written;
    total += written;
  }
  return total;
}

// The console claims to be a terminal, so that stdout is flushed at each line.
int64_t SystemCalls::stat(uint64_t fd, uint64_t address) {
  if (fd > STDERR_FILENO) return -EBADF;
  constexpr unsigned kPseudoTerminals = 136;
  struct stat status {};
  status.st_mode = S_IFCHR | S_IRUSR | S_IWUSR;
  status.st_rdev = makedev(kPseudoTerminals, 0);
  status.st_blksize = kPageSize;
  return put(address, status);
}

int64_t SystemCalls::random(uint64_t address, uint64_t size) {
  size = std::min<uint64_t>(size, INT_MAX);
  if (!guest_.memory.allows(address, size, PROT_WRITE)) return -EFAULT;
  for (uint64_t& done = guest_.state.call.copied; done < size;) {
    if (done > 0) scheduler_.yield();
    const uint64_t piece = std::min<uint64_t>(size - done, address_of(Image::kMaxRead));
    char* out = guest_.memory.writable(address + done, piece);
    done += must(TEMP_FAILURE_RETRY(getrandom(out, piece, 0)), "get random bytes");
  }
  return static_cast<int64_t>(size);
}

std::optional<int64_t> SystemCalls::read_clock(uint64_t clock) const {
  switch (static_cast<clockid_t>(clock)) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_REALTIME_ALARM:
    case CLOCK_TAI:
      return wall_clock();
    case CLOCK_BOOTTIME:
    case CLOCK_BOOTTIME_ALARM: {
      const int64_t monotonic = guest_.read_clock();  // This may add to what is left out.
      return monotonic + guest_.state.left_out_ns;
    }
    default:  // A negative id names the CPU time of a process or thread.
      if (static_cast<clockid_t>(clock) > CLOCK_BOOTTIME_ALARM) return std::nullopt;
      return guest_.read_clock();
  }
}

// The wall clock can go back during a sleep, so one until a time ends only when its clock shows that time.
int64_t SystemCalls::sleep(uint64_t clock, uint64_t flags, uint64_t address) {
  const bool until_a_time = (flags & TIMER_ABSTIME) != 0;
  int64_t& deadline = guest_.state.sleep_until_ns;
  for (bool has_slept = false;; has_slept = true) {
    if (deadline == 0) {  // Otherwise the sleep began on another host.
      const auto time = get<timespec>(address);
      if (!time) return -EFAULT;
      const auto now = read_clock(clock);
      if (!now || time->tv_sec < 0 || time->tv_nsec < 0 || time->tv_nsec >= kSecond) return -EINVAL;
      int64_t duration = std::min(time->tv_sec, INT64_MAX / 2 / kSecond) * kSecond + time->tv_nsec;
      if (until_a_time) duration -= *now;
      if (has_slept && duration <= 0) return 0;
      deadline = guest_.clock() + std::max<int64_t>(duration, 1);
      guest_.state.sleep_counts_standstills =
          counts_standstills(static_cast<clockid_t>(clock), until_a_time) ? 1 : 0;
    }
    scheduler_.wait(deadline, kNoInput);
    deadline = 0;
    if (!until_a_time) return 0;
  }
}

}  // namespace keel::vm

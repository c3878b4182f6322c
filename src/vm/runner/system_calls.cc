#include "vm/runner/system_calls.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/sysmacros.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

#include "vm/runner/free_pages.h"

namespace keel::vm {
namespace {

constexpr int64_t kGuestPid = 1;
constexpr int64_t kSecond = 1'000'000'000;

bool is_console(uint64_t fd) { return fd == STDOUT_FILENO || fd == STDERR_FILENO; }
bool is_wall_clock(uint64_t clock) { return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE; }
PageRun pages_of(uint64_t address, uint64_t size) { return {page_of(address), pages_for(address + size)}; }

}  // namespace

template <class T>
std::optional<T> SystemCalls::get(uint64_t address) {
  if (!guest_.memory.addressable(address, sizeof(T))) return std::nullopt;
  T value;
  std::memcpy(&value, guest_.memory.readable(address, sizeof value).data(), sizeof value);
  return value;
}

template <class T>
int64_t SystemCalls::put(uint64_t address, const T& value) {
  if (!guest_.memory.addressable(address, sizeof value)) return -EFAULT;
  std::memcpy(guest_.memory.writable(address, sizeof value), &value, sizeof value);
  return 0;
}

int64_t SystemCalls::serve() {
  Registers& registers = guest_.registers;
  const uint64_t a = registers.rdi;
  const uint64_t b = registers.rsi;
  const uint64_t c = registers.rdx;
  switch (registers.rax) {
    case SYS_read:
      return a == STDIN_FILENO ? 0 : -EBADF;
    case SYS_write:
      return write(a, b, c);
    case SYS_writev:
      return writev(a, b, c);
    case SYS_fstat:
      return stat(a, b);
    case SYS_newfstatat:
      return stat(a, c);
    case SYS_getrandom:
      return random(a, b);

    case SYS_brk:
      return brk(a);
    case SYS_mmap:
      return mmap(a, b, registers.r10);
    case SYS_munmap:
      return munmap(a, b);
    case SYS_madvise:
      return madvise(a, b, c);
    case SYS_sysinfo: {  // qsort asks how much memory there is.
      struct sysinfo info {};
      info.totalram = guest_.sizes.memory_pages;
      info.freeram = longest_free_run(guest_.state.free);
      info.mem_unit = kPageSize;
      return put(a, info);
    }

    case SYS_clock_gettime:
      return put(b, to_timespec(Duration(read_clock(a))));
    case SYS_clock_getres:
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
      if (a != ARCH_SET_FS || b >= address_of(guest_.sizes.memory_pages)) return -EINVAL;
      registers.fs_base = b;
      return 0;
    case SYS_getpid:
    case SYS_gettid:
    case SYS_set_tid_address:
      return kGuestPid;
    case SYS_exit:
    case SYS_exit_group:
      guest_.exit(static_cast<int>(a), 0);
      return 0;
    case SYS_tgkill:  // abort and raise.
      if (a != kGuestPid || b != kGuestPid) return -ESRCH;
      if (c >= NSIG) return -EINVAL;
      if (c != 0) guest_.exit(0, static_cast<int>(c));
      return 0;
    case SYS_futex:  // call_once wakes its waiters, of which there are none.
      return (b & FUTEX_CMD_MASK) == FUTEX_WAKE ? 0 : unsupported(SYS_futex);
    case SYS_mprotect:  // All of a guest's memory can be read, written and run.
    case SYS_rt_sigprocmask:
    case SYS_sched_yield:
      return 0;

    case SYS_mremap:  // libc tries these by itself, and does well without them.
    case SYS_prlimit64:
    case SYS_readlink:
    case SYS_readlinkat:
    case SYS_rseq:
    case SYS_set_robust_list:
      return -ENOSYS;
    default:
      return unsupported(registers.rax);
  }
}

int64_t SystemCalls::unsupported(uint64_t number) {
  const size_t bit = std::min<size_t>(number, reported_.size() - 1);
  if (!reported_[bit]) guest_.note("system call %lu is not available to guests", number);
  reported_[bit] = true;
  return -ENOSYS;
}

int64_t SystemCalls::write(uint64_t fd, uint64_t address, uint64_t size) {
  if (!is_console(fd)) return -EBADF;
  size = std::min(size, kMaxConsoleStep);
  if (!guest_.memory.addressable(address, size)) return -EFAULT;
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
  if (fd > STDERR_FILENO) return unsupported(guest_.registers.rax);
  constexpr unsigned kPseudoTerminals = 136;
  struct stat status {};
  status.st_mode = S_IFCHR | S_IRUSR | S_IWUSR;
  status.st_rdev = makedev(kPseudoTerminals, 0);
  status.st_blksize = kPageSize;
  return put(address, status);
}

int64_t SystemCalls::random(uint64_t address, uint64_t size) {
  size = std::min<uint64_t>(size, address_of(Image::kMaxRead));
  if (!guest_.memory.addressable(address, size)) return -EFAULT;
  char* out = guest_.memory.writable(address, size);
  for (uint64_t done = 0; done < size;) {
    done += must(TEMP_FAILURE_RETRY(getrandom(out + done, size - done, 0)), "get random bytes");
  }
  return static_cast<int64_t>(size);
}

// May be cut in the middle, which is harmless as long as the call has done nothing else yet.
void SystemCalls::zero(PageRun run, PageRun known_zeros) {
  for (uint32_t page = run.first; page < run.end; ++page) {
    if (known_zeros.contains(page)) {
      page = known_zeros.end - 1;
      continue;
    }
    scheduler_.yield();
    if (all_zeros(guest_.memory.readable(address_of(page), kPageSize).data())) continue;
    std::memset(guest_.memory.writable(address_of(page), kPageSize), 0, kPageSize);
  }
}

bool SystemCalls::allocate(PageRun run) {
  FreePages& free = guest_.state.free;
  zero(run, free.untouched);
  return mark(free, run, false);
}

int64_t SystemCalls::brk(uint64_t end) {
  GuestState& state = guest_.state;
  if (end >= state.heap_start && end <= address_of(guest_.sizes.memory_pages)) {
    const uint32_t before = pages_for(state.heap_end);
    const uint32_t after = pages_for(end);
    if (after > before ? all_free(state.free, {before, after}) && allocate({before, after})
                       : mark(state.free, {after, before}, true)) {
      state.heap_end = end;
    }
  }
  return static_cast<int64_t>(state.heap_end);
}

int64_t SystemCalls::mmap(uint64_t address, uint64_t size, uint64_t flags) {
  if ((flags & MAP_ANONYMOUS) == 0) return -EBADF;
  if (size == 0) return -EINVAL;
  std::optional<PageRun> run;
  if ((flags & MAP_FIXED) != 0) {
    if (address % kPageSize != 0) return -EINVAL;
    if (guest_.memory.addressable(address, size)) run = pages_of(address, size);
  } else if (size < address_of(guest_.sizes.memory_pages)) {
    run = find_free(guest_.state.free, pages_for(size));
  }
  return run && allocate(*run) ? static_cast<int64_t>(address_of(run->first)) : -ENOMEM;
}

int64_t SystemCalls::munmap(uint64_t address, uint64_t size) {
  if (address % kPageSize != 0 || size == 0 || !guest_.memory.addressable(address, size)) return -EINVAL;
  return mark(guest_.state.free, pages_of(address, size), true) ? 0 : -ENOMEM;
}

int64_t SystemCalls::madvise(uint64_t address, uint64_t size, uint64_t advice) {
  if (address % kPageSize != 0 || !guest_.memory.addressable(address, size)) return -EINVAL;
  if (advice == MADV_DONTNEED) zero(pages_of(address, size), {});
  return 0;
}

int64_t SystemCalls::read_clock(uint64_t clock) const {
  return is_wall_clock(clock) ? wall_clock() : guest_.clock();
}

int64_t SystemCalls::sleep(uint64_t clock, uint64_t flags, uint64_t address) {
  int64_t& deadline = guest_.state.sleep_until_ns;
  if (deadline == 0) {  // Otherwise the sleep began on another host.
    const auto time = get<timespec>(address);
    if (!time) return -EFAULT;
    if (time->tv_sec < 0 || time->tv_nsec < 0 || time->tv_nsec >= kSecond) return -EINVAL;
    int64_t duration = std::min(time->tv_sec, INT64_MAX / 2 / kSecond) * kSecond + time->tv_nsec;
    if ((flags & TIMER_ABSTIME) != 0) duration -= read_clock(clock);
    deadline = guest_.clock() + std::max<int64_t>(duration, 1);
  }
  scheduler_.wait(deadline, false);
  deadline = 0;
  return 0;
}

}  // namespace keel::vm

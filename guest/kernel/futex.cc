#include "kernel/futex.h"

#include <linux/futex.h>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

struct AddressOf {
  using type = uint64_t;  // NOLINT(readability-identifier-naming): Boost looks for this name.
  uint64_t operator()(const FutexWaiter& waiter) const { return waiter.address; }
};

// A wait's progress.
enum : size_t { kNew, kWaiting, kWoken };

// By address, and then in order of arrival.
boost::intrusive::multiset<FutexWaiter, SizeNotKept, boost::intrusive::key_of_value<AddressOf>> waiters;

void add_waiter(uint64_t address, Thread& thread, uint32_t bits) {
  thread.futex.unlink();
  thread.futex.thread = &thread;
  thread.futex.address = address;
  thread.futex.bits = bits;
  waiters.insert(thread.futex);
}

// Processes have different words at one address, unless they share the page.
bool waits_for_same_word(const FutexWaiter& waiter) {
  const std::shared_ptr<Memory>& memory = current_process().memory;
  return waiter.thread->process->memory == memory ||
         (memory->region_at(vm::page_of(waiter.address)).kind & vm::kShared) != 0;
}

int64_t wait(User<uint32_t> word, uint32_t expected, int64_t deadline, uint32_t bits) {
  Thread& thread = current_thread();
  if (thread.call.done == kWoken) return 0;
  stop_futex_wait(thread);
  if (deadline != kNever && thread.call.done == kWaiting && now() >= deadline) return -ETIMEDOUT;
  if (word.read() != expected) return -EAGAIN;
  const int64_t result = block(deadline == kNever ? Restart::if_asked : Restart::never, deadline);
  if (result == kBlocked) {
    thread.call.done = kWaiting;
    add_waiter(word.address, thread, bits);
  }
  return result;
}

int64_t requeue(uint64_t from, int to_wake, int to_move, uint64_t to) {
  if (to_wake < 0 || to_move < 0) return -EINVAL;
  const int woken = to_wake > 0 ? wake_futex(from, to_wake) : 0;
  int moved = 0;
  auto next = waiters.lower_bound(from);
  for (size_t left = waiters.count(from); left > 0 && moved < to_move; --left) {
    const auto waiter = next++;
    if (!waits_for_same_word(*waiter)) continue;
    add_waiter(to, *waiter->thread, waiter->bits);
    ++moved;
  }
  return woken + moved;
}

int64_t sys_futex(User<uint32_t> word, int operation, uint32_t value, User<timespec> timeout, uint64_t other,
                  uint32_t last) {
  const int command = operation & FUTEX_CMD_MASK;
  const auto count = static_cast<int>(value);
  if (word.address % sizeof(uint32_t) != 0) return -EINVAL;
  if ((command == FUTEX_WAIT_BITSET || command == FUTEX_WAKE_BITSET) && last == 0) return -EINVAL;
  switch (command) {
    case FUTEX_WAIT:
      return wait(word, value, deadline_in(timeout), UINT32_MAX);
    case FUTEX_WAIT_BITSET: {
      const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
      return wait(word, value, deadline_at(clock, timeout), last);
    }
    case FUTEX_WAKE:
      return wake_futex(word.address, count);
    case FUTEX_WAKE_BITSET:
      return wake_futex(word.address, count, last);
    case FUTEX_CMP_REQUEUE:
      if (word.read() != last) return -EAGAIN;
      [[fallthrough]];
    case FUTEX_REQUEUE:
      return requeue(word.address, count, static_cast<int>(timeout.address), other);
    default:
      return refuse("futex operation " + std::to_string(command));
  }
}

bool all_are_ending = false;  // To wake a waiter frees memory, which the heap may no longer be fit for.

int64_t sys_set_robust_list(uint64_t head, size_t size) {
  if (size != sizeof(robust_list_head)) return -EINVAL;
  current_thread().robust_list = head;
  return 0;
}

int64_t sys_get_robust_list(int id, User<uint64_t> head, User<size_t> size) {
  const Thread* thread = id == 0 ? &current_thread() : find_thread(id);
  if (thread == nullptr) return -ESRCH;
  size.write(sizeof(robust_list_head));
  head.write(thread->robust_list);
  return 0;
}

const Calls kCalls{{SYS_futex, handler<sys_futex>},
                   {SYS_set_robust_list, handler<sys_set_robust_list>},
                   {SYS_get_robust_list, handler<sys_get_robust_list>}};

}  // namespace

// As in Linux, the walk ends at an entry that cannot be read. The lowest bit of a link is a flag.
void abandon_robust_futexes(const Thread& thread) try {
  if (thread.robust_list == 0) return;
  const auto [first, offset, pending] = User<std::array<uint64_t, 3>>{thread.robust_list}.read();
  const auto abandon = [&thread, offset = offset, pending = pending](uint64_t link) {
    const User<uint32_t> word{(link & ~uint64_t{1}) + offset};
    const uint32_t value = word.read();
    const bool is_owner = std::cmp_equal(value & FUTEX_TID_MASK, thread.id);
    // The thread may have been woken to take a free mutex, or have freed one and not yet woken anybody.
    const bool owes_wake = link == pending && (value & FUTEX_TID_MASK) == 0;
    if (is_owner) word.write((value & FUTEX_WAITERS) | FUTEX_OWNER_DIED);
    if ((is_owner || owes_wake) && !all_are_ending) wake_futex(word.address);
  };
  uint64_t link = first;
  for (int count = 0; link != thread.robust_list && count < ROBUST_LIST_LIMIT; ++count)
    abandon(std::exchange(link, User<uint64_t>{link & ~uint64_t{1}}.read()));
  if (pending != 0) abandon(pending);
} catch (const Failure&) {  // NOLINT(bugprone-empty-catch)
}

void abandon_all_robust_futexes() {
  all_are_ending = true;
  Process& caller = current_process();
  for (const auto& [id, thread] : all_threads()) {
    enter_process(*thread->process);
    abandon_robust_futexes(*thread);
  }
  enter_process(caller);
}

void clear_thread_id(const Thread& thread) try {
  if (thread.clear_tid == 0) return;
  User<int>{thread.clear_tid}.write(0);
  wake_futex(thread.clear_tid);
} catch (const Failure&) {  // NOLINT(bugprone-empty-catch)
}

void stop_futex_wait(Thread& thread) { thread.futex.unlink(); }

// Like Linux, this wakes one even if asked for none.
int wake_futex(uint64_t address, int count, uint32_t bits) {
  int woken = 0;
  for (auto next = waiters.lower_bound(address); next != waiters.end() && next->address == address;) {
    FutexWaiter& waiter = *next++;
    if ((waiter.bits & bits) == 0 || !waits_for_same_word(waiter)) continue;
    waiter.unlink();
    waiter.thread->call.done = kWoken;
    wake(*waiter.thread);
    if (++woken >= count) break;
  }
  return woken;
}

}  // namespace keel::kernel

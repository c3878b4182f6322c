// Futexes.
#pragma once

#include <cstdint>

namespace keel::kernel {

struct Thread;

// Wakes up to `count` threads that wait on `address` with one of `bits`, and returns how many.
int wake_futex(uint64_t address, int count = 1, uint32_t bits = UINT32_MAX);

// For a thread that ends: wakes whoever waits for that, as set_tid_address asked.
void clear_thread_id(const Thread& thread);
void stop_futex_wait(Thread& thread);
// For a thread that ends: tells whoever takes its robust mutexes next that their owner has died.
void abandon_robust_futexes(const Thread& thread);
// For a program that ends. Its mutexes may be in a file, where the next program finds them.
void abandon_all_robust_futexes();

}  // namespace keel::kernel

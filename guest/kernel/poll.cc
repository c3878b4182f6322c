// poll and select.
#include <sys/select.h>

#include <bit>

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/file.h"
#include "kernel/process.h"
#include "kernel/processes.h"
#include "kernel/signals.h"

namespace keel::kernel {
namespace {

// Fills in each entry's `revents`. Returns how many have some, or else blocks.
int64_t poll_files(std::span<pollfd> entries, int64_t deadline) {
  int64_t ready = 0;
  for (pollfd& entry : entries) {
    const FilePointer file = find_file(entry.fd);
    const uint32_t events = file           ? events_among(file->callers_events(), entry.events)
                            : entry.fd < 0 ? 0
                                           : POLLNVAL;
    entry.revents = static_cast<int16_t>(events);
    ready += events != 0 ? 1 : 0;
  }
  if (ready > 0 || now() >= deadline) return ready;
  for (const pollfd& entry : entries) {
    if (const FilePointer file = find_file(entry.fd)) wake_on(file->changed);
  }
  return block(Restart::never, deadline);
}

int64_t time_left(int64_t deadline) { return std::max<int64_t>(deadline - now(), 0); }

int64_t poll_until(User<pollfd> given, size_t count, int64_t deadline) {
  if (count > limit_of(RLIMIT_NOFILE).rlim_cur) return -EINVAL;
  std::vector<pollfd> entries(count);
  const std::span<char> bytes = writable(given.address, count * sizeof(pollfd));
  std::ranges::copy(bytes, reinterpret_cast<char*>(entries.data()));
  const int64_t result = poll_files(entries, deadline);
  if (result != kBlocked)
    std::copy_n(reinterpret_cast<const char*>(entries.data()), bytes.size(), bytes.data());
  return result;
}

int64_t sys_poll(User<pollfd> entries, unsigned count, int timeout) {
  return poll_until(entries, count, deadline_after(timeout * kMillisecond));
}

int64_t sys_ppoll(User<pollfd> entries, unsigned count, User<timespec> timeout, User<SignalSet> mask,
                  size_t size) {
  const int64_t deadline = deadline_in(timeout);
  use_mask(mask, size);
  const int64_t result = poll_until(entries, count, deadline);
  if (result != kBlocked) timeout.write_if_given(to_timespec(time_left(deadline)));
  return result;
}

// The sets are for reading, writing and exceptions.
int64_t select_until(int count, std::array<User<uint64_t>, 3> sets, int64_t deadline) {
  constexpr std::array<int16_t, 3> kAsked{POLLIN, POLLOUT, POLLPRI};
  constexpr std::array<int16_t, 3> kCounted{POLLIN | POLLHUP | POLLERR, POLLOUT | POLLERR, POLLPRI};
  if (count < 0) return -EINVAL;
  // Programs pass their limit with sets that are far smaller, since Linux looks no further than its table.
  const size_t table = std::bit_ceil(std::max<size_t>(current_process().descriptors.entries.size(), 64));
  count = std::min(count, static_cast<int>(table));
  const int words = (count + 63) / 64;
  const auto check = [&](bool answering) {
    int64_t ready = 0;
    for (size_t kind = 0; kind < sets.size(); ++kind) {
      for (int word = 0; sets[kind] && word < words; ++word) {
        uint64_t answer = 0;
        for (uint64_t rest = sets[kind][word].read(); rest != 0; rest &= rest - 1) {
          const int descriptor = word * 64 + std::countr_zero(rest);
          if (descriptor >= count) break;
          const FilePointer file = find_file(descriptor);
          if (!file) throw Failure{EBADF};
          if ((events_among(file->callers_events(), kAsked[kind]) & kCounted[kind]) != 0)
            answer |= rest & -rest;
          if (!answering) wake_on(file->changed);
        }
        if (answering) sets[kind][word].write(answer);
        ready += std::popcount(answer);
      }
    }
    return ready;
  };
  return check(false) > 0 || now() >= deadline ? check(true) : block(Restart::never, deadline);
}

int64_t sys_select(int count, User<uint64_t> in, User<uint64_t> out, User<uint64_t> except,
                   User<timeval> timeout) {
  const int64_t deadline = deadline_after(timeout ? nanoseconds_in(timeout.read()) : -1);
  const int64_t result = select_until(count, {in, out, except}, deadline);
  if (result != kBlocked) timeout.write_if_given(to_timeval(time_left(deadline)));
  return result;
}

int64_t sys_pselect6(int count, User<uint64_t> in, User<uint64_t> out, User<uint64_t> except,
                     User<timespec> timeout, User<std::array<uint64_t, 2>> mask_and_size) {
  const int64_t deadline = deadline_in(timeout);
  if (const auto mask = mask_and_size.read_if_given()) use_mask({(*mask)[0]}, (*mask)[1]);
  const int64_t result = select_until(count, {in, out, except}, deadline);
  if (result != kBlocked) timeout.write_if_given(to_timespec(time_left(deadline)));
  return result;
}

const Calls kCalls{
    {SYS_poll, handler<sys_poll>},
    {SYS_ppoll, handler<sys_ppoll>},
    {SYS_select, handler<sys_select>},
    {SYS_pselect6, handler<sys_pselect6>},
};

}  // namespace

uint32_t events_among(std::optional<uint32_t> of_file, uint32_t asked) {
  uint32_t events = of_file.value_or(POLLIN | POLLOUT);
  events |= ((events & POLLIN) != 0 ? POLLRDNORM : 0) | ((events & POLLOUT) != 0 ? POLLWRNORM : 0);
  return events & (asked | POLLHUP | POLLERR);
}

}  // namespace keel::kernel

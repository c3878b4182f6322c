// Scenarios about descriptors, pipes and readiness.
#include <fcntl.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <termios.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <future>
#include <map>
#include <numeric>
#include <random>
#include <vector>

#include "native.h"

namespace {

std::array<int, 2> new_pipe(int flags = 0) {
  std::array<int, 2> ends{};
  SHOW(pipe2(ends.data(), flags));
  return ends;
}

// One write of far more than a pipe holds, to a reader that waits in each of the ways.
void stream(uint64_t) {
  const auto [in, out] = new_pipe();
  std::vector<uint32_t> words(1'000'000);
  std::iota(words.begin(), words.end(), 0);
  auto writer = std::async([&, out = out] {
    const std::array<iovec, 2> halves{iovec{words.data(), 1'000'001},
                                      iovec{reinterpret_cast<char*>(words.data()) + 1'000'001, 2'999'999}};
    return writev(out, halves.data(), halves.size()) + close(out);
  });
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, in, &event);
  std::string received;
  std::array<char, 50'000> buffer{};
  for (int64_t round = 0, size = 1; size > 0; ++round) {
    pollfd entry{in, POLLIN, 0};
    fd_set set{};
    FD_SET(in, &set);
    if (round == 20 || round == 41) rest();
    if (round % 4 == 1) poll(&entry, 1, -1);
    if (round % 4 == 2) select(in + 1, &set, nullptr, nullptr, nullptr);
    if (round % 4 == 3) epoll_wait(epoll, &event, 1, -1);
    size = read(in, buffer.data(), buffer.size());
    received.append(buffer.data(), size);
  }
  SHOW(writer.get());
  SHOW(received == std::string_view(reinterpret_cast<char*>(words.data()), 4'000'000));
}

void broken_pipe(uint64_t) {
  const auto [in, out] = new_pipe();
  close(in);
  std::signal(SIGPIPE, SIG_IGN);
  SHOW(write(out, "x", 1));
  std::signal(SIGPIPE, SIG_DFL);
  SHOW(write(out, "x", 1));
}

void timer_file(uint64_t) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  const itimerspec setting{{0, 10'000'000}, {0, 10'000'000}};
  pollfd entry{timer, POLLIN, 0};
  SHOW(poll(&entry, 1, 5));
  SHOW(timerfd_settime(timer, 0, &setting, nullptr));
  rest();
  usleep(50'000);
  uint64_t count = 0;
  SHOW(read(timer, &count, sizeof count));
  SHOW(count >= 4);
  SHOW(poll(&entry, 1, -1));
}

// Waits for a time of day, in the way that `way` numbers. Only the first needs no kernel.
void time_of_day(uint64_t way) {
  itimerspec due{};
  clock_gettime(CLOCK_REALTIME, &due.it_value);
  due.it_value.tv_sec += 2;
  if (way > 0) new_pipe();
  const auto announce = [] { std::puts("waiting"); };
  if (way <= 1) {
    announce();
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &due.it_value, nullptr);
  } else if (way == 2) {
    sem_t never;
    sem_init(&never, 0, 0);
    announce();
    sem_timedwait(&never, &due.it_value);
  } else if (way == 3) {
    const int timer = timerfd_create(CLOCK_REALTIME, 0);
    timerfd_settime(timer, TFD_TIMER_ABSTIME, &due, nullptr);
    announce();
    uint64_t count = 0;
    read(timer, &count, sizeof count);
  } else {
    timer_t timer{};
    std::signal(SIGALRM, [](int) {});
    timer_create(CLOCK_REALTIME, nullptr, &timer);
    timer_settime(timer, TIMER_ABSTIME, &due, nullptr);
    announce();
    pause();
  }
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  const bool early =
      std::pair(now.tv_sec, now.tv_nsec) < std::pair(due.it_value.tv_sec, due.it_value.tv_nsec);
  std::puts(early ? "early" : "in time");
}

void too_many(uint64_t) {
  close_range(3, UINT32_MAX, 0);
  const rlimit few{6, 6};
  SHOW(setrlimit(RLIMIT_NOFILE, &few));
  new_pipe();
  new_pipe();
  SHOW(dup(1));
  SHOW(dup(1));
  SHOW(dup2(1, 6));
}

// Calls that never block, on descriptors 3 to 14. Pipes never fill, since Linux counts their room in pages.
void random_descriptors(uint64_t seed) {
  close_range(3, UINT32_MAX, 0);
  const rlimit few{15, 15};
  setrlimit(RLIMIT_NOFILE, &few);
  std::signal(SIGPIPE, SIG_IGN);
  std::mt19937 random(seed);
  for (int step = 1; step <= 4000; ++step) {
    if (step % 1000 == 0) rest();
    const auto one = static_cast<int>(3 + random() % 12);
    const auto other = static_cast<int>(3 + random() % 12);
    std::array<uint64_t, 2> data{random() % 3, 0};
    std::array<int, 2> ends{};
    std::array<epoll_event, 64> events{};
    std::printf("%d %d: ", one, other);
    switch (random() % 20) {
      // clang-format off
      case 0: SHOW(pipe2(ends.data(), O_NONBLOCK)); break;
      case 1: SHOW(eventfd(data[0], EFD_NONBLOCK | (other % 2 == 0 ? EFD_SEMAPHORE : EFD_CLOEXEC))); break;
      case 2: SHOW(one % 2 == 0 ? epoll_create1(0) : fcntl(one, F_DUPFD_CLOEXEC, other)); break;
      case 3: case 4: SHOW(close(one)); break;
      case 5: SHOW(dup2(one, other)); break;
      case 6: SHOW(fcntl(one, other % 2 == 0 ? F_GETFD : F_GETFL)); break;
      case 7: case 8: SHOW(write(one, data.data(), other % 4 == 0 ? 3 : 8)); break;
      case 9: case 10: SHOW(read(one, data.data(), other) < 0 ? -1 : data[0]); break;
      // clang-format on
      case 11: {
        pollfd entry{one, POLLIN | POLLOUT | POLLRDHUP, 0};
        SHOW(poll(&entry, 1, 0) * entry.revents);
        break;
      }
      case 12:
      case 13:
      case 14:
      case 15: {
        constexpr std::array<uint32_t, 4> kModes{0, 0, EPOLLET, EPOLLONESHOT};
        const uint32_t wanted = (step % 3 == 0 ? EPOLLOUT : EPOLLIN) | kModes.at(random() % kModes.size());
        epoll_event event{wanted, {.fd = step}};
        SHOW(epoll_ctl(one, 1 + random() % 4 % 3, other, &event));
        break;
      }
      default: {
        const int count = epoll_wait(one, events.data(), events.size(), 0);
        std::map<int, uint32_t> sorted;
        for (int i = 0; i < count; ++i) sorted[int{events.at(i).data.fd}] = events.at(i).events;
        for (const auto& [step_added, bits] : sorted) std::printf("%d=%x ", step_added, bits);
        SHOW(count);
      }
    }
  }
}

// As Node does when it exits.
void restore_terminal(uint64_t) {
  termios found{};
  for (const int when : {TCSANOW, TCSADRAIN, TCSAFLUSH})
    SHOW(tcgetattr(STDOUT_FILENO, &found) == 0 ? tcsetattr(STDOUT_FILENO, when, &found) : 0);
}

const Scenarios kScenarios{{"stream", stream},
                           {"restore-terminal", restore_terminal},
                           {"broken-pipe", broken_pipe},
                           {"timer-file", timer_file},
                           {"time-of-day", time_of_day},
                           {"too-many", too_many},
                           {"random-descriptors", random_descriptors}};

}  // namespace

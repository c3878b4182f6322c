/* Waits for 6 s in each way that an argument names, all at once, and prints each as it ends, with the
 * milliseconds that have passed on the monotonic clock and on CLOCK_BOOTTIME. For one sleep it needs no
 * kernel. */
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static long milliseconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void* wait_by(void* argument) {
  const char* way = argument;
  const clockid_t clock = strstr(way, "wall")   ? CLOCK_REALTIME
                          : strstr(way, "boot") ? CLOCK_BOOTTIME
                                                : CLOCK_MONOTONIC;
  const int flags = clock == CLOCK_REALTIME ? TIMER_ABSTIME : 0;
  const long monotonic = milliseconds(CLOCK_MONOTONIC);
  const long boot = milliseconds(CLOCK_BOOTTIME);
  struct itimerspec due = {0};
  if (flags) clock_gettime(clock, &due.it_value);
  due.it_value.tv_sec += 6;
  dprintf(1, "begun\n");
  if (strstr(way, "sleep")) {
    clock_nanosleep(clock, flags, &due.it_value, NULL);
  } else if (strstr(way, "futex")) {
    sem_t never;
    sem_init(&never, 0, 0);
    sem_timedwait(&never, &due.it_value);
  } else {
    const int timer = timerfd_create(clock, 0);
    uint64_t count = 0;
    if (timerfd_settime(timer, flags, &due, NULL) < 0 || read(timer, &count, sizeof count) < 0) return NULL;
  }
  dprintf(1, "ended %s %ld %ld\n", way, milliseconds(CLOCK_MONOTONIC) - monotonic,
          milliseconds(CLOCK_BOOTTIME) - boot);
  return NULL;
}

int main(int count, char** ways) {
  pthread_t thread;
  for (int way = 2; way < count; ++way) pthread_create(&thread, NULL, wait_by, ways[way]);
  wait_by(ways[1]);
  sleep(3600);
}

// Does what its arguments say as it starts, in their order, and then serves requests:
//
//   count       how many requests it has answered
//   arguments   a hash of its arguments
//   block       the first byte of its disk
//   variable V  the number in that variable
//   resident    its resident pages, as Linux gives them
//   clock       its monotonic clock
//   hang        no reply
//   do STEP     what that argument would, before the reply
//   then STEP   the same, a little after the reply
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <errno.h>
#include <fcntl.h>
#include <keel/guest.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <unistd.h>

static unsigned char block[KEEL_BLOCK_SIZE];

static long answered;
static long term_ms = 200;
static int swaps_on_term, stays_on_term;

static int is(const char* step, const char* prefix) { return strncmp(step, prefix, strlen(prefix)) == 0; }

#ifdef __GLIBC__  // Only that gives a constructor the arguments.
__attribute__((constructor)) static void before_main(int count, char** arguments) {
  if (count > 1 && strcmp(arguments[1], "abort-before-main") == 0) abort();
}
#endif

// Until now the count was only in the memory.
static void save_count(int signal) {
  (void)signal;
  if (term_ms > 200 && write(1, "ending\n", 7) < 0) _exit(1);
  usleep(term_ms * 1000);  // NOLINT(bugprone-signal-handler): it is one system call.
  if (swaps_on_term) {
    static struct keel_event outcome;
    keel_swap("closing", 7, NULL, 0, "x", 1);
    keel_wait_for_outcome(&outcome, INT64_MAX);
  }
  memset(block, (int)answered, sizeof block);
  keel_disk_write(0, block, 1);
  if (!stays_on_term) _exit(0);
}

// Exits once a SIGTERM is pending, without taking it.
static void watch_for_term(int polls) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGTERM);
  sigprocmask(SIG_BLOCK, &set, NULL);
  struct pollfd term = {polls ? signalfd(-1, &set, 0) : -1, POLLIN, 0};
  while (poll(&term, 1, 10) == 0 && (polls || (sigpending(&set) == 0 && !sigismember(&set, SIGTERM))))
    continue;
  exit(0);
}

static void do_nothing(int signal) { (void)signal; }

// Takes a robust mutex in a file, and never gives it up.
static void lock_file(void) {
  const int file = open("/lock", O_CREAT | O_RDWR | O_CLOEXEC, 0600);
  const int fresh = lseek(file, 0, SEEK_END) == 0;
  if (ftruncate(file, sizeof(pthread_mutex_t)) != 0) abort();
  pthread_mutex_t* mutex = mmap(NULL, sizeof(pthread_mutex_t), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  if (fresh) pthread_mutex_init(mutex, &robust);
  if (pthread_mutex_trylock(mutex) != (fresh ? 0 : EOWNERDEAD)) abort();
}

// A pipe's buffer doubles as it grows, and its second half takes memory only when it is filled.
static void fill_pipes(void) {
  static char zeros[500000];
  const ssize_t half = sizeof zeros;
  int ends[4][2];
  for (int i = 0; i < 4; ++i) {
    if (pipe(ends[i]) != 0 || fcntl(ends[i][1], F_SETPIPE_SZ, 1 << 20) < 0) exit(1);
    if (write(ends[i][1], zeros, half) != half || write(ends[i][1], zeros, 1) != 1) exit(1);
  }
  for (void* volatile entry = malloc(4000); entry != NULL;) entry = malloc(4000);
  for (int i = 0; i < 4 && write(ends[i][1], zeros, half - 1) > 0;) ++i;
  exit(1);
}

static void start_with(char* step) {
  const char* value = strchr(step, '=');
  const long number = value ? strtol(value + 1, NULL, 10) : 0;
  if (is(step, "sleep=")) usleep(number * 1000);
  static struct keel_event event;
  if (strcmp(step, "await-request") == 0) keel_wait(&event, 1000000);
  if (is(step, "exit=")) exit((int)number);
  if (is(step, "fill=")) {
    unsigned long* volatile words = malloc(number << 20);
    for (unsigned long i = 0, state = 1; i < (number << 20) / sizeof *words; ++i)
      words[i] = state = state * 6364136223846793005 + 1;
  }
  if (is(step, "write=")) {
    memset(block, (int)number, sizeof block);
    for (uint64_t i = 0; i < keel_disk_blocks(); ++i) keel_disk_write(i, block, 1);
  }
  if (is(step, "note=")) keel_disk_write(0, memset(block, (int)number, sizeof block), 1);
  if (is(step, "abort-before=") && keel_now() < number) abort();
  if (is(step, "swap=")) keel_swap(step + 5, strlen(step + 5), NULL, 0, "x", 1);
  if (is(step, "pay=") && keel_swap(step + 4, strlen(step + 4), NULL, 0, "x", 1) > 0)
    keel_wait_for_outcome(&event, INT64_MAX);
  if (is(step, "say=")) puts(step + 4);
  if (is(step, "cut=")) step[3] = 0;
  if (is(step, "abort-on-block=") && keel_disk_read(0, block, 1) == 0 && block[0] == number) abort();
  if (strcmp(step, "save-on-term") == 0) signal(SIGTERM, save_count);
  if (strcmp(step, "slow-term") == 0) term_ms = 3000;
  if (strcmp(step, "swap-on-term") == 0) swaps_on_term = 1;
  if (strcmp(step, "stay-on-term") == 0) stays_on_term = 1;
  if (strcmp(step, "ignore-term") == 0) signal(SIGTERM, SIG_IGN);
  if (strcmp(step, "handle-term") == 0) signal(SIGTERM, do_nothing);
  if (strcmp(step, "lock") == 0) lock_file();
  if (is(step, "outgrow")) {
    const size_t size = (size_t)1 << 30;
    char* const memory =
        mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (strcmp(step, "outgrow=read") == 0 && read(open("/dev/zero", O_RDONLY), memory, size) != 0) abort();
    memset(memory, 1, size);
  }
  if (strcmp(step, "fill-pipes") == 0) fill_pipes();
  if (is(step, "watch-term=")) watch_for_term(is(value, "=signalfd"));
  if (strcmp(step, "abort") == 0) abort();
  if (strcmp(step, "keep-swapping") == 0) {
    static struct keel_event outcome;
    for (int open = 0;; open += keel_swap("busy", 4, NULL, 0, "x", 1) > 0) {
      if (open >= 8) open -= keel_wait_for_outcome(&outcome, INT64_MAX) == KEEL_OUTCOME;
      usleep(7000);
    }
  }
  if (strcmp(step, "spin") == 0) {
    for (volatile unsigned long turns = 0;; ++turns) continue;
  }
}

static long resident_pages(void) {
  char word[64] = "";
  FILE* file = fopen("/proc/self/stat", "re");
  if (!file) return 0;
  for (int field = 0; field < 24 && fscanf(file, "%63s", word) == 1;) ++field;
  fclose(file);
  return atol(word);
}

int main(int count, char** arguments) {
  for (int i = 1; i < count; ++i) start_with(arguments[i]);
  static struct keel_event event;
  for (;;) {
    if (keel_wait(&event, KEEL_FOREVER) != KEEL_REQUEST || strcmp(event.data, "hang") == 0) continue;
    if (is(event.data, "do ")) start_with(event.data + 3);
    unsigned long result = ++answered;
    if (strcmp(event.data, "block") == 0 && keel_disk_read(0, block, 1) == 0) result = block[0];
    if (is(event.data, "variable ")) result = getenv(event.data + 9) ? atol(getenv(event.data + 9)) : 0;
    if (strcmp(event.data, "clock") == 0) result = keel_now();
    if (strcmp(event.data, "resident") == 0) result = resident_pages();
    if (strcmp(event.data, "arguments") == 0) {
      result = 0;
      for (int i = 1; i < count; ++i) {
        for (size_t at = 0; at <= strlen(arguments[i]); ++at)
          result = result * 257 + (unsigned char)arguments[i][at] + 1;
      }
    }
    char text[24];
    keel_reply(event.ticket, text, snprintf(text, sizeof text, "%lu", result));
    if (is(event.data, "then ") && usleep(200000) == 0) start_with(event.data + 5);
  }
}

// A service that leaves before it has finished. A request for /exit/CODE gets a response that only the exit
// ends, and one for /silent gets none. One for /swaps/COUNT posts so many swaps, and waits for no outcome.
// /large/COUNT posts large ones, two on each connection. /last/COUNT exits after posting, and /fatal/COUNT
// aborts. /greedy/COUNT then touches more memory than the VM has. /term/COUNT posts at SIGTERM, and exits.
// /frozen/COUNT posts one, and another at SIGTERM from a thread that is stopped after its read, as by a JVM.
// /single/COUNT and /java/COUNT do the same, but the thread posts a third if that read has the whole head.
// /calm/COUNT posts one, and another at SIGTERM, and waits for both.
// /edge/COUNT posts one, and another at SIGTERM for which it waits as Tokio does, but only for a moment.
// /spent/COUNT posts on two connections, uses up the memory, and aborts.
// /input/COUNT is like /edge, but waits for input alone, on a socket that blocks.
// /nimble/COUNT is like /input, but its socket does not block.
// /parting/COUNT and /blocked/COUNT are like /nimble and /input, but never wait in their epoll.
// /node/COUNT is like /edge, but exits between connecting in epoll and asking that for input.
// /mute/COUNT is like /edge, but exits before it has begun to wait.
// /late/COUNT is like /edge, but times out, and then has next to no time left for its second try.
// /tardy/COUNT has next to no time left for its first.
// /polled/COUNT is like /late, but its second try polls, and does not read.
// /random/COUNT gives them random numbers, and waits for every 500th outcome.
// /again/COUNT repeats every tenth of those, and aborts unless that is refused as too old.
// /full/COUNT first uses up the memory, and then waits for every 50th outcome.
// /read/COUNT and /draw/COUNT are like /greedy, but touch the memory inside a system call.
// /remap/COUNT is refused a move that does not fit, and then copies by hand, as realloc does.
// /pipes/COUNT leaves the kernel's own buffers to touch it.
// It prints wN when it has written form N, and bN when it has that outcome, but for /random and /full.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

static int prints = 1;

static void print(char what, int number) {
  char text[16];
  if (prints && write(1, text, snprintf(text, sizeof text, "%c%d ", what, number)) < 0) abort();
}

static int post_swaps(int first, int count, int value_size) {
  const struct sockaddr_in address = {AF_INET, htons(4), {htonl(INADDR_LOOPBACK)}};
  const int outlet = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(outlet, (const struct sockaddr*)&address, sizeof address) != 0) abort();
  for (int number = first; number < first + count; ++number) {
    char form[4200];
    char text[4300];
    const int size =
        snprintf(form, sizeof form, "number=%d&key=k%d&value=%0*d", number, number, value_size, 0);
    const int whole = sprintf(text, "POST /swaps HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", size, form);
    if (write(outlet, text, whole) != whole) abort();
    print('w', number);
  }
  return outlet;
}

// Gives the status, if it waits.
static int post_random(int waits) {
  const struct sockaddr_in address = {AF_INET, htons(4), {htonl(INADDR_LOOPBACK)}};
  const int outlet = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(outlet, (const struct sockaddr*)&address, sizeof address) != 0) abort();
  char form[64];
  const int size = snprintf(form, sizeof form, "number=%ld&key=k&value=v", random() << 31 | random());
  dprintf(outlet, "POST /swaps HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", size, form);
  if (waits && read(outlet, form, sizeof form - 1) <= 0) abort();
  close(outlet);
  return waits ? (int)strtol(form + strlen("HTTP/1.1 "), NULL, 10) : 0;
}

// As a thread of a Java runtime that is exiting: its system call returns, but it never acts on that.
static void* post_and_freeze(void* unused) {
  char response[256];
  if (read(post_swaps(1, 1, 1), response, sizeof response) > 0)
    syscall(SYS_futex, &prints, FUTEX_WAIT, prints, NULL);
  return unused;
}

// A buffer doubles as it grows, and its second half takes memory only when it is filled.
static void fill_pipes(const char* zeros) {
  const int half = 500000;
  int ends[4][2];
  for (int i = 0; i < 4; ++i) {
    if (pipe(ends[i]) != 0 || fcntl(ends[i][1], F_SETPIPE_SZ, 1 << 20) < 0) abort();
    if (write(ends[i][1], zeros, half) != half || write(ends[i][1], zeros, 1) != 1) abort();
  }
  for (void* volatile entry = malloc(4000); entry != NULL;) entry = malloc(4000);
  for (int i = 0; i < 4 && write(ends[i][1], zeros, half - 1) > 0;) ++i;
  abort();
}

static void outgrow(const char* kind) {
  const size_t size = (size_t)1 << 30;
  char* const memory =
      mmap(NULL, 2 * size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (strcmp(kind, "greedy") == 0) memset(memory, 1, size);
  if (strcmp(kind, "read") == 0 && read(open("/dev/zero", O_RDONLY), memory, size) != 0) abort();
  if (strcmp(kind, "draw") == 0 && getrandom(memory, size, 0) != 0) abort();
  if (strcmp(kind, "remap") == 0) {
    memset(memory, 1, 7 << 20);
    if (mremap(memory, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, memory + size) != MAP_FAILED) abort();
    memcpy(memory + size, memory, size);
  }
  if (strcmp(kind, "pipes") == 0) fill_pipes(memory);
  munmap(memory, 2 * size);
}

static void* post_and_read_once(void* unused) {
  char response[256] = "";
  if (read(post_swaps(1, 1, 1), response, sizeof response - 1) > 0 && strstr(response, "\r\n\r\n")) {
    print('b', 1);
    close(post_swaps(2, 1, 1));
  }
  return unused;
}

// It tries no read until epoll says that there is input.
static void post_and_watch_edge(int alone, int blocks, int waits) {
  const int outlet = post_swaps(1, 1, 1);
  const int epoll = epoll_create1(0);
  struct epoll_event event = {EPOLLIN | EPOLLET | (alone ? 0 : EPOLLOUT | EPOLLRDHUP)};
  if (fcntl(outlet, F_SETFL, blocks ? 0 : O_NONBLOCK) != 0 ||
      epoll_ctl(epoll, EPOLL_CTL_ADD, outlet, &event) != 0)
    abort();
  char response[256];
  if (!waits) usleep(100000);
  while (waits && epoll_wait(epoll, &event, 1, 100) == 1) {
    if ((event.events & EPOLLIN) && read(outlet, response, sizeof response) > 0) print('b', 1);
  }
}

static void post_as_node(void) {
  struct epoll_event event = {EPOLLOUT};
  if (epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, post_swaps(1, 1, 1), &event) != 0) abort();
}

static void post_and_time_out(void) {
  const int outlet = post_swaps(1, 1, 1);
  usleep(30000);
  close(outlet);
  usleep(10000);
}

static void post_and_time_out_at_once(void) {
  const int outlet = post_swaps(1, 1, 1);
  char response[256];
  if (recv(outlet, response, sizeof response, MSG_DONTWAIT) > 0) print('b', 1);
  close(outlet);
  usleep(10000);
}

static void post_and_poll_briefly(void) {
  struct pollfd outlet = {post_swaps(1, 1, 1), POLLIN};
  if (poll(&outlet, 1, 0) < 0) abort();
  close(outlet.fd);
  usleep(10000);
}

int main(void) {
  const struct sockaddr_in address = {AF_INET, htons(8080)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0 || listen(listener, 8) != 0)
    return 1;
  for (;;) {
    const int client = accept(listener, NULL, NULL);
    char request[1024] = "";
    int count = 0;
    if (read(client, request, sizeof request - 1) < 0 || strstr(request, "/silent")) return 0;
    dprintf(client, "HTTP/1.0 200 OK\r\n\r\ndone");
    if (sscanf(request, "POST /exit/%d", &count) == 1) return count;
    char kind[8] = "";
    sscanf(request, "POST /%7[a-z]/%d", kind, &count);
    const int freezes = strcmp(kind, "frozen") == 0;
    const int java = strcmp(kind, "java") == 0;
    const int single = java || strcmp(kind, "single") == 0;
    const int blocks = strcmp(kind, "input") == 0 || strcmp(kind, "blocked") == 0;
    const int parts = strcmp(kind, "parting") == 0 || strcmp(kind, "blocked") == 0;
    const int alone = blocks || parts || strcmp(kind, "nimble") == 0;
    const int edge = alone || strcmp(kind, "edge") == 0;
    const int node = strcmp(kind, "node") == 0;
    const int mute = strcmp(kind, "mute") == 0;
    const int late = strcmp(kind, "late") == 0;
    const int tardy = strcmp(kind, "tardy") == 0;
    const int polled = strcmp(kind, "polled") == 0;
    const int calm = strcmp(kind, "calm") == 0;
    const int pays_twice = calm || freezes || single || edge || node || mute || late || tardy || polled;
    if (freezes || java) prctl(PR_SET_NAME, "VM Thread");
    if (pays_twice && read(post_swaps(0, 1, 1), request, sizeof request) > 0) print('b', 0);
    if (pays_twice || strcmp(kind, "term") == 0) {
      sigset_t term;
      sigemptyset(&term);
      sigaddset(&term, SIGTERM);
      sigprocmask(SIG_BLOCK, &term, NULL);
      close(client);
      sigwaitinfo(&term, NULL);
      pthread_t thread;
      if (freezes && pthread_create(&thread, NULL, post_and_freeze, NULL) == 0) sleep(3);
      if (single && pthread_create(&thread, NULL, post_and_read_once, NULL) == 0) sleep(3);
      if (edge) post_and_watch_edge(alone, blocks, !parts);
      if (calm && read(post_swaps(1, 1, 1), request, sizeof request) > 0) print('b', 1);
      if (node) post_as_node();
      if (late || polled) post_and_time_out();
      if (polled) post_and_poll_briefly();
      if (late || tardy) post_and_time_out_at_once();
      if (mute) post_swaps(1, 1, 1);
      for (int post = 0; post < count; ++post) close(post_swaps(post, 1, 1));
      return freezes ? 143 : 0;
    }
    if (strcmp(kind, "random") == 0) {
      for (int post = 0; post < count; ++post) post_random(post % 500 == 499);
    } else if (strcmp(kind, "again") == 0) {
      srandom(1);
      for (int post = 0; post < count; post += 10) {
        if (post_random(1) != 410) abort();
        for (int skipped = 0; skipped < 18; ++skipped) random();
      }
    } else if (strcmp(kind, "large") == 0) {
      for (int post = 0; post < count; post += 2) close(post_swaps(post, 2, 4000));
    } else if (strcmp(kind, "spent") == 0) {
      post_swaps(0, count / 2, 1);
      post_swaps(count / 2, count / 2, 1);
      for (void* volatile entry = malloc(4000); entry != NULL;) entry = malloc(4000);
      abort();
    } else if (strcmp(kind, "full") == 0) {
      prints = 0;
      for (void* volatile entry = malloc(4000); entry != NULL;) entry = malloc(4000);
      for (int post = 0; post < count; post += 50) {
        for (int ahead = 0; ahead < 49; ++ahead) close(post_swaps(post + ahead, 1, 1));
        const int outlet = post_swaps(post + 49, 1, 1);
        if (read(outlet, request, sizeof request) <= 0) abort();
        close(outlet);
      }
    } else {
      for (int post = 0; post < 2 * count; prints = ++post < count) close(post_swaps(post % count, 1, 1));
    }
    if (strcmp(kind, "last") == 0) return 0;
    if (strcmp(kind, "fatal") == 0) abort();
    outgrow(kind);
    close(client);
  }
}

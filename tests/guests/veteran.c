// The service in the clusters that earlier releases have left for tests/upgrade. Its memory is stored with
// them, so it is small, and does for them what several Go services do for other tests.
//
//   /                 credits the body's "ACCOUNT AMOUNT", books it in /journal, and gives the balance
//   /?tag=T&status=S  gives how often that tag has run
//   /total            gives how often all have
//   /swap?kib=N       holds so much memory while it posts the body to its outlet, and gives the status
//   /post?N           posts N more swaps, reads no outcome, and gives how many it has posted
//   /call             sends the body to its outlet as a whole request, and gives the response
//   /leave?N          likewise, but reads only N bytes, and leaves the connection open
//   /convert          answers, makes a debit, sends its outlet a GET, and makes a credit. SIGTERM waits for
//   that /receipt?bytes=N  gives so many bytes /fee, /remove     reads or removes /app/fee /crash, /exit ends
//   it, before or after the answer
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kTextBytes = 1 << 15, kMostNames = 64, kStackBytes = 1 << 18, kPageBytes = 4096, kOutletPort = 4 };

struct Exchange {
  int caller, status;
  const char *target, *body;
  char answer[kTextBytes];
};

static pthread_mutex_t books = PTHREAD_MUTEX_INITIALIZER;  // For all of these.
static struct {
  char name[64];
  long value;
} counts[kMostNames];
static long last_swap, total_runs;
static time_t began;

static void need(int condition) {
  if (!condition) abort();
}

static int is(const char* text, const char* prefix) { return strncmp(text, prefix, strlen(prefix)) == 0; }

static long number_after(const char* text, const char* mark) {
  const char* found = strstr(text, mark);
  return found ? strtol(found + strlen(mark), NULL, 10) : 0;
}

static long* count_of(const char* name, const char* ends) {
  const size_t size = strcspn(name, ends);
  for (int i = 0; i < kMostNames && size < sizeof counts[i].name; ++i) {
    if (counts[i].name[0] == 0) memcpy(counts[i].name, name, size);
    if (strncmp(counts[i].name, name, size) == 0 && counts[i].name[size] == 0) return &counts[i].value;
  }
  abort();
}

// A whole request or response, which must state its length. Gives its body.
static const char* read_message(int link, char* text) {
  for (size_t size = 0;;) {
    const ssize_t got = read(link, text + size, kTextBytes - 1 - size);
    need(got > 0);
    text[size += got] = 0;
    const char* gap = strstr(text, "\r\n\r\n");
    const char* length = strcasestr(text, "content-length:");
    if (gap && (!length || gap + 4 + number_after(length, ":") <= text + size)) return gap + 4;
  }
}

static struct sockaddr_in loopback(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
}

static int send_to_outlet(const char* request) {
  const struct sockaddr_in address = loopback(kOutletPort);
  const int link = socket(AF_INET, SOCK_STREAM, 0);
  need(connect(link, (const struct sockaddr*)&address, sizeof address) == 0);
  need(dprintf(link, "%s", request) > 0);
  return link;
}

static int begin_call(const char* method, const char* path, const char* body) {
  char request[1024];
  snprintf(request, sizeof request, "%s /swaps%s HTTP/1.1\r\nHost: outlet\r\nContent-Length: %zu\r\n\r\n%s",
           method, path, strlen(body), body);
  return send_to_outlet(request);
}

// Gives the status, and the number in the body.
static long finish_call(int link, long* number) {
  char response[kTextBytes];
  const char* body = read_message(link, response);
  if (number) *number = strtol(body, NULL, 10);
  close(link);
  return number_after(response, " ");
}

static void credit(struct Exchange* exchange) {
  const int length = (int)strcspn(exchange->body, " ");
  const long amount = number_after(exchange->body, " ");
  long* balance = count_of(exchange->body, " ");
  for (;;) {  // A refusal says what the bank holds, which a restart has made it forget.
    char form[256];
    const int size = snprintf(form, sizeof form, "number=%ld&key=%.*s&value=%ld", ++last_swap, length,
                              exchange->body, *balance + amount);
    if (*balance != 0) snprintf(form + size, sizeof form - size, "&expected=%ld", *balance);
    long held = 0;
    if (finish_call(begin_call("POST", "", form), &held) == 200) break;
    *balance = held;
  }
  const int journal = open("/journal", O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  need(dprintf(journal, "%.*s %ld\n", length, exchange->body, *balance += amount) > 0 && close(journal) == 0);
  snprintf(exchange->answer, kTextBytes, "%ld", *balance);
}

static void post(struct Exchange* exchange) {
  for (long left = number_after(exchange->target, "?"); left > 0; --left) {
    char form[128];
    const long number = ++last_swap;
    snprintf(form, sizeof form, "number=%ld&key=%ld/%ld&value=v%ld", number, began, number, number);
    close(begin_call("POST", "", form));
  }
  snprintf(exchange->answer, kTextBytes, "%ld", last_swap);
}

static void count_run(struct Exchange* exchange) {
  ++total_runs;
  snprintf(exchange->answer, kTextBytes, "{\"run\": %ld}",
           ++*count_of(strchr(exchange->target, '=') + 1, "& "));
  if (strstr(exchange->target, "status=")) exchange->status = (int)number_after(exchange->target, "status=");
}

static void swap_dearly(struct Exchange* exchange) {
  const size_t size = 1024 * number_after(exchange->target, "kib=") + 1;
  char* held = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  need(held != MAP_FAILED);
  for (size_t at = 0; at < size; at += kPageBytes) held[at] = 1;
  snprintf(exchange->answer, kTextBytes, "%ld", finish_call(begin_call("POST", "", exchange->body), NULL));
  munmap(held, size);
}

static void call(struct Exchange* exchange) {
  const int link = send_to_outlet(exchange->body);
  if (is(exchange->target, "/call")) {
    read_message(link, exchange->answer);
    close(link);
  } else if (number_after(exchange->target, "?") > 0) {
    need(read(link, exchange->answer, number_after(exchange->target, "?")) > 0);
  }
}

static void read_fee(struct Exchange* exchange) {
  const int file = open("/app/fee", O_RDONLY | O_CLOEXEC);
  if (file >= 0) need(read(file, exchange->answer, kTextBytes - 1) >= 0 && close(file) == 0);
}

static void use_books(struct Exchange* exchange) {
  const char* target = exchange->target;
  pthread_mutex_lock(&books);
  if (is(target, "/ ")) credit(exchange);
  if (is(target, "/?tag=")) count_run(exchange);
  if (is(target, "/total")) snprintf(exchange->answer, kTextBytes, "%ld", total_runs);
  if (is(target, "/post")) post(exchange);
  pthread_mutex_unlock(&books);
}

static void convert(void) {
  need(finish_call(begin_call("POST", "/plain/credit", "debit"), NULL) / 100 == 2);
  finish_call(begin_call("GET", "/plain/credit", ""), NULL);
  need(finish_call(begin_call("POST", "/plain/credit", "credit"), NULL) / 100 == 2);
  need(dprintf(STDOUT_FILENO, "booked debit credit\n") > 0);
}

static void* serve(void* caller) {
  struct Exchange exchange = {.caller = (int)(long)caller, .status = 200};
  char request[kTextBytes];
  exchange.body = read_message(exchange.caller, request);
  *strchr(request, '\r') = 0;
  const char* target = exchange.target = strchr(request, ' ') + 1;

  use_books(&exchange);
  if (is(target, "/swap")) swap_dearly(&exchange);
  if (is(target, "/call") || is(target, "/leave")) call(&exchange);
  if (is(target, "/receipt")) memset(exchange.answer, 'x', number_after(target, "=") % kTextBytes);
  if (is(target, "/fee")) read_fee(&exchange);
  if (is(target, "/remove")) need(unlink("/app/fee") == 0);
  if (is(target, "/crash")) exit(1);
  if (is(target, "/convert")) pthread_mutex_lock(&books);

  dprintf(exchange.caller, "HTTP/1.1 %d Own\r\nContent-Length: %zu\r\n\r\n%s", exchange.status,
          strlen(exchange.answer), exchange.answer);
  close(exchange.caller);
  if (is(target, "/exit") && usleep(1000) == 0) exit(3);
  if (is(target, "/convert")) {
    convert();
    pthread_mutex_unlock(&books);
  }
  return NULL;
}

static void* finish_at_term(void* terms) {
  int taken = 0;
  need(sigwait(terms, &taken) == 0 && dprintf(STDOUT_FILENO, "closing\n") > 0);
  pthread_mutex_lock(&books);
  exit(0);
}

static void start_thread(void* (*work)(void*), void* argument) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t thread;
  need(pthread_create(&thread, &attributes, work, argument) == 0);
}

int main(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  began = now.tv_sec * 1000000000 + now.tv_nsec;
  static sigset_t terms;
  if (getenv("FINISHES")) {
    sigaddset(&terms, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &terms, NULL);
    start_thread(finish_at_term, &terms);
  }
  const struct sockaddr_in address = loopback(8080);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  need(bind(listener, (const struct sockaddr*)&address, sizeof address) == 0 && listen(listener, 128) == 0);
  for (;;) {
    const long caller = accept(listener, NULL, NULL);
    if (caller >= 0) start_thread(serve, (void*)caller);  // NOLINT(performance-no-int-to-ptr)
  }
}

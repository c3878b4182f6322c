// A worker with no port. It confirms a request, makes a debit, lets as many seconds pass as its first
// argument says, and makes the credit. The second says how: it `computes`, `sleeps`, or `waits` for events.
// Afterwards it waits for requests with no timeout, polls for them, or waits with a short one.
#include <keel/guest.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static struct keel_event event;

static void pay(const char* key) {
  if (keel_swap(key, strlen(key), NULL, 0, "1", 1) < 0) abort();
  keel_wait_for_outcome(&event, INT64_MAX);
}

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const int sleeps = strcmp(arguments[2], "sleeps") == 0;
  const int waits = strcmp(arguments[2], "waits") == 0;
  while (keel_wait(&event, KEEL_FOREVER) != KEEL_REQUEST) continue;
  keel_reply(event.ticket, "accepted", 8);
  pay("debit");
  const int64_t end = keel_now() + strtol(arguments[1], NULL, 10) * 1000000000;
  while (keel_now() < end) {
    if (sleeps) usleep(100000);
    if (waits) keel_wait_until(&event, end);
  }
  pay("credit");
  for (;;) {
    keel_wait(&event, sleeps ? 0 : waits ? 100000000 : KEEL_FOREVER);
    if (sleeps) usleep(10000);
  }
}

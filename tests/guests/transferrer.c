// A worker with no port. It confirms a request, makes a debit, computes for as many seconds as its argument
// says, and makes the credit. With a second argument it sleeps instead, and afterwards polls for requests.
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
  if (count < 2) return 2;
  const int sleeps = count > 2;
  while (keel_wait(&event, -1) != KEEL_REQUEST) continue;
  keel_reply(event.ticket, "accepted", 8);
  pay("debit");
  const int64_t end = keel_now() + strtol(arguments[1], NULL, 10) * 1000000000;
  while (keel_now() < end) {
    if (sleeps) usleep(100000);
  }
  pay("credit");
  for (;; usleep(10000)) keel_wait(&event, sleeps ? 0 : KEEL_FOREVER);
}

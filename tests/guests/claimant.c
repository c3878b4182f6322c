// Without a port. It makes as many swaps as its argument says and exits without their outcomes. With no
// argument it makes one that the bank refuses, and prints the next outcome.
#include <errno.h>
#include <keel/guest.h>
#include <stdio.h>
#include <stdlib.h>

static struct keel_event event;

static int64_t claim(void) { return keel_swap("invoice", 7, NULL, 0, "x", 1); }

int main(int count, char** arguments) {
  if (count > 1) {
    for (long left = strtol(arguments[1], NULL, 10); left > 0; --left) claim();
    return 0;
  }
  int64_t number = 0;
  while ((number = claim()) == -EAGAIN) keel_wait_for_outcome(&event, INT64_MAX);
  const int64_t type = keel_wait_for_outcome(&event, INT64_MAX);
  const int is_own = type == KEEL_OUTCOME && event.number == (uint64_t)number;
  printf("%s %s\n", is_own ? "own" : "another's", event.swapped ? "made" : "refused");
  return 0;
}

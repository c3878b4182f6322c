// swap KEY [WAITS]: makes one swap, and says how it went. It can then wait for a request.
#include <keel/guest.h>
#include <stdio.h>
#include <string.h>

int main(int count, char** arguments) {
  static struct keel_event event;
  if (keel_swap(arguments[1], strlen(arguments[1]), NULL, 0, "paid", 4) < 0) return 1;
  keel_wait_for_outcome(&event, INT64_MAX);
  puts(event.swapped ? "made" : "refused");
  return count > 2 &&
         (keel_wait(&event, KEEL_FOREVER) != KEEL_REQUEST || keel_reply(event.ticket, "on", 2) != 0);
}

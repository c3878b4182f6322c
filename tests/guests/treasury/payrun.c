// Has no port. MODE chooses what it is:
//   batch   makes the transfers MONTH-0 to MONTH-(COUNT-1), and exits. It is a job.
//   desk    makes a transfer for each request. It is `between-requests`.
//   faulty  comes up, and fails a second later.
#include <keel/guest.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char* setting(const char* name, const char* otherwise) {
  return getenv(name) ? getenv(name) : otherwise;
}

static void pay(const char* transfer, const char* leg) {
  static struct keel_event outcome;
  char key[200];
  const int size = snprintf(key, sizeof key, "%s.%s.%lld", transfer, leg, (long long)keel_now());
  const uint64_t number = keel_swap(key, size, NULL, 0, leg, strlen(leg));
  do keel_wait_for_outcome(&outcome, INT64_MAX);
  while (outcome.number != number);
}

static void move_money(const char* transfer, int pause_ms) {
  pay(transfer, "debit");
  usleep(pause_ms * 1000);
  pay(transfer, "credit");
}

int main(void) {
  static struct keel_event request;
  char transfer[100];
  if (strcmp(setting("MODE", "batch"), "batch") == 0) {
    for (int line = 0; line < atoi(setting("COUNT", "1")); ++line) {
      snprintf(transfer, sizeof transfer, "%s-%d", setting("MONTH", "january"), line);
      move_money(transfer, atoi(setting("PAUSE_MS", "0")));
    }
    return 0;
  }
  if (strcmp(setting("MODE", ""), "faulty") == 0) {
    keel_wait(&request, 1000000000);
    return 1;
  }
  for (int pause_ms = 0;;) {
    keel_wait(&request, KEEL_FOREVER);
    if (request.type != KEEL_REQUEST) continue;  // An earlier program's outcome.
    if (sscanf(request.data, "%99s %d", transfer, &pause_ms) != 2) abort();
    move_money(transfer, pause_ms);
    keel_reply(request.ticket, "done\n", 5);
  }
}

// Replies with how many requests it has taken. After its reply to "nap" it takes none for five seconds.
#include <keel/guest.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(void) {
  static struct keel_event event;
  for (long taken = 1;; ++taken) {
    keel_wait(&event, KEEL_FOREVER);
    char text[24];
    keel_reply(event.ticket, text, snprintf(text, sizeof text, "%ld", taken));
    if (strcmp(event.data, "nap") == 0) sleep(5);
  }
}

// Prints what it is asked to. Its argument is a word for its lines, which it numbers from 1. With a
// second one it ignores SIGTERM.
//
//   lines N     prints N more
//   chat N      prints N more every millisecond from now on
//   say TEXT    prints just that
//   exit
//
// Each reply is the number of its last line.
#include <keel/guest.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static long last;

static void print_lines(const char* word, long count) {
  while (count-- > 0)
    printf("%s %ld %s\n", word, ++last, "of a service that has a good deal to say for itself");
}

int main(int count, char** arguments) {
  const char* word = count > 1 ? arguments[1] : "line";
  if (count > 2) signal(SIGTERM, SIG_IGN);
  static struct keel_event event;
  for (long chat = 0;; print_lines(word, chat)) {
    if (keel_wait(&event, chat > 0 ? 1000000 : KEEL_FOREVER) != KEEL_REQUEST) continue;
    if (strncmp(event.data, "lines ", 6) == 0) print_lines(word, strtol(event.data + 6, NULL, 10));
    if (strncmp(event.data, "chat ", 5) == 0) chat = strtol(event.data + 5, NULL, 10);
    if (strncmp(event.data, "say ", 4) == 0) fwrite(event.data + 4, 1, event.size - 4, stdout);
    fflush(stdout);
    char text[24];
    keel_reply(event.ticket, text, snprintf(text, sizeof text, "%ld", last));
    if (strcmp(event.data, "exit") == 0) return 0;
  }
}

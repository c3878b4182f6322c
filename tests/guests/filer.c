// Uses its files as it is asked to. With the argument "abort" it does that as it starts. At SIGTERM it
// makes /parting.
//
//   fill PATH   writes until the disk is full, and gives the file's size
//   read PATH   the start of the file
//   stat PATH   its mode and its owner
//   take PATH   removes it, and says whether it was there
//   watch PATH  from now on, whenever the folder has the files a and z, removes them
//   watched     how often it has had both of one size, and how often anything else
//   hoard       takes all the memory
//   spin, exit
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <keel/guest.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char text[4096];
static int watching, whole, torn;

static int is(const char* request, const char* verb) { return strncmp(request, verb, strlen(verb)) == 0; }

static void look(void) {
  struct stat first, last;
  if (access("a", F_OK) != 0 && access("z", F_OK) != 0) return;
  ++*(stat("a", &first) == 0 && stat("z", &last) == 0 && first.st_size == last.st_size ? &whole : &torn);
  unlink("a");
  unlink("z");
}

static int use_file(const char* request, const char* path) {
  const int file = open(path, is(request, "fill") ? O_WRONLY | O_CREAT | O_CLOEXEC : O_CLOEXEC, 0644);
  if (file < 0) return sprintf(text, "missing");
  while (is(request, "fill") && write(file, memset(text, 'x', sizeof text), sizeof text) > 0) continue;
  struct stat status;
  fstat(file, &status);
  const int size = is(request, "read")   ? (int)read(file, text, sizeof text)
                   : is(request, "stat") ? sprintf(text, "%o %u", status.st_mode, status.st_uid)
                                         : sprintf(text, "%ld", status.st_size);
  close(file);
  return size;
}

static int answer(const char* request, const char* path) {
  if (is(request, "watched")) {
    look();
    return sprintf(text, "%d %d", whole, torn);
  }
  if (is(request, "watch")) return sprintf(text, "%d", watching = chdir(path) == 0);
  if (is(request, "take")) return sprintf(text, "%d", unlink(path) == 0);
  if (path) return use_file(request, path);
  if (is(request, "hoard")) {
    for (void* volatile got = text; got;) got = malloc(sizeof text);  // NOLINT(clang-analyzer-unix.Malloc)
    for (int ends[2]; pipe2(ends, O_NONBLOCK | O_CLOEXEC) == 0 && write(ends[1], text, sizeof text) > 0;) {
      while (write(ends[1], text, sizeof text) > 0) continue;
    }
  }
  return 0;
}

static void part(int signal) {
  (void)signal;
  _exit(write(open("/parting", O_WRONLY | O_CREAT | O_CLOEXEC, 0644), "x", 1) != 1);
}

int main(int count, char** arguments) {
  if (count > 1 && is(arguments[1], "abort")) abort();
  signal(SIGTERM, part);
  static struct keel_event event;
  for (;;) {
    if (watching) look();
    if (keel_wait(&event, watching ? 1000000 : KEEL_FOREVER) != KEEL_REQUEST) continue;
    const char* space = strchr(event.data, ' ');
    keel_reply(event.ticket, text, answer(event.data, space ? space + 1 : NULL));
    if (is(event.data, "exit")) return 0;
    for (volatile int spins = is(event.data, "spin"); spins;) continue;
  }
}

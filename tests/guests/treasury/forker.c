// Forks for each request, as inetd does. It is `between-requests`. /exit kills all the children that it has.
#include <arpa/inet.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static struct sockaddr_in loopback(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

static void pay(const char* transfer, const char* leg) {
  static long count;
  char form[300], response[1000], path[100] = "/";
  int port = 0;
  sscanf(getenv("KEEL_OUTLET_URL"), "http://%*[^:]:%d%99s", &port, path);
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  const int size = sprintf(form, "number=%ld&key=%s.%s.%ld&value=%s", ((long)getpid() << 32) + ++count,
                           transfer, leg, now.tv_nsec, leg);
  const struct sockaddr_in outlet = loopback(port);
  const int fd = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(fd, (const struct sockaddr*)&outlet, sizeof outlet) != 0) abort();
  dprintf(fd, "POST %s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", path, size, form);
  while (read(fd, response, sizeof response) > 0) continue;
  close(fd);
}

static void serve(int fd) {
  char request[2000] = {0}, transfer[100];
  int pause_ms = 0;
  if (read(fd, request, sizeof request - 1) <= 0) return;
  if (strstr(request, "POST /exit")) kill(0, SIGUSR1);
  if (sscanf(strstr(request, "\r\n\r\n"), "%99s %d", transfer, &pause_ms) != 2) return;
  pay(transfer, "debit");
  usleep(pause_ms * 1000);
  pay(transfer, "credit");
  dprintf(fd, "HTTP/1.0 200 OK\r\n\r\ndone\n");
}

int main(void) {
  signal(SIGCHLD, SIG_IGN);
  signal(SIGUSR1, SIG_IGN);
  const struct sockaddr_in address = loopback(8080);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0 || listen(listener, 64) != 0)
    return 1;
  for (int fd; (fd = accept(listener, NULL, NULL)) >= 0; close(fd)) {
    if (fork() != 0) continue;
    signal(SIGUSR1, SIG_DFL);
    serve(fd);
    _exit(0);
  }
  return 1;
}

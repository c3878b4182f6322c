// A service whose workers each read the whole response to one call, and then crash. With FIRST_CALL in its
// environment, it calls that path before it listens, and ends unless the call was made.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static char text[4096];

static struct sockaddr_in local(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
}

static int call(const char* path) {
  const struct sockaddr_in outlet = local(atoi(strrchr(getenv("KEEL_OUTLET_URL"), ':') + 1));
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, (const struct sockaddr*)&outlet, sizeof outlet) != 0) exit(1);
  dprintf(connection, "POST /swaps%s HTTP/1.1\r\nContent-Length: 3\r\n\r\npay", path);
  memset(text, 0, sizeof text);
  return read(connection, text, sizeof text - 1) > 0 ? atoi(text + strlen("HTTP/1.1")) : 0;
}

int main(void) {
  const char* first = getenv("FIRST_CALL");
  if (first != NULL && call(first) != 201) {
    puts(text);
    return 1;
  }
  const struct sockaddr_in own = local(8080);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&own, sizeof own) != 0 || listen(listener, 8) != 0) return 1;
  for (;;) {
    const int connection = accept(listener, NULL, NULL);
    char path[256];
    if (read(connection, text, sizeof text - 1) <= 0 || sscanf(text, "%*s %255s", path) != 1) return 1;
    if (fork() == 0) {
      call(path);
      abort();
    }
    wait(NULL);
    dprintf(connection, "HTTP/1.1 204 No Content\r\n\r\n");
    close(connection);
  }
}

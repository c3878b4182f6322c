/* An HTTP service with one thread. It answers with the count of its requests. On the way, "crash" waits for a
 * swap and then ends it, and "fill" uses up its memory and then writes a file and a pipe. */
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char text[4096];

static struct sockaddr_in loopback(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
}

static void crash(void) {
  const struct sockaddr_in address = loopback(4);
  const int outlet = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(outlet, (const struct sockaddr*)&address, sizeof address) == 0 &&
      dprintf(outlet, "POST /swaps HTTP/1.1\r\nContent-Length: 22\r\n\r\nnumber=1&key=k&value=v") > 0 &&
      read(outlet, text, sizeof text) > 0) {
    abort();
  }
}

/* Gives the bytes that the file took. */
static long fill(void) {
  static char block[1 << 16];
  static void* volatile taken;
  for (size_t size = 1 << 20; size >= 16; size /= 2) {
    while ((taken = malloc(size)) != NULL) *(char*)taken = 1;
  }
  const int file = open("/full", O_WRONLY | O_CREAT, 0600);
  long written = 0;
  for (int i = 0; i < 64; ++i) written += write(file, block, sizeof block);
  /* The kernel holds these bytes, so at some point it must refuse. */
  int ends[2];
  while (pipe(ends) == 0 && write(ends[1], block, sizeof block) > 0) continue;
  return errno == ENOMEM ? written : -errno;
}

int main(void) {
  const struct sockaddr_in address = loopback(8080);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0 || listen(listener, 128) != 0)
    return 1;
  for (long count = 1;; ++count) {
    const int client = accept(listener, NULL, NULL);
    const ssize_t size = read(client, text, sizeof text - 1);
    text[size < 0 ? 0 : size] = 0;
    if (strstr(text, "crash") != NULL) crash();
    const int length = snprintf(text, sizeof text, "HTTP/1.1 200 OK\r\n\r\n%ld",
                                strstr(text, "fill") != NULL ? fill() : count);
    if (write(client, text, length) != length) return 2;
    close(client);
  }
}

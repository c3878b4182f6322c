// A service that makes a swap for each request, while its kernel's heap refuses a few allocations: later ones
// for each request. Its argument is the address of the kernel's keel_heap_faults.
#include <errno.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define RETRY(call)                                            \
  ({                                                           \
    long result;                                               \
    while ((result = (call)) < 0 && errno == ENOMEM) continue; \
    result;                                                    \
  })

static char text[4096];

static void swap(int number) {
  const struct sockaddr_in address = {AF_INET, htons(4), {htonl(INADDR_LOOPBACK)}};
  char form[64];
  const int length = sprintf(form, "number=%d&key=k%d&value=v", number, number);
  const int size = sprintf(text, "POST /swaps HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", length, form);
  int outlet = RETRY(socket(AF_INET, SOCK_STREAM, 0));
  while (connect(outlet, (const struct sockaddr*)&address, sizeof address) != 0) {
    close(outlet);
    outlet = RETRY(socket(AF_INET, SOCK_STREAM, 0));
  }
  RETRY(write(outlet, text, size));
  text[RETRY(read(outlet, text, sizeof text - 1))] = '\0';
  close(outlet);
}

int main(int argc, char** argv) {
  const struct sockaddr_in address = {AF_INET, htons(8080)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (argc != 2 || bind(listener, (const struct sockaddr*)&address, sizeof address) || listen(listener, 8))
    return 1;
  volatile uint64_t* const faults =
      (uint64_t*)strtoull(argv[1], NULL, 10);  // NOLINT(performance-no-int-to-ptr)
  for (int number = 0;; ++number) {
    faults[0] = number / 2;
    faults[1] = number % 2 == 0 ? 1 : 4;
    const int client = RETRY(accept(listener, NULL, NULL));
    RETRY(read(client, text, sizeof text));
    swap(number);
    char response[128];
    const int size = sprintf(response, "HTTP/1.1 %.3s OK\r\nContent-Length: 5\r\n\r\n%4d%d", text + 9, number,
                             faults[1] == 0);
    RETRY(write(client, response, size));
    close(client);
  }
}

/* Each process numbers its swaps in the range that the manual gives it. Many children make one swap each,
 * while the first process makes one now and then. */
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static int swap(void) {
  static long counter;
  const long number = ((long)getpid() << 32) + ++counter;
  const char* port = strrchr(getenv("KEEL_OUTLET_URL"), ':') + 1;
  const struct sockaddr_in address = {AF_INET, htons(atoi(port)), {htonl(INADDR_LOOPBACK)}};
  const int outlet = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(outlet, (const struct sockaddr*)&address, sizeof address) != 0) abort();
  char form[100];
  char response[300] = "";
  const int size = sprintf(form, "number=%ld&key=%ld&value=paid", number, number);
  dprintf(outlet, "POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", strchr(port, '/'), size, form);
  if (read(outlet, response, sizeof response - 1) < 0) abort();
  close(outlet);
  return atoi(response + strlen("HTTP/1.1 "));
}

int main(int count, char** words) {
  const struct sockaddr_in address = {AF_INET, htons(8080)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0 || listen(listener, 1) != 0)
    abort();
  int made = 0;
  int status = 0;
  for (int child = 0; count > 1 && child < atoi(words[1]); ++child) {
    if (child % 1000 == 0) swap();
    if (child >= 30 && wait(&status) > 0) made += status == 0;
    if (fork() == 0) _exit(swap() != 200);
  }
  while (wait(&status) > 0) made += status == 0;
  printf("made %d, then %d\n", made, swap());
}

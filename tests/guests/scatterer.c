// Makes swaps with random numbers, 200 at a time, while eight threads repeat earlier ones.

#include <arpa/inet.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kBatch = 200, kThreads = 8 };

static long life;
static _Atomic long made;

static uint64_t scatter(uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return (x ^ x >> 31) >> 2;
}

static int post(long swap) {
  struct sockaddr_in address = {AF_INET, htons(4), {htonl(INADDR_LOOPBACK)}};
  int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, (void*)&address, sizeof address)) abort();
  char form[99], request[200];
  int size = sprintf(form, "number=%lu&key=%ld-%ld&value=v", scatter(swap), life, swap);
  size = sprintf(request, "POST /swaps HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", size, form);
  if (write(connection, request, size) != size) abort();
  return connection;
}

static int status_of(int connection) {
  char reply[999];
  if (read(connection, reply, sizeof reply) <= 0) abort();
  close(connection);
  return atoi(reply + 9);
}

static void* repeat(void* seed) {
  while (made < 25000) usleep(50000);
  for (;;) {
    long swap = rand_r(seed) % made;
    int status = status_of(post(swap));
    if (status != 200 && status != 410) printf("repeat of %ld got %d\n", swap, status);
    usleep(500);
  }
}

int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  life = time(NULL);
  struct sockaddr_in address = {AF_INET, htons(8080)};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void*)&address, sizeof address) || listen(listener, 9)) abort();
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 65536);
  static unsigned seeds[kThreads];
  for (int i = 0; i < kThreads; i++) {
    seeds[i] = i + 1;
    pthread_t thread;
    pthread_create(&thread, &attributes, repeat, &seeds[i]);
  }
  for (;;) {
    int connections[kBatch];
    for (int i = 0; i < kBatch; i++) connections[i] = post(made + i);
    for (int i = 0; i < kBatch; i++) {
      int status = status_of(connections[i]);
      if (status != 200) printf("new swap %ld got %d\n", made + i, status);
    }
    made += kBatch;
    if (made % 1000 == 0) printf("made %ld\n", (long)made);
  }
}

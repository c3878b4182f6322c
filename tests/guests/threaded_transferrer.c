// A worker with no port, whose first thread takes all events. For a request, a second thread makes a debit,
// sleeps for an hour, and makes the credit.
#include <keel/guest.h>
#include <pthread.h>
#include <semaphore.h>
#include <string.h>
#include <unistd.h>

static sem_t outcome;

static void pay(const char* key) {
  keel_swap(key, strlen(key), NULL, 0, "1", 1);
  sem_wait(&outcome);
}

static void* transfer(void* unused) {
  pay("debit");
  sleep(3600);
  pay("credit");
  return unused;
}

int main(void) {
  static struct keel_event event;
  pthread_t thread;
  sem_init(&outcome, 0, 0);
  for (;;) {
    if (keel_wait(&event, KEEL_FOREVER) == KEEL_REQUEST) {
      keel_reply(event.ticket, "accepted", 8);
      pthread_create(&thread, NULL, transfer, NULL);
    } else {
      sem_post(&outcome);
    }
  }
}

/* Numbers its payments, and books each both in memory and on its disk. So it can tell whether the two are of
 * one instant.
 *
 *   pay KEY  ->  paid N | refused N      It sets KEY at the bank, where that must be absent.
 *   due KEY  ->  The same, but only once the request "go" has come.
 *   audit    ->  sound N | torn N        N payments are booked. */
#include <inttypes.h>
#include <keel/guest.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PAGES = 13, BLOCKS = 7, WORDS = KEEL_BLOCK_SIZE / sizeof(uint64_t) };

static uint64_t pages[PAGES][WORDS];
static uint64_t block[WORDS];
static uint64_t tickets[KEEL_MAX_OPEN_SWAPS];
static uint64_t payments;

static void reply(uint64_t ticket, const char* word, uint64_t number) {
  char text[64];
  keel_reply(ticket, text, snprintf(text, sizeof text, "%s %" PRIu64, word, number));
}

static void book(uint64_t* words, uint64_t payment) { words[payment % WORDS] += payment; }

static void pay(const struct keel_event* request) {
  ++payments;
  book(pages[payments % PAGES], payments);
  if (keel_disk_read(payments % BLOCKS, block, 1) != 0) abort();
  book(block, payments);
  if (keel_disk_write(payments % BLOCKS, block, 1) != 0) abort();
  const int64_t number = keel_swap(request->data + 4, request->size - 4, NULL, 0, "paid", 4);
  if (number < 0) abort();
  tickets[number % KEEL_MAX_OPEN_SWAPS] = request->ticket;
}

static int has_its_payments(const uint64_t* words, uint64_t place, uint64_t places) {
  uint64_t due[WORDS] = {0};
  for (uint64_t payment = place; payment <= payments; payment += places) book(due, payment);
  return memcmp(words, due, sizeof due) == 0;
}

static int is_sound(void) {
  for (uint64_t page = 0; page < PAGES; ++page) {
    if (!has_its_payments(pages[page], page, PAGES)) return 0;
  }
  for (uint64_t place = 0; place < BLOCKS; ++place) {
    if (keel_disk_read(place, block, 1) != 0 || !has_its_payments(block, place, BLOCKS)) return 0;
  }
  return 1;
}

int main(void) {
  static struct keel_event event;
  static struct keel_event due;
  for (;;) {
    const int type = keel_wait(&event, KEEL_FOREVER);
    if (type == KEEL_OUTCOME) {
      reply(tickets[event.number % KEEL_MAX_OPEN_SWAPS], event.swapped ? "paid" : "refused", event.number);
    } else if (type == KEEL_REQUEST && strncmp(event.data, "pay ", 4) == 0) {
      pay(&event);
    } else if (type == KEEL_REQUEST && strncmp(event.data, "due ", 4) == 0) {
      due = event;
    } else if (type == KEEL_REQUEST) {
      if (due.size > 0 && strncmp(event.data, "go", 2) == 0) {
        pay(&due);
        due.size = 0;
      }
      reply(event.ticket, is_sound() ? "sound" : "torn", payments);
    }
  }
}

/* A guest whose every reply shows which past it has. Each request is one step: the guest draws a random
 * mark, says what it finds in one memory page and one disk block, and then writes the mark into both. A step
 * that is run again draws another mark, so lost, repeated and leaked work all show. One step in 256 is a
 * burst, which writes its mark into all the ballast pages too. model.py predicts every page.
 *
 *   witness NAME
 *
 * A request that starts with "swap" also asks for a swap on a key that all VMs contend for. */
#include <inttypes.h>
#include <keel/guest.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>

enum { PAGES = 509, BALLAST = 5000, BLOCKS = 251, TEXT = 512, TICK_NS = 5000000 };

struct waiting {
  uint64_t ticket;
  char step[TEXT];
};

static unsigned char pages[PAGES + BALLAST][KEEL_BLOCK_SIZE];
static struct waiting waiting[KEEL_MAX_OPEN_SWAPS];
static char last_seen[TEXT]; /* What the contended key held. */
static uint32_t crc_table[256];

/* Read from outside, to see in which process the guest is running. */
static struct {
  volatile uint64_t ticks;
  char name[24];
} pulse;

static void make_crc_table(void) {
  for (uint32_t byte = 0; byte < 256; ++byte) {
    uint32_t crc = byte;
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ (crc & 1 ? 0xedb88320 : 0);
    crc_table[byte] = crc;
  }
}

static uint32_t crc32(const void* data, size_t size) {
  const unsigned char* bytes = data;
  uint32_t crc = ~0U;
  for (size_t at = 0; at < size; ++at) crc = (crc >> 8) ^ crc_table[(crc ^ bytes[at]) & 255];
  return ~crc;
}

/* Some marks cover a few bytes of the page, and some all of it. */
static void write_mark(unsigned char* page, uint64_t mark) {
  const size_t start = mark % KEEL_BLOCK_SIZE;
  const size_t length = (size_t)8 << ((mark >> 12) % 10);
  for (size_t at = 0; at < length; ++at) page[(start + at) % KEEL_BLOCK_SIZE] = mark >> (at % 8 * 8);
}

/* Returns the page's checksum from before. */
static uint32_t overwrite(unsigned char* page, uint64_t mark) {
  const uint32_t before = crc32(page, KEEL_BLOCK_SIZE);
  write_mark(page, mark);
  return before;
}

/* Returns the checksum of one of its pages, which are all alike. */
static uint32_t stir_ballast(uint64_t mark) {
  if (mark >> 56 == 0) {
    for (size_t page = 0; page < BALLAST; ++page) write_mark(pages[PAGES + page], mark);
  }
  return crc32(pages[PAGES + mark % BALLAST], KEEL_BLOCK_SIZE);
}

static void take_step(const struct keel_event* request, char* text) {
  static uint64_t step;
  static unsigned char block[KEEL_BLOCK_SIZE];
  uint64_t mark = 0;
  ++step;
  if (getrandom(&mark, sizeof mark, 0) != sizeof mark || keel_disk_read(step % BLOCKS, block, 1) != 0)
    abort();
  const uint32_t in_memory = overwrite(pages[step % PAGES], mark) ^ stir_ballast(mark);
  const uint32_t on_disk = overwrite(block, mark);
  if (keel_disk_write(step % BLOCKS, block, 1) != 0) abort();
  snprintf(text, TEXT, "%s %" PRIu64 " %" PRIu32 " %" PRIu64 " %" PRIu64 " %" PRIu32 " %" PRIu32 " %" PRId64,
           request->client, request->number, crc32(request->data, request->size), step, mark, in_memory,
           on_disk, keel_now());
}

static void on_request(const struct keel_event* request) {
  static const char key[] = "contended";
  struct waiting taken = {.ticket = request->ticket};
  take_step(request, taken.step);
  if (strncmp(request->data, "swap", 4) != 0) {
    keel_reply(taken.ticket, taken.step, strlen(taken.step));
    return;
  }
  const int64_t number = keel_swap(key, strlen(key), last_seen[0] ? last_seen : NULL, strlen(last_seen),
                                   taken.step, strlen(taken.step));
  if (number < 0) abort();
  waiting[number % KEEL_MAX_OPEN_SWAPS] = taken;
}

static void on_outcome(const struct keel_event* outcome) {
  const struct waiting* asked = &waiting[outcome->number % KEEL_MAX_OPEN_SWAPS];
  char reply[3 * TEXT];
  snprintf(last_seen, TEXT, "%.*s", TEXT - 1, outcome->swapped ? asked->step : outcome->data);
  const int size = snprintf(reply, sizeof reply, "%s|%" PRIu64 "|%" PRIu32 "|%s", asked->step,
                            outcome->number, outcome->swapped, outcome->swapped ? "" : last_seen);
  keel_reply(asked->ticket, reply, size);
}

int main(int count, char** arguments) {
  static struct keel_event event;
  if (count != 2) return 2;
  make_crc_table();
  snprintf(pulse.name, sizeof pulse.name, "%s", arguments[1]);
  printf("%" PRIuPTR " %" PRIuPTR "\n", (uintptr_t)&pulse, (uintptr_t)pages);
  fflush(stdout);
  for (;; ++pulse.ticks) {
    const int type = keel_wait(&event, TICK_NS);
    if (type == KEEL_REQUEST) on_request(&event);
    if (type == KEEL_OUTCOME) on_outcome(&event);
  }
}

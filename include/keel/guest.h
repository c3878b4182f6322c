/* The devices of a Keel VM, for an x86-64 Linux program in C or C++. There is no
 * library to link. Clock, randomness, heap and console (stdout, stderr) work through libc.
 *
 * Each call is a plain function call into the runner, not a system call. One that fails returns a negative
 * errno value and does nothing: -EFAULT for a pointer outside the VM's memory, or as listed below. */
#ifndef KEEL_GUEST_H
#define KEEL_GUEST_H

#include <errno.h>
#include <stddef.h>
#include <stdint.h>

#define KEEL_BLOCK_SIZE 4096
#define KEEL_MAX_CLIENT 63
#define KEEL_MAX_OWNER 79
#define KEEL_MAX_REQUEST 65536
#define KEEL_MAX_REPLY 16384         /* In any cluster. */
#define KEEL_MAX_LARGE_REPLY 1048576 /* From the cluster's level 6 on. */
#define KEEL_MAX_KEY 256
#define KEEL_MAX_VALUE 4096
#define KEEL_MAX_OPEN_SWAPS 1024
#define KEEL_MAX_OUTLETS 256 /* 8 below the cluster's level 9. */
#define KEEL_FOREVER (-1)
/* Stands in `data` for a value that is too large to be given. It is no value: keel_swap refuses it. */
#define KEEL_TOO_LARGE_TEXT "<keel: the value is too large, over 4096 bytes>"

enum keel_event_type { KEEL_NOTHING = 0, KEEL_REQUEST = 1, KEEL_OUTCOME = 2 };

/* Large, so make it static. Only `size` + 1 bytes of `data` are written. */
struct keel_event {
  uint32_t type;    /* A keel_event_type. */
  uint32_t size;    /* Of `data`. */
  uint64_t number;  /* Request: the client's own number for it. Outcome: what keel_swap returned. */
  uint64_t ticket;  /* Request: names it in keel_reply. Outcome: see keel_too_large. */
  uint32_t swapped; /* Outcome: 1 if the swap was made, 0 if it was refused. */
  uint32_t found;   /* Refused outcome: 1 if the key exists, and then `data` is its value. */
  char client[KEEL_MAX_CLIENT + 1]; /* Request: the client's name. */
  char data[KEEL_MAX_REQUEST + 1];  /* Request: its body. Always followed by a zero byte. */
};

/* The role and name in the certificate that sent a request, such as "client:branch-7". */
struct keel_owner {
  char name[KEEL_MAX_OWNER + 1];
};

/* ---- The calling convention. Programs use the functions after it. ---- */

#define KEEL_GATE_ADDRESS 0x10000

enum keel_call {
  KEEL_CALL_WAIT_UNTIL = 1,
  KEEL_CALL_REPLY,
  KEEL_CALL_SWAP,
  KEEL_CALL_READ,
  KEEL_CALL_WRITE,
  KEEL_CALL_NOW,
  KEEL_CALL_DISK_BLOCKS,
  KEEL_CALL_MEMORY_SIZE,
  KEEL_CALL_MEMORY_FREE,
  KEEL_CALL_SWAP_AT,
  KEEL_CALL_WAIT_FOR_OUTCOME,
  KEEL_CALL_WAIT_WITH_OWNER
};

struct keel_swap_call {
  uint64_t key, key_size, expected, expected_size, value, value_size;
};

static inline int64_t keel_gate(enum keel_call call, uint64_t a, uint64_t b, uint64_t c) {
  /* NOLINTNEXTLINE(performance-no-int-to-ptr) */
  return ((int64_t(*)(uint64_t, uint64_t, uint64_t, uint64_t))KEEL_GATE_ADDRESS)(call, a, b, c);
}

/* ---- Time and memory ---- */

/* CLOCK_MONOTONIC in nanoseconds, and much cheaper than clock_gettime. It never goes back. */
static inline int64_t keel_now(void) { return keel_gate(KEEL_CALL_NOW, 0, 0, 0); }

/* The VM's memory in bytes, which includes the program and its stack. */
static inline uint64_t keel_memory_size(void) { return (uint64_t)keel_gate(KEEL_CALL_MEMORY_SIZE, 0, 0, 0); }

/* The largest mmap that would succeed now. Leave some of it for malloc. */
static inline uint64_t keel_memory_free(void) { return (uint64_t)keel_gate(KEEL_CALL_MEMORY_FREE, 0, 0, 0); }

/* ---- Events: requests and outcomes arrive in one queue, each exactly once. An outlet's are in order. ----
 */

/* Takes the next event and returns its type, or KEEL_NOTHING once keel_now() has reached `deadline`. */
static inline int keel_wait_until(struct keel_event* event, int64_t deadline) {
  return (int)keel_gate(KEEL_CALL_WAIT_UNTIL, (uintptr_t)event, (uint64_t)deadline, 0);
}

/* The same, without waiting. It costs tens of nanoseconds, so a busy loop can afford it. */
static inline int keel_poll(struct keel_event* event) { return keel_wait_until(event, 0); }

/* The same, waiting for `timeout_ns` at most, or KEEL_FOREVER. */
static inline int keel_wait(struct keel_event* event, int64_t timeout_ns) {
  if (timeout_ns < 0 || timeout_ns > INT64_MAX / 2) return keel_wait_until(event, INT64_MAX);
  return keel_wait_until(event, timeout_ns == 0 ? 0 : keel_now() + timeout_ns);
}

/* As keel_wait_until, but it passes over requests. They stay in the inbox, where they cost the VM no memory
 * and outlive a crash. A host older than wire version 5 cannot do that, and gives the next event of any type.
 */
static inline int keel_wait_for_outcome(struct keel_event* event, int64_t deadline) {
  const int type = (int)keel_gate(KEEL_CALL_WAIT_FOR_OUTCOME, (uintptr_t)event, (uint64_t)deadline, 0);
  return type == -ENOSYS ? keel_wait_until(event, deadline) : type;
}

/* As keel_wait_until, and it says who sent a request. A client chooses its own name, so judge by this. It is
 * empty for an outcome, and on a host older than wire version 5. */
static inline int keel_wait_with_owner(struct keel_event* event, int64_t deadline, struct keel_owner* owner) {
  const int type =
      (int)keel_gate(KEEL_CALL_WAIT_WITH_OWNER, (uintptr_t)event, (uint64_t)deadline, (uintptr_t)owner);
  if (type > 0) return type;
  owner->name[0] = 0;
  return type == -ENOSYS ? keel_wait_until(event, deadline) : type;
}

/* Whether a swap was refused because the key holds more than KEEL_MAX_VALUE bytes, which only another program
 * can have stored. `found` is then 1, and `data` is KEEL_TOO_LARGE_TEXT. */
static inline int keel_too_large(const struct keel_event* event) {
  return event->type == KEEL_OUTCOME && event->ticket != 0;
}

/* Answers a request, once, at any later time and in any order. Returns 0, or -EMSGSIZE. */
static inline int keel_reply(uint64_t ticket, const void* body, size_t size) {
  return (int)keel_gate(KEEL_CALL_REPLY, ticket, (uintptr_t)body, size);
}

/* Asks an outlet's service to set `key` to `value` if it holds `expected` (NULL: if it is absent). `outlet`
 * counts from 0, in the order of `keel vm create --outlet`. Returns at once with the swap's number, which is
 * one more than that outlet's last and is no other outlet's; its outcome is a later event.
 * -EMSGSIZE: the key is empty, or something is too long.
 * -ENODEV: the program has no such outlet.
 * -EAGAIN: the outlet has used its share of KEEL_MAX_OPEN_SWAPS, on swaps whose outcomes you have not
 * taken. Use keel_wait_for_outcome, and try again after that outlet's next one. An earlier program's open
 * swaps count too. You get none of their outcomes, but the wait ends with KEEL_NOTHING if only those make
 * room.
 */
static inline int64_t keel_swap_at(unsigned outlet, const void* key, size_t key_size, const void* expected,
                                   size_t expected_size, const void* value, size_t value_size) {
  const struct keel_swap_call call = {(uintptr_t)key, key_size,         (uintptr_t)expected,
                                      expected_size,  (uintptr_t)value, value_size};
  return keel_gate(KEEL_CALL_SWAP_AT, (uintptr_t)&call, outlet, 0);
}

/* The same, at the program's first outlet. */
static inline int64_t keel_swap(const void* key, size_t key_size, const void* expected, size_t expected_size,
                                const void* value, size_t value_size) {
  return keel_swap_at(0, key, key_size, expected, expected_size, value, value_size);
}

/* ---- The disk: blocks of KEEL_BLOCK_SIZE bytes, zeros at first. Buffers need no alignment. ---- */

static inline uint64_t keel_disk_blocks(void) { return (uint64_t)keel_gate(KEEL_CALL_DISK_BLOCKS, 0, 0, 0); }

/* Both return 0, or -ERANGE if any of the blocks is past the end. A read sees the latest write. */
static inline int keel_disk_read(uint64_t block, void* buffer, size_t blocks) {
  return (int)keel_gate(KEEL_CALL_READ, block, (uintptr_t)buffer, blocks);
}

static inline int keel_disk_write(uint64_t block, const void* buffer, size_t blocks) {
  return (int)keel_gate(KEEL_CALL_WRITE, block, (uintptr_t)buffer, blocks);
}

/* Has nothing to do: no reply or swap leaves the VM before every earlier write is durable. */
static inline int keel_disk_flush(void) { return 0; }

#endif /* KEEL_GUEST_H */

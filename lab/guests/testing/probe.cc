// Does whatever a test asks. A request is a command's name and numbers; the reply is a number.
// Its "data" is most of its memory, as pages counted from 0.
#include <cpuid.h>
#include <keel/guest.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <map>
#include <sstream>
#include <string>
#include <vector>

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kWords = kPage / sizeof(uint64_t);

using Number = int64_t;
using Arguments = std::array<Number, 7>;

keel_event event;
uint64_t* data;
Number data_pages;
Number outcomes = 0;
Number background_period = 0;

uint64_t* page(Number index) { return data + index * kWords; }

template <class T>
T* pointer(Number address) {
  return reinterpret_cast<T*>(address);  // NOLINT(performance-no-int-to-ptr)
}

// Incompressible, and different for each page and seed.
void scribble(Number index, Number bytes, uint64_t seed) {
  uint64_t* words = page(index);
  for (size_t i = 0; i < bytes / sizeof(uint64_t); ++i) {
    const uint64_t mixed = (seed << 40 ^ (index * kWords + i + 1)) * 0x9e3779b97f4a7c15;
    words[i] = mixed ^ mixed >> 29;
  }
}

// Visits every page once, in a scattered order, as `step` counts up.
Number scattered(Number step) { return step * 2654435761 % data_pages; }

Number digest(Number first, Number count) {
  uint64_t sum = 0;
  for (const uint64_t* word = page(first); word != page(first + count); ++word) sum = sum * 31 + *word;
  return static_cast<Number>(sum);
}

void answer(uint64_t ticket, Number result) {
  const std::string text = std::to_string(result);
  keel_reply(ticket, text.data(), text.size());
}

Number recurse(Number depth) {  // NOLINT(misc-no-recursion)
  volatile char frame[1000] = {1};
  return depth == 0 ? 0 : recurse(depth - 1) + frame[0];
}

void serve(int type);

Number burst(const Arguments& a) {  // PAGES BYTES SEED POLL_PAGES
  for (Number i = 0; i < a[0]; ++i) {
    scribble(scattered(i + a[2] * a[0]), a[1], a[2]);
    if (a[3] == 0 || i % a[3] != 0) continue;
    while (const int type = keel_poll(&event)) serve(type);
  }
  return 0;
}

Number spin(const Arguments&) {  // Answers, then counts for ever in every word of page 0, from first to last.
  answer(event.ticket, 0);
  volatile uint64_t* words = page(0);
  for (uint64_t count = 1;; ++count) {
    for (size_t i = 0; i < kWords; ++i) words[i] = count;
  }
}

// The least time of one step, in nanoseconds, over many short runs.
template <class Step>
Number fastest(Step step) {
  constexpr int kSteps = 100;
  Number best = INT64_MAX;
  for (int run = 0; run < 300; ++run) {
    const Number start = keel_now();
    for (int i = 0; i < kSteps; ++i) step();
    best = std::min(best, keel_now() - start);
  }
  return best / kSteps;
}

void use_a_mapping() {
  constexpr size_t kSize = 140 << 10;
  void* block = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *static_cast<volatile char*>(block) = 1;
  munmap(block, kSize);
}

// clang-format off
const std::map<std::string, Number (*)(const Arguments&)> kCommands{
  {"nothing", [](auto&) -> Number { return 0; }},
  {"pages", [](auto&) { return data_pages; }},
  {"address", [](auto& a) { return reinterpret_cast<Number>(page(a[0])); }},
  {"event", [](auto&) { return reinterpret_cast<Number>(event.data); }},
  {"size", [](auto&) -> Number { return event.size; }},
  {"peek", [](auto& a) { return *pointer<Number>(a[0]); }},
  {"poke", [](auto& a) { return *pointer<Number>(a[0]) = a[1]; }},
  {"memset", [](auto& a) -> Number { std::memset(pointer<char>(a[0]), static_cast<int>(a[1]), a[2]); return 0; }},
  {"jump", [](auto& a) { return pointer<Number(...)>(a[0])(a[1], a[2], a[3], a[4], a[5], a[6]); }},
  {"scribble", [](auto& a) -> Number {  // FIRST END STEP BYTES SEED
    for (Number i = a[0]; i < a[1]; i += a[2]) scribble(i, a[3], a[4]);
    return 0;
  }},
  {"rewrite", [](auto& a) -> Number {  // PAGES ROUNDS BYTES
    for (Number i = 0; i < a[0] * a[1]; ++i) scribble(i % a[0], a[2], i);
    return 0;
  }},
  {"digest", [](auto& a) { return digest(a[0], a[1]); }},
  {"burst", burst},
  {"spin", spin},
  {"poll", [](auto&) -> Number {  // Answers, and from then on never waits.
    answer(event.ticket, 0);
    for (;;) serve(keel_poll(&event));
  }},
  {"background", [](auto& a) { return background_period = a[0] == 0 ? 0 : 1'000'000'000 / a[0]; }},
  {"remap", [](auto&) -> Number {
    munmap(data, data_pages * kPage);
    return mmap(nullptr, data_pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == data;
  }},
  {"unmap", [](auto& a) -> Number { return munmap(data, a[0] * kPage); }},
  {"recurse", [](auto& a) { return recurse(a[0]); }},
  {"read", [](auto& a) -> Number { return keel_disk_read(a[0], page(a[1]), a[2]); }},  // BLOCK PAGE COUNT
  {"write", [](auto& a) -> Number { return keel_disk_write(a[0], page(a[1]), a[2]); }},
  {"gate", [](auto& a) { return keel_gate(static_cast<keel_call>(a[0]), a[1], a[2], a[3]); }},
  {"swap", [](auto& a) {  // COUNT KEY_SIZE VALUE_SIZE
    Number result = 0;
    for (Number i = 0; i < a[0]; ++i) result = keel_swap(data, a[1], nullptr, 0, data, a[2]);
    return result;
  }},
  {"outcome", [](auto&) {  // Waits for one, ahead of any request.
    static keel_event event;
    return keel_wait_for_outcome(&event, INT64_MAX) == KEEL_OUTCOME ? static_cast<Number>(event.number) : -1;
  }},
  {"outcomes", [](auto&) { return outcomes; }},
  {"flood", [](auto& a) -> Number {  // COUNT SIZE, to a ticket that does not exist
    for (Number i = 0; i < a[0]; ++i) keel_reply(0, data, a[1]);
    return 0;
  }},
  {"print", [](auto& a) -> Number {
    for (Number i = 0; i < a[0]; ++i) std::printf("line %ld\n", i);
    return 0;
  }},
  {"clock", [](auto& a) -> Number {
    timespec now{};
    clock_gettime(static_cast<clockid_t>(a[0]), &now);
    return now.tv_sec * 1'000'000'000 + now.tv_nsec;
  }},
  {"sleep", [](auto& a) -> Number { return usleep(a[0] * 1000); }},
  {"tick", [](auto& a) -> Number {  // Sleeps and runs by turns, for so many ms each, for ever.
    for (;;) {
      usleep(a[0] * 1000);
      for (const int64_t end = keel_now() + a[1] * 1'000'000; keel_now() < end;) continue;
    }
  }},
  {"random", [](auto&) { Number value = 0; return getrandom(&value, sizeof value, 0) > 0 ? value : 0; }},
  {"syscall", [](auto& a) -> Number {
    const Number result = syscall(a[0], a[1], a[2], a[3], a[4], a[5], a[6]);
    return result == -1 ? -errno : result;
  }},
  {"avx512", [](auto&) -> Number { asm volatile("vpternlogd $255, %zmm20, %zmm20, %zmm20"); return getpid(); }},
  {"cpuid", [](auto& a) -> Number {  // LEAF, and the answer is EBX
    std::array<unsigned, 4> words{};
    __cpuid_count(a[0], 0, words[0], words[1], words[2], words[3]);
    return words[1];
  }},
  {"time-poll", [](auto&) { return fastest([] { keel_poll(&event); }); }},
  {"time-clock", [](auto&) { return fastest([] { timespec now; clock_gettime(CLOCK_MONOTONIC, &now); }); }},
  {"time-syscall", [](auto&) { return fastest([] { syscall(SYS_gettid); }); }},
  {"time-mapping", [](auto&) { return fastest(use_a_mapping); }},
  {"exit", [](auto& a) -> Number { answer(event.ticket, 0); std::exit(static_cast<int>(a[0])); }},
  {"abort", [](auto&) -> Number { std::abort(); }},
};
// clang-format on

void serve(int type) {  // NOLINT(misc-no-recursion)
  if (type == KEEL_OUTCOME) ++outcomes;
  if (type != KEEL_REQUEST) return;
  const uint64_t ticket = event.ticket;
  std::istringstream text(event.data);
  std::string name;
  Arguments arguments{};
  text >> name;
  for (Number& argument : arguments) text >> argument;
  answer(ticket, kCommands.at(name)(arguments));
}

}  // namespace

int main() {
  data_pages = static_cast<Number>((keel_memory_free() - (1 << 20)) / kPage);
  data = static_cast<uint64_t*>(
      mmap(nullptr, data_pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Number touches = 0;
  for (int64_t next_touch = 0;;) {
    if (background_period == 0) {
      serve(keel_wait(&event, KEEL_FOREVER));
      next_touch = keel_now();
    } else if (const int type = keel_wait_until(&event, next_touch)) {
      serve(type);
    } else {
      ++touches;
      scribble(scattered(touches), 256, touches);
      next_touch += background_period;
    }
  }
}

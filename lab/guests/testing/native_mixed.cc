// Scenarios in which calls on memory, signals and files meet, before and after a fork.
#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <bitset>
#include <csignal>
#include <cstring>

#include "native_files.h"
#include "native_processes.h"

namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kZeros = MAP_PRIVATE | MAP_ANONYMOUS;

char* map(char* address, size_t size, int protection, int flags, int file = -1, size_t offset = 0) {
  return static_cast<char*>(mmap(address, size, protection, flags, file, static_cast<off_t>(offset)));
}

int make_file(const char* name, size_t size) {
  const int file = open(name, O_CREAT | O_RDWR, 0600);
  ftruncate(file, static_cast<off_t>(size));
  return file;
}

class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}

  size_t below(size_t limit) { return random_() % limit; }
  int pick(std::initializer_list<int> choices) { return choices.begin()[below(choices.size())]; }

 private:
  std::mt19937_64 random_;
};

// Works on pages at fixed places. It leaves out what the manual lists as refused or different.
class RandomMemory {
 public:
  // A hole in memory that is set aside may be lent out at any time, so only a reservation gets holes.
  RandomMemory(Dice& dice, bool reserved)
      : dice_(dice),
        reserved_(reserved),
        arena_(map(nullptr, kPages * kPage, kReadWrite, kZeros | (reserved ? MAP_NORESERVE : 0))) {}

  void step() {
    const size_t count = 1 + dice_.below(dice_.below(4) == 0 ? kMostAtOnce : 4);
    const size_t first = dice_.below(kPages - count);
    char* start = arena_ + first * kPage;
    const size_t size = count * kPage;
    const Pages pages = ~Pages() >> (kPages - count) << first;
    const int protection = dice_.pick({PROT_NONE, PROT_READ, kReadWrite, kReadWrite, kReadWrite});
    const auto replace = [&](int flags, int file) {
      flags |= dice_.pick({MAP_FIXED, MAP_FIXED, MAP_FIXED_NOREPLACE});
      const int error = error_of(map(start, size, protection, flags, file, dice_.below(2) * kPage));
      show("mmap", error);
      if (error == 0) from_file_ = file < 0 ? from_file_ & ~pages : from_file_ | pages;
      if (error == 0) holes_ &= ~pages;
      return error == 0;
    };
    const size_t call = dice_.below(14);
    std::printf("memory %zu at %zu+%zu as %d\n", call, first, count, protection);
    // clang-format off
    switch (call) {
      case 0: case 1: replace(kZeros, -1); return;
      case 2: replace(MAP_PRIVATE, program_); return;
      case 3: if (replace(MAP_PRIVATE, ledger_)) part_from_file(start, size, protection); return;
      case 4: if (reserved_ && munmap(start, size) == 0) holes_ |= pages; return;
      case 5: return SHOW(mprotect(start, size, protection));
      case 6: if ((from_file_ & pages).none()) SHOW(madvise(start, size, MADV_DONTNEED)); return;
      case 7: return use_ledger();
      case 8: return move_heap(size);
      case 9: return resize_block(size);
      case 10: return show_pages(start, size);
      default: return scribble(start, size);
    }
    // clang-format on
  }

  void show_all() const {
    show_pages(arena_, kPages * kPage);
    show_pages(shared_, kLedgerSize);
    show_pages(block_, block_size_);
  }

 private:
  static constexpr size_t kPages = 160;
  static constexpr size_t kMostAtOnce = 40;
  static constexpr size_t kLedgerSize = (kMostAtOnce + 1) * kPage;
  using Pages = std::bitset<kPages>;

  // The other process may have a page there, and nothing protects that.
  bool is_hole(const char* page) const {
    return page >= arena_ && page < arena_ + kPages * kPage && holes_[(page - arena_) / kPage];
  }

  void show_pages(const char* start, size_t size) const {
    for (const char* page = start; page < start + size; page += kPage)
      !is_hole(page) && can_read(page) ? std::printf("%04lx ", digest({page, kPage}) % 0x10000)
                                       : std::printf("- ");
    std::puts("");
  }

  // Until a page is written, Linux shows later changes to its file.
  static void part_from_file(char* start, size_t size, int protection) {
    mprotect(start, size, kReadWrite);
    for (volatile char* page = start; page < start + size; page += kPage) *page = *page;
    mprotect(start, size, protection);
  }

  // The kernel is the first to write some pages, and the runner the rest.
  void scribble(char* start, size_t size) {
    for (char* page = start; page < start + size; page += kPage) {
      if (is_hole(page)) continue;
      const bool allowed = dice_.below(2) == 0 ? can_write(page) : syscall(SYS_getrandom, page, 8, 0) == 8;
      const auto value = static_cast<int>(dice_.below(256));
      if (allowed) std::memset(page, value, value % 2 == 0 ? 8 : kPage);
      std::putchar(allowed ? 'w' : '-');
    }
    std::puts("");
  }

  void use_ledger() {
    const auto at = static_cast<off_t>(dice_.below(kLedgerSize));
    char byte = static_cast<char>(dice_.below(256));
    dice_.below(2) == 0 ? SHOW(pwrite(ledger_, &byte, 1, at)) : static_cast<void>(shared_[at] = byte);
    if (dice_.below(4) == 0) SHOW(madvise(shared_, kLedgerSize, MADV_DONTNEED));
    SHOW(pread(ledger_, &byte, 1, at) == 1 && byte == shared_[at]);
  }

  // It also asks for more than there is.
  void move_heap(size_t size) const {
    char* old_end = static_cast<char*>(sbrk(0));
    char* start = old_end + -reinterpret_cast<uintptr_t>(old_end) % kPage;
    SHOW(brk(start + (in_vm ? 1L << 30 : 1L << 47)));
    SHOW(brk(start + size));
    show_pages(start, size);
    std::memset(start, 'h', size);
    SHOW(brk(old_end));
  }

  // Linux could move it into one of a reservation's holes.
  void resize_block(size_t size) {
    if (reserved_) return;
    block_ = static_cast<char*>(mremap(block_, std::exchange(block_size_, size), size, MREMAP_MAYMOVE));
    ++block_[dice_.below(size)];
  }

  Dice& dice_;
  bool reserved_;
  char* arena_;
  Pages from_file_;
  Pages holes_;
  int program_ = open(kSelf, O_RDONLY);
  int ledger_ = make_file("../ledger", kLedgerSize);
  char* shared_ = map(nullptr, kLedgerSize, kReadWrite, MAP_SHARED, ledger_);
  size_t block_size_ = kPage;
  char* block_ = map(nullptr, block_size_, kReadWrite, kZeros);
};

// No signal's action is fatal.
class RandomSignals {
 public:
  explicit RandomSignals(Dice& dice) : dice_(dice) {
    for (const int signal : signals_) set_action(signal);
  }

  void step() {
    const int signal = any();
    sigset_t set = some();
    const timespec no_wait{};
    // clang-format off
    switch (dice_.below(7)) {
      case 0: set_action(signal); break;
      case 1: SHOW(kill(getpid(), signal)); break;
      case 2: SHOW(raise(signal)); break;
      case 3: SHOW(sigqueue(getpid(), signal, {.sival_int = dice_.pick({1, 2, 3})})); break;
      case 4: SHOW(sigtimedwait(&set, nullptr, &no_wait)); break;
      default: SHOW(sigprocmask(dice_.pick({SIG_BLOCK, SIG_UNBLOCK, SIG_SETMASK}), &set, nullptr));
    }
    // clang-format on
    sigpending(&set);
    for (const int one : signals_) std::printf("%d", sigismember(&set, one));
    std::printf(" pending after %d, taken %lx\n", signal, taken);
  }

  int any() { return signals_.at(dice_.below(signals_.size())); }

 private:
  static void take(int signal, siginfo_t* info, void*) {
    taken = taken * 31 + signal + info->si_code + (info->si_code == SI_QUEUE ? info->si_int : 0);
  }

  sigset_t some() {
    sigset_t set{};
    for (const int signal : signals_) {
      if (dice_.below(2) == 0) sigaddset(&set, signal);
    }
    return set;
  }

  void set_action(int signal) {
    const bool is_harmless = signal == SIGURG || signal == SIGWINCH;
    struct sigaction action {};
    action.sa_sigaction = take;
    action.sa_mask = some();
    action.sa_flags = SA_SIGINFO | dice_.pick({0, SA_NODEFER, SA_RESTART,
                                               is_harmless ? static_cast<int>(SA_RESETHAND) : 0});
    if (dice_.below(4) == 0) action.sa_handler = is_harmless ? SIG_DFL : SIG_IGN;
    SHOW(sigaction(signal, &action, nullptr));
  }

  static inline volatile uint64_t taken = 0;  // A digest of what the handlers have had, in order.
  Dice& dice_;
  std::array<int, 6> signals_{SIGUSR1, SIGTERM, SIGURG, SIGWINCH, SIGRTMIN, SIGRTMIN + 1};
};

// Works on one file through /dev/fd, as root or as a user.
void use_as_somebody(Dice& dice, int file) {
  const uid_t user = dice.pick({0, 1000, 1001});
  SHOW(setegid(user));
  SHOW(seteuid(user));
  int flags = dice.pick({O_RDONLY, O_WRONLY, O_RDWR});
  flags |= flags == O_RDONLY ? 0 : dice.pick({0, O_APPEND, O_TRUNC});
  const int again = open(("/dev/fd/" + std::to_string(file)).c_str(), flags);
  SHOW(std::min(again, 0));
  const int owner = dice.pick({-1, 1000, 1001});
  // clang-format off
  switch (dice.below(4)) {
    case 0: SHOW(write(again, "row", 3)); break;
    case 1: SHOW(ftruncate(again, dice.pick({1, 20}))); break;
    case 2: SHOW(fchown(file, owner, dice.pick({1000, 1001}))); break;
    default: SHOW(fchmod(file, dice.pick({0600, 0664, 04777, 02777, 06775})));
  }
  // clang-format on
  close(again);
  SHOW(seteuid(0));
  SHOW(setegid(0));
  struct stat status {};
  show_status(fstat(file, &status), status);
}

// A process takes steps alone, then by turns with a child, and so on.
void random_mixture(uint64_t seed) {
  mallopt(M_MMAP_MAX, 0);  // Or a block could land in a hole.
  alarm(300);              // If the child crashes, its turn never ends.
  const Scratch scratch;
  Dice dice(seed);
  RandomMemory memory(dice, seed % 2 != 0);
  RandomSignals signals(dice);
  RandomCalls files(seed);
  const int tool = make_file("../tool", 0);
  const auto take_turn = [&] {
    for (size_t steps = dice.below(12); steps > 0; --steps) {
      memory.step();
      signals.step();
      if (dice.below(4) == 0) use_as_somebody(dice, tool);
      if (dice.below(2) == 0) dice.below(2) == 0 ? files.on_paths() : files.on_files();
    }
  };
  const Gate parents_turn;
  const Gate childs_turn;
  for (int round = 0; round < 6; ++round) {
    take_turn();
    const size_t turns = 1 + dice.below(10);
    const uint64_t childs_seed = dice.below(SIZE_MAX);
    const pid_t child = start_child([&] {
      dice = Dice(childs_seed);
      for (size_t turn = 0; childs_turn.pass(), turn < turns; ++turn) {
        std::puts("child");
        take_turn();
        kill(getppid(), signals.any());
        parents_turn.open();
      }
      memory.show_all();
    });
    for (size_t turn = 0; turn < turns; ++turn) {
      kill(child, signals.any());
      childs_turn.open();
      parents_turn.pass();
      std::puts("parent");
      take_turn();
    }
    if (round % 2 == 0) rest();
    childs_turn.open();
    SHOW(status_of(child));
    memory.show_all();
  }
}

void renewed_view(uint64_t) {
  const Scratch scratch;
  const int file = make_file("balance", kPage);
  char* view = map(nullptr, kPage, PROT_READ, MAP_PRIVATE, file);
  char* shared = map(nullptr, kPage, kReadWrite, MAP_SHARED, file);
  show_end_of("child", [&] {
    *shared = 25;
    SHOW(*map(view, kPage, PROT_READ, MAP_PRIVATE | MAP_FIXED, file));
  });
}

// Only in a VM, where the mapping cannot go back to its file's bytes.
void discarded_draft(uint64_t forks) {
  char* draft = map(nullptr, kPage, kReadWrite, MAP_PRIVATE, make_file("balance", kPage));
  const auto discard = [&] {
    *draft = 9;
    mprotect(draft, kPage, PROT_READ);
    show("discarded", madvise(draft, kPage, MADV_DONTNEED));
  };
  forks != 0 ? static_cast<void>(status_of(start_child(discard))) : discard();
}

// Only in a VM, which has 32 MiB. Linux allows both mappings.
void oversized(uint64_t) {
  constexpr size_t kTiB = size_t{1} << 40;
  constexpr size_t kFileSize = 64 << 20;
  const int file = make_file("table", kFileSize);
  for (int tries = 0; tries < 2; ++tries) {
    show("8 TiB", error_of(map(nullptr, 8 * kTiB, PROT_NONE, kZeros | MAP_NORESERVE)));
    for (const int flags : {MAP_SHARED, MAP_PRIVATE | MAP_NORESERVE})
      show("file", error_of(map(nullptr, kFileSize, PROT_READ, flags, file)));
  }
  show("3 TiB", error_of(map(nullptr, 3 * kTiB, PROT_NONE, kZeros | MAP_NORESERVE)));
  show("part", error_of(map(nullptr, kFileSize / 16, PROT_READ, MAP_SHARED, file, kFileSize / 2)));
}

const Scenarios kScenarios{{"oversized", oversized},
                           {"random-mixture", random_mixture},
                           {"renewed-view", renewed_view},
                           {"discarded-draft", discarded_draft}};

}  // namespace

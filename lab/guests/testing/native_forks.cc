// Scenarios for the memory of processes, and for mappings that are filled at their first touch.
#include <fcntl.h>
#include <keel/guest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>
#include <random>

#include "native_processes.h"

namespace {

constexpr size_t kPage = 4096;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kZeros = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int kPlayers = 6;
constexpr int kFirstPipe = 100;

std::array<char, 40 * kPage> variables{1};

int64_t digest(const char* bytes, size_t size) {
  return static_cast<int64_t>(std::hash<std::string_view>()({bytes, size}) / 2);
}

struct Baton {
  uint64_t seed;
  uint32_t turns_left;
  uint32_t alive;  // A bit for each player.
};

void pass_to(int player, const Baton& baton) { write(kFirstPipe + 2 * player + 1, &baton, sizeof baton); }

// One of several processes that take turns at changing their memory, forking, calling exec and ending.
class Player {
 public:
  explicit Player(int number) : number_(number) {}

  void play() {
    while (read(kFirstPipe + 2 * number_, &baton_, sizeof baton_) > 0) {
      random_.seed(baton_.seed);
      show("player", number_);
      for (size_t steps = pick(12); steps > 0; --steps) step(areas_.at(pick(areas_.size())));
      if (baton_.turns_left % 40 == 1) rest();
      if (baton_.turns_left == 0 || pick(8) == 0) show_all();
      if (!end_turn()) return;
    }
  }

 private:
  enum class Kind : uint8_t { zeros, shared, file };
  struct Area {
    char* bytes = nullptr;
    size_t pages = 0;
    Kind kind = Kind::zeros;
  };

  size_t pick(size_t count) { return random_() % count; }

  void scribble(char* bytes, size_t size) {
    const size_t start = pick(size);
    const size_t count = std::min(size - start, pick(2) == 0 ? 8 : pick(5 * kPage));
    const auto value = static_cast<int>(pick(256));
    if (pick(3) != 0) return static_cast<void>(std::memset(bytes + start, value, count));
    // The kernel's own writes.
    if (pread(program_, bytes + start, count, value) != static_cast<ssize_t>(count))
      std::puts("a short read");
  }

  void map(Area& area) {
    area.pages = 1 + pick(pick(4) == 0 ? 400 : 20);
    area.kind = static_cast<Kind>(pick(5) % 3);
    const int flags =
        std::array{kZeros, MAP_SHARED | MAP_ANONYMOUS, MAP_PRIVATE}.at(static_cast<size_t>(area.kind));
    area.bytes = static_cast<char*>(mmap(nullptr, area.pages * kPage, kReadWrite,
                                         flags | (pick(2) == 0 ? MAP_NORESERVE : 0), program_, 0));
  }

  void step(Area& area) {
    if (area.bytes == nullptr) return map(area);
    const size_t first = pick(area.pages);
    char* part = area.bytes + first * kPage;
    const size_t size = (1 + pick(area.pages - first)) * kPage;
    const bool zeros = area.kind == Kind::zeros;
    switch (pick(14)) {
      case 0:
        SHOW(munmap(area.bytes, area.pages * kPage));
        area = {};
        return;
      case 1:
        if (zeros) SHOW(madvise(part, size, MADV_DONTNEED));
        return;
      case 2:
        if (zeros)
          SHOW(mmap(area.bytes, area.pages * kPage, kReadWrite, kZeros | MAP_FIXED, -1, 0) == area.bytes);
        if (area.kind == Kind::file)
          SHOW(mmap(part, size, kReadWrite, MAP_FIXED | (pick(2) == 0 ? kZeros : MAP_PRIVATE), program_,
                    kPage) == part);
        return;
      case 3:
        if (const size_t pages = 1 + pick(60); zeros)
          area.bytes = static_cast<char*>(
              mremap(area.bytes, std::exchange(area.pages, pages) * kPage, pages * kPage, MREMAP_MAYMOVE));
        return;
      case 4:  // It stays so while others have their turns, and perhaps through a fork.
        SHOW(mprotect(locked_, kLockedSize, kReadWrite));
        scribble(locked_, kLockedSize);
        SHOW(mprotect(locked_, kLockedSize, PROT_READ));
        return;
      case 5:
        heap_.emplace_back(pick(100'000) + 1, static_cast<char>(number_));
        if (heap_.size() > 12) heap_.clear();
        return;
      case 6:
        return scribble(variables.data(), variables.size());
      case 7:
        return scribble(stack_.data(), stack_.size());
      case 8:  // The runner's own writes.
        SHOW(syscall(SYS_getrandom, part, size, 0));
        std::memset(part, number_, size);
        return;
      case 9:
      case 10:
        SHOW(digest(part, std::min(size, 2 * kPage)));
        return;
      default:
        return scribble(part, size);
    }
  }

  void show_all() const {
    for (const Area& area : areas_) SHOW(digest(area.bytes, area.pages * kPage));
    for (const std::string& text : heap_) SHOW(digest(text.data(), text.size()));
    SHOW(digest(variables.data(), variables.size()));
    SHOW(digest(stack_.data(), stack_.size()));
    SHOW(digest(locked_, kLockedSize));
  }

  // False if this player has ended. The first is the last to.
  bool end_turn() {
    if (baton_.turns_left == 0 && baton_.alive == 1) return false;
    const size_t fate = pick(10);
    const bool ends = number_ != 0 && (baton_.turns_left == 0 || fate == 0);
    const int vacant = std::countr_one(baton_.alive);
    if (ends) baton_.alive &= ~(1U << number_);
    if (baton_.turns_left > 0 && fate >= 7 && vacant < kPlayers) {
      baton_.alive |= 1U << vacant;
      if (fork() == 0) {
        number_ = vacant;
        return true;
      }
    }
    int next = 0;
    do next = static_cast<int>(pick(kPlayers));
    while ((baton_.alive >> next & 1) == 0);
    pass_to(next, {random_(), baton_.turns_left - std::min(baton_.turns_left, 1U), baton_.alive});
    if (ends) _exit(0);
    if (fate == 1) SHOW(exec_scenario("player", number_));
    return true;
  }

  static constexpr size_t kLockedSize = 24 * kPage;

  int number_;
  Baton baton_{};
  std::mt19937_64 random_;
  int program_ = open(kSelf, O_RDONLY | O_CLOEXEC);
  std::array<Area, 6> areas_;
  std::vector<std::string> heap_;
  std::array<char, 10 * kPage> stack_{};
  char* locked_ = static_cast<char*>(mmap(nullptr, kLockedSize, PROT_READ, MAP_PRIVATE, program_, 0));
};

void player(uint64_t number) { Player(static_cast<int>(number)).play(); }

void random_forks(uint64_t seed) {
  for (int i = 0; i < kPlayers; ++i) {
    std::array<int, 2> ends{};
    pipe(ends.data());
    for (const int end : {0, 1}) dup2(ends.at(end), kFirstPipe + 2 * i + end);
  }
  pass_to(0, {seed, 200, 1});
  player(0);
}

// Each rewrites the same pages without a pause, so turns end in the middle of that.
void busy_forks(uint64_t) {
  std::array<pid_t, 3> children{};
  for (size_t i = 0; i < children.size(); ++i) {
    children.at(i) = start_child([i] {
      for (int round = 0; round < 3000; ++round) {
        for (size_t at = 0; at < variables.size(); at += 16) {
          volatile char& byte = variables[at];
          byte = static_cast<char>(byte * 5 + 2 * i + 1);
        }
      }
      _exit(static_cast<int>(digest(variables.data(), variables.size()) % 256));
    });
  }
  rest();
  for (const pid_t child : children) SHOW(status_of(child));
  SHOW(digest(variables.data(), variables.size()));
}

// Only in a VM, whose mappings are copies: however the program's own file then changes, they keep its bytes.
void changed_program(uint64_t how) {
  const int file = open("/guest", O_RDONLY);
  std::string bytes(lseek(file, 0, SEEK_END), '\0');
  pread(file, bytes.data(), bytes.size(), 0);
  const auto free_before = static_cast<int64_t>(keel_memory_free());
  const auto* mapped =
      static_cast<char*>(mmap(nullptr, bytes.size(), PROT_READ, MAP_PRIVATE | MAP_NORESERVE, file, 0));
  close(file);
  if (free_before - static_cast<int64_t>(keel_memory_free()) > std::ssize(bytes) / 2)
    std::puts("it was filled at once");
  if (keel_reply(7, mapped + bytes.size() / 2, KEEL_MAX_REPLY) != 0) std::puts("a device cannot read it");

  const Gate changed;
  const auto check = [&] {
    if (bytes != std::string_view(mapped, bytes.size())) std::puts("the mapping has changed");
  };
  const pid_t child = how % 2 == 0 ? 0 : start_child([&] {
    changed.pass();
    check();
  });
  if (how / 2 == 0) truncate("/guest", 0);
  if (how / 2 == 1) unlink("/guest");
  const std::string other(bytes.size(), 'x');
  if (write(open("/guest", O_WRONLY | O_CREAT, 0700), other.data(), other.size()) != std::ssize(other))
    std::perror("write");
  rest();
  changed.open();
  if (child != 0 && status_of(child) != 0) std::puts("the child has failed");
  check();
}

// Only in a VM, since Linux lets nobody write a program that runs. It changes bytes that are never loaded.
void shared_program(uint64_t forks) {
  const int file = open("/guest", O_RDONLY);
  const off_t size = lseek(file, 0, SEEK_END);
  const auto* mapped = static_cast<char*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0));
  std::string bytes(size, '\0');
  pread(file, bytes.data(), size, 0);
  bytes.replace(size - 3, 3, "new");
  const auto change = [&] { pwrite(open("/guest", O_WRONLY), "new", 3, size - 3); };
  forks != 0 ? static_cast<void>(status_of(start_child(change))) : change();
  rest();
  if (bytes != std::string_view(mapped, size)) std::puts("the mapping differs from the file");
}

const Scenarios kScenarios{{"shared-program", shared_program},
                           {"random-forks", random_forks},
                           {"player", player},
                           {"busy-forks", busy_forks},
                           {"changed-program", changed_program}};

}  // namespace

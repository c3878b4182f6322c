// A guest's memory, registers and clock survive any stop.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <random>
#include <thread>

#include "os/descriptor.h"
#include "vm/channel.h"
#include "vm/testing/machine_test.h"

namespace keel::vm {
namespace {

class Resume : public MachineTest {};
INSTANTIATE_TEST_SUITE_P(, Resume, kBothTrackers, tracker_name);

// What the probe's "digest" would give if its memory were the image.
int64_t image_digest(const TestImage& image, int64_t address, int64_t pages) {
  uint64_t sum = 0;
  for (int64_t i = 0; i < pages; ++i) {
    std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
    std::memcpy(words.data(), image.read(page_of(address) + i).data(), kPageSize);
    for (const uint64_t word : words) sum = sum * 31 + word;
  }
  return static_cast<int64_t>(sum);
}

// Reads one word of the next runner's memory over and over, as a debugger or a scanner might.
class OutsideReader {
 public:
  OutsideReader(const TestVm& vm, int64_t address)
      : thread_([this, &vm, address](const std::stop_token& stop) {
          int memory = -1;
          while (memory < 0 && !stop.stop_requested()) {
            memory = open(fmt::format("/proc/{}/mem", vm.runner_pid()).c_str(), O_RDONLY | O_CLOEXEC);
          }
          for (int64_t word = 0; !stop.stop_requested();) {
            if (pread(memory, &word, sizeof word, address) == sizeof word) last_word_ = word;
          }
          close(memory);
        }) {}

  // Whether it comes to read `word`, which shows that it can read at all.
  bool sees(int64_t word) const {
    const Time end = std::chrono::steady_clock::now() + 30s;
    while (last_word_ != word && std::chrono::steady_clock::now() < end) std::this_thread::yield();
    return last_word_ == word;
  }

 private:
  std::atomic<int64_t> last_word_ = 0;
  std::jthread thread_;
};

TEST_P(Resume, ComputationGivesTheSameResultAfter200ForcedResumes) {
  const std::string rounds = "400000";
  start({.guest = "compute", .arguments = {"mixed", rounds}});
  ASSERT_TRUE(ends());
  const std::string undisturbed = vm->console;
  EXPECT_EQ(undisturbed, run_natively("compute", {"mixed", rounds}).console);

  start({.guest = "compute", .arguments = {"mixed", rounds}});
  std::mt19937 random(std::random_device{}());
  // The lease stops the guest at a random instant, and bounds its progress even if this thread is starved.
  for (int resumes = 0; resumes < 200;) {
    vm->resume(0s);
    vm->run_for(2ms);
    const Duration slice = 1us * (random() % 2000);
    vm->machine->lease_until(std::chrono::steady_clock::now() + slice);
    vm->run_for(slice);
    if (random() % 5 == 0) continue;  // A crash, which loses the slice.
    vm->machine->finish();
    ASSERT_TRUE(ends());
    ASSERT_FALSE(vm->exit) << "the computation is too short for this machine";
    ++resumes;
  }
  vm->resume();
  ASSERT_TRUE(ends());
  EXPECT_EQ(vm->console, undisturbed);
  EXPECT_EQ(vm->exit, GuestExit{});
}

TEST_P(Resume, ImagesAreEqualWhenOnlyTheFirstLastOrEveryOtherPageIsDirty) {
  const int64_t pages = ask("pages");
  const int64_t address = ask("address", 0);
  int64_t seed = 0;
  int64_t before = 0;
  for (const auto& [first, end, step] :
       {std::array<int64_t, 3>{0, 1, 1}, {pages - 1, pages, 1}, {0, pages, 2}}) {
    for (const int64_t bytes : {4096, 8}) {
      ask("scribble", first, end, step, bytes, ++seed);
      const int64_t digest = ask("digest", 0, pages);
      EXPECT_NE(digest, std::exchange(before, digest));
      EXPECT_EQ(image_digest(vm->memory, address, pages), digest);
      vm->resume();
      EXPECT_EQ(ask("digest", 0, pages), digest);
    }
  }
}

TEST_P(Resume, TheVeryFirstAndLastWordsOfMemorySurvive) {
  const uint64_t first = address_of(kFirstGuestPage);
  ASSERT_EQ(ask("syscall", SYS_mmap, first, 1, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1),
            first);
  // The end of the stack has the last frame of the image.
  for (const uint64_t address : {first, address_of(kEndOfPages) - sizeof(int64_t)}) {
    ask("poke", address, 77);
    vm->resume();
    EXPECT_EQ(ask("peek", address), 77);
  }
}

TEST_P(Resume, ScatteredBurstsSurvive) {
  start({.memory = 160 * MiB});
  const int64_t pages = ask("pages");
  int64_t seed = 0;
  for (const int64_t bytes : {4096, 16, 4096}) {
    ask("burst", pages * 2 / 3, bytes, ++seed, 256);
    ask("burst", pages / 3, 4096 + 16 - bytes, ++seed, 0);
    const int64_t digest = ask("digest", 0, pages);
    EXPECT_EQ(image_digest(vm->memory, ask("address", 0), pages), digest);
    vm->resume();
  }
}

// Most of its time is spent in the gate, which answers a repeated poll by itself.
TEST_P(Resume, AGuestThatOnlyPollsIsStoppedAndHearsEachInput) {
  const int64_t address = ask("address", 0);
  ask("poll");
  for (int round = 0; round < 100; ++round) {
    ask("poke", address, round);
    vm->run_for(1ms);
    vm->move();
    ASSERT_EQ(ask("peek", address), round);
  }
}

TEST_P(Resume, ALongCallEndsHoweverOftenTheGuestIsMoved) {
  constexpr int64_t kPages = 1000;
  constexpr int64_t kSize = kPages * kPageSize;
  ask("scribble", 0, 3 * kPages, 1, 4096, 1);
  const int64_t digest = ask("digest", 0, kPages);
  const int64_t first = ask("address", 0);
  vm->window = 1;
  vm->epoch_bytes = 256 * KiB;
  const auto moving = [&](uint64_t ticket) {
    for (int moves = 0; moves < 200 && !vm->replies.contains(ticket); ++moves) {
      vm->move();
      vm->run_until([&] { return vm->epochs >= 2 || vm->replies.contains(ticket); });
    }
    return vm->replies.contains(ticket) ? std::stoll(vm->await_reply(ticket)) : -1;
  };
  ASSERT_EQ(moving(tell("write", 0, 0, kPages)), 0);
  ASSERT_EQ(moving(tell("read", 0, kPages, kPages)), 0);
  ASSERT_EQ(moving(tell("syscall", SYS_mremap, first + kSize, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED,
                        first + 2 * kSize)),
            first + 2 * kSize);
  ASSERT_EQ(moving(tell("syscall", SYS_madvise, first, kSize, MADV_DONTNEED)), 0);
  EXPECT_EQ(ask("digest", 2 * kPages, kPages), digest);
  EXPECT_EQ(ask("digest", 0, kPages), 0);
}

// Crashes and moves land in every phase of tracking: loading, bursts, hot pages, and changes between them.
TEST_P(Resume, MixedWorkEndsTheSameHoweverItIsInterrupted) {
  const unsigned seed = std::random_device()();
  SCOPED_TRACE(fmt::format("seed {}", seed));
  const auto work = [&](bool interrupted) {
    start({.memory = 128 * MiB});
    const int64_t pages = ask("pages");
    std::mt19937 random(seed);
    uint64_t last = 0;
    for (int step = 1; step <= 12; ++step) {
      tell("burst", random() % 15'000, random() % 4 == 0 ? 64 : 4096, step, 0);
      tell("rewrite", 1 + random() % 3000, random() % 30, random() % 2 == 0 ? 8 : 4096);
      tell("write", random() % 5000, random() % (pages - 500), random() % 500);
      last = tell("read", random() % 5000, random() % (pages - 500), random() % 500);
    }
    while (interrupted &&
           !vm->run_until([&] { return vm->replies.contains(last); }, 1ms * (random() % 300))) {
      vm->epoch_bytes = 128 * KiB << random() % 6;
      random() % 2 == 0 ? vm->move() : vm->resume();
    }
    const int64_t digest = ask("digest", 0, pages);
    EXPECT_EQ(image_digest(vm->memory, ask("address", 0), pages), digest);
    return digest;
  };
  EXPECT_EQ(work(true), work(false));
}

TEST_P(Resume, AReaderOutsideChangesNoPageWhileTheRunnerStarts) {
  const int64_t address = ask("address", 5000);
  ask("poke", address, 77);
  for (int round = 0; round < 100; ++round) {
    vm->crash();
    const OutsideReader reader(*vm, address);
    vm->resume();
    ASSERT_EQ(ask("peek", address), 77);
    ASSERT_TRUE(reader.sees(77)) << "cannot read the runner's memory through /proc";
  }
}

TEST_P(Resume, AReaderOutsideChangesNoPageWhileABurstChangesTheTracker) {
  const int64_t address = ask("address", 5000);
  ask("poke", address, 77);
  for (int round = 1; round <= 10; ++round) {
    vm->resume();
    ask("nothing");
    const OutsideReader reader(*vm, address);
    ask("scribble", 0, 4000, 1, 4096, round);
    vm->run_for(round % 2 == 0 ? 100ms : 0ms);  // Long enough for it to change back.
    ASSERT_EQ(ask("peek", address), 77);
    ASSERT_TRUE(reader.sees(77)) << "cannot read the runner's memory through /proc";
  }
}

// Whether the runner has the image's content at each 64 KiB of these pages.
bool has_loaded(const TestVm& vm, uint32_t first, int64_t count) {
  const keel::Descriptor memory(
      open(fmt::format("/proc/{}/mem", vm.runner_pid()).c_str(), O_RDONLY | O_CLOEXEC));
  std::string content(kPageSize, '\0');
  for (int64_t page = first + count - 1; page >= first; page -= PagesWanted::kMost) {
    if (pread(*memory, content.data(), kPageSize, static_cast<off_t>(address_of(page))) < 0 ||
        content != vm.memory.read(page))
      return false;
  }
  return true;
}

TEST_P(Resume, ALargeMemoryIsLoadedUntouchedAndNoWriteIsUndone) {
  start({.memory = 128 * MiB});
  const int64_t pages = ask("pages");
  const int64_t address = ask("address", 0);
  const uint64_t in_stack = address_of(kEndOfPages) - MiB;  // It borrows a frame.
  ask("scribble", 0, pages, 1, 8, 1);
  ask("poke", in_stack, 77);
  vm->resume();
  const Time end = std::chrono::steady_clock::now() + 120s;
  for (int64_t round = 0; !has_loaded(*vm, page_of(address), pages); ++round) {
    ASSERT_LT(std::chrono::steady_clock::now(), end);
    const int64_t page = round * 397 % (pages / 2);
    ask("scribble", page, page + 1, 1, 4096, round + 2);
    vm->run_for(3ms);
  }
  EXPECT_TRUE(OutsideReader(*vm, in_stack).sees(77));
  EXPECT_EQ(ask("digest", 0, pages), image_digest(vm->memory, address, pages));
  EXPECT_EQ(ask("peek", in_stack), 77);
}

TEST_P(Resume, APassOverALargeMemoryIsReadAheadOfTheGuest) {
  start({.memory = 192 * MiB});
  const int64_t pages = ask("pages");
  const int64_t address = ask("address", 0);
  ask("scribble", 0, pages, 1, 8, 1);
  const int64_t digest = image_digest(vm->memory, address + pages / 2 * int64_t{kPageSize}, pages / 4);
  // Loading at leisure begins at the bottom, and so never gets past this.
  const auto ahead = std::make_shared<std::atomic<bool>>(false);
  const auto passed = std::make_shared<std::atomic<bool>>(false);
  vm->memory.on_read = [=, middle = page_of(address) + pages / 2](uint32_t first, uint32_t count) {
    if (count <= PagesWanted::kMost) return;
    first >= middle ? void(*ahead = true) : passed->wait(false);
  };
  vm->resume();
  EXPECT_EQ(vm->call(fmt::format("digest {} {}", pages / 2, pages / 4)), std::to_string(digest));
  const Time end = std::chrono::steady_clock::now() + 30s;
  while (!*ahead && std::chrono::steady_clock::now() < end) vm->run_for(10ms);
  EXPECT_TRUE(*ahead);
  *passed = true;
  passed->notify_all();
  EXPECT_EQ(ask("digest", 0, pages), image_digest(vm->memory, address, pages));
}

TEST_P(Resume, AnHeirHasTheMemoryBeforeTheMove) {
  start({.memory = 72 * MiB});
  const int64_t pages = ask("pages");
  ask("scribble", 0, pages, 1, 8, 1);
  const int64_t digest = ask("digest", 0, pages);
  const auto read = std::make_shared<std::atomic<int64_t>>(0);
  vm->memory.on_read = [read](uint32_t, uint32_t count) { *read += count; };
  const auto heir = vm->preload();
  *read = 0;
  vm->move();
  EXPECT_EQ(ask("digest", 0, pages), digest);
  EXPECT_LT(*read, pages / 4);
}

TEST_P(Resume, AnHeirKeepsNothingThatHasChangedSinceItWasLoaded) {
  start({.memory = 72 * MiB});
  const int64_t pages = ask("pages");
  const int64_t address = ask("address", 0);
  ask("scribble", 0, pages / 2, 1, 8, 1);
  // Each of the heir's rounds begins with the first page, so this keeps it from catching up.
  enum Gate { kOpen, kShut, kReached };
  const auto gate = std::make_shared<std::atomic<Gate>>(kOpen);
  vm->memory.on_read = [gate](uint32_t first, uint32_t) {
    if (Gate shut = kShut; first == 0 && gate->compare_exchange_strong(shut, kReached)) gate->wait(kReached);
  };
  for (int64_t round = 1; round <= 4; ++round) {
    const uint64_t in_stack = address_of(kEndOfPages) - round * 96 * KiB;  // It borrows another frame.
    tell("rewrite", pages / 4, 3, 64);
    const auto heir = vm->preload();
    if (round % 2 == 1) *gate = kShut;
    while (*gate == kShut) vm->run_for(1ms);
    ask("scribble", round, pages / 2 + round * 100, 37, 4096, round);
    ask("memset", address + address_of(64 * round), 0, address_of(32));
    ask("poke", in_stack, round);
    const int64_t digest = ask("digest", 0, pages);
    vm->move();
    *gate = kOpen;
    gate->notify_all();
    EXPECT_EQ(ask("digest", 0, pages), digest);
    for (int64_t each = 1; each <= round; ++each)
      EXPECT_EQ(ask("peek", address_of(kEndOfPages) - each * 96 * KiB), each);
    // Its writes are tracked as any others are.
    ask("scribble", 0, pages / 2, 5, 16, round + 100);
    EXPECT_EQ(ask("digest", 0, pages), image_digest(vm->memory, address, pages));
  }
}

TEST_P(Resume, ADamagedPageEndsTheRunnerOnlyWhenItIsTouched) {
  start({.memory = 128 * MiB});
  const int64_t pages = ask("pages");
  const uint32_t first = page_of(ask("address", 0));
  ask("scribble", 0, pages, 1, 8, 1);
  vm->crash();
  vm->memory.change(first + 1000, [](TestImage::Page& stored) { stored.content[80] ^= 1; });
  vm->resume();
  const Time end = std::chrono::steady_clock::now() + 120s;
  while (!vm->failure && !has_loaded(*vm, first + 2000, pages - 2000)) {
    ASSERT_LT(std::chrono::steady_clock::now(), end);
    vm->run_for(20ms);
  }
  ASSERT_FALSE(vm->failure);
  EXPECT_THAT(vm->call("digest 1000 1"), testing::HasSubstr("fails its checksum"));
}

TEST_P(Resume, IdleVmFailsOverFromHostToHost) {
  ask("scribble", 0, 1000, 3, 4096, 1);
  const int64_t digest = ask("digest", 0, 1000);
  for (int host = 0; host < 6; ++host) {
    vm->run_for(40ms);
    host % 2 == 0 ? vm->resume() : vm->move();
  }
  EXPECT_EQ(ask("digest", 0, 1000), digest);
}

TEST_P(Resume, DiskReadsAndInboxDataInPagesTheGuestNeverWritesSurvive) {
  ask("scribble", 0, 40, 1, 4096, 1);
  ask("write", 7, 0, 40);
  const int64_t digest = ask("digest", 0, 40);
  vm->resume();
  ask("read", 7, 2000, 40);
  vm->call("nothing " + std::string(60'000, 'x'));
  vm->resume();
  EXPECT_EQ(ask("digest", 2000, 40), digest);
  EXPECT_EQ(ask("peek", ask("event") + 50'000), 0x7878787878787878);
}

TEST_P(Resume, EachCheckpointHoldsOneInstantOfAPageRewrittenNonstop) {
  const uint32_t page = page_of(ask("address", 0));
  ask("spin");
  vm->applying = false;  // A slow link.
  vm->window = 1;
  uint64_t last_count = 0;
  for (int checkpoint = 0; checkpoint < 20; ++checkpoint) {
    ASSERT_TRUE(vm->run_until([&] { return !vm->pending.empty(); }));
    vm->run_for(10ms * (checkpoint % 5));
    vm->apply_pending();
    std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
    std::memcpy(words.data(), vm->memory.read(page).data(), kPageSize);
    EXPECT_TRUE(std::ranges::is_sorted(words, std::greater()));
    EXPECT_LE(words.front() - words.back(), 1);
    EXPECT_GE(words.front(), std::exchange(last_count, words.front()));
    if (checkpoint % 7 == 6) vm->resume();
  }
  EXPECT_GT(last_count, 0);
}

TEST_P(Resume, GuestThatExitsInTheMiddleOfACheckpointStaysStopped) {
  ask("nothing");
  vm->applying = false;
  vm->window = 1;
  vm->send_pace();
  tell("swap", 1, 5, 5);
  const uint64_t ticket = tell("exit", 3);
  ASSERT_TRUE(vm->run_until([&] { return !vm->pending.empty(); }));
  vm->applying = true;
  vm->apply_pending();
  EXPECT_EQ(vm->await_reply(ticket), "0");
  for (int host = 0; host < 2; ++host) {
    ASSERT_TRUE(ends());
    EXPECT_EQ(vm->exit, (GuestExit{3, 0}));
    EXPECT_EQ(vm->swaps.size(), 1);
    EXPECT_FALSE(vm->failure);
    vm->resume();
  }
}

TEST_P(Resume, MonotonicTimeNeverGoesBackWhenTheNewHostsClocksAreBehind) {
  ask("nothing");
  vm->crash();
  // Make the image one that a host with both clocks ten years ahead of ours has written.
  constexpr int64_t kAhead = Duration(24h * 3650).count();
  StatePage page;
  std::memcpy(page.bytes(), vm->memory.read(0).data(), kPageSize);
  const int64_t saved = page.state.monotonic_ns += kAhead;
  page.state.wall_ns += kAhead;
  vm->memory.apply({{.sum = page_sum(page.bytes())}, {page.bytes(), kPageSize}});
  vm->resume();
  const int64_t first = ask("clock", CLOCK_MONOTONIC);
  EXPECT_GE(first, saved);
  vm->resume();
  EXPECT_GT(ask("clock", CLOCK_MONOTONIC), first);
}

TEST_P(Resume, AThreadsTurnMayHaveEndedBeforeTheHostBooted) {
  start({.guest = "native", .arguments = {"two-spin"}});
  StatePage page;
  ASSERT_TRUE(vm->run_until([&] {
    std::memcpy(page.bytes(), vm->memory.read(0).data(), kPageSize);
    return page.state.kernel.turn != 0 && page.state.kernel.limits.deadline != kNever;
  }));
  vm->crash();
  page.state.wall_ns -= Duration(24h * 3650).count();  // It has been down for longer than this host is up.
  page.state.kernel_version = 0;                       // The clock of an older kernel counts that.
  vm->memory.apply({{.sum = page_sum(page.bytes())}, {page.bytes(), kPageSize}});
  vm->resume();
  ASSERT_TRUE(ends());
  EXPECT_EQ(vm->exit, GuestExit{});
}

TEST_P(Resume, ThreadsTakeTurnsAgainAfterYearsThatTheirClockLeavesOut) {
  start({.guest = "native", .arguments = {"two-spin"}});
  StatePage page;
  const auto has_turn_after = [&](int64_t time) {
    std::memcpy(page.bytes(), vm->memory.read(0).data(), kPageSize);
    const KernelState& kernel = page.state.kernel;
    return kernel.turn != 0 && kernel.limits.deadline != kNever && kernel.limits.deadline > time;
  };
  ASSERT_TRUE(vm->run_until([&] { return has_turn_after(0); }));
  vm->crash();
  page.state.wall_ns -= Duration(24h * 3650).count();
  vm->memory.apply({{.sum = page_sum(page.bytes())}, {page.bytes(), kPageSize}});
  vm->resume();
  ASSERT_TRUE(vm->run_until([&, last = page.state.kernel.limits.deadline] { return has_turn_after(last); }));
  EXPECT_GT(page.state.left_out_ns, Duration(24h * 3649).count());
}

TEST_P(Resume, SleepLastsItsTimeAcrossResumes) {
  const int64_t before = ask("clock", CLOCK_MONOTONIC);
  const uint64_t ticket = tell("sleep", 300);
  // If each resume began the sleep again, it would never end.
  for (int moves = 0; moves < 500 && !vm->replies.contains(ticket); ++moves) {
    vm->run_for(50ms);
    vm->move();
  }
  ASSERT_TRUE(vm->replies.contains(ticket));
  EXPECT_GE(ask("clock", CLOCK_MONOTONIC) - before, Duration(300ms).count());
}

TEST_P(Resume, RandomnessIsNotReplayed) {
  ask("random");
  std::vector<std::string> draws;
  vm->applying = false;
  vm->on_epoch = [&](const Epoch& epoch) {
    for (const GuestReply& reply : epoch.replies) draws.push_back(reply.body);
  };
  tell("random");
  ASSERT_TRUE(vm->run_until([&] { return draws.size() == 1; }));
  vm->resume();
  ASSERT_TRUE(vm->run_until([&] { return draws.size() == 2; }));
  EXPECT_NE(draws[0], draws[1]);
}

TEST_P(Resume, MemoryMappedAgainIsZeros) {
  const int64_t pages = ask("pages");
  ask("scribble", 0, pages, 3, 4096, 1);
  vm->resume();
  ask("scribble", 1, pages / 2, 3, 64, 2);
  ASSERT_EQ(ask("remap"), 1);
  vm->resume();
  EXPECT_EQ(ask("digest", 0, pages), 0);
}

TEST_P(Resume, TheCheckOfPatchesStopsOneThatWouldDamageTheImage) {
  setenv(kCheckPatchesVariable, "1", 1);  // NOLINT(concurrency-mt-unsafe)
  start({});
  unsetenv(kCheckPatchesVariable);  // NOLINT(concurrency-mt-unsafe)
  for (const int bytes : {4096, 8, 2000}) ask("scribble", 0, 50, 1, bytes, bytes);
  // The image and the runner now disagree, as they would if the tracker had missed a write.
  ask("digest", 100, 1);
  vm->memory.change(page_of(ask("address", 100)), [](TestImage::Page& stored) {
    stored.content[80] ^= 1;
    stored.sum = page_sum(stored.content.data());
  });
  EXPECT_THAT(vm->call("scribble 100 101 1 8 1"), testing::HasSubstr("made a wrong patch"));
}

TEST_P(Resume, CorruptPageOrBlockIsNeverGivenToTheGuest) {
  for (const bool on_disk : {false, true}) {
    for (const bool in_sums : {false, true}) {
      start({});
      ask("scribble", 100, 101, 1, 4096, 1);
      ask("write", 9, 100, 1);
      const uint32_t page = on_disk ? 9 : page_of(ask("address", 100));
      vm->crash();
      (on_disk ? vm->disk : vm->memory).change(page, [&](TestImage::Page& stored) {
        in_sums ? void(stored.sum = 0) : void(stored.content[80] ^= 1);
      });
      vm->resume();
      EXPECT_THAT(vm->call(on_disk ? "read 9 500 1" : "digest 100 1"),
                  testing::HasSubstr("fails its checksum"));
      ASSERT_TRUE(vm->failure);
      EXPECT_EQ(vm->failure->code, Errc::corrupt);
    }
  }
}

}  // namespace
}  // namespace keel::vm

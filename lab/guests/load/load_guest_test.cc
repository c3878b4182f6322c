#include <gmock/gmock.h>

#include <cstring>

#include "load/fake_vm.h"

namespace keel::load {
namespace {

using testing::HasSubstr;

Rate steady(double per_s) { return {{{0, per_s}, {10, 0}}}; }

load::Setup busy() {
  return {.filled = 0.5,
          .swaps = {.own_prefix = "own/", .keys = 100, .instructions = 100},
          .disk = {.blocks = {1, 4}, .append = 0.5, .read_share = 0.5, .read_recent = 0.3},
          .touches = steady(2000),
          .block_writes = steady(500),
          .end = 10};
}

void start(FakeVm& vm, const load::Setup& setup) {
  ASSERT_EQ(vm.ask<Ready>(setup).refusal, "");
  vm.request(Start{});
}

// Any reply tells of the damage found so far.
Damage damage_so_far(FakeVm& vm) {
  const uint64_t ticket = vm.request(Instruction{});
  vm.guest.on_outcome({vm.swaps.size(), true});
  return vm.answer<Receipt>(ticket).damage;
}

std::vector<size_t> differing_pages(const std::vector<char>& one, const std::vector<char>& other) {
  std::vector<size_t> offsets;
  for (size_t at = 0; at < one.size(); at += kPage) {
    if (std::memcmp(&one[at], &other[at], kPage) != 0) offsets.push_back(at);
  }
  return offsets;
}

TEST(LoadGuest, DoesAllItsWorkAndFindsNoDamageInASoundVm) {
  FakeVm vm(8, 2);
  start(vm, busy());
  const size_t wakes = vm.run_until(11);
  const auto audit = vm.ask<Audited>(Audit{});
  EXPECT_EQ(audit.damage, Damage{});
  EXPECT_EQ(audit.memory.done, 20'000U);
  EXPECT_EQ(audit.memory.scheduled, 20'000U);
  EXPECT_NEAR(static_cast<double>(audit.disk.done), 10'000, 8);
  EXPECT_LE(wakes, 5001U);
}

TEST(LoadGuest, CountsWorkThatItWasKeptFrom) {
  FakeVm vm(8, 2);
  start(vm, busy());
  vm.run_until(4);
  vm.clock = 11'000'000'000;
  vm.run_until(12);
  const Work work = vm.ask<Audited>(Audit{}).memory;
  EXPECT_NEAR(static_cast<double>(work.done), 8000, 10);
  EXPECT_EQ(work.scheduled, 20'000U);
}

TEST(LoadGuest, FindsAStalePageWhenItTouchesIt) {
  FakeVm vm(8, 2);
  start(vm, busy());
  const std::vector<char> before = vm.memory;
  vm.run_until(1);
  const size_t stale = differing_pages(before, vm.memory).back();
  std::memcpy(&vm.memory[stale], &before[stale], kPage);
  vm.run_until(9);
  EXPECT_THAT(damage_so_far(vm).first, HasSubstr("page"));
  EXPECT_EQ(vm.ask<Audited>(Audit{}).damage.count, 1U);  // The touch has rewritten it.
}

TEST(LoadGuest, FindsADiskFromAnEarlierMomentWhenItReads) {
  FakeVm vm(8, 2);
  start(vm, busy());
  vm.run_until(1);
  const std::vector<char> before = vm.disk;
  vm.run_until(1.1);
  vm.disk = before;
  vm.run_until(3);
  EXPECT_THAT(damage_so_far(vm).first, HasSubstr("block"));
}

TEST(LoadGuest, AuditFindsOneWrongBitInAPageOrBlockThatItNeverUsed) {
  for (const bool on_disk : {false, true}) {
    FakeVm vm(8, 2);
    start(vm, {.end = 10});
    (on_disk ? vm.disk[MiB] : vm.memory[4 * MiB]) ^= 1;
    EXPECT_THAT(vm.ask<Audited>(Audit{}).damage.first, HasSubstr(on_disk ? "block 256 " : "page"));
  }
}

TEST(LoadGuest, AuditFindsPagesThatWentBackTogetherWithTheirChecksums) {
  FakeVm vm(8, 0);
  start(vm, {.touches = steady(2000), .end = 10});
  vm.run_until(1);
  ASSERT_EQ(vm.ask<Audited>(Audit{}).damage.count, 0U);
  const std::vector<char> before = vm.memory;
  vm.request(Start{});
  vm.run_until(2);
  ASSERT_EQ(vm.ask<Audited>(Audit{}).damage.count, 0U);
  std::ranges::copy(before, vm.memory.begin());
  EXPECT_THAT(vm.ask<Audited>(Audit{}).damage.first, HasSubstr("different moments"));
}

TEST(LoadGuest, AuditFindsAFreshNumberThatIsNotOnDisk) {
  FakeVm vm(8, 2);
  start(vm, {.end = 10});
  const std::vector<char> before = vm.disk;
  damage_so_far(vm);
  vm.disk = before;
  EXPECT_THAT(vm.ask<Audited>(Audit{}).damage.first, HasSubstr("fresh numbers"));
}

TEST(LoadGuest, NoticesTimeGoingBack) {
  FakeVm vm(8, 2);
  start(vm, busy());
  vm.run_until(1);
  vm.clock /= 2;
  EXPECT_THAT(damage_so_far(vm).first, HasSubstr("time went back"));
}

TEST(LoadGuest, BookkeepingDirtiesFewPagesBesideABurst) {
  FakeVm vm(128, 0);
  start(vm, {.filled = 1, .end = 10});
  const uint64_t ticket = vm.request(Burst{.share = 0.3});
  size_t data = 0;
  size_t tables = 0;
  while (!vm.replies.contains(ticket)) {
    const std::vector<char> before(vm.memory.begin(), vm.memory.begin() + std::ptrdiff_t(vm.data_start));
    vm.guest.work();
    tables += differing_pages(before, vm.memory).size();
    data += 256;
  }
  EXPECT_EQ(data, 9984U);  // 30% of the pages, rounded up to whole pieces.
  EXPECT_LT(tables, data / 10);
  EXPECT_EQ(vm.ask<Audited>(Audit{}).damage.count, 0U);
}

TEST(LoadGuest, ATouchChangesOnlyTheBytesAskedFor) {
  for (const double unchanged : {0.0, 1.0}) {
    FakeVm vm(8, 0);
    start(vm, {.filled = 1, .end = 10});
    const std::vector<char> before = vm.memory;
    vm.request(
        Burst{.touches = {.changed_bytes = {8, 8}, .unchanged = unchanged}, .share = 0.5, .poll_pages = 0});
    vm.guest.work();
    double changed = 0;
    for (size_t at = vm.data_start; at < before.size(); ++at) changed += before[at] != vm.memory[at] ? 1 : 0;
    EXPECT_NEAR(changed, 1024 * 8 * (1 - unchanged), 64 * (1 - unchanged));
  }
}

TEST(LoadGuest, KeepsToItsWorkingSetUntilThatShifts) {
  FakeVm vm(8, 0);
  start(vm, {.memory = {{Locality::sweep}, 0.125, 5}, .touches = steady(1000), .end = 10});
  const std::vector<char> before = vm.memory;
  const auto touched = [&] {
    return std::ranges::count_if(differing_pages(before, vm.memory),
                                 [&](size_t at) { return at >= vm.data_start; });
  };
  vm.run_until(4.9);
  EXPECT_EQ(touched(), 256);
  vm.run_until(9.9);
  EXPECT_GT(touched(), 400);
}

TEST(LoadGuest, SharesDiskWorkAsAsked) {
  FakeVm vm(8, 8);
  start(vm, {.disk = {.append = 0.25, .read_share = 0.2, .flush_period_s = 0.1},
             .block_writes = steady(1000),
             .end = 10});
  vm.run_until(11);
  EXPECT_EQ(vm.written.size(), 10'000U);
  EXPECT_EQ(vm.blocks_read, 2500U);
  EXPECT_NEAR(static_cast<double>(vm.flushes), 100, 1);
  const auto appended = std::ranges::count_if(vm.written, [](uint64_t block) { return block < 256; });
  EXPECT_NEAR(static_cast<double>(appended), 2500, 200);
}

TEST(LoadGuest, HasOneSwapInFlightForEachKeyAndLearnsFromARefusal) {
  FakeVm vm(8, 2);
  start(vm, busy());
  vm.request(Instruction{.id = 0, .key = 7, .bytes = 100});
  const uint64_t second = vm.request(Instruction{.id = 1, .key = 7, .bytes = 100});
  vm.request(Instruction{.id = 2, .key = 8});
  ASSERT_EQ(vm.swaps.size(), 2U);
  EXPECT_EQ(vm.swaps[0].key, "own/7");
  EXPECT_EQ(vm.swaps[0].expected, std::nullopt);

  const std::string others = value_of({42, 5, 0, 300});
  vm.guest.on_outcome({1, false, others});
  ASSERT_EQ(vm.swaps.size(), 3U);
  EXPECT_EQ(vm.swaps[2].expected, others);
  EXPECT_EQ(vm.swaps[2].value.size(), 100U);
  EXPECT_FALSE(vm.replies.contains(second));
}

TEST(LoadGuest, ChainsTogglesOnEachOutcome) {
  FakeVm vm(8, 2);
  start(vm, {.swaps = {.chain = 3, .toggle = true}, .end = 10});
  const uint64_t ticket = vm.request(Instruction{});
  for (uint64_t number = 1; number <= 3; ++number) {
    ASSERT_EQ(vm.swaps.size(), number);
    vm.guest.on_outcome({number, true});
  }
  EXPECT_EQ(vm.swaps[0].value + vm.swaps[1].value + vm.swaps[2].value, "aba");
  EXPECT_EQ(vm.swaps[2].expected, "b");
  EXPECT_EQ(vm.answer<Receipt>(ticket).swaps.size(), 3U);
}

}  // namespace
}  // namespace keel::load

#include "bench/workload.h"

#include <gmock/gmock.h>

#include "bench/generator.h"
#include "bench/schedule.h"

namespace keel::bench {
namespace {

using testing::HasSubstr;

// `in_class` goes into the one class, and `rest` after it.
Result<Workload> parse(std::string_view in_class, std::string_view rest = "") {
  return parse_workload(fmt::format(R"(duration_s = 1000
[cluster]
hosts = 4
[[class]]
name = "a"
count = 4
memory_mib = 16
disk_mib = 4
{}
{})",
                                    in_class, rest),
                        "test.toml");
}

std::string complaint(std::string_view in_class, std::string_view rest = "") {
  const Result<Workload> parsed = parse(in_class, rest);
  return parsed ? "none" : parsed.error().message;
}

std::vector<Seconds> arrival_times(const Workload& workload, VmIndex vm = 0) {
  std::vector<Seconds> times;
  for (Arrivals arrivals(workload, Rates(workload), vm); arrivals.due() != kNever; arrivals.take()) {
    times.push_back(arrivals.due());
  }
  return times;
}

TEST(WorkloadFile, EveryShippedOneIsValid) {
  size_t files = 0;
  for (const auto& file : std::filesystem::directory_iterator(KEEL_SOURCE_DIR "/workloads")) {
    const Result<Workload> workload = read_workload(file);
    ASSERT_TRUE(workload) << workload.error().message;
    EXPECT_EQ(workload->name, file.path().stem());
    ++files;
  }
  EXPECT_GE(files, 6U);
}

TEST(WorkloadFile, HasTheDocumentedDefaults) {
  const Workload workload = parse(R"(instructions = { per_s = 1 }
memory = { pages_per_s = 1 }
disk = { writes_per_s = 1 })",
                                  "[[burst]]\nclass = 'a'\nat_s = 1\nshare = 0.1")
                                .value();
  const VmClass& vms = workload.classes[0];
  EXPECT_EQ(vms.instructions.arrival, Arrival::poisson);
  EXPECT_EQ(vms.instructions.chain, 1U);
  EXPECT_EQ(vms.memory.touches.locality, load::Locality::uniform);
  EXPECT_EQ(vms.memory.touches.changed_bytes, (load::Range{4096, 4096}));
  EXPECT_EQ(vms.memory.working_set, 1);
  EXPECT_EQ(vms.disk.blocks, (load::Range{1, 1}));
  EXPECT_EQ(vms.disk.compress, 1);
  EXPECT_EQ(workload.bursts[0].burst.poll_pages, 256U);
  EXPECT_FALSE(workload.bursts[0].same_host);
}

TEST(WorkloadFile, NamesAnUnknownKeyAtAnyDepth) {
  EXPECT_THAT(complaint("colour = 1"), HasSubstr("test.toml:9: unknown key class.colour"));
  EXPECT_THAT(complaint("memory = { pages_per_s = 1, zipff = 1 }"), HasSubstr("class.memory.zipff"));
  EXPECT_THAT(complaint("", "[hold]\np98_ms = 1"), HasSubstr("hold.p98_ms"));
  EXPECT_THAT(complaint("", "[hold]\nclass_p99_ms = { b = 1 }"), HasSubstr("hold.class_p99_ms.b"));
  EXPECT_THAT(complaint("", "[[fault]]\nat_s = 1\nkind = 'crash'\ntarget = 'random-host'\nage_s = 1"),
              HasSubstr("fault.age_s"));
}

TEST(WorkloadFile, RefusesWhatCannotRun) {
  EXPECT_THAT(complaint("disk = { writes_per_s = 5001 }"), HasSubstr("from 0 to 5000"));
  EXPECT_THAT(complaint("instructions = { per_s = 1, bytes = [9, 8] }"), HasSubstr("[min, max]"));
  EXPECT_THAT(complaint("instructions = { per_s = 1, shared = 0.5 }"), HasSubstr("shared_keys"));
  EXPECT_THAT(complaint("", "[[spike]]\nclass = 'b'\nof = []\ntimes = 2"), HasSubstr("one of: a"));
  const auto fault = [](std::string_view kind, std::string_view target) {
    return complaint("", fmt::format("[[fault]]\nat_s = 1\nkind = '{}'\ntarget = '{}'", kind, target));
  };
  EXPECT_EQ(fault("crash", "backup:a/3"), "none");
  EXPECT_THAT(fault("crash", "backup:a/4"), HasSubstr("names no VM"));
  EXPECT_THAT(fault("crash", "same"), HasSubstr("needs an earlier fault"));
  EXPECT_THAT(fault("pause", "move-source"), HasSubstr("needs an earlier move"));
  EXPECT_THAT(fault("wipe", "primary:burst"), HasSubstr("needs an earlier burst"));
  EXPECT_THAT(fault("move", "random-host"), HasSubstr("CLASS/N"));
  EXPECT_THAT(fault("flood", "random-host"), HasSubstr("service_stall"));
  EXPECT_THAT(fault("silence", "random-host"), HasSubstr("empty_store"));
  EXPECT_THAT(fault("clone", "random-rack"), HasSubstr("one host"));
  EXPECT_THAT(fault("wipe", "lease-store"), HasSubstr("empty_store"));
  EXPECT_THAT(fault("empty_store", "random-host"), HasSubstr("lease-store"));
}

TEST(WorkloadFile, ARebootEndsAtOnceAndACrashWhenArrivalsStop) {
  const Workload workload = parse("",
                                  "[[fault]]\nat_s = 1\nkind = 'reboot'\ntarget = 'every-host'\n"
                                  "[[fault]]\nat_s = 2\nkind = 'crash'\ntarget = 'lease-store'")
                                .value();
  EXPECT_EQ(workload.faults[0].length, 0);
  EXPECT_EQ(workload.faults[0].target.kind, Target::Kind::every_host);
  EXPECT_EQ(workload.faults[1].length, kNever);
  EXPECT_EQ(workload.faults[1].target.kind, Target::Kind::lease_store);
}

TEST(FaultKind, KeepsTheNumbersThatHistoriesHold) {
  EXPECT_EQ(static_cast<int>(FaultKind::move), 7);
  EXPECT_EQ(static_cast<int>(FaultKind::silence), 11);
  EXPECT_EQ(static_cast<int>(FaultKind::empty_store), 16);
}

TEST(Schedule, VmZipfKeepsTheMeanAndPutsTheBusiestFirst) {
  const Workload workload = parse("vm_zipf = 1\nmemory = { pages_per_s = 25 }").value();
  const Rates rates(workload);
  for (VmIndex vm = 0; vm < 4; ++vm) {
    EXPECT_NEAR(rates.of(vm, RateKind::memory).total(), 48'000.0 / (vm + 1), 1e-6);
  }
}

TEST(Schedule, ASpikeRampsHoldsAndAffectsOnlyItsRates) {
  const Workload workload =
      parse("instructions = { per_s = 10 }\nmemory = { pages_per_s = 10 }\ndisk = { writes_per_s = 2000 }",
            "[[spike]]\nclass = 'a'\nof = ['instructions', 'disk']\nat_s = 100\nramp_s = 20\nfor_s = "
            "30\ntimes = 5")
          .value();
  const Rates rates(workload);
  EXPECT_NEAR(rates.of(0, RateKind::instructions).total(), 10 * (1000 + 20 * 2 + 30 * 4), 1e-6);
  EXPECT_NEAR(rates.of(0, RateKind::memory).total(), 10'000, 1e-6);
  EXPECT_EQ(std::ranges::max(rates.of(0, RateKind::disk).steps, {}, &load::Rate::Step::per_s).per_s, 5000);
}

TEST(Schedule, EveryKindOfArrivalKeepsTheMeanRate) {
  for (const char* arrival : {"'poisson'", "'batch', batch = [1, 9]", "'on_off', on_s = 0.05, off_s = 0.2"}) {
    const auto times =
        arrival_times(parse(fmt::format("instructions = {{ per_s = 100, arrival = {} }}", arrival)).value());
    EXPECT_NEAR(static_cast<double>(times.size()), 100'000, 6000) << arrival;
    EXPECT_TRUE(std::ranges::is_sorted(times));
  }
}

TEST(Schedule, BatchesArriveTogetherAndOffPeriodsAreQuiet) {
  auto batches =
      arrival_times(parse("instructions = { per_s = 8, arrival = 'batch', batch = [4, 4] }").value());
  const size_t all = batches.size();
  EXPECT_EQ(4 * (all - std::ranges::unique(batches).size()), all);

  const auto times =
      arrival_times(parse("instructions = { per_s = 50, arrival = 'on_off', on_s = 1, off_s = 9 }").value());
  double quiet = 0;
  for (size_t i = 1; i < times.size(); ++i)
    quiet += times[i] - times[i - 1] > 0.05 ? times[i] - times[i - 1] : 0;
  EXPECT_NEAR(quiet, 900, 40);
}

TEST(Schedule, FollowsFromTheSeed) {
  Workload workload = parse("instructions = { per_s = 1 }").value();
  const auto first = arrival_times(workload);
  EXPECT_EQ(arrival_times(workload), first);
  EXPECT_NE(arrival_times(workload, 1), first);
  ++workload.seed;
  EXPECT_NE(arrival_times(workload), first);
}

TEST(Generator, ABusyVmHasAThreadToItselfAndIdleOnesAreSpread) {
  EXPECT_THAT(share_out({10, 500, 20, 15, 5}, 3), testing::ElementsAre(2, 0, 1, 2, 1));
  EXPECT_THAT(share_out({0, 0, 0, 0}, 2), testing::ElementsAre(0, 1, 0, 1));
}

}  // namespace
}  // namespace keel::bench

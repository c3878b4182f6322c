#include <gmock/gmock.h>

#include "vm/layout.h"
#include "vm/testing/test_vm.h"

namespace keel::vm {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using Steps = std::vector<std::string>;

// Runs lab/guests/testing/caller.cc.
class Caller : public TestVm {
 public:
  explicit Caller(const Steps& steps, bool hold = false)
      : TestVm({.guest = "caller", .arguments = steps, .environment = {"KEEL_HTTP_PORT=8080"}}) {
    holds_swaps = hold;
    on_epoch = [this](const Epoch& epoch) {
      known = epoch.owing.known;
      if (epoch.owing.list) latest = epoch.owing;
    };
    resume();
    while (!known) {
      machine->list_owed();
      run_for(1ms);
    }
  }

  void decide(uint64_t number, bool swapped = true) {
    ASSERT_TRUE(run_until([&] { return swaps.size() >= number; }));
    deliver(Outcome{number, swapped});
  }

  void await(const std::string& text) {
    ASSERT_TRUE(run_until([&] { return console.find(text) != std::string::npos; })) << console;
  }

  Owing owing() {
    if (stopped) return *latest;
    latest.reset();
    machine->list_owed();
    KEEL_ASSERT(run_until([this] { return latest.has_value(); }));
    return *latest;
  }

  void await_block() {
    while (!owing().blocked) continue;
  }

  // A writer that must wait keeps the program from counting as blocked.
  void await_sleep() {
    while (!machine->is_idle()) run_for(1ms);
  }

  // The program's numbers of what it is owed.
  std::vector<uint64_t> owed() {
    const Owing now = owing();
    std::vector<uint64_t> numbers;
    for (const OwedSwap& swap : now.list->swaps) numbers.push_back(swap.number);
    EXPECT_EQ(now.newest, numbers.empty() ? 0 : now.list->swaps.back().serial);
    return numbers;
  }

  std::vector<uint64_t> owed_at_end() {
    KEEL_ASSERT(run_until([this] { return stopped; }));
    return owed();
  }

  void send_term() {
    await_block();
    terminate = 1;
    move();
  }

  bool known = false;
  std::optional<Owing> latest;
};

TEST(Written, AFormIsNotTakenUnderAHoldAndItsWriterIsWokenAfterIt) {
  Caller vm({"open", "nonblocking", "post=1", "await-room", "post=1"}, true);
  vm.await("must wait");
  vm.await_sleep();
  vm.move();
  vm.await_sleep();
  EXPECT_EQ(vm.console, "must wait\n");
  EXPECT_THAT(vm.swaps, IsEmpty());
  EXPECT_THAT(vm.owed(), IsEmpty());
  vm.machine->hold_swaps(false);
  vm.await("wrote\n");
  EXPECT_EQ(vm.swaps.size(), 1);
}

TEST(Written, AKnownNumberPassesAHoldAndANewOneBehindItDoesNot) {
  Caller vm(
      {"open", "post=1", "close", "await-term", "open", "nonblocking", "post-two=2", "await-input", "read"});
  vm.decide(1);
  vm.holds_swaps = true;
  vm.send_term();
  vm.await("200 OK");
  EXPECT_THAT(vm.console, HasSubstr("wrote part\n"));
  EXPECT_EQ(vm.swaps.size(), 1);
}

TEST(Written, AWriteWaitsWhileTooManyAreOpen) {
  Caller vm({"post-many=1025", "say=done"});
  ASSERT_TRUE(vm.run_until([&] { return vm.swaps.size() >= 1024; }));
  vm.await_sleep();
  EXPECT_FALSE(vm.owing().blocked);
  EXPECT_EQ(vm.swaps.size(), 1024);
  EXPECT_EQ(vm.console, "");
  vm.decide(1);
  vm.await("done");
  EXPECT_EQ(vm.swaps.size(), 1025);
}

TEST(Owed, AnOutcomeIsListedUntilItsLastByteIsRead) {
  Caller vm({"open", "post=7", "read=20", "await-term", "read"});
  vm.await_block();
  OwedSwap expected{
      .serial = 1, .swap = 1, .number = 7, .key = "k7", .value = std::string(256, 'v'), .value_size = 300};
  EXPECT_THAT(vm.owing().list->swaps, ElementsAre(expected));
  vm.decide(1, false);
  vm.await("409");
  vm.await_block();
  expected.verdict = SwapVerdict::refused;
  EXPECT_THAT(vm.owing().list->swaps, ElementsAre(expected));
  vm.send_term();
  vm.await("Content-Length");
  vm.await_block();
  EXPECT_THAT(vm.owed(), IsEmpty());
}

TEST(Owed, ARetryConsumesWhatItsFirstTryLeftAndAskingAgainOwesItAnew) {
  Caller vm({"open", "post=1", "await-input", "close", "open", "post=1", "read", "await-term", "post=1",
             "say=done"});
  vm.decide(1);
  vm.await("200 OK");
  vm.await_block();
  EXPECT_THAT(vm.owed(), IsEmpty());
  vm.send_term();
  vm.await("done");
  EXPECT_THAT(vm.owed(), ElementsAre(1));
  EXPECT_EQ(vm.owing().newest, 2);
}

TEST(Owed, ALibraryNeedsTwoReadsForAResponse) {
  Caller vm({"open", "post-as-library=1", "read", "await-term", "read"});
  vm.decide(1);
  vm.await("read H\n");
  vm.await_block();
  EXPECT_THAT(vm.owed(), ElementsAre(1));
  vm.send_term();
  vm.await("read TTP/1.1 200 OK");
}

TEST(Owed, OnceAProgramHasDroppedAResponseThoseThatItClosesOnStayOwedForAWhile) {
  const Steps first{"open", "post=1", "read", "close", "sleep=1"};
  const Steps rest{"open", "post=2", "read", "open", "post=3", "read", "close", "sleep=1", "abort"};
  for (const bool drops : {false, true}) {
    Steps steps = first;
    if (drops) steps.insert(steps.end(), {"open", "post=1", "read"});
    steps.insert(steps.end(), rest.begin(), rest.end());
    Caller vm(steps);
    for (uint64_t number = 1; number <= 3; ++number) vm.decide(number);
    EXPECT_EQ(vm.owed_at_end(), drops ? std::vector<uint64_t>{3} : std::vector<uint64_t>{});
  }
  Caller vm({"open", "post=1", "read", "post=1", "read", "close", "say=done"});
  vm.decide(1);
  vm.await("done");
  for (int tries = 0; tries < 300 && !vm.owed().empty(); ++tries) vm.run_for(100ms);
  EXPECT_THAT(vm.owed(), IsEmpty());
}

TEST(Owed, AWriterThatIsHeldBackIsNotIdleAndHasConsumedNothing) {
  Caller vm({"open", "post=1", "read", "nonblocking", "post=2", "await-room"});
  vm.await_block();
  vm.machine->hold_swaps(true);
  vm.decide(1);
  vm.await("must wait");
  vm.await_sleep();
  EXPECT_FALSE(vm.owing().blocked);
  EXPECT_THAT(vm.owed(), ElementsAre(1));
}

TEST(Owed, TheLatestThatWereConsumedAreKept) {
  Caller vm({"open", "post=7", "read", "close", "sleep=1", "abort"});
  vm.decide(1);
  ASSERT_THAT(vm.owed_at_end(), IsEmpty());
  EXPECT_THAT(vm.owing().list->consumed, ElementsAre(testing::Field(&OwedSwap::key, "k7")));
}

TEST(Owed, OneThatIsOwedAgainKeepsItsSerial) {
  Caller vm(
      {"open", "post=2", "thread", "open", "post=1", "read", "park", "end", "read", "sleep=1", "exit=1"});
  vm.decide(2);
  vm.await("200 OK");
  vm.await_block();
  vm.decide(1);
  EXPECT_THAT(vm.owed_at_end(), ElementsAre(1));
  EXPECT_EQ(vm.owing().newest, 2);
}

TEST(Owed, WhatIsReadStaysOwedWhileAnyThreadRuns) {
  Caller vm({"thread", "spin", "end", "open", "post=1", "read", "sleep=50", "say=done"});
  vm.decide(1);
  vm.await("done");
  EXPECT_FALSE(vm.owing().blocked);
  EXPECT_THAT(vm.owed(), ElementsAre(1));
}

TEST(Owed, OnlyAnExitWithZeroConsumesWhatWasJustRead) {
  for (const std::string end : {"exit=0", "exit=1", "abort"}) {
    Caller vm({"open", "post=1", "open", "post=2", "read", end});
    vm.decide(1);
    vm.decide(2);
    EXPECT_EQ(vm.owed_at_end(), (end == "exit=0" ? std::vector<uint64_t>{1} : std::vector<uint64_t>{1, 2}))
        << end;
  }
}

TEST(Owed, AfterSigtermTheReaderMustHaveGoneOn) {
  for (const auto& [then, end, consumed] :
       std::vector<std::tuple<std::string, std::string, bool>>{{"park", "exit=143", false},
                                                               {"park", "exit=0", true},
                                                               {"sleep=60000", "exit=143", true},
                                                               {"say=ends", "exit=143", true},
                                                               {"exit=143", "sleep=60000", true}}) {
    // The first thread goes on only once the second has read.
    Caller vm({"await-term", "open", "thread", "open", "post=1", "read", then, "end", "sleep=100", "post=2",
               "read", "sleep=1", end});
    vm.send_term();
    vm.decide(1);
    vm.await("200 OK");
    if (then != "exit=143") vm.decide(2);
    const auto owed = vm.owed_at_end();
    EXPECT_EQ(std::ranges::count(owed, 1), consumed ? 0 : 1) << then << ' ' << end;
  }
}

TEST(Owed, AnExitWithAnErrorOwesWhatAThreadReadJustBeforeItWasStopped) {
  const auto owed_after = [](const std::string& then, const Steps& last) {
    Steps steps{"open", "post=2", "thread", "open", "post=1", "read", then, "end", "read", "sleep=1"};
    steps.insert(steps.end(), last.begin(), last.end());
    Caller vm(steps);
    vm.decide(2);
    vm.await("200 OK");
    vm.await_block();
    EXPECT_THAT(vm.owed(), ElementsAre(2));
    vm.decide(1);
    return vm.owed_at_end();
  };
  EXPECT_THAT(owed_after("park", {"exit=1"}), ElementsAre(1));
  EXPECT_THAT(owed_after("park", {"exit=0"}), IsEmpty());
  EXPECT_THAT(owed_after("park", {"post=2", "exit=1"}), ElementsAre(2));
  EXPECT_THAT(owed_after("sleep=60000", {"exit=1"}), IsEmpty());
}

TEST(Owed, TheNewestAreListedAndTheRestCounted) {
  Caller vm({"post-many=5000"});
  for (uint64_t number = 1; number <= 5000; ++number) vm.decide(number);
  vm.await_block();
  const OwedList list = *vm.owing().list;
  ASSERT_EQ(list.swaps.size(), 1024);
  EXPECT_EQ(list.swaps.front().number, 5000 - 1023);
  EXPECT_EQ(list.unlisted, 5000 - 1024);
  EXPECT_EQ(list.newest_unlisted, 5000 - 1024);
}

TEST(Owed, CallersThatComeBackAreTakenOutOfTheCount) {
  Caller vm({"post-many=5000", "await-term", "call-many=5000", "exit=0"});
  for (uint64_t number = 1; number <= 5000; ++number) vm.decide(number);
  vm.send_term();
  EXPECT_THAT(vm.owed_at_end(), IsEmpty());
  EXPECT_EQ(vm.owing().list->unlisted, 0);
}

TEST(Owed, ABusyProgramOwesNothingOnceItSleepsHoweverManyItHasRead) {
  Caller vm({"call-many=2500", "say=done"});
  for (uint64_t number = 1; number < 2500; ++number) vm.decide(number);
  EXPECT_GE(vm.owing().list->unlisted, 2499 - 1024);
  vm.decide(2500);
  vm.await("done");
  vm.await_block();
  EXPECT_EQ(vm.owing().newest, 0);
  EXPECT_EQ(vm.owing().list->unlisted, 0);
}

TEST(Owed, TheImagesOfAProgramThatHasEndedGiveTheList) {
  Caller vm({"open", "post=1", "abort"});
  ASSERT_THAT(vm.owed_at_end(), ElementsAre(1));
  std::optional<Result<Owing>> read;
  vm.machines().read_owed(VmId{1}, {page_of(32 * MiB), page_of(64 * MiB)},
                          [&](Result<Owing> owing) { read = std::move(owing); });
  ASSERT_TRUE(vm.run_until([&] { return read.has_value(); }));
  EXPECT_EQ(read->value().list->swaps, vm.owing().list->swaps);
}

TEST(Owed, AnOverdueTimeoutComesBeforeAnOutcomeThatWaitedThroughAStop) {
  Caller vm({"thread", "open", "post=1", "read", "end", "sleep=400", "compute=5", "say=timeout"});
  vm.await_block();
  vm.machine->finish();
  ASSERT_TRUE(vm.run_until([&] { return vm.stopped; }));
  vm.machine.reset();
  vm.decide(1);
  vm.run_for(500ms);
  vm.resume();
  vm.await("200 OK");
  EXPECT_THAT(vm.console, HasSubstr("timeout\nread"));
}

TEST(Inherited, ASuccessorReadsTheListAndAcknowledgesItsStart) {
  Caller vm({"open", "await-term", "request=GET /swaps?owed", "read", "request=POST /swaps?acknowledge=x",
             "read", "request=POST /swaps?acknowledge=4", "read", "request=GET /swaps?owed", "read",
             "say=done"});
  vm.inherited = {{{.serial = 4,
                    .number = 9,
                    .verdict = SwapVerdict::made,
                    .key = "a&b\n",
                    .value = "1 +",
                    .value_size = 3},
                   "bank"},
                  {{.serial = 6}, "", 500}};
  vm.send_term();
  vm.await("done");
  EXPECT_THAT(vm.console,
              HasSubstr("\r\n\r\nid=4&outlet=bank&number=9&outcome=made&key=a%26b%0A&value=1%20%2B"
                        "&value_size=3\nid=6&unlisted=500\n"));
  EXPECT_THAT(vm.console, HasSubstr("400 Bad Request"));
  EXPECT_THAT(vm.console, EndsWith("\r\n\r\nid=6&unlisted=500\n\ndone\n"));
  EXPECT_EQ(vm.owing().acknowledges, 4);
}

}  // namespace
}  // namespace keel::vm

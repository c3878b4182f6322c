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
  explicit Caller(const Steps& steps)
      : TestVm({.guest = "caller", .arguments = steps, .environment = {"KEEL_HTTP_PORT=8080"}}) {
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
    await_sleep();
    terminate = 1;
    move();
  }

  bool known = false;
  std::optional<Owing> latest;
};

TEST(Written, AFormIsNotTakenWhileTheOutletIsFullAndItsWriterIsWokenAfterwards) {
  Caller vm({"post-many=1024", "open", "nonblocking", "post=2000", "await-room", "post=2000"});
  vm.await("must wait");
  vm.await_sleep();
  vm.move();
  vm.await_sleep();
  EXPECT_EQ(vm.console, "must wait\n");
  EXPECT_EQ(vm.swaps.size(), 1024);
  EXPECT_EQ(vm.owed().back(), 1024);
  vm.decide(1);
  vm.await("wrote\n");
  EXPECT_EQ(vm.swaps.size(), 1025);
}

TEST(Written, AKnownNumberPassesAFullOutletAndANewOneBehindItDoesNot) {
  Caller vm({"post-many=1024", "open", "nonblocking", "post-two=2000", "await-input", "read"});
  vm.await("wrote part\n");
  vm.decide(1);
  vm.await("200 OK");
  EXPECT_EQ(vm.swaps.size(), 1024);
}

TEST(Written, AWriteWaitsWhileTooManyAreOpen) {
  Caller vm({"post-many=1025", "say=done"});
  ASSERT_TRUE(vm.run_until([&] { return vm.swaps.size() >= 1024; }));
  vm.await_sleep();
  EXPECT_EQ(vm.swaps.size(), 1024);
  EXPECT_EQ(vm.console, "");
  vm.decide(1);
  vm.await("done");
  EXPECT_EQ(vm.swaps.size(), 1025);
}

TEST(Owed, AnOutcomeIsListedUntilItsLastByteIsRead) {
  Caller vm({"open", "post=7", "read=20", "await-term", "read"});
  vm.await("wrote");
  OwedSwap expected{
      .serial = 1, .swap = 1, .number = 7, .key = "k7", .value = std::string(256, 'v'), .value_size = 300};
  EXPECT_THAT(vm.owing().list->swaps, ElementsAre(expected));
  vm.decide(1, false);
  vm.await("409");
  vm.await_sleep();
  expected.verdict = SwapVerdict::refused;
  EXPECT_THAT(vm.owing().list->swaps, ElementsAre(expected));
  vm.send_term();
  vm.await("Content-Length");
  vm.await_sleep();
  EXPECT_THAT(vm.owed(), IsEmpty());
}

TEST(Owed, ARetryConsumesWhatItsFirstTryLeftAndAskingAgainOwesItAnew) {
  Caller vm({"open", "post=1", "await-input", "close", "open", "post=1", "read", "await-term", "post=1",
             "say=done"});
  vm.decide(1);
  vm.await("200 OK");
  vm.await_sleep();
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
  vm.await_sleep();
  EXPECT_THAT(vm.owed(), ElementsAre(1));
  vm.send_term();
  vm.await("read TTP/1.1 200 OK");
}

// What a program does after it has read an outcome, and how it ends, must make no difference.
TEST(Owed, AtEveryEndAnOutcomeIsEitherUnreadOrInTheRing) {
  for (const std::string then : {"park", "spin", "close", "sleep=60000"}) {
    for (const std::string end : {"exit=0", "exit=1", "exit=143", "abort"}) {
      SCOPED_TRACE(testing::Message() << then << ' ' << end);
      Caller vm({"open", "post=1", "open", "post=2", "read=20", "thread", "open", "post=3", "read", then,
                 "end", "await-term", end});
      vm.decide(2);
      vm.decide(3);
      vm.await("Content-Length");
      vm.terminate = 1;
      vm.move();
      EXPECT_THAT(vm.owed_at_end(), ElementsAre(1, 2));
      EXPECT_THAT(vm.owing().list->consumed, ElementsAre(testing::Field(&OwedSwap::key, "k3")));
    }
  }
}

TEST(Owed, TheNewestAreListedAndTheRestCounted) {
  Caller vm({"post-many=5000"});
  for (uint64_t number = 1; number <= 5000; ++number) vm.decide(number);
  vm.await_sleep();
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

TEST(Owed, TheRingHasTheLatestThatWereReadAndTheLastSerialCountsTheRest) {
  Caller vm({"call-many=2500", "say=done", "spin"});
  for (uint64_t number = 1; number <= 2500; ++number) vm.decide(number);
  vm.await("done");
  const Owing owing = vm.owing();
  EXPECT_EQ(owing.newest, 0);
  EXPECT_EQ(owing.list->unlisted, 0);
  EXPECT_EQ(owing.last, 2500);
  ASSERT_EQ(owing.list->consumed.size(), 1024);
  EXPECT_EQ(std::ranges::min(owing.list->consumed, {}, &OwedSwap::serial).number, 2500 - 1023);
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
  vm.await_sleep();
  vm.machine->finish();
  ASSERT_TRUE(vm.run_until([&] { return vm.stopped; }));
  vm.machine.reset();
  vm.decide(1);
  vm.run_for(500ms);
  vm.resume();
  vm.await("200 OK");
  EXPECT_THAT(vm.console, HasSubstr("timeout\nread"));
}

TEST(Inherited, TheListComesWhole) {
  Caller vm({"open", "await-term", "request=GET /swaps?owed", "read=100"});
  for (uint64_t id = 1000; id < 2024; ++id)
    vm.inherited.push_back({{.serial = id, .value = std::string(100, 'v'), .value_size = 100}, "bank"});
  vm.send_term();
  const std::string line = "id=1000&outlet=bank&number=0&outcome=open&key=&value=&value_size=100\n";
  vm.await("Content-Length: ");
  EXPECT_THAT(vm.console, HasSubstr("Content-Length: " + std::to_string(1024 * (line.size() + 100))));
}

TEST(Inherited, AnEntrySaysWhichConnectionItStandsFor) {
  Caller vm({"open", "await-term", "request=GET /swaps?owed", "read", "say=done"});
  vm.inherited = {{{.serial = 1, .key = "10.9.0.7:9000 lost"}, "", 1}};
  vm.send_term();
  vm.await("done");
  EXPECT_THAT(vm.console, HasSubstr("id=1&unlisted=1&tcp=10.9.0.7%3A9000%20lost\n"));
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

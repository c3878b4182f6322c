// The calls of keel/guest.h and libc, at their limits.
#include <keel/guest.h>
#include <sys/syscall.h>

#include <csignal>

#include "protocol/limits.h"
#include "vm/testing/machine_test.h"

namespace keel::vm {
namespace {

using testing::HasSubstr;

class Devices : public MachineTest {};
INSTANTIATE_TEST_SUITE_P(, Devices, kBothTrackers, tracker_name);

TEST_P(Devices, SettleExampleAnswersEachInstructionWithItsOutcome) {
  start({.guest = "settle", .memory = 8 * MiB});
  const uint64_t first = vm->send("settle alice 10");
  const uint64_t second = vm->send("settle bob 1 2\n");
  ASSERT_TRUE(vm->run_until([&] { return vm->swaps.size() == 2; }));
  EXPECT_EQ(vm->swaps, (std::vector<SwapRequest>{{"alice", std::nullopt, "10"}, {"bob", "1", "2"}}));
  vm->resume();
  vm->deliver(Outcome{1, true});
  vm->deliver(Outcome{2, false, "7"});
  EXPECT_EQ(vm->await_reply(first), "settled 1");
  EXPECT_EQ(vm->await_reply(second), "refused 2: the key holds 7");
  EXPECT_EQ(vm->call("count"), "settled 1 refused 1");
  EXPECT_THAT(vm->call("settle"), HasSubstr("error"));
  EXPECT_EQ(vm->console, "ready to settle\n");
}

TEST_P(Devices, ABusyHostDeliversEveryInputInOrderThroughAFullRingAndAMove) {
  constexpr size_t kRequests = limits::kOpenRequests;
  start({.guest = "settle", .memory = 8 * MiB, .host_load = 1});
  ASSERT_EQ(vm->call("count"), "settled 0 refused 0");
  while (!vm->machine->is_idle()) vm->run_for(1ms);
  uint64_t last = vm->send("count");
  vm->move();
  EXPECT_EQ(vm->await_reply(last), "settled 0 refused 0");
  for (size_t sent = 1; sent <= kRequests; ++sent)
    last = vm->send(fmt::format("settle {} {}", sent, std::string(limits::kValue, 'v')));
  for (uint64_t answered = 0; answered < kRequests;) {
    ASSERT_TRUE(vm->run_until([&] { return vm->swaps.size() > answered; }));
    for (; answered < vm->swaps.size(); ++answered) {
      ASSERT_EQ(vm->swaps[answered].key, std::to_string(answered + 1));
      vm->deliver(Outcome{answered + 1, true});
    }
  }
  EXPECT_EQ(vm->await_reply(last), fmt::format("settled {}", kRequests));
}

TEST_P(Devices, SettleExampleLeavesABacklogInTheInbox) {
  start({.guest = "settle", .memory = 8 * MiB});
  const std::string instruction = fmt::format("settle key {0} {0}", std::string(limits::kValue, 'v'));
  uint64_t last = 0;
  for (size_t sent = 0; sent < limits::kOpenRequests; ++sent) last = vm->send(instruction);
  for (uint64_t number = 1; number <= limits::kOpenRequests; ++number) {
    ASSERT_TRUE(vm->run_until([&] { return vm->stopped || vm->swaps.size() >= number; }));
    vm->deliver(Outcome{number, true});
  }
  EXPECT_EQ(vm->await_reply(last), fmt::format("settled {}", limits::kOpenRequests));
}

TEST_P(Devices, SwapsPastTheLimitAreRefusedUntilAnOutcomeIsTaken) {
  EXPECT_EQ(ask("swap", limits::kOpenSwaps, limits::kKey, limits::kValue), limits::kOpenSwaps);
  EXPECT_EQ(ask("swap", 1, 1, 1), -EAGAIN);
  vm->resume();
  EXPECT_EQ(ask("swap", 1, 1, 1), -EAGAIN);
  vm->deliver(Outcome{1, true});
  EXPECT_EQ(ask("swap", 1, 1, 0), limits::kOpenSwaps + 1);
  EXPECT_EQ(ask("swap", 1, 1, 1), -EAGAIN);
  EXPECT_EQ(vm->swaps.size(), limits::kOpenSwaps + 1);
}

TEST_P(Devices, AnOutcomePassesRequestsWhichStayUntaken) {
  EXPECT_EQ(ask("swap", 2, 1, 1), 2);
  const std::array first{vm->send("outcome"), vm->send("outcome")};
  std::vector<uint64_t> behind(20);  // More than the ring holds.
  for (uint64_t& ticket : behind) ticket = vm->send("outcomes" + std::string(60'000, ' '));
  vm->deliver(Outcome{1, true});
  EXPECT_EQ(vm->await_reply(first[0]), "1");
  vm->resume();
  vm->deliver(Outcome{2, true});
  EXPECT_EQ(vm->await_reply(first[1]), "2");
  for (const uint64_t ticket : behind) EXPECT_EQ(vm->await_reply(ticket), "0");
}

TEST_P(Devices, TheTextForAValueThatIsTooLargeIsNoValue) {
  constexpr std::string_view kText = KEEL_TOO_LARGE_TEXT;
  const int64_t data = ask("address", 0);
  for (size_t i = 0; i < kText.size(); ++i) ask("poke", data + i, int{kText[i]});
  EXPECT_EQ(ask("swap", 1, 1, kText.size()), -EMSGSIZE);
  EXPECT_EQ(ask("swap", 1, 1, kText.size() - 1), 1);
}

TEST_P(Devices, BadCallsFailAndDoNothing) {
  const int64_t blocks = ask("gate", KEEL_CALL_DISK_BLOCKS);
  const int64_t data = ask("address", 0);
  EXPECT_EQ(blocks, 64 * MiB / kPageSize);
  EXPECT_EQ(ask("gate", KEEL_CALL_MEMORY_SIZE), 32 * MiB);
  ask("scribble", 0, 2, 1, 4096, 1);
  EXPECT_EQ(ask("write", blocks - 1, 0, 2), -ERANGE);
  EXPECT_EQ(ask("read", blocks, 0, 1), -ERANGE);
  EXPECT_EQ(ask("write", -1, 0, 2), -ERANGE);
  EXPECT_EQ(ask("write", 1, 0, -1), -ERANGE);
  EXPECT_EQ(ask("swap", 1, 0, 1), -EMSGSIZE);
  EXPECT_EQ(ask("swap", 1, limits::kKey + 1, 1), -EMSGSIZE);
  EXPECT_EQ(ask("swap", 1, 1, limits::kValue + 1), -EMSGSIZE);
  EXPECT_EQ(ask("gate", KEEL_CALL_REPLY, 1, data, limits::kReply + 1), -EMSGSIZE);
  EXPECT_EQ(ask("gate", 99), -ENOSYS);
  const uint64_t stack = address_of(kEndOfPages - stack_pages(page_of(32 * MiB)));
  ASSERT_EQ(ask("syscall", SYS_munmap, ask("address", 10), kPageSize), 0);
  const uint64_t data_end = ask("address", 10);
  for (const uint64_t address : {0UL, uint64_t{KEEL_GATE_ADDRESS}, data_end - 8, 32 * MiB - 8, stack - 8,
                                 address_of(kEndOfPages) - 8, -8UL}) {
    EXPECT_EQ(ask("gate", KEEL_CALL_READ, 0, address, 1), -EFAULT);
    EXPECT_EQ(ask("gate", KEEL_CALL_WRITE, 0, address, 1), -EFAULT);
    EXPECT_EQ(ask("gate", KEEL_CALL_REPLY, 1, address, 16), -EFAULT);
    EXPECT_EQ(ask("gate", KEEL_CALL_SWAP, address), -EFAULT);
    EXPECT_EQ(ask("gate", KEEL_CALL_WAIT_UNTIL, address), -EFAULT);
    EXPECT_EQ(ask("syscall", SYS_write, 1, address, 16), -EFAULT);
    EXPECT_EQ(ask("syscall", SYS_getrandom, address, 16), -EFAULT);
  }
  EXPECT_TRUE(vm->swaps.empty());
  EXPECT_TRUE(all_zeros(vm->disk.read(blocks - 1).data()));
  EXPECT_EQ(ask("write", blocks - 1, 0, 1), 0);
  EXPECT_FALSE(all_zeros(vm->disk.read(blocks - 1).data()));
}

TEST_P(Devices, ReadSeesTheLatestWriteHoweverMuchIsApplied) {
  ask("scribble", 0, 60, 1, 4096, 1);
  const std::array digests{ask("digest", 0, 20), ask("digest", 20, 20), ask("digest", 40, 20)};
  ask("write", 100, 0, 20);
  vm->applying = false;
  const auto unapplied = [&](uint64_t ticket) {
    std::string body;
    vm->on_epoch = [&](const Epoch& epoch) {
      for (const GuestReply& reply : epoch.replies) body = reply.ticket == ticket ? reply.body : body;
    };
    EXPECT_TRUE(vm->run_until([&] { return !body.empty(); }));
    vm->on_epoch = nullptr;
    return std::stoll(body);
  };
  unapplied(tell("write", 100, 20, 20));
  const std::deque<Epoch> older = std::exchange(vm->pending, {});
  unapplied(tell("write", 100, 40, 20));
  // The image gets the older of the two writes.
  const std::deque<Epoch> newer = std::exchange(vm->pending, older);
  vm->epochs -= newer.size();
  vm->apply_pending();
  tell("read", 100, 500, 20);
  EXPECT_EQ(unapplied(tell("digest", 500, 20)), digests[2]);

  vm->crash();
  vm->forget_inputs();
  vm->applying = true;
  vm->resume();
  ask("read", 100, 600, 20);
  EXPECT_EQ(ask("digest", 600, 20), digests[1]);
}

TEST_P(Devices, LongTransfersSurviveBeingMovedInTheMiddle) {
  start({.memory = 64 * MiB});
  ask("scribble", 0, 3000, 1, 4096, 1);
  vm->epoch_bytes = 0;
  for (const auto& [command, page] : {std::pair{"write", 0}, {"read", 3000}}) {
    const uint64_t ticket = tell(command, 5, page, 3000);
    for (int moves = 0; moves < 3; ++moves) {
      ASSERT_TRUE(vm->run_until([&] { return vm->epochs > 2 || vm->replies.contains(ticket); }));
      vm->move();
    }
    EXPECT_EQ(vm->await_reply(ticket), "0");
  }
  EXPECT_EQ(ask("digest", 3000, 3000), ask("digest", 0, 3000));
}

TEST_P(Devices, AFullInboxOfTheLargestRequestsArrivesInOrder) {
  std::vector<std::pair<uint64_t, size_t>> sent;
  for (size_t i = 0; i < 200; ++i) {
    const size_t size = i % 3 == 0 ? 4 + i * 100 : limits::kRequest;
    sent.emplace_back(vm->send("size" + std::string(size - 4, ' ')), size);
  }
  for (const auto& [ticket, size] : sent) EXPECT_EQ(vm->await_reply(ticket), std::to_string(size));
}

TEST_P(Devices, FloodsOfOutputComeInBoundedEpochsAndNoneIsLost) {
  size_t replies = 0;
  vm->on_epoch = [&](const Epoch& epoch) { replies += epoch.replies.size(); };
  ask("flood", 5000, 0);
  ask("flood", 1000, limits::kReply);
  EXPECT_EQ(replies, 6002);
  ask("print", 30'000);
  EXPECT_EQ(std::ranges::count(vm->console, '\n'), 30'000);
  EXPECT_TRUE(vm->console.ends_with("line 29999\n"));
}

TEST_P(Devices, OtherSystemCallsGetEnosysAndOneLine) {
  EXPECT_EQ(ask("syscall", SYS_fork), -ENOSYS);
  EXPECT_EQ(ask("syscall", SYS_fork), -ENOSYS);
  EXPECT_EQ(vm->console, "keel: refused fork in a VM without a root: not available to guests\n");
}

TEST_P(Devices, EachRefusedPathIsShownAsText) {
  start({.guest = "native", .arguments = {"files"}});
  ASSERT_TRUE(ends());
  EXPECT_THAT(vm->console, HasSubstr(R"(refused openat "/usr/share/zoneinfo/Asia/Tokyo")"));
  EXPECT_THAT(vm->console, HasSubstr(R"(refused openat "report.txt")"));
  EXPECT_THAT(vm->console, HasSubstr(R"(refused newfstatat "/etc/hosts")"));
  EXPECT_THAT(vm->console, HasSubstr(R"(refused rename "a\x0a\x1b" "caf\xe9")"));
}

TEST_P(Devices, DevicesWriteOnlyWhereTheGuestMay) {
  const int64_t data = ask("address", 0);
  ASSERT_EQ(ask("syscall", SYS_mprotect, data, kPageSize, PROT_READ), 0);
  EXPECT_EQ(ask("read", 0, 0, 1), -EFAULT);
  EXPECT_EQ(ask("gate", KEEL_CALL_WAIT_UNTIL, data), -EFAULT);
  EXPECT_EQ(ask("syscall", SYS_getrandom, data, 16), -EFAULT);
  EXPECT_EQ(ask("write", 0, 0, 1), 0);
}

TEST_P(Devices, WallClockIsTheHosts) {
  const Duration before = std::chrono::system_clock::now().time_since_epoch();
  const Duration seen(ask("clock", CLOCK_REALTIME));
  EXPECT_GE(seen, before);
  EXPECT_LE(seen, std::chrono::system_clock::now().time_since_epoch());
}

TEST_P(Devices, AJumpToTheVsyscallPageEndsTheGuestAndNotTheRunner) {
  tell("jump", 0xffff'ffff'ff60'0000);
  ASSERT_TRUE(ends());
  EXPECT_FALSE(vm->failure);
  EXPECT_THAT(vm->console, HasSubstr("the guest crashed"));
}

TEST_P(Devices, CrashIsAStateThatCommits) {
  EXPECT_EQ(ask("recurse", 1000), 1000);
  std::vector<std::pair<std::string, int>> crashes{{"peek 0", SIGSEGV},
                                                   {"poke 65536 0", SIGSEGV},
                                                   {"poke 33554432 0", SIGSEGV},
                                                   {"jump 1234567890123", SIGSEGV},
                                                   {"peek -9000000000000000000", SIGSEGV},
                                                   {"recurse 100000", SIGSEGV},
                                                   {"abort", SIGABRT},
                                                   {"avx512", SIGILL}};
  for (const auto& [command, signal] : crashes) {
    start({});
    vm->send(command);
    for (int host = 0; host < 2; ++host) {
      ASSERT_TRUE(ends());
      EXPECT_EQ(vm->exit, (GuestExit{0, signal})) << command;
      vm->resume();
    }
  }
}

}  // namespace
}  // namespace keel::vm

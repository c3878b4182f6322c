// What a lossy link or a crawling disk does to a primary once in thousands of seeds, here done on purpose.
#include "protocol/limits.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

class BadLuck : public Scenario {
 protected:
  bool primary_lets_go() {
    world.network.impair(A.index, {.largest = 1500});
    return await(EventKind::deposed) == &A;
  }

  bool first_claimant_resumes(Duration limit = kPromptly) {
    const Host* heir = await(EventKind::resumed, limit);
    return heir != nullptr && heir != &A && generation() == 2;
  }

  // The bank decides it at once, and its answer is held up.
  const Request& settle_unheard() {
    const uint64_t before = applied_at_bank();
    const auto usual = std::exchange(world.bank.hold_up, [back = true](const HostId&) mutable -> Duration {
      back = !back;
      return back ? 5s : 0s;
    });
    const Request& request = settle({&B});
    EXPECT_TRUE(within(kPromptly, [&] { return applied_at_bank() > before; }));
    world.bank.hold_up = usual;
    return request;
  }

  // Each is a little too short for a hand-over.
  void stall_disk_thrice(Duration apart) {
    A.disk.queue = std::make_shared<DiskQueue>(DiskQueue{100 * MiB});
    for (int stall = 0; stall < 3; ++stall) {
      A.disk.queue->busy_until = world.sim.now() + 1300ms;
      settle({&B});
      wait(1300ms + apart);
    }
  }
};

TEST_F(BadLuck, NoConnectionCarriesAnInvitation) {
  hold(a<Handover>());
  ASSERT_TRUE(primary_lets_go());
  EXPECT_TRUE(first_claimant_resumes());
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, NoDatagramCarriesAnInvitation) {
  drop(a<Beat>());
  ASSERT_TRUE(primary_lets_go());
  EXPECT_TRUE(first_claimant_resumes());
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, AHeartbeatAndThenTheInvitationArriveDuringAClaim) {
  std::map<size_t, std::pair<Packet, Duration>> latest;
  const auto spy = drop([&](const Packet& packet) {
    const auto* heartbeat = packet.as<Heartbeat>();
    if (heartbeat != nullptr && !heartbeat->renewals.empty()) latest[packet.to] = {packet, world.sim.now()};
    return false;
  });
  drop(a<Beat>());
  const auto stuck = hold(a<Handover>());
  ASSERT_TRUE(primary_lets_go());
  lift(spy);
  bool claiming = false;
  world.leases.rule = [&](const HostId&, const Entry& proposed) {
    claiming = claiming || proposed.key == vm_key("vm");
    return claiming ? Fate::hold : Fate::pass;
  };
  ASSERT_TRUE(within(kPromised, [&] { return claiming; }));
  for (auto& [backup, sent] : latest) {
    std::get<Heartbeat>(sent.first.message).sent_at += world.sim.now() - sent.second;
    world.network.send(sent.first);
  }
  lift(stuck);
  drop(to(A));
  wait(10ms);
  world.leases.rule = nullptr;
  world.leases.release();
  EXPECT_TRUE(first_claimant_resumes());
  EXPECT_EQ(recover(), "");
}

// A lets go just as its link heals. Only B is invited, and it ends between its claim and its fence.
TEST_F(BadLuck, TheOnlyHeirClaimsAndDies) {
  const auto uninvited = drop(from(A) & to(C) & (a<Handover>() | a<Beat>()));
  drop(from(B) & a<Fence>());
  ASSERT_TRUE(primary_lets_go());
  world.network.impair(A.index, {});
  ASSERT_EQ(await(EventKind::claimed), &B);
  for (Host* host : {&A, &C}) host->receive(B.name, Announce{vm().record()});
  lift(uninvited);
  B.lose_power();
  EXPECT_TRUE(answered(settle({&C}), timing::kLongestLease));
  EXPECT_EQ(recover(), "");
}

// C learns of B's claim only by losing its own, when it has already waited out A's lease.
TEST_F(BadLuck, TheOnlyHeirHasBeenDeclaredLost) {
  drop(from(A) & to(C) & (a<Handover>() | a<Beat>()));
  drop(from(B) & (a<Fence>() | a<Announce>()));
  ASSERT_TRUE(primary_lets_go());
  world.network.impair(A.index, {});
  ASSERT_EQ(await(EventKind::claimed), &B);
  B.lose_power();
  world.leases.rule = [](const HostId&, const Entry& proposed) {
    return proposed.key == vm_key("vm") ? Fate::hold : Fate::pass;
  };
  operate.declare_lost(B);
  wait(timing::kLongestLease);
  world.leases.rule = nullptr;
  world.leases.release();
  EXPECT_TRUE(answered(settle({&C}), timing::kLease / 2));
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, TheOnlyHeirHasNotHeardThatTheOtherBackupIsOut) {
  drop((from(A) & to(C)) | (from(C) & to(A)));
  drop(to(B) & (a<Announce>() | (from(A) & (a<Fence>() | a<Handover>()))));
  ASSERT_EQ(await(EventKind::member_out), &A);
  ASSERT_TRUE(primary_lets_go());
  ASSERT_LT(B.node().known_record("vm")->revision, vm().record().revision);
  EXPECT_TRUE(first_claimant_resumes());
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, TheHeirLacksWhatTheSickHostAndTheOtherBackupHave) {
  drop(from(A) & to(C) & a<Append>());
  drop(from(A) & to(B) & (a<Handover>() | a<Beat>()));
  ASSERT_TRUE(answered(settle({&B}), kPromptly));
  wait(kPromptly);
  ASSERT_TRUE(primary_lets_go());
  ASSERT_EQ(tip(A), tip(B));
  ASSERT_LT(tip(C).number, tip(B).number);
  EXPECT_TRUE(first_claimant_resumes());
  EXPECT_EQ(&holder(), &C);
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, OneAnswerOfTheBankIsHeldUpAndTheNextIsNot) {
  const Request& first = settle_unheard();
  const Request& next = settle({&B});
  EXPECT_TRUE(answered(first, 1s));
  EXPECT_TRUE(answered(next, kPromptly));
  EXPECT_EQ(generation(), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, TheOnlyAnswerOfTheBankIsHeldUp) {
  EXPECT_TRUE(answered(settle_unheard(), kPromised));
  EXPECT_EQ(generation(), 1);
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, SoIsTheFirstLookForIt) {
  const Request& request = settle_unheard();
  const auto usual = std::exchange(world.bank.hold_up, [](const HostId&) -> Duration { return 5s; });
  wait(800ms);
  world.bank.hold_up = usual;
  EXPECT_TRUE(answered(request, 1s));
  EXPECT_EQ(recover(), "");
}

// A new token would have it refused, and a slow bank would never finish.
TEST_F(BadLuck, ALookDoesNotFenceABatchThatItOvertakes) {
  world.bank.hold_up = [&, began = world.sim.now()](const HostId&) -> Duration {
    return world.sim.now() < began + kPromptly ? 1s : 0s;
  };
  EXPECT_TRUE(answered(settle({&B}), kPromised));
  EXPECT_EQ(world.sim.counters[Sight::bank_fenced_a_call], 0);
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, ACrawlingDiskCatchesUpJustBeforeEachHandOver) {
  stall_disk_thrice(150ms);
  EXPECT_TRUE(running_on() == &B || running_on() == &C);
  EXPECT_EQ(recover(), "");
}

TEST_F(BadLuck, StallsThatAreFarApartMoveNothing) {
  stall_disk_thrice(3s);
  EXPECT_EQ(generation(), 1);
}

class UnluckyCaller : public Calling {};

TEST_F(UnluckyCaller, ABackupsFirstAnswerNamesItsHttpOutletsToo) {
  ASSERT_EQ(told(call({})), kPaid);
  std::map<size_t, size_t> first_reach;
  drop([&](const Packet& packet) {
    const auto* answer = packet.as<HeartbeatAnswer>();
    if (answer != nullptr && !answer->reachable_outlets.empty())
      first_reach.try_emplace(packet.from, answer->reachable_outlets.size());
    return false;
  });
  // All of its questions arrive together, as they do after a lost packet.
  const auto stuck = hold(from(A) & a<Heartbeat>());
  wait(600ms);
  lift(stuck);
  wait(1s);
  const size_t all = 3;  // The bank, and the receiver's outlets with keys and without.
  EXPECT_EQ(first_reach, (std::map<size_t, size_t>{{B.index, all}, {C.index, all}}));
}

class KeyedRequest : public Scenario {
 protected:
  KeyedRequest() : Scenario({}, {32, 32, limits::kLeastKeyRoom / kPageSize}) {}
};

TEST_F(KeyedRequest, OneThatALinkHoldsWhileItsKeyExpiresDoesNotRunAgain) {
  clients.key_lifetime = 1s;
  for (const Duration delay : {20s, 200s}) {               // By the second, the expired key has been dropped.
    if (clients.requests().size() % 2 == 0) settle({&A});  // Every second one has a key.
    const auto late = hold(from(D) & a<Submit>());
    const Request& request = settle({&B});
    Submission held = request.submission;
    ASSERT_TRUE(held.idempotency);
    held.client = "gateway-late";
    D.node().submit(held, [](const auto&) {});
    ASSERT_TRUE(answered(request, kPromptly));
    wait(delay);
    lift(late);
    wait(kPromised);
  }
  EXPECT_EQ(recover(), "");  // The guest complains of an order that reaches it twice.
}

TEST_F(KeyedRequest, OneThatFollowsAnotherCloselyNeedsNoQuestion) {
  if (clients.requests().size() % 2 == 0) settle({&A});  // Every second one has a key.
  ASSERT_TRUE(answered(settle({&D}), kPromptly));
  settle({&A});
  drop(a<AskAge>());
  const Request& request = settle({&D});
  ASSERT_TRUE(request.submission.idempotency);
  EXPECT_TRUE(answered(request, kPromptly));
}

TEST_F(KeyedRequest, AQuestionThatWasFreshWhenItLeftDoesNotHideALongHold) {
  clients.key_lifetime = 1s;
  if (clients.requests().size() % 2 == 0) settle({&A});
  ASSERT_TRUE(answered(settle({&D}), kPromptly));
  settle({&A});
  const auto late = hold(from(D) & a<Submit>());
  const Request& request = settle({&B});
  Submission held = request.submission;
  ASSERT_TRUE(held.idempotency);
  held.client = "gateway-late";
  D.node().submit(held, [](const auto&) {});
  ASSERT_TRUE(answered(request, kPromptly));
  wait(20s);
  lift(late);
  wait(kPromised);
  EXPECT_EQ(recover(), "");
}

TEST_F(KeyedRequest, TheQuestionOfItsAgeIsRepeated) {
  if (clients.requests().size() % 2 == 0) settle({&A});  // Every second one has a key.
  drop(once(a<AskAge>()));
  drop(once(a<Age>()));
  clients.patience = 1min;
  const Request& request = settle({&D});
  ASSERT_TRUE(request.submission.idempotency);
  EXPECT_TRUE(answered(request, kPromised));
}

// Each try has its own number. A reply to each could jam a narrow link.
TEST_F(KeyedRequest, ItsRepeatsBringOneReplyOverASlowLink) {
  size_t replies = 0;
  size_t bytes = 0;
  drop([&](const Packet& packet) {
    if (const auto* submitted = packet.as<Submitted>(); submitted != nullptr && packet.to == D.index) {
      ++replies;
      bytes += std::get<std::string>(submitted->answer).size();
    }
    return false;
  });
  if (clients.requests().size() % 2 == 0) settle({&A});  // Every second one has a key.
  const auto jam = hold(from(A) & to(D) & on_data_lane());
  clients.patience = 200ms;
  const Request& request = settle({&D});
  ASSERT_TRUE(request.submission.idempotency);
  wait(2s);
  EXPECT_LE(replies, 1);
  bytes = 0;  // What was held is counted again as it goes on.
  lift(jam);
  EXPECT_TRUE(answered(request, kPromptly));
  wait(kPromptly);
  EXPECT_GE(world.sim.counters[Sight::answers_found_by_key], 9);  // The client compares each with the first.
  EXPECT_EQ(bytes, request.reply.size());
}

TEST_F(KeyedRequest, OnlyTheVmSaysWhetherTheReplyAtHandIsTheRightOne) {
  if (clients.requests().size() % 2 == 0) settle({&A});  // Every second one has a key.
  const Request& request = settle({&D});
  ASSERT_TRUE(answered(request, kPromptly));
  Submission repeat = request.submission;
  repeat.client = "gateway-other";
  const auto ask_with = [&](std::string at_hand) {
    ++repeat.number;
    repeat.reply_at_hand = Bytes(std::move(at_hand));
    const auto answer = std::make_shared<Result<Answer>>();
    D.node().submit(repeat, [answer](Result<Answer> given) { *answer = std::move(given); });
    wait(kPromptly);
    return *answer;
  };
  EXPECT_EQ(ask_with("another reply").value().reply, request.reply);
  repeat.idempotency.value().fingerprint = "another request";
  const Result<Answer> refused = ask_with(request.reply);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, Errc::conflict);
}

}  // namespace
}  // namespace keel::sim

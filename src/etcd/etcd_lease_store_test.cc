#include "etcd/etcd_lease_store.h"

#include <gmock/gmock.h>

#include <csignal>

#include "etcd/lookout.h"
#include "etcd/test_etcd.h"
#include "protocol/records/record.h"

namespace keel {
namespace {

template <size_t kMembers>
class LeaseTest : public testing::Test {
 protected:
  std::unique_ptr<EtcdLeaseStore> open(const Identity& who, const EtcdOptions& options) {
    return EtcdLeaseStore::start(context.get_executor(), authority.tls(who), options);
  }

  Result<Entry> get(const std::string& key) {
    return test::await<Entry>(context, [&](auto done) { store->get(key, done); });
  }

  Result<Swapped> swap(const std::string& key, Revision expected, const std::optional<std::string>& value) {
    return test::await<Swapped>(context, [&](auto done) { store->swap(key, expected, value, done); });
  }

  // As the protocol does: a swap that was repeated finds its own value.
  bool writes(const std::string& key) {
    const auto swapped = swap(key, 0, key);
    return swapped && swapped->now.value == key;
  }

  boost::asio::io_context context;
  test::Authority authority;
  test::Etcd etcd{authority, kMembers};
  std::unique_ptr<EtcdLeaseStore> store = open({"h1", Role::host}, etcd.options());
};

using OneEtcd = LeaseTest<1>;
using ThreeEtcds = LeaseTest<3>;

TEST_F(OneEtcd, SwapsOnlyAtTheExpectedRevision) {
  EXPECT_EQ(get("k").value().revision, 0);
  EXPECT_EQ(swap("k", 5, "never").value().now.revision, 0);
  const std::string binary("a\0\xff", 3);
  const Entry first = swap("k", 0, binary).value().now;
  EXPECT_EQ(get("k").value().revision, first.revision);

  const Swapped refused = swap("k", 0, "other").value();
  EXPECT_FALSE(refused.done);
  EXPECT_EQ(refused.now.value, binary);
  EXPECT_EQ(refused.now.revision, first.revision);
  EXPECT_EQ(swap("k", first.revision + 1, std::nullopt).value().now.revision, first.revision);
  EXPECT_EQ(swap("k", first.revision, std::nullopt).value().now.revision, 0);
  EXPECT_EQ(get("k").value().revision, 0);
}

TEST_F(OneEtcd, OneOfTwoClaimsInATurnWins) {
  std::map<std::string, std::vector<Swapped>> answers;
  size_t count = 0;
  for (int vm = 0; vm < 200; ++vm) {
    for (const std::string claimant : {"a", "b"}) {
      store->swap(vm_key(std::to_string(vm)), 0, claimant, [&](const Result<Swapped>& result) {
        answers[result.value().now.key].push_back(*result);
        ++count;
      });
    }
  }
  ASSERT_TRUE(test::run_until(context, [&] { return count == 400; }));
  for (const auto& [key, pair] : answers) {
    EXPECT_FALSE(pair[0].done && pair[1].done);
    EXPECT_EQ(pair[0].now.value, pair[1].now.value);
    EXPECT_EQ(pair[0].now.revision, pair[1].now.revision);
  }
}

TEST_F(OneEtcd, BatchesCallsAndListsInPages) {
  constexpr size_t kVms = 2500;
  size_t answered = 0;
  ASSERT_TRUE(
      get(vm_key("none")));  // The first such call waits for the seal, and would not mix with the others.
  for (size_t vm = 0; vm < kVms; ++vm) {
    const std::string name = fmt::format("{:04}", vm);
    store->swap(vm_key(name), 0, name,
                [&, name](const auto& got) { answered += got.value().now.value == name; });
    store->get("/none/" + name, [&](const auto& got) { answered += got.value().revision == 0; });
  }
  ASSERT_TRUE(test::run_until(context, [&] { return answered == 2 * kVms; }));
  EXPECT_THAT(store->requests().vm, testing::AllOf(testing::Ge(40), testing::Lt(kVms / 4)));
  ASSERT_TRUE(writes("/keel/vms0"));
  EXPECT_GE(store->requests().other, 1);

  const auto entries = test::await<std::vector<Entry>>(
      context, [&](auto done) { store->list(std::string(kVmKeyPrefix), done); });
  ASSERT_EQ(entries.value().size(), kVms);
  for (size_t vm = 0; vm < kVms; ++vm) EXPECT_EQ(entries->at(vm).value, fmt::format("{:04}", vm));
}

TEST_F(OneEtcd, AFullBatchOfSwapsNeedsItsConditions) {
  ASSERT_TRUE(writes("seal"));
  constexpr int kSwaps = 300;
  int answered = 0;
  for (int i = 0; i < kSwaps; ++i) {
    const bool holds = i % 2 == 0;
    store->swap_if({{"seal", holds ? "seal" : "another"}, {"missing"}}, fmt::format("key{}", i), 0, "value",
                   [&, holds](auto swapped) {
                     EXPECT_EQ(swapped.value().done, holds);
                     ++answered;
                   });
  }
  EXPECT_TRUE(test::run_until(context, [&] { return answered == kSwaps; }));
}

// Hosts confirm a suspicious read in this way.
TEST_F(OneEtcd, SwapsThatReadSeeTheirOwnWrites) {
  constexpr int kSwaps = 40;
  int answered = 0;
  for (int i = 0; i < kSwaps; ++i) {
    const std::string key = fmt::format("key{}", i);
    store->swap_and_read({}, key, i % 2, key, {"missing", key}, [&, i, key](const Result<Swapped>& swapped) {
      ++answered;
      ASSERT_EQ(swapped.value().read.size(), 2);
      EXPECT_EQ(swapped->read[0].revision, 0);
      EXPECT_EQ(swapped->read[1].key, key);
      EXPECT_EQ(swapped->read[1].value, i % 2 == 0 ? key : "");
    });
    store->get("missing", [](const Result<Entry>& entry) { EXPECT_EQ(entry.value().revision, 0); });
  }
  EXPECT_TRUE(test::run_until(context, [&] { return answered == kSwaps; }));
}

TEST_F(OneEtcd, ASwapForANegativeRevisionOnlyReadsAndEachAnswerNamesTheCluster) {
  ASSERT_TRUE(writes("present"));
  for (const char* key : {"present", "missing"}) {
    const Entry before = get(key).value();
    const Swapped refused = swap(key, -1, std::nullopt).value();
    EXPECT_FALSE(refused.done);
    EXPECT_EQ(refused.now.revision, before.revision);
    EXPECT_EQ(get(key).value().value, before.value);
  }
  EXPECT_NE(store->cluster(), 0);
}

TEST_F(OneEtcd, AnOversizedValueFailsAlone) {
  std::optional<Result<Swapped>> large;
  store->swap("large", 0, std::string(1600 * KiB, 'x'), [&](auto result) { large = std::move(result); });
  EXPECT_TRUE(writes("small"));
  ASSERT_TRUE(test::run_until(context, [&] { return large.has_value(); }));
  EXPECT_THAT(large->error().message, testing::HasSubstr("too large"));
}

TEST_F(OneEtcd, AClientsCertificateCannotUseIt) {
  store = open({"teller", Role::client, {"*"}}, etcd.options());
  EXPECT_FALSE(swap("k", 0, "v"));
  store = open({"h1", Role::host}, etcd.options());
  EXPECT_EQ(get("k").value().revision, 0);
}

TEST_F(OneEtcd, ShowsABoundOnItsElectionTimeout) {
  const auto bound =
      ask_etcd_election_bound(authority.tls({"operator", Role::operator_}), etcd.options().members[0]);
  EXPECT_NEAR(to_ms(bound.value()), 667, 1);
}

TEST_F(OneEtcd, IsFoundAgainAfterARestart) {
  ASSERT_TRUE(writes("before"));
  etcd.kill(0);
  test::run_for(context, 50ms);
  EXPECT_FALSE(get("before"));
  etcd.start(0);
  etcd.leader();
  EXPECT_EQ(get("before").value().value, "before");
}

TEST_F(ThreeEtcds, OneCallOutlastsAFrozenLeader) {
  ASSERT_TRUE(writes("before"));
  const size_t leader = etcd.leader();
  etcd.signal(leader, SIGSTOP);
  EXPECT_TRUE(writes("during"));

  const auto members = ask_etcd_members(authority.tls({"operator", Role::operator_}), etcd.options());
  for (size_t i = 0; i < members.size(); ++i) EXPECT_EQ(members[i].answers, i != leader);
  EXPECT_NE(etcd.leader(), leader);
}

TEST_F(ThreeEtcds, TheLookoutTellsOfAFrozenMemberAndOfTheNextLeader) {
  const Tls tls = authority.tls({"h1", Role::host});
  std::deque<GrpcChannel> members;
  for (const Address& address : etcd.options().members)
    members.emplace_back(context.get_executor(), tls, address, "");
  std::map<size_t, uint64_t> terms;
  Lookout lookout(members, [&](size_t member, uint64_t term, Duration) { terms[member] = term; });
  const auto sees = [&](const std::function<bool()>& reached) {
    for (int round = 0; round < 300 && !reached(); ++round) {
      lookout.ask(0);
      test::run_for(context, 100ms);
    }
    return reached();
  };
  ASSERT_TRUE(sees([&] { return terms.size() == 3; }));
  const size_t leader = etcd.leader();
  const uint64_t before = terms.at(leader);
  etcd.signal(leader, SIGSTOP);
  EXPECT_TRUE(sees([&] {
    return lookout.is_silent(leader) && terms.at((leader + 1) % 3) > before &&
           terms.at((leader + 2) % 3) > before;
  }));
  etcd.signal(leader, SIGCONT);
  EXPECT_TRUE(sees([&] { return terms.at(leader) > before; }));
}

// No real term is that high, so it shows that the member's refusal was understood, with no second read.
TEST_F(ThreeEtcds, TheLookoutTakesAReadThatAnElectionEndsForALaterTerm) {
  constexpr uint64_t kKnownTerm = 1000;
  const Tls tls = authority.tls({"h1", Role::host});
  std::deque<GrpcChannel> members;
  for (const Address& address : etcd.options().members)
    members.emplace_back(context.get_executor(), tls, address, "");
  std::map<size_t, uint64_t> terms;
  Lookout lookout(members, [&](size_t member, uint64_t term, Duration) { terms[member] = term; });
  lookout.ask(0);
  ASSERT_TRUE(test::run_until(context, [&] { return terms.size() == 3; }));

  // All stand still until they have been sent their reads, so that the election cannot come first.
  const size_t leader = etcd.leader();
  for (size_t member = 0; member < 3; ++member) etcd.signal(member, SIGSTOP);
  lookout.ask(kKnownTerm);
  test::run_for(context, 20ms);
  etcd.signal((leader + 1) % 3, SIGCONT);
  etcd.signal((leader + 2) % 3, SIGCONT);
  EXPECT_TRUE(test::run_until(context, [&] {
    return std::max(terms.at((leader + 1) % 3), terms.at((leader + 2) % 3)) == kKnownTerm + 1;
  }));
}

// A host often has a routine read out when a site is lost. Writes of one transaction share a revision.
TEST_F(ThreeEtcds, WritesThatWaitForAnElectionGoTogetherThoughAReadWaitsToo) {
  ASSERT_TRUE(writes("before"));
  const size_t leader = etcd.leader();
  std::vector<Revision> revisions;
  for (size_t member = 0; member < 3; ++member) etcd.signal(member, SIGSTOP);
  store->get("routine", [](const Result<Entry>&) {});
  for (const char* key : {"first", "second", "third"}) {
    test::run_for(context, 5ms);
    store->swap(key, 0, key,
                [&](const Result<Swapped>& got) { revisions.push_back(got.value().now.revision); });
  }
  etcd.signal((leader + 1) % 3, SIGCONT);
  etcd.signal((leader + 2) % 3, SIGCONT);
  ASSERT_TRUE(test::run_until(context, [&] { return revisions.size() == 3; }));
  EXPECT_THAT(revisions, testing::Each(revisions.front()));
}

// They join its batch when that is repeated.
TEST_F(ThreeEtcds, CallsBehindOneThatMeetsAnElectionEachGetTheirOwnAnswer) {
  ASSERT_TRUE(writes("before"));
  etcd.signal(etcd.leader(), SIGSTOP);
  std::map<std::string, std::string> found;
  const std::function<void(const std::string&)> write = [&](const std::string& key) {
    store->swap(key, 0, key, [&, key](const Result<Swapped>& swapped) {
      swapped ? void(found[key] = swapped->now.value) : write(key);
    });
  };
  for (int call = 0; call < 20; ++call) {
    write(std::to_string(call));
    test::run_for(context, 5ms);
  }
  ASSERT_TRUE(test::run_until(context, [&] { return found.size() == 20; }));
  for (const auto& [key, value] : found) EXPECT_EQ(value, key);
}

// Otherwise a fleet keeps a store that has once been slow from ever catching up.
TEST_F(ThreeEtcds, AStalledStoreGetsFewRequestsHoweverManyCallsAreMade) {
  // Each member is asked once, so that all have a connection.
  test::await<size_t>(context,
                      [&](auto done) { store->members([done](const auto& all) { done(all.size()); }); });
  ASSERT_TRUE(writes("first"));
  for (size_t member = 0; member < 3; ++member) etcd.signal(member, SIGSTOP);
  const uint64_t before = store->requests().other;
  size_t answered = 0;
  for (int call = 0; call < 100; ++call) {
    store->get(std::to_string(call), [&](const Result<Entry>&) { ++answered; });
    context.restart();
    context.run_for(5ms);
  }
  for (size_t member = 0; member < 3; ++member) etcd.signal(member, SIGCONT);
  EXPECT_TRUE(test::run_until(context, [&] { return answered == 100; }));
  EXPECT_LE(store->requests().other - before, 30);
}

TEST_F(ThreeEtcds, AMinorityAnswersNothing) {
  ASSERT_TRUE(writes("before"));
  const size_t leader = etcd.leader();
  etcd.kill((leader + 1) % 3);
  EXPECT_TRUE(writes("with two"));
  etcd.signal((leader + 2) % 3, SIGSTOP);
  EXPECT_FALSE(get("before"));
  EXPECT_EQ(swap("with one", 0, "v").error().code, Errc::unknown);
  etcd.signal((leader + 2) % 3, SIGCONT);
  etcd.leader();
  EXPECT_TRUE(writes("after"));
}

}  // namespace
}  // namespace keel

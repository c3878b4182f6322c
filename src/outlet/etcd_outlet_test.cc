#include "outlet/etcd_outlet.h"

#include <gtest/gtest.h>

#include <csignal>
#include <list>
#include <random>
#include <sstream>

#include "etcd/etcd_client.h"
#include "etcd/test_etcd.h"
#include "outlet/conformance.h"

namespace keel {
namespace {

// Sends a script of requests as a primary does: several batches at a time, and opening again after an error.
struct Primary {
  Outlet& outlet;
  std::string stream;
  std::vector<SwapRequest> script;
  std::map<uint64_t, Outcome> outcomes;
  Token token;
  uint64_t next = 1;
  uint64_t settled = 0;

  void open() {
    ++token.attempt;
    outlet.open(stream, token, [this, mine = token](const Result<Opened>& opened) {
      if (mine != token) return;
      if (!opened) return open();
      learn(opened->outcomes);
      EXPECT_EQ(settled, opened->last_applied);
      next = settled + 1;
      for (int i = 0; i < 4; ++i) send();
    });
  }

  void send() {
    Batch batch{.first = next, .settled = settled};
    while (next <= script.size() && batch.requests.size() <= batch.first % 7) {
      batch.requests.push_back(script[next++ - 1]);
    }
    if (batch.requests.empty()) return;
    outlet.send(stream, token, batch, [this, mine = token](const Result<std::vector<Outcome>>& answer) {
      if (answer) learn(*answer);
      if (mine == token) answer ? send() : open();
    });
  }

  void learn(const std::vector<Outcome>& told) {
    for (const Outcome& outcome : told)
      EXPECT_EQ(outcomes.try_emplace(outcome.number, outcome).first->second, outcome);
    while (outcomes.contains(settled + 1)) ++settled;
  }
};

template <size_t kMembers>
class EtcdOutletTest : public testing::Test {
 protected:
  // The outlet's keys at one revision, or at the latest, and the revision read.
  std::pair<std::map<std::string, std::string>, int64_t> keys_at(int64_t revision) {
    etcd::TxnRequest txn;
    const std::string folder = "/keel-outlet/v1/";
    set_get(txn.add_success(), folder, prefix_end(folder)).set_revision(revision);
    const auto response =
        test::await<etcd::TxnResponse>(context, [&](auto done) { reader.run(txn, nullptr, done); });
    std::map<std::string, std::string> keys;
    for (const auto& pair : found_at(response.value(), 0).kvs())
      keys[pair.key().substr(folder.size())] = pair.value();
    return {keys, response->header().revision()};
  }

  // Replays each revision's requests on a map. It must explain every outcome, and every change of a key.
  void check_history(const std::list<Primary>& primaries) {
    std::map<std::string, std::string> model;
    std::map<std::string, uint64_t> applied;
    std::map<std::string, int64_t> decided_at;
    for (int64_t revision = 1, latest = keys_at(0).second; revision <= latest; ++revision) {
      auto keys = keys_at(revision).first;
      for (const Primary& primary : primaries) {
        const uint64_t last = std::stoull("0" + keys["streams/" + primary.stream + "/last"]);
        ASSERT_GE(last, applied[primary.stream]);
        // The refusals up to a number may say that they were read earlier, but not before they were due.
        int64_t read_at = 0;
        uint64_t read_up_to = 0;
        std::istringstream(keys["streams/" + primary.stream + "/read"]) >> read_at >> read_up_to;
        if (read_up_to > applied[primary.stream]) {
          ASSERT_GE(read_at, decided_at[primary.stream]);
        }
        if (last > applied[primary.stream]) decided_at[primary.stream] = revision;
        for (uint64_t& number = applied[primary.stream]; number < last;) {
          const SwapRequest& request = primary.script.at(number++);
          const std::string key = "keys/" + request.key;
          const auto then = number <= read_up_to ? keys_at(read_at).first : model;
          const auto held = then.contains(key) ? std::optional(then.at(key)) : std::nullopt;
          const bool swapped = held == request.expected;
          ASSERT_FALSE(swapped && number <= read_up_to);
          if (swapped) model[key] = request.value;
          ASSERT_EQ(primary.outcomes.at(number), (Outcome{number, swapped, swapped ? std::nullopt : held}));
        }
      }
      std::erase_if(keys, [](const auto& pair) { return !pair.first.starts_with("keys/"); });
      ASSERT_EQ(keys, model) << "at revision " << revision;
    }
    for (const Primary& primary : primaries) EXPECT_EQ(applied[primary.stream], primary.script.size());
  }

  boost::asio::io_context context;
  test::Authority authority;
  test::Etcd etcd{authority, kMembers};
  Tls tls = authority.tls({"h1", Role::host});
  std::unique_ptr<Outlet> outlet = make_etcd_outlet(context.get_executor(), tls, etcd.options());
  EtcdClient reader{context.get_executor(), tls, etcd.options()};
};

using OutletToOneEtcd = EtcdOutletTest<1>;
using OutletToThreeEtcds = EtcdOutletTest<3>;

TEST_F(OutletToOneEtcd, Conforms) {
  for (const Verdict& verdict : check_conformance(context, *outlet))
    EXPECT_EQ(verdict.failure, "") << verdict.rule;
}

// A key that is put among those already deleted shows whether a later deletion goes over them again.
TEST_F(OutletToOneEtcd, DeletesOnlyTheOutcomesThatAreNewlySettled) {
  ASSERT_TRUE(test::await<Opened>(context, [&](auto done) { outlet->open("a", {}, done); }));
  const auto send = [&](uint64_t number) {
    const Batch batch{.first = number, .requests = {{"k", std::nullopt, "v"}}, .settled = number - 1};
    ASSERT_TRUE(
        test::await<std::vector<Outcome>>(context, [&](auto done) { outlet->send("a", {}, batch, done); }));
  };
  const auto outcome = [](uint64_t number) { return fmt::format("streams/a/outcomes/{:020}", number); };
  for (const uint64_t number : {1, 2}) send(number);
  etcd::TxnRequest plant;
  set_put(plant.add_success(), "/keel-outlet/v1/" + outcome(1), "planted");
  ASSERT_TRUE(test::await<etcd::TxnResponse>(context, [&](auto done) { reader.run(plant, nullptr, done); }));
  send(3);
  const auto keys = keys_at(0).first;
  EXPECT_TRUE(keys.contains(outcome(1)) && keys.contains(outcome(3)));
  EXPECT_FALSE(keys.contains(outcome(2)));
}

TEST_F(OutletToOneEtcd, RefusesASwapOfAKeyThatAnotherProgramKeepsWriting) {
  ASSERT_TRUE(test::await<Opened>(context, [&](auto done) { outlet->open("a", {}, done); }));
  // Several writers, so that some write falls between any two of the outlet's transactions.
  std::list<EtcdClient> writers;
  uint64_t writes = 0;
  const std::function<void(EtcdClient&)> write = [&](EtcdClient& writer) {
    etcd::TxnRequest put;
    set_put(put.add_success(), "/keel-outlet/v1/keys/busy", std::to_string(++writes));
    writer.run(put, nullptr, [&](const auto&) { write(writer); });
  };
  for (int i = 0; i < 16; ++i) write(writers.emplace_back(context.get_executor(), tls, etcd.options()));
  ASSERT_TRUE(test::run_until(context, [&] { return writes > 200; }));
  for (uint64_t first = 1; first < 60; first += 3) {
    const Batch batch{
        first,
        {{fmt::format("a{}", first), {}, "v"}, {"busy", "never", "v"}, {fmt::format("b{}", first), {}, "v"}}};
    const auto outcomes =
        test::await<std::vector<Outcome>>(context, [&](auto done) { outlet->send("a", {}, batch, done); });
    ASSERT_TRUE(outcomes) << outcomes.error().message;
    EXPECT_TRUE(outcomes->at(0).swapped && outcomes->at(1).found && outcomes->at(2).swapped);
  }
}

// Together they are more than one answer from etcd may be.
TEST_F(OutletToOneEtcd, GetsPastAWholeRunOfValuesThatAreTooLarge) {
  std::array<Batch, 2> batches{Batch{.first = 1}, Batch{.first = 31}};
  for (size_t i = 0; i < 60; ++i) {
    etcd::TxnRequest store;
    set_put(store.add_success(), fmt::format("/keel-outlet/v1/keys/{}", i), std::string(1'200'000, 'x'));
    ASSERT_TRUE(
        test::await<etcd::TxnResponse>(context, [&](auto done) { reader.run(store, nullptr, done); }));
    batches.at(i / 30).requests.push_back({std::to_string(i), std::nullopt, "v"});
  }
  uint64_t last = 0;
  for (Token token{{1}, 1}; last < 60 && token.attempt < 40; ++token.attempt) {
    const auto opened = test::await<Opened>(context, [&](auto done) { outlet->open("a", token, done); });
    if (!opened) continue;
    last = opened->last_applied;
    EXPECT_TRUE(std::ranges::all_of(opened->outcomes, &Outcome::too_large));
    int answers = 0;
    for (const Batch& batch : batches) outlet->send("a", token, batch, [&](const auto&) { ++answers; });
    ASSERT_TRUE(test::run_until(context, [&] { return answers == 2; }));
  }
  EXPECT_EQ(last, 60);
}

TEST_F(OutletToOneEtcd, ReadsSettledOutcomesFromItsHistoryAndFencesNothing) {
  Primary primary{.outlet = *outlet, .stream = "a", .token = {{3}}};
  for (int i = 0; i < 200; ++i) primary.script.push_back({std::to_string(i % 70), std::nullopt, "v"});
  primary.open();
  ASSERT_TRUE(test::run_until(context, [&] { return primary.settled == 200; }));
  const auto before = keys_at(0);
  ASSERT_FALSE(before.first.contains(fmt::format("streams/a/outcomes/{:020}", 60)));

  std::map<uint64_t, Outcome> read;
  while (read.size() < 20) {  // One call has only so much time.
    const auto history = test::await<StreamHistory>(
        context, [&](auto done) { outlet->read("a", 60 + read.size(), 20 - read.size(), done); });
    ASSERT_EQ(history.value().last_applied, 200);
    ASSERT_FALSE(history->decisions.empty());
    for (const Decision& decision : history->decisions) {
      read[decision.outcome.number] = decision.outcome;
      EXPECT_EQ(decision.latest_sender, Generation{3});
    }
  }
  EXPECT_EQ(read, (std::map(primary.outcomes.find(60), primary.outcomes.find(80))));
  EXPECT_EQ(keys_at(0), before);
}

// Values toggle, so a request that was applied twice would often succeed twice.
TEST_F(OutletToThreeEtcds, ItsHistoryShowsEachContestedRequestOnceThroughFaults) {
  std::mt19937 random(7);
  const std::array<std::optional<std::string>, 3> values{"", "x", std::nullopt};
  std::list<Primary> primaries;
  for (const std::string stream : {"a", "b", "c", "d"}) {
    Primary& primary = primaries.emplace_back(Primary{*outlet, stream});
    for (int i = 0; i < 400; ++i) {
      primary.script.push_back({std::to_string(random() % 12), values[random() % 3], *values[random() % 2]});
    }
    primary.open();
  }
  const auto reach = [&](uint64_t number) {
    return test::run_until(context, [&] {
      return std::ranges::all_of(primaries, [&](const Primary& it) { return it.settled >= number; });
    });
  };
  for (const uint64_t number : {30, 120, 210, 300}) {
    ASSERT_TRUE(reach(number));
    const size_t leader = etcd.leader();
    number % 60 == 0 ? etcd.kill(leader) : etcd.signal(leader, SIGSTOP);
    primaries.front().open();
    ASSERT_TRUE(reach(number + 45));
    number % 60 == 0 ? etcd.start(leader) : etcd.signal(leader, SIGCONT);
  }
  ASSERT_TRUE(reach(400));
  check_history(primaries);
}

}  // namespace
}  // namespace keel

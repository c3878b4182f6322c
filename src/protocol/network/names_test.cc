#include "protocol/network/names.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <resolv.h>

#include <numeric>

#include "protocol/network/test_packets.h"
#include "protocol/state/test_image.h"

namespace keel::network::test {
namespace {

// As the C library reads it.
std::string describe(const std::string& response) {
  ns_msg message;
  if (ns_initparse(reinterpret_cast<const unsigned char*>(response.data()), static_cast<int>(response.size()),
                   &message) != 0)
    return "malformed";
  if (const int code = ns_msg_getflag(message, ns_f_rcode); code != ns_r_noerror)
    return code == ns_r_nxdomain ? "no such name" : "failure";
  std::string text = "is";
  ns_rr record;
  for (int index = 0; ns_parserr(&message, ns_s_an, index, &record) == 0; ++index)
    text += " " + to_text(static_cast<Ipv4>(ns_get32(ns_rr_rdata(record))));
  return text;
}

class GuestNames : public testing::Test {
 protected:
  GuestNames() { fail_over(); }

  void fail_over() {
    image_.apply(journal_.take_changes().view());
    names_.reset();
    journal_ = Journal::load(image_.read_journal()).value();
    lookups_.clear();
    names_.emplace(journal_, filter_, [this](const std::string& name, auto done) {
      EXPECT_TRUE(lookups_.emplace(name, std::move(done)).second);
    });
  }
  void ask(std::string_view name, char type = ns_t_a) {
    names_->ask(dns_query(name, type), now_, [this](const std::string& response) {
      answers_.push_back(describe(response));
      was_recorded_first_ = journal_.changed();
    });
  }
  void resolve(const Result<std::vector<Ipv4>>& addresses) {
    lookups_.extract("bank.example").mapped()(addresses);
  }
  std::string ask_and_resolve(const Result<std::vector<Ipv4>>& addresses) {
    ask("bank.example");
    resolve(addresses);
    return answers_.back();
  }

  Filter filter_{rules({}, {"bank.example:443", "far.example:443:via=tunnel"}), 0, {ip("10.0.0.1")}};
  TestImage image_;
  Journal journal_;
  std::optional<Names> names_;
  std::map<std::string, Callback<std::vector<Ipv4>>> lookups_;
  std::vector<std::string> answers_;
  bool was_recorded_first_ = false;
  Time now_{};
};

TEST_F(GuestNames, OnlyAllowedNamesAreLookedUp) {
  ask("secret.bank.example");
  ask("bank");
  ask("");
  ask("bank.example", ns_t_aaaa);
  ask("FAR.example");
  EXPECT_THAT(answers_, testing::ElementsAre("no such name", "no such name", "no such name", "is",
                                             "is " + to_text(stand_in_for("far.example"))));
  EXPECT_TRUE(lookups_.empty());
  EXPECT_FALSE(journal_.changed());
}

TEST_F(GuestNames, AnAnswerIsRecordedBeforeTheGuestHasItAndOutlivesTheHolder) {
  EXPECT_EQ(ask_and_resolve(std::vector{ip("10.9.0.1"), ip("10.9.0.2")}), "is 10.9.0.1 10.9.0.2");
  EXPECT_TRUE(was_recorded_first_);
  fail_over();
  EXPECT_TRUE(names_->was_told("bank.example", ip("10.9.0.2")));
  EXPECT_FALSE(names_->was_told("bank.example", ip("10.9.0.3")));
  EXPECT_FALSE(names_->was_told("far.example", ip("10.9.0.2")));
  EXPECT_EQ(ask_and_resolve(std::vector{ip("10.9.0.2"), ip("10.9.0.1")}), "is 10.9.0.2 10.9.0.1");
  EXPECT_FALSE(journal_.changed());
}

TEST_F(GuestNames, NoAnswerLeadsToAnAddressThatNoGuestMayReach) {
  EXPECT_EQ(ask_and_resolve(std::vector{ip("127.0.0.1"), ip("169.254.169.254"), ip("10.0.0.1")}), "failure");
  EXPECT_EQ(names_->trouble({}), "bank.example has no IPv4 address that a guest may reach");
  EXPECT_EQ(ask_and_resolve(std::vector{ip("10.0.0.1"), ip("10.9.0.1"), ip("10.9.0.1")}), "is 10.9.0.1");
  EXPECT_EQ(names_->trouble({}), "");
}

TEST_F(GuestNames, TheLastAnswerServesWhileNameServersFail) {
  ask_and_resolve(std::vector{ip("10.9.0.1")});
  fail_over();
  EXPECT_EQ(ask_and_resolve(fail(Errc::unavailable, "no route")), "is 10.9.0.1");
  answers_.clear();
  ask("bank.example");
  names_->tick(now_ + Names::kPatience - 1ms);
  EXPECT_TRUE(answers_.empty());
  names_->tick(now_ + Names::kPatience);
  ask("bank.example");
  resolve(std::vector{ip("10.9.0.2")});
  EXPECT_THAT(answers_, testing::ElementsAre("is 10.9.0.1", "is 10.9.0.2"));
}

TEST_F(GuestNames, AnAddressLapsesOnlyAfterManyNewerOnesOrWithItsRule) {
  const Ipv4 first = ip("10.9.0.1");
  for (Ipv4 next = first; next < first + Names::kMostKept; ++next) ask_and_resolve(std::vector{next});
  EXPECT_TRUE(names_->was_told("bank.example", first));
  ask_and_resolve(std::vector{ip("10.8.0.1")});
  EXPECT_FALSE(names_->was_told("bank.example", first));
  EXPECT_TRUE(names_->was_told("bank.example", first + 1));

  ask("bank.example");
  filter_ = Filter(rules({}, {"other.example:443"}), 0, {});
  names_->drop_unnamed();
  resolve(std::vector{first});
  EXPECT_EQ(answers_.back(), "failure");
  EXPECT_TRUE(journal_.state().extensions.empty());
}

TEST_F(GuestNames, AnAddressOutlastsRulesThatAreWithheldOrLeadToATunnel) {
  ask_and_resolve(std::vector{ip("10.9.0.1")});
  Rules without_address = filter_.rules();
  without_address.address = 0;
  for (const Rules& meanwhile : {Rules{}, without_address}) {
    filter_ = Filter(meanwhile, 0, {});
    names_->drop_unnamed();
    EXPECT_TRUE(names_->was_told("bank.example", ip("10.9.0.1")));
  }
}

TEST_F(GuestNames, QueriesShareOneLookUpAndAreBounded) {
  for (int round = 1; round <= 2; ++round) {
    for (size_t count = 0; count < 10 * Names::kMostWaiting; ++count) ask("bank.example");
    std::vector<Ipv4> many(100);
    std::iota(many.begin(), many.end(), ip("10.9.0.1"));
    resolve(many);
    EXPECT_EQ(answers_.size(), round * Names::kMostWaiting);
    EXPECT_EQ(std::ranges::count(answers_.back(), ' '), dns::kMostAddresses);
  }
}

TEST(Dns, ReadsTheCLibrarysQueriesAndNoBrokenOnes) {
  std::string query(512, '\0');
  query.resize(res_mkquery(ns_o_query, "Bank.example", ns_c_in, ns_t_a, nullptr, 0, nullptr,
                           reinterpret_cast<unsigned char*>(query.data()), 512));
  const dns::Query read = dns::parse_query(query).value();
  EXPECT_EQ(read.name, "bank.example");
  EXPECT_TRUE(read.wants_ipv4);
  const std::string response = dns::respond(read, dns::Code::ok, std::array{ip("10.9.0.1")});
  EXPECT_EQ(response.substr(0, 2), query.substr(0, 2));
  EXPECT_EQ(response.substr(12, query.size() - 12), query.substr(12));

  EXPECT_FALSE(dns::parse_query(response));
  for (size_t size = 0; size < query.size(); ++size)
    EXPECT_FALSE(dns::parse_query(query.substr(0, size))) << size;
  EXPECT_FALSE(dns::parse_query(query.substr(0, 12) + std::string("\xc0\x0c\0\1\0\1", 6)));
  EXPECT_FALSE(dns::parse_query(query.substr(0, 12) + std::string("\14bank.example\0\0\1\0\1", 18)));
}

}  // namespace
}  // namespace keel::network::test

#include "protocol/network/address_plan.h"

#include <gmock/gmock.h>

#include "protocol/network/test_packets.h"

namespace keel::network::test {
namespace {

using testing::HasSubstr;

class Plan : public testing::Test {
 protected:
  // Each step goes through the stored form, as in the lease store.
  std::string give(uint64_t vm, std::string_view wanted = "") {
    const auto given =
        plan_.give(VmId{vm}, wanted.empty() ? std::nullopt : std::optional(ip(wanted)), cluster_);
    plan_ = AddressPlan::decode(plan_.encode()).value();
    return given ? to_text(*given) : given.error().message;
  }
  std::string set_prefix(std::string_view text) {
    const Result<> set = plan_.set_prefix(parse_prefix(text).value(), cluster_);
    return set ? "set" : set.error().message;
  }

  AddressPlan plan_ = AddressPlan::decode("").value();
  ClusterAddresses cluster_{ip("10.0.0.1")};
};

TEST_F(Plan, AutoNeverGivesAnAddressAgain) {
  EXPECT_THAT(give(1), HasSubstr("no prefix"));
  ASSERT_EQ(set_prefix("10.40.0.0/29"), "set");
  EXPECT_EQ(give(1), "10.40.0.1");
  EXPECT_EQ(give(2, "10.40.0.3"), "10.40.0.3");
  plan_.follow({});
  cluster_.insert(ip("10.40.0.5"));
  EXPECT_EQ(give(3), "10.40.0.2");
  EXPECT_EQ(give(4), "10.40.0.4");
  EXPECT_EQ(give(5), "10.40.0.6");
  EXPECT_THAT(give(6), HasSubstr("has been given once"));

  // Not even after a spell with another prefix.
  cluster_.erase(ip("10.40.0.5"));
  plan_.follow({});
  ASSERT_EQ(set_prefix("10.50.0.0/24"), "set");
  ASSERT_EQ(set_prefix("10.40.0.0/24"), "set");
  EXPECT_EQ(give(6), "10.40.0.5");
  EXPECT_EQ(give(7), "10.40.0.7");
  EXPECT_EQ(plan_.encode(),
            R"({"era":1,"format":1,"prefix":"10.40.0.0/24","used":[["10.40.0.1","10.40.0.7"]],)"
            R"("vms":{"0000000000000006":"10.40.0.5","0000000000000007":"10.40.0.7"}})");
}

TEST_F(Plan, ACopyGetsNoAddressWhileItsOriginalHasIt) {
  ASSERT_EQ(set_prefix("10.40.0.0/24"), "set");
  ASSERT_EQ(give(1), "10.40.0.1");
  EXPECT_EQ(give(1), "10.40.0.1");
  EXPECT_EQ(give(1, "10.40.0.1"), "10.40.0.1");
  EXPECT_THAT(give(1, "10.40.0.2"), HasSubstr("already has"));
  EXPECT_THAT(give(2, "10.40.0.1"), HasSubstr("another VM has"));
  plan_.follow({{VmId{1}, 0}, {VmId{2}, 0}});  // The first one's record has yet to get it.
  EXPECT_THAT(give(2, "10.40.0.1"), HasSubstr("another VM has"));
  plan_.follow({{VmId{2}, 0}});
  EXPECT_EQ(give(2, "10.40.0.1"), "10.40.0.1");
}

TEST_F(Plan, LearnsFromTheRecordsWhatARebuildHasLost) {
  ASSERT_EQ(set_prefix("10.40.0.0/24"), "set");
  plan_.follow({{VmId{1}, ip("10.40.0.9")}});
  EXPECT_THAT(give(2, "10.40.0.9"), HasSubstr("another VM has"));
  EXPECT_FALSE(plan_.knows_all_used(Era{2}));
  EXPECT_FALSE(plan_.resume_from(ip("10.41.0.9"), Era{2}));
  ASSERT_TRUE(plan_.resume_from(ip("10.40.0.9"), Era{2}));
  EXPECT_EQ(give(2), "10.40.0.10");
  EXPECT_TRUE(AddressPlan::decode(plan_.encode())->knows_all_used(Era{2}));
}

TEST_F(Plan, RefusesWhatNoVmCanHave) {
  EXPECT_THAT(set_prefix("10.0.0.0/8"), HasSubstr("from 16 to 30"));
  EXPECT_THAT(set_prefix("127.1.0.0/24"), HasSubstr("loopback"));
  EXPECT_THAT(set_prefix("10.0.0.0/24"), HasSubstr("a host's or etcd's"));
  ASSERT_EQ(set_prefix("10.40.0.0/24"), "set");
  for (const char* outside : {"10.40.0.0", "10.40.0.255", "10.41.0.1"})
    EXPECT_THAT(give(1, outside), HasSubstr("is not between 10.40.0.1 and 10.40.0.254"));
  ASSERT_EQ(give(1, "10.40.0.200"), "10.40.0.200");
  EXPECT_THAT(set_prefix("10.40.0.0/25"), HasSubstr("a VM has 10.40.0.200"));
}

TEST_F(Plan, TheLargestFitsInOneValue) {
  ASSERT_EQ(set_prefix("100.100.0.0/16"), "set");
  const auto scattered = [](size_t number) { return static_cast<Ipv4>(ip("100.100.128.0") + 2 * number); };
  for (size_t vm = 0; vm < AddressPlan::kMostVms; ++vm)
    ASSERT_TRUE(plan_.give(VmId{vm + 1}, scattered(vm), {}));
  EXPECT_LT(plan_.encode().size(), 384 * KiB);
  EXPECT_THAT(give(0), HasSubstr("VMs at most"));
  plan_.follow({});
  EXPECT_THAT(give(0, "100.100.0.9"), HasSubstr("too scattered"));
  EXPECT_EQ(give(0), "100.100.0.1");
}

TEST(StoredPlan, KeepsLaterFieldsAndRefusesDamage) {
  const std::string later = R"({"era":1,"format":1,"later":true,"used":[],"vms":{}})";
  EXPECT_EQ(AddressPlan::decode(later)->encode(), later);
  for (const char* text :
       {"{}", R"({"format":2,"used":[],"vms":{}})", R"({"format":1,"used":[],"vms":{"1":"10.0.0.1"}})",
        R"({"format":1,"used":[["10.0.0.2","10.0.0.1"]],"vms":{}})"})
    EXPECT_EQ(AddressPlan::decode(text).error().code, Errc::corrupt) << text;
}

}  // namespace
}  // namespace keel::network::test

// One VM's bad state halts that VM. An exception that got out of it would end this program, as it would a
// daemon.
#include <gmock/gmock.h>

#include "protocol/calls/call_book.h"
#include "protocol/network/connections.h"
#include "sim/scenarios/calling.h"

namespace keel::sim {
namespace {

using std::string_view_literals::operator""sv;
using testing::HasSubstr;
using Events = std::vector<DeviceEvent>;

// "other" has the same hosts and primary as "vm". Devices are checked only when a daemon would check them.
class BadState : public Calling {
 protected:
  BadState() : Calling({.controller = true, .repair_after = 5s, .checks_each_tick = false}) {
    world.audit.has_bad_state = "vm";
  }

  void SetUp() override {
    Calling::SetUp();
    launch("other", {A.name, B.name, C.name});
  }

  // For a fault that is only in the primary's memory.
  void throw_in_primary() {
    const auto throws = [](const DeviceState& state) { return Events{state.open.at(UINT64_MAX)}; };
    A.node().amend_import(vm().record().id, throws, [](const Result<>&) { ADD_FAILURE() << "It answered."; });
  }

  bool halts() {
    return world.poll_until([&] { return status().state == VmState::halted; }, kPromised);
  }
  bool other_serves() { return answered(clients.send("other", {.kind = Order::Kind::settle}), kPromptly); }
};

struct Fault {
  std::string device;
  Events events;
  std::string found_in;
};

Events two_calls_with_one_ticket() {
  Journal journal;
  CallBook book(journal);
  for (const uint64_t number : {1, 2})
    book.put(
        {.id = {{1}, number}, .outlet = "bank", .stage = CallStage::in_doubt, .callers = {{.ticket = 7}}});
  Events events;
  for (const auto& [name, value] : journal.state().extensions)
    events.emplace_back(device::Extension{name.first, name.second, value});
  return events;
}

device::Extension too_many_unfinished_connections() {
  device::Extension traffic{extension::kTraffic};
  for (size_t count = 0; count <= network::Traffic::kMostListed; ++count) traffic.value += "\x12\x00"sv;
  return traffic;
}

std::vector<Fault> faults() {
  const RequestKey key{"client", 1};
  return {
      {"streams", {device::Inherited{.last = 0, .outcomes = {{}}}}, "streams.cc"},
      {"calls", two_calls_with_one_ticket(), "calls.cc"},
      {"network", {too_many_unfinished_connections()}, "network/device.cc"},
      // Its span begins at 2^35, beyond its table's end.
      {"used_numbers",
       {device::Extension{extension::kUsedNumbers, "", "\x08\x80\x80\x80\x80\x80\x01"}},
       "used_numbers.cc"},
      {"inbox", {device::Taken{1, key}, device::Taken{2, key}}, "inbox.cc"},
      // A series begins at 16,383, beyond its text's end.
      {"console", {device::Extension{extension::kConsoleNotes, "", "\x1a\x03\x10\xff\x7f"}}, "console.cc"},
  };
}

class BadDevice : public BadState, public testing::WithParamInterface<Fault> {};
INSTANTIATE_TEST_SUITE_P(In, BadDevice, testing::ValuesIn(faults()),
                         [](const auto& each) { return each.param.device; });

TEST_P(BadDevice, HaltsOnlyItsVmUnderEveryHeir) {
  const auto plant = [](const DeviceState&) { return GetParam().events; };
  ASSERT_TRUE(ask<void>([&](auto done) { A.node().amend_import(vm().record().id, plant, std::move(done)); }));
  A.crash();
  ASSERT_TRUE(halts());
  EXPECT_THAT(vm().record().goal.fault, HasSubstr(GetParam().found_in));
  EXPECT_THAT(status().reason, HasSubstr("keel vm start vm"));
  EXPECT_TRUE(status().has_fault);
  EXPECT_TRUE(other_serves());

  // Its replicas are still kept, and no later holder meets the fault.
  const uint64_t paid = applied_at_bank();
  const Request& waiting = settle();
  ASSERT_TRUE(
      world.poll_until([&] { return status().fully_protected && world.fully_protected(vm("other")); }, 20s));
  holder().crash();
  wait(kPromised);
  EXPECT_EQ(status().state, VmState::halted);
  EXPECT_EQ(count(EventKind::halted), 1);

  operate.set_running("vm", true);
  EXPECT_TRUE(within(kPromised, [&] { return count(EventKind::halted) == 2; }));
  EXPECT_TRUE(halts());
  EXPECT_TRUE(waiting.open());
  EXPECT_EQ(applied_at_bank(), paid);
  EXPECT_TRUE(other_serves());
}

TEST_F(BadState, NothingIsCutOrReleasedUntilAStart) {
  const uint64_t paid = applied_at_bank();
  const auto slow = hold(from(A) & (to(B) | to(C)) & a<Append>());
  const Request& held = settle({&A});
  wait(30ms);
  const Position last = tip(A);
  throw_in_primary();
  const Request& later = settle({&A});
  lift(slow);
  ASSERT_TRUE(halts());
  wait(kPromised);
  EXPECT_EQ(tip(A), last);
  EXPECT_EQ(running_on(), nullptr);
  EXPECT_EQ(applied_at_bank(), paid);
  EXPECT_TRUE(held.open() && later.open());
  EXPECT_EQ(vm("other").record().generation.value, 1);
  EXPECT_TRUE(other_serves());

  operate.set_running("vm", true);
  EXPECT_EQ(recover(), "");
  EXPECT_EQ(vm().record().goal.fault, "");
  EXPECT_EQ(applied_at_bank(), paid + 2);
}

TEST_F(BadState, ItsPrimaryReportsNoCall) {
  const uint32_t plain = slow_call({.payment = 1}, 1s);
  const uint32_t keyed = slow_call({.payment = 2, .keyed = true}, 1s);
  throw_in_primary();
  ASSERT_TRUE(halts());
  EXPECT_EQ(A.node().report("").calling_for.size(), 0);
  wait(2s);
  operate.set_running("vm", true);
  EXPECT_EQ(std::tuple(told(plain), told(keyed)), std::tuple(kInDoubt, kPaid));
  EXPECT_EQ(std::tuple(applied(1), applied(2)), std::tuple(1, 1));
}

TEST_F(BadState, AStopLeavesItHalted) {
  throw_in_primary();
  ASSERT_TRUE(halts());
  const uint64_t halted_in = generation();
  operate.set_running("vm", false);
  wait(kPromised);
  EXPECT_EQ(status().state, VmState::halted);
  EXPECT_EQ(generation(), halted_in);
}

TEST_F(BadState, ItCanBeMoved) {
  throw_in_primary();
  ASSERT_TRUE(halts());
  operate.move("vm", D.name);
  EXPECT_TRUE(world.poll_until([&] { return &holder() == &D && status().state == VmState::halted; }, 10s));
  operate.set_running("vm", true);
  EXPECT_TRUE(answered(settle(), kPromised));
  EXPECT_EQ(running_on(), &D);
}

}  // namespace
}  // namespace keel::sim

#include "protocol/devices/debts.h"

#include <gmock/gmock.h>

#include "protocol/devices/inbox_notes.h"
#include "protocol/network/connections.h"

namespace keel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class DebtsTest : public testing::Test {
 protected:
  // A swap whose outcome the program has read. `owing` follows as a kernel's would.
  void pay(bool answers = true) {
    const uint64_t serial = ++owing.last;
    journal.record(device::Taken{++ticket, {"client", serial}});
    debts.note_payment();
    if (answers) journal.record(device::Replied{ticket, "paid"});
    journal.record(device::Issued{{"key", std::nullopt, "value"}});
    journal.record(device::Learned{journal.state().stream(kDefaultOutlet).issued()});
    owing.list->consumed.push_back({.serial = serial, .number = serial, .verdict = SwapVerdict::made});
  }

  // As a holder does, which makes a report first.
  void acknowledge(uint64_t through, const Owing& word) {
    debts.note_shown(debts.report(word, {}).through, word);
    debts.acknowledge({through}, word);
  }

  void end(const Owing& word, bool is_clean, Version level = kNinthLevel) {
    journal.record(device::Ended{GuestExit{}});
    debts.collect(word, {}, is_clean, connections.traffic(), level);
    connections.clear_traffic();
  }

  void load() {
    debts.change_program();
    journal.record(device::Ended{});
    owing = {.known = true, .keeps_read = true, .list = OwedList{}};
  }

  // Each entry's id, and how many it only counts.
  std::vector<std::pair<uint64_t, uint64_t>> listed() const {
    std::vector<std::pair<uint64_t, uint64_t>> all;
    for (const InheritedSwap& swap : debts.for_successor()) all.emplace_back(swap.serial, swap.count);
    return all;
  }

  uint64_t ticket = 0;
  Journal journal;
  Debts debts{journal};
  network::Connections connections{journal};
  Owing owing{.known = true, .keeps_read = true, .list = OwedList{}};
};

TEST_F(DebtsTest, AListFitsInOnePageWhileAnOldKernelMayShowIt) {
  for (int count = 0; count < 800; ++count) pay();
  end(owing, false, kNinthLevel - 1);
  const auto entries = listed();
  EXPECT_LT(entries.size() *
                std::string_view("id=&outlet=default&number=&outcome=made&key=&value=&value_size=").size(),
            32 * KiB);
  EXPECT_EQ(entries.front().second + entries.size() - 1, 800);
  EXPECT_EQ(entries.back(), std::pair(800UL, 0UL));
  EXPECT_EQ(debts.report(owing, {}).read.size(), entries.front().second - 1);
}

TEST_F(DebtsTest, AnUncleanEndListsAllThatWasReadAndHoldsTheNextProgram) {
  pay();
  pay();
  end(owing, false);
  load();
  EXPECT_THAT(listed(), ElementsAre(Pair(1, 0), Pair(2, 0)));
  EXPECT_TRUE(debts.holds_program());
  EXPECT_FALSE(debts.has_paid());
  EXPECT_TRUE(debts.has_ever_paid());
}

TEST_F(DebtsTest, NoAcknowledgementCoversTheTcpDataOfAProgramThatLives) {
  pay();
  connections.note_data();
  debts.note_payment();
  acknowledge(1, owing);
  EXPECT_TRUE(debts.has_traffic() && debts.stray().is_set());
  end(owing, false);
  load();
  acknowledge(1, {});
  EXPECT_THAT(listed(), ElementsAre(Pair(2, 1)));
  EXPECT_TRUE(debts.holds_program());
}

TEST_F(DebtsTest, ASuccessorIsToldWhatWasLostOnAConnection) {
  connections.note_data();
  end(owing, false);
  EXPECT_THAT(debts.for_successor().at(0).key, testing::HasSubstr("TCP"));
}

TEST_F(DebtsTest, ACleanEndOnlyInforms) {
  pay();
  end(owing, true);
  load();
  EXPECT_THAT(listed(), IsEmpty());
  EXPECT_EQ(debts.report({}, {}).read.size(), 1);
  EXPECT_FALSE(debts.holds_program());
}

TEST_F(DebtsTest, ACleanEndWithoutAListLeavesNothing) {
  pay();
  end({}, true);
  EXPECT_THAT(listed(), IsEmpty());
  EXPECT_FALSE(debts.awaits_collection());
}

TEST_F(DebtsTest, WhatTheKernelHasForgottenIsCounted) {
  for (int count = 0; count < 100; ++count) pay();
  owing.list->consumed.erase(owing.list->consumed.begin(), owing.list->consumed.begin() + 30);
  end(owing, false);
  EXPECT_EQ(listed().front(), std::pair(1UL, 30UL));
  EXPECT_EQ(debts.count(), 100);
}

TEST_F(DebtsTest, WhatWasReadNeverPushesAnUnreadOutcomeOutOfTheList) {
  pay();
  owing.list->swaps = std::exchange(owing.list->consumed, {});
  end(owing, false);
  for (int program = 0; program < 2; ++program) {
    load();
    for (size_t count = 0; count < kMostOwedListed; ++count) pay();
    end(owing, false);
  }
  debts.recall();
  const auto all = listed();
  ASSERT_EQ(all.size(), kMostOwedListed + 1);
  EXPECT_THAT(std::span(all).first(3), ElementsAre(Pair(1, 0), Pair(1026, 1025), Pair(1027, 0)));
  EXPECT_EQ(debts.count(), 2 * kMostOwedListed + 1);
}

TEST_F(DebtsTest, NoSwapIsCountedTwice) {
  for (int count = 0; count < 100; ++count) pay();
  owing.last += 5;  // It asked again.
  end(owing, false);
  EXPECT_EQ(debts.count(), 100);
  load();
  pay();
  journal.record(device::Issued{{"open", std::nullopt, "value"}});
  end({}, false);
  EXPECT_EQ(debts.count(), 102);
}

TEST_F(DebtsTest, AKernelWithoutARingGetsOneCountingEntry) {
  pay();
  pay();
  end({.known = true, .last = 2, .list = OwedList{}}, false);
  EXPECT_THAT(listed(), ElementsAre(Pair(1, 2)));
}

TEST_F(DebtsTest, AnAcknowledgementNeverAnswersForLaterSwapsOfAProgramWithoutAList) {
  pay();
  acknowledge(1, {});
  EXPECT_FALSE(debts.has_paid());
  pay();
  pay();
  acknowledge(2, {});
  EXPECT_TRUE(debts.has_paid());
  end({}, false);
  load();
  EXPECT_THAT(listed(), ElementsAre(Pair(3, 1)));
  EXPECT_TRUE(debts.holds_program());
}

TEST_F(DebtsTest, OnlyTheLatestIdMakesAProgramOneThatHasNotPaid) {
  pay();
  debts.note_call(++owing.last);
  acknowledge(1, owing);
  EXPECT_TRUE(debts.has_paid());
  debts.note_payment();
  owing.newest = 3;  // Its kernel was stopped halfway through a third.
  acknowledge(2, owing);
  EXPECT_TRUE(debts.has_paid());
  owing.newest = 0;
  acknowledge(2, owing);
  EXPECT_FALSE(Debts(journal).has_paid());
  pay();
  end(owing, false);
  EXPECT_THAT(listed(), ElementsAre(Pair(3, 0)));
}

TEST_F(DebtsTest, CallsThatAreNoPaymentsDoNotOutdateAnId) {
  pay();
  debts.note_shown(1, owing);
  owing.last += 5;
  acknowledge(1, owing);
  EXPECT_FALSE(debts.has_paid());
}

TEST_F(DebtsTest, NobodyCanAnswerForATransferThatIsUnderWay) {
  pay(false);
  acknowledge(1, owing);
  EXPECT_TRUE(debts.has_paid());
  end(owing, false);
  EXPECT_THAT(listed(), ElementsAre(Pair(1, 0)));
}

TEST_F(DebtsTest, ARequestThatCameLaterDoesNotKeepAnIdFromCounting) {
  pay();
  debts.note_shown(1, owing);
  pay(false);
  acknowledge(1, owing);
  end(owing, false);
  EXPECT_THAT(listed(), ElementsAre(Pair(2, 0)));
}

TEST_F(DebtsTest, EntriesCanBeAcknowledgedOneByOne) {
  pay();
  pay();
  end(owing, false);
  load();
  debts.note_call(owing.newest = owing.last = 1);
  owing.list->swaps = {{.serial = 1}};
  ASSERT_TRUE(debts.is_listed(3, false));
  debts.acknowledge({.only = {2, 3}}, owing);
  EXPECT_THAT(listed(), ElementsAre(Pair(1, 0)));
  EXPECT_THAT(Debts(journal).report(owing, {}).present, IsEmpty());
  EXPECT_FALSE(debts.is_listed(2, true) || debts.is_listed(3, false) || debts.seems_owed(owing));
  EXPECT_TRUE(debts.has_paid());
}

TEST_F(DebtsTest, ABusyProgramStraysUntilWhatWasShownAfterwardsIsAcknowledged) {
  pay();
  pay();
  debts.stray().set();
  debts.stray().note_shown(2);
  pay();
  debts.stray().note_shown(3);
  acknowledge(1, owing);
  EXPECT_TRUE(Debts(journal).stray().is_set());
  acknowledge(2, owing);
  EXPECT_FALSE(Debts(journal).stray().is_set());
}

TEST_F(DebtsTest, ToStrayAgainOutdatesWhatWasShown) {
  pay();
  debts.stray().set();
  debts.stray().note_shown(1);
  pay();
  inbox_notes::add_ended_tickets(journal, {7});
  debts.stray().note_shown(2);
  acknowledge(1, owing);
  EXPECT_TRUE(debts.stray().is_set());
  end(owing, false);
  load();
  EXPECT_FALSE(debts.stray().is_set());
}

}  // namespace
}  // namespace keel

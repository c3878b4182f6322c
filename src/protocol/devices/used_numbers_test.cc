#include "protocol/devices/used_numbers.h"

#include "protocol/devices/test_inbox.h"

namespace keel {
namespace {

using Kind = kernel_notes::Note::Kind;

class UsedNumbersTest : public testing::Test, protected TestInbox {
 protected:
  UsedNumbersTest() { open(); }

  void open() {
    numbers.emplace(journal, inbox->tables().pages(), [] { return 7; });
  }

  void fail_over() {
    numbers->record(0);
    reload();
    open();
  }

  void tell(const kernel_notes::Note& note, uint32_t outlet = 0) {
    numbers->hear({.step = CallStep::wants, .outlet = outlet, .request = std::string(bytes_of(note))});
  }

  bool is_used(uint64_t number, uint32_t outlet = 0) {
    tell({Kind::is_number_used, number, 1}, outlet);
    std::vector<CallAnswer> answers = numbers->read_pages();
    for (; answers.empty(); answers = numbers->read_pages()) image.supply(inbox->tables().pages());
    return answers.at(0).offset != static_cast<uint32_t>(kernel_notes::Order::number_is_new);
  }

  std::optional<UsedNumbers> numbers;
};

TEST_F(UsedNumbersTest, KnowsEachOutletsNumbersAfterAFailover) {
  for (uint64_t count = 0; count < 200'000; ++count) tell({Kind::used_number, 2 * count, count});
  fail_over();
  for (uint64_t number = 0; number < 400'000; number += 97)
    ASSERT_EQ(is_used(number), number % 2 == 0) << number;
  EXPECT_FALSE(is_used(2, 1));
}

TEST_F(UsedNumbersTest, ANewProgramMayUseThemAgain) {
  for (uint64_t count = 0; count < 20'000; ++count) tell({Kind::used_number, count, count});
  tell({Kind::used_number, 5, 0});
  fail_over();
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_FALSE(is_used(19'999));
    ASSERT_TRUE(is_used(5));
  }
  numbers->record(0);
  const device::TableMarks marks = journal.state().tables.at(Table::Name::swap_numbers);
  EXPECT_LT(marks.end - marks.begin, 20);
}

}  // namespace
}  // namespace keel

#include "protocol/devices/console.h"

#include <random>

#include "protocol/holder/import.h"
#include "protocol/state/test_image.h"

namespace keel {
namespace {

constexpr size_t kRing = ImageSizes::kConsolePages * kPageSize;

class ConsoleTest : public testing::Test {
 protected:
  ConsoleTest() { take_over(); }

  void take_over() {
    journal = Journal::load(image.read_journal()).value();
    console.emplace(journal);
  }

  void cut() {
    image.apply(console->record(0));
    image.apply(journal.take_changes().view());
  }

  void print(size_t bytes, size_t most_at_once = limits::kConsole) {
    for (const size_t end = printed.size() + bytes; printed.size() < end;) {
      std::string text(std::min(end - printed.size(), 1 + random() % most_at_once), '\0');
      std::ranges::generate(text, [this] { return static_cast<char>(random()); });
      console->print(text, {}, false);
      printed += text;
      cut();
    }
  }

  ConsoleText complete(const Console::Reading& reading) {
    return reading.pages.empty() ? reading.text
                                 : console->complete(reading, image.read(reading.pages)).value();
  }

  ConsoleText read(ConsoleCursor after, bool to_file = false) {
    return complete(console->read({after, to_file}));
  }

  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TestImage image;
  Journal journal;
  std::optional<Console> console;
  std::string printed;
};

TEST_F(ConsoleTest, KeelsOwnLineShiftsNoOffset) {
  print(2 * limits::kConsole);
  console->print("half a li", {}, false);
  console->say("it was killed");
  cut();
  take_over();
  EXPECT_TRUE(read({}).text == printed + "half a li\nkeel: it was killed\n");
}

TEST_F(ConsoleTest, AFollowerGetsEachByteOnceThroughTakeoversAndLaps) {
  std::string followed;
  for (ConsoleCursor cursor; printed.size() < 2 * kRing + MiB;) {
    const size_t scale = std::array{size_t{100}, 20 * KiB, 3 * MiB}[random() % 3];
    print(1 + random() % scale, std::min(scale, 2 * limits::kConsole));
    if (random() % 2 == 0) take_over();
    while (followed.size() < printed.size()) {
      const ConsoleText text = read(cursor);
      ASSERT_EQ(text.skipped + text.undone, 0);
      ASSERT_FALSE(text.text.empty());
      followed += text.text;
      cursor = text.next;
      ASSERT_EQ(text.later, printed.size() - followed.size());
    }
  }
  EXPECT_TRUE(followed == printed);
  EXPECT_LT(image.read_journal().size(), MiB);
}

TEST_F(ConsoleTest, AFollowerThatIsOvertakenIsToldHowFarEvenDuringItsRead) {
  print(kRing + MiB);
  const Console::Reading reading = console->read({ConsoleCursor{}});
  for (const size_t more : {size_t{0}, 300 * KiB, 2 * MiB}) {
    print(more);
    const ConsoleText text = complete(reading);
    EXPECT_EQ(text.skipped, text.offset);
    EXPECT_LE(text.offset, printed.size() - kRing);
    EXPECT_EQ(text.text.empty(), more == 2 * MiB);
    EXPECT_TRUE(text.text == printed.substr(text.offset, text.next.offset - text.offset));
  }
}

TEST_F(ConsoleTest, TheNextPrimaryFilesWhatNoCheckpointHasCalledFiled) {
  print(100);
  console->note_filed({0, 40});
  EXPECT_FALSE(journal.changed());
  cut();
  console->note_filed({0, 70});
  take_over();
  EXPECT_EQ(read({}, true).offset, 40);
  EXPECT_EQ(read({0, 50}, true).offset, 50);
  EXPECT_EQ(read({}).offset, 0);
}

TEST_F(ConsoleTest, TextAfterAForcedRecoveryIsNotTakenForWhatThatUndid) {
  print(100);
  const ConsoleCursor lost{0, 130};
  console->begin_series({7});
  print(200);
  const ConsoleText text = read(lost);
  EXPECT_EQ(std::tie(text.undone, text.next, text.text),
            std::tuple(30, ConsoleCursor{7, 300}, printed.substr(100)));
  const ConsoleText first = read({});
  EXPECT_EQ(std::tie(first.next, first.closed), std::tuple(ConsoleCursor{0, 100}, true));
  EXPECT_EQ(read(first.next).text, printed.substr(100));
}

TEST_F(ConsoleTest, ASecretIsHiddenWhereverEpochsAndTakeoversCutIt) {
  const Secrets secrets({}, {"A=abcab", "B=bcc", "C=abcabca", "D=cccccccccb", "KEEL_SECRETS=A,B,C,D"});
  EXPECT_EQ(secrets.hide("xabcabcay abcabcc cccccccccbx bc"), "x*******y ***** ********x bc");
  std::string followed;
  ConsoleCursor cursor;
  for (int left = 3000; left >= 0; --left) {
    std::string part(random() % 5, '\0');
    std::ranges::generate(part, [this] { return "abc"[random() % 3]; });
    printed += part;
    console->print(part, secrets, left == 0);
    cut();
    if (left % 50 == 0) take_over();
    const ConsoleText text = read(cursor);
    followed += text.text;
    cursor = text.next;
  }
  EXPECT_EQ(followed, secrets.hide(printed));
}

}  // namespace
}  // namespace keel

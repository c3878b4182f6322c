#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "config/files.h"
#include "host/console/folder.h"
#include "host/console/lines.h"
#include "setup/test_directory.h"

namespace keel::host {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr VmId kLoud{1};
constexpr VmId kQuiet{2};

ConsoleLines lines_of(std::string text, bool closed = false, uint64_t skipped = 0) {
  return to_lines(
      {.vm = kLoud, .text = std::move(text), .offset = 10, .next = {3}, .skipped = skipped, .closed = closed},
      {"h1"}, "vm", 5);
}

TEST(ConsoleLines, ALineWaitsForItsEndAndStaysText) {
  const ConsoleLines lines = lines_of("a\"\x1b\xff\r\nrest", false, 4);
  EXPECT_EQ(
      lines.json,
      R"({"time_ns":5,"host":"h1","vm":"vm","id":"0000000000000001-3-10-skipped","offset":6,"skipped_bytes":4})"
      "\n"
      R"({"time_ns":5,"host":"h1","vm":"vm","id":"0000000000000001-3-16","offset":10,"text":"a\"\u001b�\r"})"
      "\n");
  EXPECT_EQ(lines.next, (ConsoleCursor{3, 16}));
  EXPECT_THAT(lines_of("rest", true).json, HasSubstr(R"(-14","offset":10,"text":"rest","partial":true})"));
}

TEST(ConsoleLines, ALongLineIsPartedBetweenCharacters) {
  const std::string most(kLongestConsoleLine - 1, 'x');
  EXPECT_THAT(lines_of(most + "y\n").json, testing::EndsWith("xy\"}\n"));
  const std::string json = lines_of(most + "é\n").json;
  EXPECT_THAT(json, HasSubstr(R"(x","partial":true})"));
  EXPECT_THAT(json, HasSubstr(R"("text":"é"})"));
}

TEST(ConsoleLines, OnlyAWholeCursorIsRead) {
  EXPECT_EQ(parse_cursor(cursor_text({0xab}, {2, 99})), std::pair(VmId{0xab}, ConsoleCursor{2, 99}));
  for (const char* bad : {"", "-", "00000000000000ab-2", "00000000000000ab-2-9x", "00000000000000ab-2--9"})
    EXPECT_FALSE(parse_cursor(bad)) << bad;
}

class ConsoleFolderTest : public testing::Test {
 protected:
  void reopen() {
    folder.emplace(ConsoleFolder::Options{path, 64 * KiB, 60s, [this] { return allowed; }});
  }
  void SetUp() override { reopen(); }

  std::string text_of(const std::string& name) const {
    std::string text;
    for (const fs::path& file : std::set<fs::path>(fs::directory_iterator(path), {})) {
      if (file.filename().native().starts_with(name + ".")) text += read_file(file, MiB).value();
    }
    return text;
  }

  cluster::TestDirectory directory;
  const fs::path path = directory / "console/h1";
  Result<> allowed;
  std::optional<ConsoleFolder> folder;
};

TEST_F(ConsoleFolderTest, ALoudVmLosesItsOwnOldestLinesAlsoAfterARestart) {
  ASSERT_TRUE(folder->append(kQuiet, "quiet.v1", "only\n"));
  std::string all;
  for (int number = 0; number < 3000; ++number) {
    if (number % 700 == 0) reopen();
    const std::string line = fmt::format("{:99}\n", number);
    ASSERT_TRUE(folder->append(kLoud, "loud", line));
    all += line;
  }
  const std::string kept = text_of("loud");
  EXPECT_TRUE(all.ends_with(kept));
  EXPECT_THAT(kept.size(), testing::AllOf(testing::Gt(56 * KiB), testing::Lt(64 * KiB)));
  EXPECT_EQ(text_of("quiet.v1"), "only\n");
}

TEST_F(ConsoleFolderTest, OnlyTheFilesOfAVmThatHasLongBeenGoneAreSwept) {
  ASSERT_TRUE(folder->append(kQuiet, "quiet", "stays\n") && folder->append(kLoud, "loud", "goes\n"));
  ASSERT_TRUE(replace_file(path / "other.1.2.jsonl", "stays too"));
  reopen();
  folder->sweep({kQuiet}, Time(0s));
  folder->sweep({kQuiet}, Time(59s));
  EXPECT_EQ(text_of("loud"), "goes\n");
  folder->sweep({kQuiet}, Time(60s));
  EXPECT_EQ(text_of("loud") + text_of("quiet") + text_of("other"), "stays\nstays too");
}

TEST_F(ConsoleFolderTest, ItWritesNothingWhereItMayNotAndGoesOnAfterItsFolderIsDeleted) {
  ASSERT_TRUE(folder->append(kLoud, "loud", "first\n"));
  fs::remove_all(path);
  allowed = fail(Errc::forbidden, "not encrypted");
  EXPECT_FALSE(folder->append(kLoud, "loud", "second\n"));
  EXPECT_TRUE(fs::is_empty(path));
  allowed = {};
  EXPECT_TRUE(folder->append(kLoud, "loud", "second\n") && folder->sync(kLoud));
  EXPECT_EQ(text_of("loud"), "second\n");
}

TEST_F(ConsoleFolderTest, AWriteThatFailsLeavesNoHalfLine) {
  ASSERT_TRUE(folder->append(kLoud, "loud", "first\n"));
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{9, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> written = folder->append(kLoud, "loud", "second\n");
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_FALSE(written);
  EXPECT_TRUE(folder->append(kLoud, "loud", "second\n"));
  EXPECT_EQ(text_of("loud"), "first\nsecond\n");
}

}  // namespace
}  // namespace keel::host

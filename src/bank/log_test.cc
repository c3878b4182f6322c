#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <numeric>

#include "bank/log_writer.h"
#include "base/time.h"

namespace keel::bank {
namespace {

namespace fs = std::filesystem;
using Numbers = std::vector<uint64_t>;

Numbers up_to(size_t last) {
  Numbers numbers(last);
  std::iota(numbers.begin(), numbers.end(), 1);
  return numbers;
}

class LogTest : public testing::Test {
 protected:
  ~LogTest() override {
    writer.reset();
    fs::remove_all(files.directory);
  }

  // Gives the numbers of the entries that were replayed.
  Result<Numbers> reopen() {
    writer.reset();
    Numbers numbers;
    return LogWriter::open(files, collect(numbers),
                           [this](Error error) { failure.set_value(std::move(error)); })
        .map([&](auto opened) {
          writer = std::move(opened);
          return numbers;
        });
  }

  Result<Numbers> recover() const {
    Numbers numbers;
    return LogReader(files).recover(collect(numbers)).map([&](const auto&) { return numbers; });
  }

  static std::function<Result<>(const AuditEntry&)> collect(Numbers& numbers) {
    return [&](const AuditEntry& entry) -> Result<> {
      numbers.push_back(entry.number);
      return {};
    };
  }

  std::future<void> start_write(uint64_t number, size_t bytes = 40) {
    writer->append({.decided_ns = wall_clock_ns(), .number = number, .value = std::string(bytes, 'v')});
    const auto synced = std::make_shared<std::promise<void>>();
    writer->sync([synced] { synced->set_value(); });
    return synced->get_future();
  }

  void write(const Numbers& numbers, size_t bytes = 40) {
    for (const uint64_t number : numbers) start_write(number, bytes).get();
  }

  std::string first_segment() const {
    std::ifstream file(files.segment(0), std::ios::binary);
    return {std::istreambuf_iterator(file), {}};
  }

  void set_first_segment(const std::string& bytes) const {
    std::ofstream(files.segment(0), std::ios::binary | std::ios::in) << bytes;
  }

  // The last frame with entries.
  Frame last_frame() const {
    const Bytes segment(first_segment());
    Frame last;
    for (auto frame = decode_frame(segment, 0, 0); frame; frame = decode_frame(segment, 0, frame->end())) {
      if (!frame->entries.empty()) last = *frame;
    }
    return last;
  }

  LogFiles files{fs::temp_directory_path() / fmt::format("keel-bank-log-{}", getpid()), 8 * KiB};
  std::unique_ptr<LogWriter> writer;
  std::promise<Error> failure;
};

TEST_F(LogTest, ReplaysAcrossSegmentsAndRestarts) {
  for (uint64_t written = 0; written < 60; written += 3) {
    ASSERT_EQ(reopen(), up_to(written));
    write({written + 1, written + 2, written + 3}, 700);
  }
  EXPECT_TRUE(fs::exists(files.segment(5)));
}

TEST_F(LogTest, PagesGiveTheTimeOfTheSyncThatCameBeforeTheAnswer) {
  ASSERT_TRUE(reopen());
  std::vector<int64_t> answered;
  for (const uint64_t number : up_to(300)) {
    write({number}, 700);
    answered.push_back(wall_clock_ns());
  }
  std::promise<void> published;
  writer->publish([&] { published.set_value(); });
  published.get_future().get();

  LogReader reader(files);
  Numbers numbers;
  size_t pages = 0;
  for (auto page = reader.page(0); !page.value().entries.empty(); page = reader.page(page->next), ++pages) {
    for (const AuditEntry& entry : page->entries) {
      EXPECT_GT(entry.durable_ns, entry.decided_ns);
      EXPECT_LE(entry.durable_ns, answered.at(numbers.size()));
      numbers.push_back(entry.number);
    }
  }
  EXPECT_EQ(numbers, up_to(300));
  EXPECT_GT(pages, 1);
  for (const uint64_t offset : {uint64_t{8}, UINT64_MAX})
    EXPECT_EQ(reader.page(offset).error().code, Errc::invalid);
}

TEST_F(LogTest, ATornLastFrameIsDroppedWhole) {
  ASSERT_TRUE(reopen());
  write(up_to(3));
  writer.reset();
  const Frame last = last_frame();
  std::string whole = first_segment();
  std::fill(whole.begin() + static_cast<ptrdiff_t>(last.end()), whole.end(), '\0');

  for (size_t split = last.header.offset; split < last.end(); ++split) {
    for (const auto& [from, to] : {std::pair(split, last.end()), {last.header.offset, split}}) {
      const std::string torn = std::string(whole).replace(from, to - from, to - from, '\0');
      set_first_segment(torn);
      ASSERT_EQ(recover(), up_to(torn == whole ? 3 : 2)) << from << ' ' << to;
    }
  }
  ASSERT_EQ(reopen(), up_to(2));
  write({3, 4}, 1);
  EXPECT_EQ(reopen(), up_to(4));
}

TEST_F(LogTest, DamageToAnythingConfirmedIsRefused) {
  ASSERT_TRUE(reopen());
  write(up_to(3));
  writer.reset();
  const std::string whole = first_segment();
  for (size_t at = 0, end = last_frame().end(); at < end; ++at) {
    std::string damaged = whole;
    damaged[at] ^= 1;
    set_first_segment(damaged);
    // Only padding may change unnoticed.
    const auto numbers = recover();
    ASSERT_TRUE(numbers ? *numbers == up_to(3) && whole[at] == 0 : numbers.error().code == Errc::corrupt)
        << at;
  }
}

TEST_F(LogTest, AMissingOrShortSegmentIsRefused) {
  ASSERT_TRUE(reopen());
  write(up_to(40), 700);
  writer.reset();
  fs::resize_file(files.segment(1), 100);
  EXPECT_EQ(reopen().error().code, Errc::io);
  fs::remove(files.segment(1));
  EXPECT_EQ(reopen().error().code, Errc::corrupt);
}

TEST_F(LogTest, NothingIsConfirmedAfterAFailedWrite) {
  ASSERT_TRUE(reopen());
  ASSERT_TRUE(reopen());  // The second segment now exists, so the third is the first to fail.
  fs::create_directory(files.directory / "next.tmp");
  auto failed = failure.get_future();
  uint64_t confirmed = 0;
  try {
    for (; confirmed < 100; ++confirmed) start_write(confirmed + 1, 700).get();
  } catch (const std::future_error&) {
    // The writer dropped this entry's callback without calling it.
  }
  ASSERT_LT(confirmed, 100);
  EXPECT_EQ(failed.get().code, Errc::io);
  EXPECT_EQ(start_write(confirmed + 2).wait_for(50ms), std::future_status::timeout);
  fs::remove(files.directory / "next.tmp");
  EXPECT_EQ(reopen(), up_to(confirmed));
}

TEST_F(LogTest, ASecondBankIsKeptOut) {
  ASSERT_TRUE(reopen());
  Numbers numbers;
  EXPECT_EQ(LogWriter::open(files, collect(numbers), {}).error().code, Errc::conflict);
}

TEST_F(LogTest, NothingIsConfirmedInAFileThatWasReplaced) {
  ASSERT_TRUE(reopen());
  write({1});
  fs::copy_file(files.segment(0), files.directory / "copy");
  fs::rename(files.directory / "copy", files.segment(0));
  std::future<void> confirmed = start_write(2);
  EXPECT_THAT(failure.get_future().get().message, testing::HasSubstr("was replaced"));
  writer.reset();
  EXPECT_THROW(confirmed.get(), std::future_error);
}

}  // namespace
}  // namespace keel::bank

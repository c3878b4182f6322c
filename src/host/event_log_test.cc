#include "host/event_log.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
#include <sstream>

#include "client/json.h"
#include "config/files.h"
#include "net/test_support.h"

namespace keel::host {
namespace {

class EventLogTest : public ::testing::Test {
 protected:
  std::unique_ptr<EventLog> open(size_t rotate_at = 1 * MiB) {
    return std::make_unique<EventLog>(file_, HostId{"h1"}, BootId{7}, rotate_at);
  }

  // Closing the log waits for its writer, however slow the disk is.
  void record(int count, size_t rotate_at = 1 * MiB) {
    const auto log = open(rotate_at);
    for (int i = 0; i < count; ++i) log->record({.kind = EventKind::promised, .generation = {++generation_}});
  }

  std::vector<uint64_t> read_generations(std::string& cursor) {
    std::vector<uint64_t> generations;
    for (EventPage page; !(page = open()->read(cursor).value()).lines.empty(); cursor = page.cursor) {
      std::istringstream lines(page.lines);
      for (std::string line; std::getline(lines, line);) {
        if (const Result<Json> event = parse_json(line)) generations.push_back(event->at("generation"));
      }
    }
    return generations;
  }

  test::Authority temporary_;
  std::filesystem::path file_ = temporary_.folder() / "log" / "events.jsonl";
  uint64_t generation_ = 0;
};

using Generations = std::vector<uint64_t>;

TEST_F(EventLogTest, TellsEachLivingFollowerOfTheNextWriteOnly) {
  int calls = 0;
  const auto follower = [&] { return std::make_shared<const std::function<void()>>([&] { ++calls; }); };
  const auto living = follower();
  auto log = open();
  log->after_next_write(living);
  log->after_next_write(follower());
  log->record({.kind = EventKind::promised});
  log->record({.kind = EventKind::promised});
  log.reset();
  EXPECT_EQ(calls, 1);
}

TEST_F(EventLogTest, AnyDetailStaysOneLineOfJson) {
  open()->record({EventKind::halted, "teller", {1}, {2}, {3}, "a \"quoted\"\nline \xff"});
  const Json event = parse_json(read_file(file_, MiB).value()).value();
  EXPECT_EQ(event.at("kind"), "halted");
  EXPECT_EQ(event.at("seq"), 1);
  EXPECT_EQ(event.at("detail"), "a \"quoted\"\nline \xef\xbf\xbd");
}

TEST_F(EventLogTest, ACursorFollowsThroughRestartsAndARotation) {
  std::string cursor;
  record(2);
  EXPECT_EQ(read_generations(cursor), (Generations{1, 2}));
  record(1);
  record(1, 1);
  record(1);
  EXPECT_EQ(read_generations(cursor), (Generations{3, 4, 5}));
  EXPECT_EQ(read_generations(cursor), Generations{});
}

TEST_F(EventLogTest, AFileThatCannotBeMadeOrIsDeletedCostsOnlyTheEventsOfThatTime) {
  std::ofstream(file_.parent_path()) << "in the way";
  const auto log = open();
  const auto record_and_wait = [&](uint64_t generation) {
    std::promise<void> written;
    const auto follower = std::make_shared<const std::function<void()>>([&] { written.set_value(); });
    log->after_next_write(follower);
    log->record({.kind = EventKind::promised, .generation = {generation}});
    written.get_future().wait();
  };
  record_and_wait(1);
  std::string cursor = log->read("end").value().cursor;
  for (const uint64_t generation : {2, 3}) {
    std::filesystem::remove_all(file_.parent_path());
    record_and_wait(generation);
    EXPECT_EQ(read_generations(cursor), Generations{generation});
    cursor.clear();
  }
}

TEST_F(EventLogTest, EndSkipsToThePresent) {
  record(3);
  std::string cursor = open()->read("end").value().cursor;
  record(1);
  EXPECT_EQ(read_generations(cursor), Generations{4});
  EXPECT_EQ(open()->read("nonsense").error().code, Errc::invalid);
}

TEST_F(EventLogTest, AStalledDiskHoldsNobodyUpAndLosesNothing) {
  constexpr uint64_t kEvents = 5000;  // Far more than a pipe holds.
  std::filesystem::create_directory(file_.parent_path());
  ASSERT_EQ(mkfifo(file_.c_str(), 0600), 0);
  const auto log = open();
  for (uint64_t i = 0; i < kEvents; ++i) log->record({.kind = EventKind::promised});
  std::ifstream pipe(file_);
  std::string line;
  for (uint64_t seq = 1; seq <= kEvents; ++seq) {
    std::getline(pipe, line);
    EXPECT_EQ(parse_json(line).value().at("seq"), seq);
  }
}

TEST_F(EventLogTest, ATornLineDoesNotSpoilTheNext) {
  record(1);
  std::ofstream(file_, std::ios::app) << R"({"time_ns":12)";
  record(1);
  std::string cursor;
  EXPECT_EQ(read_generations(cursor), (Generations{1, 2}));
}

}  // namespace
}  // namespace keel::host

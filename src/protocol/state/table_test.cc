#include "protocol/state/table.h"

#include <deque>
#include <random>

#include "protocol/state/test_image.h"

namespace keel {
namespace {

// Its cache is tiny, so most reads miss at first.
class TableTest : public testing::Test {
 protected:
  void SetUp() override {
    image.sizes.key_pages = 64 * MiB / kPageSize;
    reopen();
  }

  void reopen() {
    journal = Journal::load(image.read_journal()).value();
    EXPECT_TRUE(Table::is_sound(Table::Name::keys, journal.state(), image.sizes));
    pages = PageCache(8);
    table.emplace(Table::Name::keys, journal, pages, [] { return 7; }).grow_to(image.sizes);
  }

  void cut() {
    table->record();
    unapplied.push_back(pages.take_changes(++last) + std::string(journal.take_changes().view()));
  }

  void apply(size_t keep = 0) {
    for (; unapplied.size() > keep; unapplied.pop_front()) image.apply(unapplied.front());
    pages.begin_round();
    pages.trim(last - unapplied.size());
  }

  template <class Read>
  auto read(const Read& ask) {
    decltype(ask()) found;
    while (!pages.attempt([&] { table->catch_up(), found = ask(); })) image.supply(pages);
    return found;
  }

  std::optional<std::string> get(const std::string& key) {
    const auto entry = read([&] { return table->find(key); });
    return entry ? std::optional<std::string>(entry->value()) : std::nullopt;
  }

  Table::Entry oldest() {
    return read([&] { return table->read(table->begin()); }).value();
  }

  TestImage image;
  Journal journal;
  PageCache pages;
  std::optional<Table> table;
  std::deque<std::string> unapplied;
  CheckpointNumber last = 0;
};

TEST_F(TableTest, AgreesWithAMapThroughCrashesAndLateImages) {
  std::mt19937_64 random(1);
  std::map<std::string, std::string> model;
  for (int step = 1; step <= 60'000; ++step) {
    const std::string key = fmt::to_string(random() % 8000);
    const auto known = model.find(key);
    const uint64_t choice = random() % 100;
    if (choice < 40) {
      model[key] =
          fmt::to_string(step) + std::string(random() % (choice == 0 ? 40'000 : 60), choice % 2 ? 'v' : '\0');
      table->add(key, model[key]);
    } else if (choice < 60 && !table->empty()) {
      const Table::Entry entry = oldest();
      if (read([&] { return table->is_latest(entry); })) {
        ASSERT_EQ(model.erase(std::string(entry.key())), 1);
      }
      table->drop_through(entry);
    } else if (choice < 62 && known != model.end()) {
      const uint64_t position = read([&] { return table->find(key); }).value().position;
      ASSERT_TRUE(read([&] { return table->unlist(table->hash(key), position); }));
      model.erase(known);
    } else if (choice < 72) {
      cut();
      apply(random() % 4);
    } else {
      ASSERT_EQ(get(key), known == model.end() ? std::nullopt : std::optional(known->second)) << step;
    }
    if (step % 1000 != 0) continue;
    cut();
    apply();
    table->add(key, "never committed");
    reopen();
  }
  EXPECT_GT(model.size(), 4000);
}

TEST_F(TableTest, GivesItsPagesBackAndUsesThemAgain) {
  for (int count = 0; count < 300; ++count) {
    table->add("large", std::string(MiB - 1, static_cast<char>(count)));
    if (count > 0) table->drop_through(oldest());
    if (count % 3 == 0) cut(), apply();
  }
  EXPECT_EQ(get("large"), std::string(MiB - 1, static_cast<char>(299)));
  table->drop_through(oldest());
  cut();
  apply();
  EXPECT_EQ(get("large"), std::nullopt);
  EXPECT_LT(image.pages_in_use(), 10);
}

TEST_F(TableTest, ListsEachKeyOnceWhileItGrows) {
  std::multiset<std::string> listed;
  for (int count = 0; count < 3000; ++count) table->add(fmt::format("old {}", count), "");
  int added = 0;
  for (Table::Listing page{.next = 0}; page.next;) {
    page = read([&, from = *page.next] { return table->list(from, 200); });
    for (const uint64_t position : page.positions)
      listed.emplace(read([&] { return table->read(position); })->key());
    for (int count = 0; count < 100; ++count) {
      table->add(fmt::format("new {}", ++added), "");
      table->add(fmt::format("old {}", added % 3000), "again");
    }
  }
  for (int count = 0; count < 3000; ++count)
    ASSERT_EQ(listed.count(fmt::format("old {}", count)), 1) << count;
}

TEST_F(TableTest, IsNotSoundInLessRoomOrWithOtherMarks) {
  for (int count = 0; count < 50; ++count) table->add("key", std::string(MiB, 'v'));
  cut();
  DeviceState state = journal.state();
  EXPECT_TRUE(Table::is_sound(Table::Name::keys, state, image.sizes));
  EXPECT_FALSE(Table::is_sound(Table::Name::keys, state, {.key_pages = 8 * MiB / kPageSize}));
  state.tables.at(Table::Name::keys).end += MiB;
  EXPECT_FALSE(Table::is_sound(Table::Name::keys, state, image.sizes));
}

}  // namespace
}  // namespace keel

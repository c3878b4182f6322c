// Releases on a disk, from the sender's tree to the kernel's switch.

#include <gtest/gtest-spi.h>

#include <random>

#include "base/codec.h"
#include "files/staging.h"
#include "files/test_support.h"
#include "files/tree.h"

namespace keel::files {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Files = std::map<std::string, std::string>;  // A folder's content is "/", and a link's "->TARGET".

const TarEntry kProgram{"app", "\177ELF"};

std::shared_ptr<const Tree> tree_of(std::vector<TarEntry> entries) {
  entries.push_back(kProgram);
  return Tree::from_tar(Bytes(make_tar(entries)), GiB).value();
}

std::string random_bytes(size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

void ignore(const std::string&) {}

Files files_on(Blocks& disk) {
  Volume volume(disk, Volume::Start::open, no_clock);
  Files files;
  walk(volume, [&](const std::string& path, Inode inode, mode_t type) {
    std::string& content = files[path] = S_ISLNK(type) ? "->" + volume.read_link(inode) : "/";
    if (S_ISREG(type)) content.resize(volume.status(inode).st_size);
    if (S_ISREG(type)) volume.read(inode, 0, content);
    return true;
  });
  return files;
}

// Shows each state that a crash could leave.
struct WatchedDisk final : Blocks {
  explicit WatchedDisk(uint64_t size) : disk(size / kBlockSize) {}

  uint32_t count() const override { return disk.count(); }
  void read(uint32_t block, Block& out) const override { disk.read(block, out); }
  void write_together(const BlockMap& blocks) override {
    disk.write_together(blocks);
    if (watch) watch(disk);
  }

  SparseDisk disk;
  std::function<void(SparseDisk)> watch;
};

void show(Blocks& disk, const std::string& release) {
  Volume volume(disk, Volume::Start::open, no_clock);
  ReleaseStore store(volume);
  show_release(store, release, ignore);
}

struct Vm {
  enum class Maker : uint8_t { now, earlier_keel };

  explicit Vm(std::initializer_list<TarEntry> first) : Vm(first, Maker::now) {}
  Vm(const std::vector<TarEntry>& first, Maker maker, uint64_t size = 16 * MiB) : disk(size) {
    EXPECT_TRUE(unpack_root(tree_of(first)->tar().view(), "/app", disk, GiB));
    if (maker == Maker::now) current = record_first_release(disk).value();
  }

  std::string run(Blocks& on, Ask ask, const Parcel& parcel, const std::string& name = "") {
    Volume volume(on, Volume::Start::open, no_clock);
    const Errand errand{ask, current, previous, Bytes(encode(parcel))};
    std::string answer =
        run_errand(volume, errand, name, [&](const std::string& path) { kept.push_back(path); });
    traffic += errand.parcel.size() + answer.size();
    return answer;
  }

  template <class Answer>
  Answer ask(Ask what, const Parcel& parcel) {
    SparseDisk copy = disk.disk;
    return decode<Answer>(Bytes(run(copy, what, parcel))).value();
  }

  // Returns why it was rejected, if it was.
  std::string give(const std::vector<TarEntry>& entries, const RootOptions& options = {}) try {
    const auto tree = tree_of(entries);
    Parcel parcel = tree->differences(ask<Inventory>(Ask::inventory, {}), options).value();
    comparison = ask<Comparison>(Ask::compare, parcel);
    tree->add_contents(parcel, comparison);
    const std::string name = fmt::format("{}.{}", tree->id(), ++count);
    run(disk, Ask::lay, parcel, name);
    previous = std::exchange(current, name);
    return "";
  } catch (const Rejection& rejection) {
    return rejection.why;
  }

  // Returns why it was rejected, if it was.
  std::string try_to_go_back(const FileChoices& choices = {}) try {
    Volume volume(disk, Volume::Start::open, no_clock);
    ReleaseStore store(volume);
    return_to_release(store, previous.value(), choices, ignore);
    std::swap(current, *previous);
    return "";
  } catch (const Rejection& rejection) {
    return rejection.why;
  }

  void go_back() { ASSERT_EQ(try_to_go_back({.keep = {"/"}}), ""); }

  void as_guest(const std::function<void(Volume&)>& steps) {
    Volume volume(disk, Volume::Start::open, [] { return timespec{1, 0}; });
    volume.change([&] {
      steps(volume);
      volume.free_orphans([](Inode) { return false; });
    });
  }

  void write(const std::string& path, const std::string& content) {
    as_guest([&](Volume& volume) {
      const Place place = volume.make_way(path);
      const Inode file = place.inode != 0 ? place.inode : volume.make(place, S_IFREG | 0644);
      volume.resize(file, 0);
      volume.write(file, 0, content);
    });
  }

  void remove(const std::string& path) {
    as_guest([&](Volume& volume) { volume.remove(volume.locate(kRoot, path, false)); });
  }

  struct stat status(const std::string& path) {
    Volume volume(disk, Volume::Start::open, no_clock);
    return volume.status(volume.locate(kRoot, path, false).inode);
  }

  Files files() { return files_on(disk); }

  WatchedDisk disk;
  std::string current;
  std::optional<std::string> previous;
  Comparison comparison;
  std::vector<std::string> kept;
  size_t traffic = 0;
  int count = 0;
};

// Few names and contents, so that two roots often have a path as different kinds, or a content at other
// paths.
std::vector<TarEntry> random_root(std::mt19937& random, const std::string& folder = "") {
  std::vector<TarEntry> entries;
  for (const char* name : {"a", "a.b", "c"}) {
    const std::string path = folder + name;
    const unsigned kind = random() % 6;
    if (kind < 2) entries.push_back({path, random_bytes(random() % 3 * 3000, random() % 2)});
    if (kind == 2) entries.push_back({path, random() % 2 == 0 ? "c" : "nowhere", S_IFLNK});
    if (kind == 3 && !entries.empty() && entries.back().type == S_IFREG)
      entries.push_back({path, entries.back().name, 0});
    if (kind != 4 || folder.size() > 3) continue;
    entries.push_back({path, "", S_IFDIR});
    std::ranges::move(random_root(random, path + "/"), std::back_inserter(entries));
  }
  return entries;
}

TEST(Release, WhereverACrashComesEachKeptReleaseComesBackExactly) {
  for (unsigned seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Vm vm(random_root(random), seed % 3 == 0 ? Vm::Maker::earlier_keel : Vm::Maker::now, 2 * MiB);
    vm.write("/data/rows", "the guest's");
    std::map<std::string, Files> expected{{vm.current, vm.files()}};
    vm.disk.watch = [&](SparseDisk crashed) {
      for (const std::string& release : {vm.previous.value_or(vm.current), vm.current}) {
        show(crashed, release);
        ASSERT_EQ(files_on(crashed), expected.at(release));
      }
    };
    for (int step = 0; step < 6 && !HasFailure(); ++step) {
      const std::vector<TarEntry> root = random_root(random);
      Vm fresh(root, Vm::Maker::now);
      fresh.write("/data/rows", "the guest's");
      ASSERT_EQ(vm.give(root, {.whole = true}), "");
      ASSERT_EQ(vm.files(), expected[vm.current] = fresh.files());
      if (random() % 2 == 0) vm.go_back();
      ASSERT_EQ(vm.files(), expected[vm.current]);
    }
    expect_sound(vm.disk.disk);
  }
}

// The paths that need a choice are exactly those at which the release then lacks an item that the other had
// not.
void go_back_and_check_what_was_foreseen(Vm& vm) {
  std::vector<std::string> foreseen;
  Listing from;
  {
    Volume volume(vm.disk, Volume::Start::open, no_clock);
    ReleaseStore store(volume);
    foreseen = store.data_in_way_of(*vm.previous);
    from = store.listing(vm.current).value();
  }
  vm.go_back();
  Volume volume(vm.disk, Volume::Start::open, no_clock);
  ReleaseStore store(volume);
  std::vector<std::string> lacking;
  const Listing to = store.listing(vm.current).value();
  for (const auto& [path, item] : to) {
    const Inode there = place_of(volume, path).inode;
    if (there == 0 || (from.contains(path) && from[path].hash == item.hash)) continue;
    if (item.is_folder() ? !volume.is_folder(there) : store.in_slot(item) != 0 && !store.has_content_of(item))
      lacking.push_back(path);
  }
  EXPECT_EQ(foreseen, lacking);
}

TEST(Release, WhateverTheGuestDoesItsDataStaysAndGoingBackWorks) {
  for (unsigned seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Vm vm(random_root(random), seed % 3 == 0 ? Vm::Maker::earlier_keel : Vm::Maker::now, 2 * MiB);
    const auto any_path = [&] {
      Files files = vm.files();
      files.try_emplace("/c");
      const auto& [path, content] = *std::next(files.begin(), static_cast<int>(random() % files.size()));
      return content == "/" && random() % 2 == 0 ? path + (random() % 2 == 0 ? "/a" : "/c") : path;
    };
    const auto data = [&] {
      Files files = vm.files();
      std::erase_if(files, [](const auto& file) { return file.second != "data"; });
      return files;
    };
    for (int step = 0; step < 12 && !HasFailure(); ++step) {
      const std::string path = any_path();
      const std::string other = any_path();
      try {
        vm.as_guest([&](Volume& volume) {
          const Place place = volume.locate(kRoot, path, false);
          const unsigned deed = place.inode == 0 ? 3 + random() % 2 : random() % 3;
          if (deed == 0) volume.remove(place);
          if (deed == 1) volume.rename(place, volume.locate(kRoot, other, false));
          if (deed == 2) volume.remove(place);
          if (deed == 2 || deed == 3)
            volume.write(volume.make({place.folder, place.name}, S_IFREG), 0, "data");
          if (deed == 4) volume.make(place, S_IFLNK, other);
        });
      } catch (const Refusal&) {  // As on Linux, not all of these are possible.
      }
      const Files before = data();
      if (vm.previous && random() % 3 == 0) {
        go_back_and_check_what_was_foreseen(vm);
      } else if (const std::string why = vm.give(random_root(random), {random() % 2 == 0}); !why.empty()) {
        EXPECT_THAT(
            why,
            testing::ContainsRegex(
                seed % 3 == 0 ? "opened for writing|no list of its first files|An earlier Keel did not record"
                              : "opened for writing"));
      }
      EXPECT_EQ(data(), before);
    }
  }
}

TEST(Release, APartialRootIsLaidOverAndTakenOffAgain) {
  for (const auto maker : {Vm::Maker::now, Vm::Maker::earlier_keel}) {
    Vm vm({{"usr/lib/x", "old"}, {"usr/lib/y", "stays"}, {"lib", "usr/lib", S_IFLNK}}, maker);
    const Files before = vm.files();
    ASSERT_EQ(vm.give({{"lib/x", "new"}, {"pack/age.py", "added"}}), "");
    Files after = before;
    after["/usr/lib/x"] = "new";
    after.insert({{"/pack", "/"}, {"/pack/age.py", "added"}});
    EXPECT_EQ(vm.files(), after);
    vm.write("/pack/__pycache__/age.pyc", "cache");
    vm.go_back();
    EXPECT_EQ(vm.files(), before);
  }
}

TEST(Release, AWholeRootReplacesALinkWithAFolder) {
  Vm vm{{"usr/lib/x", "old"}, {"lib", "usr/lib", S_IFLNK}};
  const Files before = vm.files();
  ASSERT_EQ(vm.give({{"usr/lib/x", "old"}, {"lib/x", "new"}}, {.whole = true}), "");
  EXPECT_EQ(vm.files()["/usr/lib/x"] + vm.files()["/lib/x"], "oldnew");
  vm.go_back();
  EXPECT_EQ(vm.files(), before);
}

TEST(Release, TheRootOfTheReleaseBeforeRemovesNothing) {
  Vm vm{{"x", "1"}};
  Files expected = vm.files();
  expected["/added"] = "unpaid";
  vm.give({{"x", "2"}, {"added", "unpaid"}});
  vm.give({{"x", "1"}});
  EXPECT_EQ(vm.files(), expected);
  EXPECT_TRUE(vm.comparison.wanted.empty());
}

TEST(Release, ItStopsAtTheGuestsDataUnlessToldToOverwrite) {
  Vm vm{{"db", "seed"}, {"x", "1"}, {"x.pyc", "1"}};
  vm.write("/db", "rows");
  vm.write("/db-wal", "more rows");
  vm.write("/log", "lines");
  vm.write("/x.pyc", "v3\r\ncompiled again");
  const Files before = vm.files();
  EXPECT_THAT(vm.give({{"db", "newer"}, {"log", ""}, {"x", "2"}}), HasSubstr("changes /db, /log, which"));
  EXPECT_THAT(vm.comparison.conflicts, ElementsAre("/db", "/log"));
  EXPECT_EQ(vm.files(), before);

  ASSERT_EQ(vm.give({{"db", "seed"}, {"x", "2"}, {"x.pyc", "2"}}), "");
  EXPECT_THAT(vm.kept, ElementsAre("/db"));
  EXPECT_EQ(vm.files()["/db"] + vm.files()["/x.pyc"], "rows2");

  const Files with_data = vm.files();
  ASSERT_EQ(vm.give({{"db", "newer"}}, {.overwrite = {"/db"}}), "");
  EXPECT_EQ(vm.files()["/db"], "newer");
  EXPECT_FALSE(vm.files().contains("/db-wal"));
  vm.go_back();
  EXPECT_EQ(vm.files(), with_data);
  EXPECT_THAT(vm.give({{"db", "newest"}}), HasSubstr("changes /db, which"));
}

TEST(Release, GoingBackKeepsWhatTheGuestHasWritten) {
  Vm vm{{"x", "1"}};
  vm.give({{"x", "2"}, {"new/db", "seed"}});
  vm.write("/new/db", "rows");
  vm.go_back();
  EXPECT_EQ(vm.files()["/x"] + vm.files()["/new/db"], "1rows");
}

TEST(Release, EachReleaseGetsBackItsOwnDataAfterAnOverwrite) {
  Vm vm{{"db", "seed"}};
  vm.write("/db-wal", "rows");
  std::map<std::string, Files> expected{{vm.current, vm.files()}};
  vm.give({{"db", "newer"}}, {.overwrite = {"/db"}});
  vm.write("/db", "other rows");
  vm.write("/db-shm", "index");
  expected[vm.current] = vm.files();
  vm.disk.watch = [&](const SparseDisk& crashed) {
    for (const auto& [release, files] : expected) {
      SparseDisk disk = crashed;
      show(disk, release);
      ASSERT_EQ(files_on(disk), files);
    }
  };
  for (int turn = 0; turn < 3; ++turn) {
    vm.go_back();
    EXPECT_EQ(vm.files(), expected[vm.current]);
  }

  vm.disk.watch = nullptr;
  for (const char* content : {"1", "2", "3"}) ASSERT_EQ(vm.give({{"x", content}}), "");
  std::vector<std::string> aside;
  vm.as_guest([&](Volume& volume) {
    volume.list(volume.find(kRoot, "lost+found"), 0, [&](const Entry& entry) {
      if (S_ISREG(entry.type)) aside.push_back("/lost+found/" + std::string(entry.name));
      return true;
    });
  });
  for (std::string& path : aside) path = contents(vm.disk, path);
  EXPECT_THAT(aside, testing::UnorderedElementsAre("other rows", "index"));
  expect_sound(vm.disk.disk);
}

TEST(Release, ANameAloneMakesNoCache) {
  Vm vm{{"x", "1"}};
  vm.write("/today.jsa", "payments");
  vm.write("/today.pyc", "payments");
  vm.write("/classes.jsa", "\xa8\xab\x0b\xf0 classes");
  vm.give({{"today.jsa", "a"}, {"today.pyc", "b"}, {"classes.jsa", "c"}});
  EXPECT_THAT(vm.comparison.conflicts, ElementsAre("/today.jsa", "/today.pyc"));
}

TEST(Release, ARemovedFileStaysRemovedUnlessTheRootChangesOrOverwritesIt) {
  Vm vm{{"job", "run"}, {"db", "seed"}, {"db-wal", "stale"}};
  vm.remove("/job");
  vm.remove("/db-wal");
  const Files before = vm.files();
  vm.give({{"job", "run"}, {"db", "seed"}, {"db-wal", "stale"}}, {.whole = true});
  EXPECT_EQ(vm.files(), before);
  vm.give({{"job", "run"}}, {.overwrite = {"/job"}, .overwrites_only_changes = true});
  EXPECT_EQ(vm.files(), before);
  vm.give({{"job", "run"}}, {.overwrite = {"/job"}});
  EXPECT_EQ(vm.files()["/job"], "run");
  vm.remove("/job");
  vm.give({{"job", "another"}});
  EXPECT_EQ(vm.files()["/job"], "another");
}

TEST(Release, WhatAWithdrawnReleaseHasConsumedDoesNotComeAgain) {
  Vm vm{{"x", "1"}};
  vm.give({{"x", "2"}, {"paid", "batch"}, {"unpaid", "batch"}});
  vm.remove("/paid");
  vm.go_back();
  ASSERT_EQ(vm.give({{"x", "3"}, {"paid", "batch"}, {"unpaid", "batch"}}), "");
  EXPECT_FALSE(vm.files().contains("/paid"));
  EXPECT_EQ(vm.files()["/unpaid"], "batch");
}

// One path, as docs/guide/files.md and docs/operations/apply.md describe it. A release is the content that it
// has there.
class PathModel {
 public:
  std::optional<std::string> content() const { return file_ ? std::optional(file_->content) : std::nullopt; }

  void edit(const std::string& content) { file_ = {content, file_ ? file_->began_as : "", true}; }

  void remove() { file_.reset(); }

  // With a standing overwrite, or none. False if it is refused.
  bool ship(const std::string& content, bool overwrites) {
    const bool is_guests = file_ && file_->is_guests;
    const bool is_new =
        content != current_ && !spent_.contains(content) && !(is_guests && file_->began_as == content);
    const bool is_due = overwrites && content != current_ && !(is_guests && file_->began_as == content);
    if ((is_new || is_due) && changed_.contains(content)) return false;
    if (is_new && is_guests && !overwrites) return false;
    if (is_new && is_guests && !is_waiting_) changed_.insert(current_);
    if (content != current_ && !is_waiting_ && (!file_ || (is_guests && !is_new))) spent_.insert(current_);
    before_ = std::exchange(current_, content);
    aside_.reset();
    if (before_ != content && std::exchange(is_waiting_, false) && is_guests) aside_ = {before_, before_};
    if (is_new || (!is_guests && before_ != content)) aside_ = std::exchange(file_, std::nullopt);
    if (is_new) file_ = {content, content};
    return true;
  }

  // Only once after each `ship`.
  void go_back() {
    if (before_ == current_) return;
    if (!file_ || file_->is_guests) spent_.insert(current_);
    if (file_ && file_->is_guests && aside_ && aside_->is_guests) changed_.insert(current_);
    current_ = before_;
    is_waiting_ = file_ && file_->is_guests && aside_ && !aside_->is_guests;
    if (aside_ && aside_->is_guests) aside_->began_as = "";
    if (!file_ || !file_->is_guests || (aside_ && aside_->is_guests)) file_ = aside_;
  }

  // The manual does not say which release's file the guest has removed, if it had another's under this one.
  bool removal_is_clear() const { return file_ && file_->began_as == current_; }

 private:
  struct File {
    std::string content;
    std::string began_as;
    bool is_guests = false;
  };

  std::string current_ = "0";
  std::string before_;
  std::optional<File> file_ = File{"0", "0"};
  std::optional<File> aside_;
  std::set<std::string> spent_;
  std::set<std::string> changed_;  // By the guest, and then set aside.
  bool is_waiting_ = false;  // The guest has not had the release's file, because its own was in the way.
};

TEST(Release, AnyHistoryOfAPathFollowsTheManual) {
  for (unsigned seed = 0; seed < 400 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    Vm vm({{"batch", "0"}}, Vm::Maker::now, 2 * MiB);
    PathModel model;
    std::string history;
    bool can_go_back = false;
    for (int step = 0; step < 16 && !HasFailure(); ++step) {
      if (const unsigned deed = random() % 8; deed < 2 && model.content()) {
        model.edit(fmt::format("data {}", step));
        vm.write("/batch", *model.content());
        history += " edit";
      } else if (deed == 2 && model.removal_is_clear()) {
        model.remove();
        vm.remove("/batch");
        history += " remove";
      } else if (deed < 5 && std::exchange(can_go_back, false)) {
        model.go_back();
        vm.go_back();
        history += " back";
      } else {
        const std::string content = std::to_string(random() % 4);
        RootOptions options{.whole = random() % 2 == 0, .overwrites_only_changes = true};
        if (random() % 3 != 0) options.overwrite = {"/batch"};
        history += (options.overwrite.empty() ? " ship " : " overwrite ") + content;
        can_go_back = vm.give({{"batch", content}, {"code", std::to_string(random() % 2)}}, options).empty();
        ASSERT_EQ(can_go_back, model.ship(content, !options.overwrite.empty())) << history;
      }
      Files files = vm.files();
      ASSERT_EQ(files.contains("/batch") ? std::optional(files["/batch"]) : std::nullopt, model.content())
          << history;
    }
  }
}

TEST(Release, AnOverwriteThatIsTakenBackLeavesNoTraceWhereverACrashComes) {
  Vm vm{{"rates", "1"}, {"batch", "1"}};
  vm.write("/rates", "confirmed");
  vm.remove("/batch");
  const Files before = vm.files();
  const std::string first = vm.current;
  vm.disk.watch = [&](const SparseDisk& crashed) {
    Vm later({}, Vm::Maker::now);
    later.disk.disk = crashed;
    later.current = first;
    ASSERT_EQ(later.give({{"rates", "1"}, {"batch", "1"}}), "");
    ASSERT_EQ(later.files(), before);
  };
  vm.give({{"rates", "2"}, {"batch", "1"}}, {.overwrite = {"/rates", "/batch"}});
  EXPECT_EQ(vm.files()["/rates"] + vm.files()["/batch"], "21");
  vm.go_back();
}

TEST(Release, ABatchThatWasRotatedEmptiedOrMarkedDoesNotComeAgain) {
  const RootOptions standing{.overwrite = {"/batch"}, .overwrites_only_changes = true};
  for (const bool rotates : {false, true}) {
    for (const bool paid_before : {false, true}) {
      for (const std::string rest : {"", "paid"}) {
        SCOPED_TRACE(fmt::format("{} {} {}", rotates, paid_before, rest));
        Vm vm{{"batch", "1"}};
        const auto pay = [&](const std::string& content) {
          if (rotates) vm.remove("/batch");
          vm.write("/batch", content);
        };
        if (paid_before) pay("");
        ASSERT_EQ(vm.give({{"batch", "2"}}, standing), "");
        pay(rest);
        vm.go_back();
        // Where the older data has returned, this could be a settings file that is to replace it.
        ASSERT_EQ(vm.give({{"batch", "2"}}, standing).empty(), !paid_before || rest.empty());
        EXPECT_EQ(vm.files()["/batch"], paid_before ? "" : rest);
        ASSERT_EQ(vm.give({{"batch", "3"}}, standing), "");
        EXPECT_EQ(vm.files()["/batch"], "3");
      }
    }
  }
}

TEST(Release, AnEmptiedBatchDoesNotReturnWithItsRoot) {
  const RootOptions standing{.overwrite = {"/batch"}, .overwrites_only_changes = true};
  Vm vm{{"batch", "1"}};
  vm.write("/batch", "");
  ASSERT_EQ(vm.give({{"batch", "2"}}, standing), "");
  vm.write("/batch", "");
  ASSERT_EQ(vm.give({{"batch", "1"}}, standing), "");
  EXPECT_EQ(vm.files()["/batch"], "");
}

TEST(Release, AMarkedBatchDoesNotReturnWithItsRoot) {
  const RootOptions standing{.overwrite = {"/batch"}, .overwrites_only_changes = true};
  Vm vm{{"batch", "1"}};
  vm.write("/batch", "paid");
  ASSERT_EQ(vm.give({{"batch", "2"}}, standing), "");
  EXPECT_THAT(vm.give({{"batch", "1"}}), HasSubstr("may be a batch"));
  vm.write("/batch", "paid");
  EXPECT_THAT(vm.give({{"batch", "1"}}, standing), HasSubstr("may be a batch"));
  EXPECT_EQ(vm.files()["/batch"], "paid");
  ASSERT_EQ(vm.give({{"batch", "1"}}, {.overwrite = {"/batch"}}), "");
  for (const char* next : {"3", "1"}) ASSERT_EQ(vm.give({{"batch", next}}, standing), "");
  EXPECT_EQ(vm.files()["/batch"], "1");
}

TEST(Release, ARetryDoesNotQuietlyKeepTheSettingsThatItIsToOverwrite) {
  const RootOptions standing{.overwrite = {"/rates"}, .overwrites_only_changes = true};
  Vm vm{{"rates", "1"}};
  vm.write("/rates", "1 opened");
  ASSERT_EQ(vm.give({{"rates", "2"}}, standing), "");
  vm.write("/rates", "2 opened");
  vm.go_back();
  EXPECT_THAT(vm.give({{"rates", "2"}}, standing), HasSubstr("the guest changed /rates"));
  ASSERT_EQ(vm.give({{"rates", "2"}}, {.overwrite = {"/rates"}}), "");
  EXPECT_EQ(vm.files()["/rates"], "2");
}

TEST(Release, ABatchThatWasBroughtBackIsNoLongerSpent) {
  Vm vm{{"batch", "1"}};
  vm.remove("/batch");
  for (const char* content : {"2", "3", "4", "1"}) vm.give({{"batch", content}});
  EXPECT_FALSE(vm.files().contains("/batch"));
  EXPECT_THAT(vm.kept, ElementsAre("/batch"));
  vm.give({{"batch", "1"}}, {.overwrite = {"/batch"}});
  for (const char* content : {"2", "1"}) vm.give({{"batch", content}});
  EXPECT_EQ(vm.files()["/batch"], "1");
}

TEST(Release, AStandingOverwriteIgnoresAChangeOfMode) {
  Vm vm{{"rates", "1"}};
  vm.write("/rates", "confirmed");
  TarEntry rates{"rates", "1"};
  rates.permissions = 0600;
  ASSERT_EQ(vm.give({rates}, {.overwrite = {"/rates"}, .overwrites_only_changes = true}), "");
  EXPECT_EQ(vm.files()["/rates"], "confirmed");
}

TEST(Release, TheCurrentRootAsAWholeOneOnlyRemovesWhatItLacks) {
  Vm vm{{"left over", ""}};
  const std::vector<TarEntry> root{{"job", "run"}, {"rates", "1"}};
  vm.give(root);
  vm.remove("/job");
  vm.write("/rates", "2");
  Files expected = vm.files();
  expected.erase("/left over");
  for (const int changes : {1, 0}) {
    ASSERT_EQ(vm.give(root, {.whole = true, .is_current = true}), "");
    EXPECT_EQ(vm.comparison.changes, changes);
    EXPECT_EQ(vm.files(), expected);
  }
}

TEST(Release, APartialRootOfTheReleaseBeforeUndoesNothing) {
  Vm vm{{"fee", "5"}, {"limit", "none"}};
  vm.give({{"fee", "7"}});
  vm.give({{"limit", "500"}, {"blocked", "13"}});
  const Files before = vm.files();
  vm.give({{"fee", "7"}});
  EXPECT_EQ(vm.files(), before);
}

TEST(Release, OnAnEarlierKeelsDiskAJournalShowsTheData) {
  Vm vm({{"db", "seed"}, {"written", "seed"}}, Vm::Maker::earlier_keel);
  vm.write("/db-wal", "rows");
  vm.write("/written", "rows");
  EXPECT_THAT(vm.give({{"db", "newer"}}), HasSubstr("changes /db, which"));
  EXPECT_EQ(vm.give({{"db", "seed"}, {"written", "seed"}}), "");
  EXPECT_EQ(vm.files()["/written"], "rows");
}

TEST(Release, AnEarlierKeelsDiskRegainsNoBatchUnlessItIsNamed) {
  const std::vector<TarEntry> root{{"spool", "", S_IFDIR}, {"spool/jan", "pay"}, {"lib/old", ""}};
  for (const bool refills : {false, true}) {
    Vm vm(root, Vm::Maker::earlier_keel);
    vm.remove("/spool/jan");
    if (refills) vm.write("/spool/log", "paid");
    EXPECT_THAT(vm.give(root), HasSubstr("adds /spool/jan."));
    EXPECT_EQ(vm.give({{"spool/jan", "pay"}, {"lib/new", ""}}, {.overwrite = {"/spool/jan"}}), "");
    EXPECT_EQ(vm.files()["/spool/jan"], "pay");
  }
}

TEST(Release, AnEarlierKeelsDiskRegainsNoBatchFromALaterRoot) {
  const std::vector<TarEntry> root{{"spool", "", S_IFDIR}, {"spool/jan", "pay"}, {"lib/old", ""}};
  Vm vm(root, Vm::Maker::earlier_keel);
  vm.remove("/spool/jan");
  for (const char* code : {"1", "2", "3"}) {
    ASSERT_EQ(vm.give({{std::string("lib/") + code, code}, {"spool/feb", code}},
                      {.whole = true, .overwrite = {"/spool/feb"}}),
              "");
    EXPECT_THAT(vm.give(root), HasSubstr("adds /spool/jan."));
  }
}

TEST(Release, AnEarlierKeelsDiskKeepsAFolderThatTheGuestHasMoved) {
  Vm vm({{"inbox", "", S_IFDIR}, {"inbox/2027", "", S_IFDIR}, {"inbox/2027/jan", "pay"}},
        Vm::Maker::earlier_keel);
  {
    Volume volume(vm.disk, Volume::Start::open, [] { return timespec{1, 0}; });
    volume.change([&] { volume.rename(place_of(volume, "/inbox"), place_of(volume, "/claimed")); });
  }
  for (const char* code : {"2", "3"}) ASSERT_EQ(vm.give({{"code", code}}, {.whole = true}), "");
  EXPECT_EQ(vm.files()["/claimed/2027/jan"], "pay");
}

TEST(Release, ABatchThatWasAlsoCopiedInDoesNotComeAgain) {
  for (const bool paid_after_going_back : {false, true}) {
    Vm vm{{"x", "1"}};
    vm.write("/batch", "pay");
    ASSERT_EQ(vm.give({{"x", "2"}, {"batch", "pay"}}), "");
    if (paid_after_going_back) vm.go_back();
    vm.remove("/batch");
    if (!paid_after_going_back) vm.go_back();
    ASSERT_EQ(vm.give({{"x", "3"}, {"batch", "pay"}}), "");
    EXPECT_FALSE(vm.files().contains("/batch"));
  }
}

TEST(Release, AFileThatWasOnlyOpenedForWritingGoesBack) {
  Vm vm{{"fee", "1"}};
  vm.give({{"fee", "100"}});
  vm.as_guest([](Volume& volume) { volume.set_stamp(place_of(volume, "/fee").inode, std::nullopt); });
  for (const char* fee : {"1", "100"}) {
    vm.go_back();
    EXPECT_EQ(vm.files()["/fee"], fee);
  }
}

TEST(Release, AnAddedFileThatWasOnlyOpenedForWritingGoesBack) {
  Vm vm{{"code", "1"}};
  vm.give({{"fee", "100"}});
  vm.as_guest([](Volume& volume) { volume.set_stamp(place_of(volume, "/fee").inode, std::nullopt); });
  for (const bool is_there : {false, true}) {
    vm.go_back();
    EXPECT_EQ(vm.files().contains("/fee"), is_there);
  }
}

TEST(Release, EachHasItsOwnHardLinksWhereverACrashComes) {
  const auto root = [](bool linked) {
    return std::vector<TarEntry>{{"credits", "head"},
                                 linked ? TarEntry{"debits", "credits", 0} : TarEntry{"debits", "head"}};
  };
  const auto are_linked = [](Blocks& disk) {
    Volume volume(disk, Volume::Start::open, no_clock);
    return place_of(volume, "/credits").inode == place_of(volume, "/debits").inode;
  };
  for (const bool at_first : {false, true}) {
    Vm vm(root(at_first), Vm::Maker::now);
    vm.disk.watch = [&, first = vm.current, files = vm.files()](SparseDisk crashed) {
      show(crashed, first);
      ASSERT_EQ(are_linked(crashed), at_first);
      ASSERT_EQ(files_on(crashed), files);
    };
    ASSERT_EQ(vm.give(root(!at_first), {.whole = true}), "");
    EXPECT_EQ(vm.comparison.changes, 1);
    for (const bool linked : {!at_first, at_first, !at_first}) {
      EXPECT_EQ(are_linked(vm.disk), linked);
      vm.go_back();
    }
    ASSERT_EQ(vm.give(root(at_first), {.whole = true}), "");
    EXPECT_EQ(vm.comparison.changes, 0);
    expect_sound(vm.disk.disk);
  }
}

TEST(Release, TheGuestsOwnHardLinksAndModesStay) {
  for (const auto maker : {Vm::Maker::now, Vm::Maker::earlier_keel}) {
    for (const std::string folder : {"/", "/books/"}) {
      const auto root = [&](const char* code) {
        return std::vector<TarEntry>{{"." + folder + "book", ""},
                                     {"." + folder + "current", ""},
                                     {"code", code},
                                     {"x", ""},
                                     {"y", "x", 0}};
      };
      Vm vm(root("1"), maker);
      vm.remove(folder + "current");
      vm.as_guest([&](Volume& volume) {
        const Inode book = place_of(volume, folder + "book").inode;
        volume.link(place_of(volume, folder + "current"), book);
        for (const Inode file : {book, place_of(volume, "/x").inode}) volume.set(file, {S_IFREG | 0400});
      });
      const auto check = [&] {
        EXPECT_EQ(vm.status(folder + "book").st_ino, vm.status(folder + "current").st_ino);
        EXPECT_EQ(vm.status("/x").st_ino, vm.status("/y").st_ino);
        EXPECT_EQ(vm.status(folder + "book").st_mode, S_IFREG | 0400);
        EXPECT_EQ(vm.status("/x").st_mode, S_IFREG | 0400);
      };
      if (maker == Vm::Maker::earlier_keel) {  // No listing says which links and modes its root had.
        EXPECT_THAT(vm.give(root("2")), HasSubstr("did not record"));
        ASSERT_EQ(vm.give({{"code", "2"}}), "");
        check();
        continue;
      }
      for (const bool whole : {false, true}) {
        ASSERT_EQ(vm.give(root("2"), {.whole = whole}), "");
        check();
        vm.go_back();
        check();
        vm.write(folder + "current", "row");
      }
    }
  }
}

void forget_links_and_add_a_log(Vm& vm) {
  vm.as_guest([&](Volume& volume) {
    const Inode hidden = volume.hidden_folder();
    volume.remove({hidden, "links-" + vm.current, volume.find(hidden, "links-" + vm.current)});
  });
  vm.write("/books/log", "row");
}

TEST(Release, AnEarlierKeelsHardLinksArePartedWhereTheGuestCannotHaveMadeThem) {
  Vm vm{{"books/a", "head"}, {"books/b", "books/a", 0}};
  forget_links_and_add_a_log(vm);
  EXPECT_EQ(vm.give({{"books/a", "head"}, {"books/b", "head"}}), "");
  EXPECT_EQ(vm.status("/books/a").st_nlink, 1);
}

TEST(Release, ARootMustSayWhatBecomesOfAHardLinkThatEitherMayHaveMade) {
  const std::vector<TarEntry> linked{{"books/a", "head"}, {"books/b", "books/a", 0}};
  const std::vector<TarEntry> apart{{"books/a", "head"}, {"books/b", "head"}};
  for (const bool overwrites : {false, true}) {
    Vm vm(linked, Vm::Maker::now);
    forget_links_and_add_a_log(vm);
    vm.as_guest([](Volume& volume) { volume.set(place_of(volume, "/books/a").inode, {S_IFREG | 0400}); });
    for (const char* code : {"1", "2", "3"}) {
      EXPECT_THAT(vm.give(apart), HasSubstr("/books/a, /books/b"));
      ASSERT_EQ(vm.give({{"code", code}}), "");
    }
    RootOptions options;
    if (overwrites) {
      options.overwrite = {"/books/b"};
    } else {
      ASSERT_EQ(vm.give(linked), "");
      EXPECT_EQ(vm.status("/books/a").st_nlink, 2);
    }
    ASSERT_EQ(vm.give(apart, options), "");
    EXPECT_NE(vm.status("/books/a").st_ino, vm.status("/books/b").st_ino);
    vm.go_back();
    EXPECT_EQ(vm.status("/books/a").st_ino, vm.status("/books/b").st_ino);
  }
}

TEST(Release, AWrittenLinkWhoseNameWasDroppedIsPartedWhenThatReturnsAsAFile) {
  for (const bool by_going_back : {false, true}) {
    Vm vm{{"a", "head"}};
    ASSERT_EQ(vm.give({{"a", "head"}, {"b", "a", 0}}), "");
    vm.write("/a", "rows");
    if (by_going_back) vm.go_back();
    for (const char* code : {"1", "2"})
      ASSERT_EQ(vm.give({{"a", "head"}, {"code", code}}, {.whole = true}), "");
    EXPECT_EQ(vm.status("/a").st_ino, vm.status("/b").st_ino);
    ASSERT_EQ(vm.give({{"a", "head"}, {"b", "head"}}), "");
    vm.write("/a", "more rows");
    EXPECT_EQ(contents(vm.disk, "/b"), "rows");
  }
}

TEST(Release, HardLinksFollowRootsThatDropNamesAndBringThemBack) {
  // Each name, with the first that its file has.
  const auto first_names = [](Vm& vm) {
    Files found;
    std::map<ino_t, std::string> first;
    for (const auto& [path, content] : vm.files())
      found[path] = first.try_emplace(vm.status(path).st_ino, path).first->second + content;
    return found;
  };
  for (unsigned seed = 0; seed < 30 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    std::string story;
    const auto draw = [&] {
      std::vector<TarEntry> root;
      std::vector<std::string> files;
      for (const char* name : {"a", "b", "c"}) {
        const unsigned kind = random() % 6;
        if (kind == 0) continue;
        if (kind < 3 && !files.empty()) {
          root.push_back({name, files[random() % files.size()], 0});
        } else {
          root.push_back({files.emplace_back(name), kind == 3 ? "other" : "head"});
        }
        story += fmt::format("{}={} ", name, root.back().content);
      }
      story += "| ";
      return root;
    };
    Vm vm(draw(), Vm::Maker::now, 2 * MiB);
    std::map<std::string, Files> expected{{vm.current, first_names(vm)}};
    for (int step = 0; step < 6; ++step) {
      const std::vector<TarEntry> root = draw();
      Vm fresh(root, Vm::Maker::now, 2 * MiB);
      ASSERT_EQ(vm.give(root, {.whole = true}), "") << story;
      ASSERT_EQ(first_names(vm), expected[vm.current] = first_names(fresh)) << story;
      while (random() % 2 == 0) {
        vm.go_back();
        story += "back | ";
        ASSERT_EQ(first_names(vm), expected[vm.current]) << story;
      }
    }
  }
}

TEST(Release, AHardLinkOnAnUnlistedDiskIsPartedOnlyOnceItIsNamed) {
  const std::vector<TarEntry> apart{{"books/a", "head"}, {"books/b", "head"}};
  Vm vm({{"books/a", "head"}, {"books/b", "books/a", 0}}, Vm::Maker::earlier_keel);
  vm.write("/books/log", "row");
  for (const char* code : {"1", "2"}) {
    EXPECT_THAT(vm.give(apart), HasSubstr("/books/a, /books/b"));
    ASSERT_EQ(vm.give({{"code", code}}, {.overwrite = {"/code"}}), "");
  }
  EXPECT_EQ(vm.status("/books/a").st_nlink, 2);
  ASSERT_EQ(vm.give(apart, {.overwrite = {"/books/b"}}), "");
  EXPECT_EQ(vm.status("/books/a").st_nlink, 1);
}

TEST(Release, AModeOnAnUnlistedDiskIsChangedOnlyOnceItIsNamed) {
  const std::vector<TarEntry> root{{"book", ""}, {"other", ""}};
  Vm vm(root, Vm::Maker::earlier_keel);
  const mode_t shipped = vm.status("/book").st_mode;
  vm.as_guest([](Volume& volume) { volume.set(place_of(volume, "/book").inode, {S_IFREG | 0400}); });
  for (const char* code : {"1", "2"}) {
    EXPECT_THAT(vm.give(root), HasSubstr("the mode of /book."));
    ASSERT_EQ(vm.give({{"code", code}}), "");
  }
  EXPECT_EQ(vm.status("/book").st_mode, S_IFREG | 0400);
  ASSERT_EQ(vm.give(root, {.overwrite = {"/book"}}), "");
  EXPECT_EQ(vm.status("/book").st_mode, shipped);
  EXPECT_EQ(vm.give({{"book", "", S_IFREG | 0600}}), "");
}

// As 0.3.0 leaves a disk on which it has laid a root.
void forget_removed_file(Vm& vm, const std::string& path) {
  Volume volume(vm.disk, Volume::Start::open, no_clock);
  ReleaseStore store(volume);
  for (const std::string& release : {vm.current, *vm.previous}) {
    Listing listing = store.listing(release).value();
    listing.erase(path);
    store.write_listing(release, listing);
  }
  const Inode hidden = volume.hidden_folder();
  volume.change([&] {
    volume.remove({hidden, "spent", volume.find(hidden, "spent")});
    volume.free_orphans([](Inode) { return false; });
  });
}

TEST(Release, ABatchThatAListingHasForgottenComesAgainOnlyIfItIsNamed) {
  const std::vector<TarEntry> root{{"spool/jan", "pay"}, {"lib/old", ""}};
  for (const bool goes_back : {false, true}) {
    Vm vm(root, Vm::Maker::now);
    vm.remove("/spool/jan");
    ASSERT_EQ(vm.give({{"spool/feb", "fills the gap"}, {"note", "read"}}), "");
    forget_removed_file(vm, "/spool/jan");
    vm.remove("/note");
    if (goes_back) vm.go_back();
    for (const char* name : {"lib/1", "lib/2"}) {
      EXPECT_THAT(vm.give(root), HasSubstr("adds /spool/jan."));
      ASSERT_EQ(vm.give({{name, "new"}}), "");
    }
    ASSERT_EQ(vm.give(root, {.overwrite = {"/spool/jan"}}), "");
    EXPECT_EQ(vm.files()["/spool/jan"], "pay");
  }
}

TEST(Release, GoingBackNeedsAChoiceWhereTheGuestsDataIsInTheWay) {
  Vm vm{{"fee", "1"}, {"data/ledger", ""}, {"code", "1"}};
  const std::vector<TarEntry> later{{"fee", "100"}, {"data/ledger", "head"}, {"code", "2"}};
  vm.give(later);
  for (const char* path : {"/fee", "/fee-wal", "/data/ledger"}) vm.write(path, "101");
  std::map<std::string, Files> expected{{vm.current, vm.files()}};
  EXPECT_THAT(vm.try_to_go_back(), HasSubstr("its own /data/ledger, /fee,"));
  EXPECT_THAT(vm.try_to_go_back({.keep = {"/dat"}, .overwrite = {"/fee"}}),
              HasSubstr("its own /data/ledger,"));
  EXPECT_EQ(vm.files(), expected[vm.current]);

  const FileChoices choices{.keep = {"/data"}, .overwrite = {"/fee"}};
  Files& earlier = expected[*vm.previous] = vm.files();
  earlier["/fee"] = earlier["/code"] = "1";
  earlier.erase("/fee-wal");
  vm.disk.watch = [&](const SparseDisk& crashed) {
    for (const auto& [release, files] : expected) {
      SparseDisk disk = crashed;
      Volume volume(disk, Volume::Start::open, no_clock);
      ReleaseStore store(volume);
      return_to_release(store, release, choices, ignore);
      ASSERT_EQ(files_on(disk), files);
    }
  };
  ASSERT_EQ(vm.try_to_go_back(FileChoices::from_text(choices.text())), "");
  vm.disk.watch = nullptr;
  EXPECT_EQ(vm.files(), earlier);
  EXPECT_THAT(vm.give({{"fee", "100"}}), HasSubstr("the guest changed /fee"));
  ASSERT_EQ(vm.try_to_go_back(), "");
  EXPECT_EQ(vm.files(), expected[vm.current]);
  expect_sound(vm.disk.disk);
}

TEST(Release, AComparisonNamesWhatTheGuestsDataKeptFromGoingBack) {
  Vm vm{{"fee", "1"}, {"ledger", ""}, {"code", "1"}};
  vm.give({{"fee", "100"}, {"code", "2"}});
  for (const char* path : {"/fee", "/ledger"}) vm.write(path, "101");
  EXPECT_THAT(vm.ask<Comparison>(Ask::compare, {}).conflicts, ElementsAre());
  vm.go_back();
  EXPECT_THAT(vm.ask<Comparison>(Ask::compare, {}).conflicts, ElementsAre("/fee"));
}

TEST(Release, ALinkOfTheReleaseBeforeLastDoesNotReturn) {
  Vm vm{{"a", "head"}, {"b", "a", 0}};
  for (const char* content : {"other", "head"}) ASSERT_EQ(vm.give({{"a", "head"}, {"b", content}}), "");
  EXPECT_NE(vm.status("/a").st_ino, vm.status("/b").st_ino);
}

TEST(Release, EachNewContentIsASecondLater) {
  Vm vm{{"fee", "5"}, {"same", ""}};
  time_t last = vm.status("/fee").st_mtime;
  const auto expect_later = [&] {
    EXPECT_GT(vm.status("/fee").st_mtime, std::exchange(last, vm.status("/fee").st_mtime));
  };
  vm.give({{"fee", "7"}, {"same", ""}});
  expect_later();
  vm.go_back();
  expect_later();
  vm.give({{"same", ""}}, {.whole = true});
  vm.give({{"fee", "9"}});
  expect_later();
  EXPECT_EQ(vm.status("/same").st_mtime, 0);
}

TEST(Release, OnlyDifferencesTravel) {
  std::vector<TarEntry> root{{"large", random_bytes(20 * MiB, 1)}, {"moved", random_bytes(MiB, 2)}};
  for (int i = 0; i < 3000; ++i) root.push_back({fmt::format("lib/{}/{}", i / 50, i), std::to_string(i)});
  Vm vm(root, Vm::Maker::now, 128 * MiB);
  root[0].content.insert(5 * MiB, "a line\n").erase(15 * MiB, 100);
  root[1].name = "elsewhere";
  ASSERT_EQ(vm.give(root, {.whole = true}), "");
  EXPECT_EQ(vm.comparison.changes, 3);
  EXPECT_LT(vm.traffic, 256 * KiB);
  EXPECT_TRUE(vm.files() == Vm(root, Vm::Maker::now, 128 * MiB).files());
}

TEST(Release, AFullDiskRefusesANewOneAndStillGoesBack) {
  std::vector<TarEntry> root;
  root.reserve(30);
  for (int i = 0; i < 30; ++i) root.push_back({fmt::format("lib/{:0>250}", i), "1"});
  Vm vm(root, Vm::Maker::now, 4 * MiB);
  vm.write("/lib/data", "");
  ASSERT_EQ(vm.give({{"lib", "", S_IFDIR}}, {.whole = true}), "");
  const auto room = [&] { return Volume(vm.disk, Volume::Start::open, no_clock).usage().free_blocks; };
  const uint64_t room_before = room();
  EXPECT_THAT(vm.give({{"a", random_bytes(2 * MiB, 1)}, {"b", random_bytes(2 * MiB, 2)}}),
              HasSubstr("no room"));
  show(vm.disk, vm.current);
  EXPECT_GT(room() + 4, room_before);

  for (int i = 0; i < 30; ++i) vm.write(fmt::format("/lib/{:x>250}", i), "");
  vm.write("/lib/data", std::string(room() * kBlockSize, 'd'));
  ASSERT_EQ(room(), 0);
  vm.go_back();
  for (const TarEntry& entry : root) EXPECT_EQ(contents(vm.disk, "/" + entry.name), "1");
  expect_sound(vm.disk.disk);
}

TEST(Release, OldOnesAreFreed) {
  Vm vm{{"x", ""}};
  for (unsigned seed = 0; seed < 10; ++seed) ASSERT_EQ(vm.give({{"x", random_bytes(3 * MiB, seed)}}), "");
}

TEST(Release, ARootsIdIgnoresOrder) {
  EXPECT_EQ(tree_of({{"a", "1"}, {"b", "1"}})->id(), tree_of({{"b", "1"}, {"./a", "1"}})->id());
  EXPECT_NE(tree_of({{"a", "1"}, {"b", "a", 0}})->id(), tree_of({{"b", "1"}, {"./a", "1"}})->id());
  EXPECT_NE(tree_of({{"a", "1"}})->id(), tree_of({{"a", "2"}})->id());
  EXPECT_NE(tree_of({{"a", "1"}})->id(), tree_of({{"a", "1", S_IFLNK}})->id());
  EXPECT_EQ((Vm{{"a", "1"}}).current, tree_of({{"a", "1"}})->id());
}

TEST(Release, TheGuestCannotReachTheKeptFiles) {
  Vm vm{{".keel-releases/state", "from an export"}};
  EXPECT_EQ(vm.files(), (Files{{"/app", kProgram.content}, {"/tmp", "/"}}));
  EXPECT_THROW(vm.write("/.keel-releases/state", "mine"), Refusal);
}

TEST(Release, DamagedDifferencesChangeNothing) {
  Vm vm{{"x", "1"}};
  const Files before = vm.files();
  Parcel parcel = tree_of({{"x", "2"}})->everything(false);
  for (Content& content : parcel.contents) content.pieces.at(0).literal = Bytes("3");
  EXPECT_THROW(vm.run(vm.disk, Ask::lay, parcel, "new"), Rejection);
  EXPECT_THROW(vm.run(vm.disk, Ask::lay, {.base = "another"}, "new"), Rejection);
  EXPECT_THROW(show(vm.disk, "new"), Rejection);
  EXPECT_EQ(vm.files(), before);
}

}  // namespace
}  // namespace keel::files

#include "files/copy.h"
#include "base/hash.h"

#include "files/copying.h"
#include "files/test_support.h"
#include "protocol/limits.h"
#include "vm/testing/test_vm.h"

namespace keel::files {
namespace {

using testing::HasSubstr;

Result<Copy> copy_of(const std::vector<TarEntry>& entries) {
  return Copy::from_tar(Bytes(make_tar(entries)));
}

class CopyTest : public testing::Test {
 protected:
  CopyTest() {
    const std::string root = make_tar(
        {{"etc/secret", "old"}, {"data/kept", "old"}, {"data/both", "old"}, {"data/out", "/etc", S_IFLNK}});
    EXPECT_TRUE(unpack_root(root, {}, disk, GiB));
    volume.emplace(disk, Volume::Start::open, no_clock);
    receiver.emplace(*volume, 7, 8);
  }

  void tidy() {
    while (receiver->state() == CopyReceiver::State::untidy) receiver->tidy();
    volume->free_orphans_in_steps([](Inode) { return false; });
  }

  int copy_in(const Copy& copy, const std::string& path, const std::string& name = "", uint64_t id = 0) {
    std::vector<int> errors;
    const CopyName named{hash64(encode(id != 0 ? id : ++last_id)), copy.hash_of_contents()};
    for (const Bytes& piece :
         copy.to_pieces({.id = hash64(encode(named), times), .path = path, .name = name}, named)) {
      tidy();
      if (const auto verdict = receiver->take(piece.view())) errors.push_back(verdict->error);
    }
    tidy();
    EXPECT_EQ(errors.size(), 1);
    return errors.at(0);
  }

  Result<Copy> copy_out(const std::string& path) {
    std::vector<Bytes> pieces;
    PieceWriter out([&](std::string_view piece) { pieces.emplace_back(std::string(piece)); });
    send_copy(*volume, path, out);
    return Copy::from_pieces(pieces);
  }

  SparseDisk disk{8 * MiB / kBlockSize};
  std::optional<Volume> volume;
  std::optional<CopyReceiver> receiver;
  uint64_t last_id = 1000;
  uint64_t times = 0;  // Stands for those of the files, which are part of a copy's id.
};

TEST_F(CopyTest, AFolderIsMergedAndComesBackTheSame) {
  const std::string sparse = "a" + std::string(20 * MiB, '\0') + "z";
  const Copy copy =
      copy_of(
          {{"both", "new"}, {"new/sparse", sparse}, {"new/twin", "both", 0}, {"new/up", "../..", S_IFLNK}})
          .value();
  ASSERT_EQ(copy_in(copy, "/", "data"), 0);
  EXPECT_EQ(volume->status(volume->locate(kRoot, "/data/both", true).inode).st_uid, 7);
  ASSERT_EQ(copy_in(Copy::from_tar(Bytes(copy_out("/data")->to_tar("top").value()), "top").value(), "/again"),
            0);
  EXPECT_EQ(contents(disk, "/again/kept") + contents(disk, "/again/both"), "oldnew");
  EXPECT_TRUE(contents(disk, "/again/new/sparse") == sparse);
  EXPECT_EQ(volume->locate(kRoot, "/again/new/twin", true).inode,
            volume->locate(kRoot, "/again/both", true).inode);
  EXPECT_EQ(volume->read_link(volume->locate(kRoot, "/again/new/up", false).inode), "../..");
  expect_sound(disk);
}

TEST_F(CopyTest, LargeFoldersThatOverlapAreMerged) {
  std::map<std::string, std::string> expected;
  for (const int step : {2, 3, 5}) {
    std::vector<TarEntry> entries;
    for (int number = 0; number < 500; number += step) {
      const std::string name =
          fmt::format("{:x<{}}{}", number, number % 200 + 1, number % 7 == 0 ? "/inner" : "");
      entries.push_back({name, expected[name] = std::to_string(step)});
    }
    ASSERT_EQ(copy_in(copy_of(entries).value(), "/data"), 0);
    expect_sound(disk);
  }
  for (const auto& [name, content] : expected) ASSERT_EQ(contents(disk, "/data/" + name), content);
  EXPECT_EQ(copy_out("/data")->files(), expected.size() + 3);
}

TEST_F(CopyTest, ACopyThatIsRefusedLeavesNothing) {
  const uint64_t free = volume->usage().free_blocks;
  const auto refusal = [&](TarEntry last, const std::string& path = "/data") {
    return copy_in(copy_of({{"both", "new"}, std::move(last)}).value(), path);
  };
  EXPECT_EQ(refusal({"out/secret", "new"}), ENOTDIR);
  EXPECT_EQ(refusal({"kept/inside", "new"}), ENOTDIR);
  EXPECT_EQ(refusal({"etc", "new"}, "/"), EISDIR);
  EXPECT_EQ(refusal({".keel-releases/copies", "new"}, "/"), EPERM);
  EXPECT_EQ(refusal({"a", ""}, "/no/folder"), ENOENT);
  EXPECT_EQ(refusal({"large", std::string(8 * MiB, 'x')}), ENOSPC);
  // Its blocks fit, and then the note of its id does not.
  EXPECT_EQ(refusal({"large", std::string((volume->usage().free_blocks - 2) * kBlockSize, 'x')}), ENOSPC);
  EXPECT_EQ(contents(disk, "/data/both") + contents(disk, "/etc/secret") + contents(disk, "/both"), "oldold");
  EXPECT_EQ(volume->usage().free_blocks, free - 1);  // The hidden folder.
  expect_sound(disk);
}

TEST_F(CopyTest, ARepeatChangesNothingHoweverLateItComes) {
  const auto write = [&](const char* text, uint64_t id) {
    ASSERT_EQ(copy_in(Copy::of_file(Bytes(text), 0644, 0).value(), "/file", "", id), 0);
  };
  write("first", 1);
  for (uint64_t id = 2; id < 2 * kRememberedCopies; ++id) write("second", id);
  write("last", UINT64_MAX);
  write("first", 1);
  for (uint64_t id = 2; id < 2 * kRememberedCopies; id += 7) write("second", id);
  EXPECT_EQ(copy_in(Copy::of_file(Bytes("other"), 0644, 0).value(), "/file", "", 1), EALREADY);
  EXPECT_EQ(contents(disk, "/file"), "last");
  expect_sound(disk);
}

TEST_F(CopyTest, ARepeatWithOtherTimesNeedsNeitherRoomNorItsTarget) {
  const Copy copy = Copy::of_file(Bytes(std::string(5 * MiB, 'x')), 0644, 0).value();
  for (times = 0; times < 2; ++times) ASSERT_EQ(copy_in(copy, "/data/batch", "", 1), 0);
  volume->change(
      [&] { volume->rename(volume->locate(kRoot, "/data", false), volume->locate(kRoot, "/paid", false)); });
  EXPECT_EQ(copy_in(copy, "/data/batch", "", 1), 0);
}

TEST(Copy, NoEntryOfAnArchiveOrAGuestLeadsOutOfItsTop) {
  for (const std::vector<TarEntry>& entries :
       std::vector<std::vector<TarEntry>>{{{"../a", "x"}},
                                          {{"a/../../b", "x"}},
                                          {{"/a", "x"}},
                                          {{"a", "/etc", S_IFLNK}, {"a/b", "x"}},
                                          {{"a/b", "x"}, {"a", "/etc", S_IFLNK}},
                                          {{"a", "../b", 0}},
                                          {{"a", "/etc/b", S_IFLNK}, {"b", "a", 0}},
                                          {{".", "/etc", S_IFLNK}},
                                          {{"pipe", "", S_IFIFO}},
                                          {{std::string(256, 'n'), ""}}})
    EXPECT_FALSE(copy_of(entries)) << entries.back().name;
  EXPECT_FALSE(Copy::from_tar(Bytes(make_tar({{"a", "x"}}).substr(0, 2 * kBlockSize / 8))));
  EXPECT_FALSE(Copy::from_tar(Bytes(make_tar({{"asked/a", "x"}, {"asked2", "x"}})), "asked"));

  for (const char* path : {"/..", "/../a", "/link/a", "a", "//a", "/good"}) {
    const std::string piece = encode(CopyStep(CopyEntry{"", S_IFDIR})) +
                              encode(CopyStep(CopyEntry{"/link", S_IFLNK, 0, 0, "/etc"})) +
                              encode(CopyStep(CopyEntry{path, S_IFREG})) + encode(CopyStep(CopyVerdict{}));
    EXPECT_EQ(Copy::from_pieces({Bytes(piece)}).has_value(), path == std::string("/good")) << path;
  }
}

TEST_F(CopyTest, ACopyOutPastTheLimitIsRefused) {
  volume->change(
      [&] { volume->resize(volume->locate(kRoot, "/data/kept", true).inode, limits::kCopyBytes); });
  EXPECT_TRUE(copy_out("/data/kept"));
  EXPECT_EQ(copy_out("/data").error().code, Errc::too_large);
  EXPECT_THAT(copy_out("/.keel-releases").error().message, HasSubstr("has no /.keel-releases"));
}

// The program takes the two files away as soon as it sees either, and counts.
TEST(Copy, AProgramGetsEachCopyOnceAndWholeWhereverItsRunnerDies) {
  SparseDisk disk(16 * MiB / kBlockSize);
  ASSERT_TRUE(
      unpack_root(make_tar({{"filer", vm::read_guest("filer")}, {"in", "", S_IFDIR}}), "/filer", disk, GiB));
  vm::TestVm vm({.guest = "/filer", .environment = {"KEEL_FILES=1"}, .memory = 16 * MiB, .disk = 16 * MiB});
  for (const Bytes& piece : disk.take_changes()) {
    for (std::string_view rest = piece.view(); !rest.empty();) vm.disk.apply(take_patch(rest).value());
  }
  vm.epoch_bytes = 0;
  vm.window = 1;
  vm.resume();
  ASSERT_EQ(vm.call("watch /in"), "1");

  const std::string content(300 * KiB, 'x');
  const Copy copy = copy_of({{"a", content}, {"z", content}}).value();
  constexpr uint64_t kRounds = 30;
  uint64_t attempt = 0;
  const auto send = [&](uint64_t id) {
    vm.machine->deliver_files(copy.to_pieces({++attempt, id, "/in"}, {id, 0}));
  };
  const auto verdict = [&] {
    return decode<CopyVerdict>(Bytes(vm.replies[kKernelsTicket])).value_or(CopyVerdict{});
  };
  for (uint64_t round = 1; round <= kRounds; ++round) {
    send(round);
    ASSERT_TRUE(vm.run_until(
        [&, last = vm.epochs + round] { return vm.epochs >= last || verdict().attempt == attempt; }));
    vm.crash();
    vm.resume();
    send(round);
    ASSERT_TRUE(vm.run_until([&] { return verdict().attempt == attempt; }));
    ASSERT_EQ(verdict().error, 0);
    ASSERT_EQ(vm.call("watched"), fmt::format("{} 0", round));
  }

  vm.call("hoard");
  send(kRounds + 1);
  ASSERT_TRUE(vm.run_until([&] { return verdict().attempt == attempt; })) << vm.console;
  EXPECT_EQ(verdict().error, ENOMEM);
  EXPECT_EQ(vm.call("watched"), fmt::format("{} 0", kRounds));
}

}  // namespace
}  // namespace keel::files

#include <fstream>

#include "files/test_support.h"

namespace keel::files {
namespace {

using testing::HasSubstr;

const TarEntry kProgram{"app", "\177ELF"};

SparseDisk unpacked(const std::string& tar, uint64_t size = 16 * MiB) {
  SparseDisk disk(size / kBlockSize);
  const Result<> result = unpack_root(tar, "/app", disk, GiB);
  EXPECT_TRUE(result) << result.error().message;
  return disk;
}

std::string refusal(const std::string& tar, size_t most_bytes = GiB) {
  SparseDisk disk(16 * MiB / kBlockSize);
  const Result<> result = unpack_root(tar, "/app", disk, most_bytes);
  return result ? "accepted" : result.error().message;
}

TEST(Root, EachKindOfEntryArrivesOnDisksOfEachSize) {
  const std::string tar = make_tar({kProgram,
                                    {"./usr/lib/", "", S_IFDIR},
                                    {"lib", "usr/lib", S_IFLNK},
                                    {"lib/x", "first"},
                                    {"lib/x", "second"},
                                    {"no/such/folder/y", "usr/lib/x", 0},
                                    {"dev/sda", "", S_IFBLK},
                                    {"caf\xc3\xa9", std::string(100'000, 'c')}});
  for (const uint64_t size : {1 * MiB, 129 * MiB, 300 * MiB, 256 * GiB}) {
    SparseDisk disk = unpacked(tar, size);
    EXPECT_EQ(contents(disk, "/usr/lib/x"), "second");
    EXPECT_EQ(contents(disk, "/no/such/folder/y"), "second");
    EXPECT_EQ(contents(disk, "/caf\xc3\xa9"), std::string(100'000, 'c'));
    EXPECT_EQ(contents(disk, "/dev"), "");
    if (size < GiB) expect_sound(disk);
  }
}

TEST(Root, NamesThatLeadOutStayInTheImage) {
  const std::string outside = testing::TempDir() + "keel-root-" + std::to_string(getpid());
  std::ofstream(outside) << "the host's";
  SparseDisk disk = unpacked(make_tar(
      {kProgram, {"../../../.." + outside, "dots"}, {"up", "../../..", S_IFLNK}, {"up/../through", "link"}}));
  EXPECT_EQ(contents(disk, outside), "dots");
  EXPECT_EQ(contents(disk, "/through"), "link");
  EXPECT_THAT(refusal(make_tar({kProgram, {"copy", outside, 0}})),
              HasSubstr("copy in the root: No such file"));
  EXPECT_EQ(std::filesystem::file_size(outside), 10);
  std::filesystem::remove(outside);
  expect_sound(disk);
}

TEST(Root, BadArchivesAreRefused) {
  const std::string tar = make_tar({kProgram, {"big", std::string(2 * MiB, 'b')}});
  EXPECT_THAT(refusal(std::string(5000, 'x')), HasSubstr("must be an uncompressed tar"));
  for (size_t size = 0; size < 8 * KiB; size += 512)
    EXPECT_THAT(refusal(tar.substr(0, size)), HasSubstr("cannot"));
  EXPECT_THAT(refusal(tar, MiB), HasSubstr("more than 1 MiB"));
  EXPECT_THAT(refusal(make_tar({{"big", std::string(16 * MiB, 'b')}})),
              HasSubstr("does not fit a disk of 16 MiB"));
  EXPECT_THAT(refusal(make_tar({{"other", ""}})), HasSubstr("/app in the root: No such file"));
  EXPECT_THAT(refusal(make_tar({{"app", "echo"}})), HasSubstr("Exec format error"));
  EXPECT_THAT(refusal(make_tar({{"loop", "loop", S_IFLNK}, {"loop/x", ""}})), HasSubstr("Too many levels"));
}

TEST(Root, AFolderKeepsItsLinks) {
  const std::filesystem::path folder = testing::TempDir() + "keel-folder-" + std::to_string(getpid());
  std::filesystem::create_directories(folder / "in");
  std::ofstream(folder / "in/\xff") << kProgram.content;
  std::filesystem::create_hard_link(folder / "in/\xff", folder / "same");
  std::filesystem::create_symlink("/same", folder / "app");
  std::filesystem::create_symlink("/etc", folder / "host");
  SparseDisk disk = unpacked(pack_folder(folder, GiB).value());
  EXPECT_EQ(pack_folder(folder, 1).error().code, Errc::too_large);
  std::filesystem::remove_all(folder);
  EXPECT_FALSE(pack_folder(folder, GiB));
  EXPECT_EQ(contents(disk, "/in/\xff"), kProgram.content);
  Volume volume(disk, Volume::Start::open, no_clock);
  EXPECT_EQ(volume.status(volume.find(kRoot, "same")).st_nlink, 2);
  EXPECT_EQ(volume.read_link(volume.find(kRoot, "host")), "/etc");
}

// Zeros at the end of a file look like the end of an archive.
TEST(Root, AnArchiveIsRefusedWhereverItIsCut) {
  std::string tar = make_tar({kProgram, {"zeros", std::string(2 * KiB, '\0')}, {"last", "x"}});
  tar.resize((tar.find_last_not_of('\0') / 512 + 3) * 512);
  EXPECT_EQ(refusal(tar), "accepted");
  for (size_t size = 0; size < tar.size(); size += 128)
    EXPECT_THAT(refusal(tar.substr(0, size)), HasSubstr("cannot unpack")) << size;
  EXPECT_THAT(refusal(tar + tar), HasSubstr("goes on after its end"));
}

TEST(Root, ADamagedHeaderIsRefused) {
  const std::string tar = make_tar({kProgram, {"limits", "100"}, {std::string(150, 'n'), "x"}, {"last", ""}});
  std::string damaged = tar;
  damaged[tar.find("limits") + 140] ^= 1;
  EXPECT_THAT(refusal(damaged), HasSubstr("Damaged tar archive"));
  damaged = tar;
  damaged[tar.find(" path=") - 1] = 'x';  // No checksum covers this length.
  EXPECT_THAT(refusal(damaged), HasSubstr("malformed pax"));
}

TEST(Root, LinksCannotMakeAPathTooLong) {
  std::string chain(250, 'd');
  for (int i = 0; i < 9; ++i) chain += '/' + chain.substr(0, 250);
  EXPECT_THAT(
      refusal(make_tar({kProgram, {chain, "", S_IFDIR}, {"n", chain, S_IFLNK}, {"n/" + chain, "", S_IFDIR}})),
      HasSubstr("File name too long"));
}

TEST(Root, AHardLinkToADeviceIsLeftOutWithIt) {
  SparseDisk disk =
      unpacked(make_tar({kProgram, {"./a", "", S_IFCHR}, {"b", "a", 0}, {"a", "x"}, {"c", "a", 0}}));
  EXPECT_EQ(contents(disk, "/b"), "");
  EXPECT_EQ(contents(disk, "/c"), "x");
}

TEST(Root, AFoldersHolesTakeNoRoom) {
  const std::filesystem::path folder = testing::TempDir() + "keel-holes-" + std::to_string(getpid());
  std::filesystem::create_directories(folder / "log");
  std::ofstream(folder / "app") << kProgram.content;
  (std::ofstream(folder / "log/l\xff") << "first").seekp(9 * MiB) << "last";
  std::filesystem::resize_file(folder / "log/l\xff", 20 * MiB);
  std::filesystem::create_hard_link(folder / "log/l\xff", folder / "same");
  const Result<std::string> tar = pack_folder(folder, 8 * MiB);
  std::filesystem::remove_all(folder);
  ASSERT_TRUE(tar) << tar.error().message;
  SparseDisk disk = unpacked(*tar);
  const std::string expected = std::string(20 * MiB, '\0').replace(0, 5, "first").replace(9 * MiB, 4, "last");
  EXPECT_TRUE(contents(disk, "/log/l\xff") == expected && contents(disk, "/same") == expected);
}

TEST(Root, AFileWithHolesKeepsALongPath) {
  const std::filesystem::path folder = testing::TempDir() + "keel-long-holes-" + std::to_string(getpid());
  const std::string deep = std::string(200, 'd') + "/" + std::string(200, 'e');
  const std::array names{std::string(110, 'n') + "1", std::string(110, 'n') + "2", deep + "/log"};
  std::filesystem::create_directories(folder / deep);
  std::ofstream(folder / "app") << kProgram.content;
  for (const std::string& name : names) {
    std::ofstream(folder / name) << name;
    std::filesystem::resize_file(folder / name, 9 * MiB);
  }
  const Result<std::string> tar = pack_folder(folder, 8 * MiB);
  std::filesystem::remove_all(folder);
  SparseDisk disk = unpacked(tar.value());
  for (const std::string& name : names) EXPECT_EQ(contents(disk, "/" + name).substr(0, name.size()), name);
}

// A fifth extent needs a block for the tree, besides the folder's own.
TEST(Volume, AFolderThatCannotGrowGivesNoSpace) {
  SparseDisk disk(MiB / kBlockSize);
  Volume volume(disk, Volume::Start::format, no_clock);
  Inode filler = 0;
  volume.change([&] { filler = volume.make({kRoot, "filler"}, S_IFREG); });
  const auto take_block = [&] {
    volume.change([&] { volume.write(filler, volume.status(filler).st_size, std::string(kBlockSize, 'f')); });
  };
  int names = 0;
  const auto add_name = [&] {
    volume.change([&] { volume.link({kRoot, fmt::format("{:0200}", ++names)}, filler); });
  };
  for (; volume.status(kRoot).st_size < 4 * off_t{kBlockSize}; take_block()) add_name();
  while (volume.usage().free_blocks > 1) take_block();
  EXPECT_THAT(
      [&] {
        for (;;) add_name();
      },
      testing::Throws<Refusal>(testing::Field(&Refusal::error, ENOSPC)));
  expect_sound(disk);
}

// Cutting rewrites each block of the file's extents, and there is one for every 340.
TEST(Volume, AScatteredFileIsCutInASmallTransaction) {
  struct SmallWrites : Blocks {
    uint32_t count() const override { return stored.count(); }
    void read(uint32_t block, Block& out) const override { stored.read(block, out); }
    void write_together(const BlockMap& blocks) override {
      if (blocks.size() > most) throw std::bad_alloc();
      stored.write_together(blocks);
    }
    SparseDisk stored{2 * GiB / kBlockSize};
    size_t most = SIZE_MAX;
  } disk;
  Volume volume(disk, Volume::Start::format, no_clock);
  const uint64_t room = volume.usage().free_blocks;
  Inode file = 0;
  volume.change([&] { file = volume.make({kRoot, "log"}, S_IFREG); });
  for (uint64_t at = 0; at < 8000; at += 2) volume.change([&] { volume.write(file, at * kBlockSize, "x"); });
  disk.most = 8;
  volume.change([&] { volume.resize(file, 1); });

  // This one has blocks in more groups than a transaction may now change.
  disk.most = SIZE_MAX;
  volume.change([&] {
    volume.resize(file, 1200 * MiB);
    volume.fill_holes(file, 0, 1200 * MiB);
  });
  disk.most = 8;
  volume.change([&] { volume.remove({kRoot, "log", file}); });
  volume.free_orphans_in_steps([](Inode) { return false; });
  EXPECT_EQ(volume.usage().free_blocks, room);
  expect_sound(disk.stored);
}

TEST(Volume, ManyOrphansAreFreedInOnePass) {
  struct CountedReads : Blocks {
    uint32_t count() const override { return stored.count(); }
    void read(uint32_t block, Block& out) const override {
      ++reads;
      stored.read(block, out);
    }
    void write_together(const BlockMap& blocks) override { stored.write_together(blocks); }
    SparseDisk stored{GiB / kBlockSize};
    mutable size_t reads = 0;
  } disk;
  constexpr size_t kFiles = 2000;
  const auto is_open = [](Inode inode) { return inode % 3 == 0; };
  Volume volume(disk, Volume::Start::format, no_clock);
  const uint64_t room = volume.usage().free_inodes;
  size_t open = 0;
  for (size_t made = 0; made < kFiles; ++made) {
    volume.change([&] {
      const Inode file = volume.make({kRoot, "log"}, S_IFREG);
      volume.remove({kRoot, "log", file});
      open += is_open(file) ? 1 : 0;
    });
  }
  disk.reads = 0;
  volume.free_orphans_in_steps(is_open);
  EXPECT_LT(disk.reads, 15 * kFiles);
  EXPECT_EQ(volume.usage().free_inodes, room - open);
  volume.free_orphans_in_steps([](Inode) { return false; });
  EXPECT_EQ(volume.usage().free_inodes, room);
  expect_sound(disk.stored);
}

}  // namespace
}  // namespace keel::files

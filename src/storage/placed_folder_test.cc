#include "storage/placed_folder.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

namespace keel::storage {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Placed : public testing::Test {
 protected:
  Placed() {
    std::string name = KEEL_BUILD_DIR "/place-test-XXXXXX";
    root = mkdtemp(name.data());
    data = root / "data";
  }
  ~Placed() override { fs::remove_all(root); }

  int shell(const std::string& command) const {
    return std::system(fmt::format("cd '{}' && {}", root.native(), command).c_str());  // NOLINT(cert-env33-c)
  }

  Place place() const { return PlacedFolder::open(data, host).value().place(); }

  Place make_store() const {
    EXPECT_TRUE(init_place(data, host));
    EXPECT_EQ(shell("touch data/acknowledged"), 0);
    return place();
  }

  // It also checks that nothing was written.
  std::string refusal(const HostId& as = {"h1"}) const {
    const std::string listing = "find . -mindepth 1 ! -name before -printf '%p %C@\\n'";
    EXPECT_EQ(shell(listing + " > before"), 0);
    const auto opened = PlacedFolder::open(data, as);
    EXPECT_EQ(shell(listing + " | cmp before"), 0);
    return opened || opened.error().code != Errc::not_found ? "" : opened.error().message;
  }

  const HostId host{"h1"};
  fs::path root;
  fs::path data;
};

TEST_F(Placed, NoStoreIsMadeUnasked) {
  EXPECT_THAT(refusal(), HasSubstr("has no store"));
  ASSERT_EQ(shell("mkdir -p data/lost+found"), 0);
  EXPECT_THAT(refusal(), HasSubstr("has no store"));
  EXPECT_FALSE(adopt_place(data, host));
  EXPECT_EQ(make_store().origin, Place::Origin::made);
}

TEST_F(Placed, NoStoreIsMadeOverAnother) {
  const Place first = make_store();
  EXPECT_EQ(init_place(data, host).error().code, Errc::conflict);
  EXPECT_EQ(place(), first);
}

TEST_F(Placed, ARenameKeepsThePlaceAndACopyDoesNot) {
  const Place first = make_store();
  ASSERT_EQ(shell("mv data moved && ln -s moved data"), 0);
  EXPECT_EQ(place(), first);
  ASSERT_EQ(shell("rm data && cp -a moved data"), 0);
  EXPECT_THAT(refusal(), HasSubstr("holds a copy"));
  for (int repeat = 0; repeat < 2; ++repeat) {
    ASSERT_TRUE(adopt_place(data, host));
    EXPECT_EQ(place().origin, Place::Origin::copied);
    EXPECT_NE(place().id, first.id);
  }
  ASSERT_EQ(shell("rm -r data && mv moved data"), 0);
  ASSERT_TRUE(adopt_place(data, host));
  EXPECT_EQ(place(), (Place{first.id, Place::Origin::returned}));
}

// The file system is free to give the new folder the inode of the old.
TEST_F(Placed, AFolderThatIsRestoredFromABackupIsACopy) {
  make_store();
  ASSERT_EQ(shell("cp -a data backup && rm -r data && sleep 0.02 && cp -a backup data"), 0);
  EXPECT_THAT(refusal(), HasSubstr("holds a copy"));
}

TEST_F(Placed, AnotherHostsStoreIsLeftAlone) {
  const Place first = make_store();
  EXPECT_THAT(refusal({"h2"}), HasSubstr("the store of h1"));
  EXPECT_EQ(adopt_place(data, {"h2"}).error().code, Errc::conflict);
  EXPECT_EQ(place(), first);
}

TEST_F(Placed, AnEarlierReleasesStoreIsGivenOnePlaceWhateverACrashLeft) {
  for (const char* left : {"true", "touch data/place", "truncate -s 4096 data/place"}) {
    ASSERT_EQ(shell(fmt::format("rm -rf data && mkdir data && touch data/root-a && {}", left)), 0);
    const Place first = place();
    EXPECT_EQ(first.origin, Place::Origin::upgraded);
    ASSERT_EQ(shell("truncate -s 4096 data/place"), 0);
    EXPECT_EQ(place(), first);
  }
}

TEST_F(Placed, ABadBlockOfTheFileIsMended) {
  const Place first = make_store();
  for (const size_t at : {size_t{9}, kBlockSize + 9, size_t{30}}) {
    ASSERT_EQ(shell(fmt::format("echo rot | dd status=none conv=notrunc bs=1 seek={} of=data/place", at)), 0);
    EXPECT_EQ(place(), first);
  }
}

TEST_F(Placed, AFolderThatIsDeletedWhileItIsHeldKeepsItsPlace) {
  const Place first = make_store();
  for (const char* mistake : {"rm data/*", "truncate -s 0 data/place", "cp -a data old && rm -r data",
                              "rm -r data && cp -a old data"}) {
    {
      PlacedFolder held = PlacedFolder::open(data, host).value();
      ASSERT_EQ(shell(mistake), 0);
      EXPECT_FALSE(held.files()->check()) << mistake;
      ASSERT_TRUE(held.mend()) << mistake;
      EXPECT_TRUE(held.files()->check()) << mistake;
    }
    EXPECT_EQ(place(), first) << mistake;
  }
}

TEST_F(Placed, ACopyInAFolderWithTheSameMarkIsAdoptedAsANewPlace) {
  const Place first = make_store();
  ASSERT_EQ(shell("mkdir old && mv data/* old && cp -a old/. data"), 0);
  ASSERT_TRUE(adopt_place(data, host));
  EXPECT_NE(place().id, first.id);
  EXPECT_EQ(place().origin, Place::Origin::copied);
}

TEST(PlaceFile, ItsFormIsFixed) {
  const auto file = decode_place(
      boost::algorithm::unhex(std::string("270000000100000000000000020300000000000000040000000000000005"
                                          "0000000000000002000000683118a7f9fd0bbcba81")));
  ASSERT_TRUE(file);
  EXPECT_EQ(file->place, (Place{{1}, Place::Origin::copied, 3}));
  EXPECT_EQ(file->folder, (FolderMark{4, 5}));
  EXPECT_EQ(file->host, "h1");
}

}  // namespace
}  // namespace keel::storage

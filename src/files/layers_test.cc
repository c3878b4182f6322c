#include "files/layers.h"

#include "files/listing.h"
#include "files/test_support.h"

namespace keel::files {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TarEntry folder(const std::string& name) { return {name + "/", "", S_IFDIR}; }

// What a VM would get: "/folder/", "/file=content" or "/link->target", and "x2" after a file with two names.
std::vector<std::string> flatten(const std::vector<std::vector<TarEntry>>& all) {
  Layers layers(MiB);
  for (const auto& layer : all) {
    if (const Result<> added = layers.add(make_tar(layer)); !added) return {added.error().message};
  }
  SparseDisk disk(16 * MiB / kBlockSize);
  EXPECT_TRUE(unpack_root(layers.pack(MiB).value(), std::nullopt, disk, MiB));
  Volume volume(disk, Volume::Start::open, no_clock);
  std::vector<std::string> found;
  walk(volume, [&](const std::string& path, Inode inode, mode_t type) {
    if (S_ISDIR(type) && path != "/tmp") found.push_back(path + "/");
    if (S_ISLNK(type)) found.push_back(path + "->" + volume.read_link(inode));
    if (S_ISREG(type))
      found.push_back(path + "=" + contents(disk, path) + (volume.status(inode).st_nlink == 2 ? " x2" : ""));
    return true;
  });
  std::ranges::sort(found);
  return found;
}

TEST(Layers, OneMayEndWithItsLastByteButNotBefore) {
  const std::string tar = make_tar({{"limit", "amount=125000"}});
  const size_t end = tar.rfind("125000") + 6;
  EXPECT_TRUE(Layers(MiB).add(tar.substr(0, end)));
  EXPECT_FALSE(Layers(MiB).add(tar.substr(0, end - 1)));
}

TEST(Layers, AMarkerHidesOnlyWhatIsBelowWhereverItStands) {
  const std::vector<TarEntry> below{
      {"a/old", "1"}, {"a/deep/old", "1"}, {"b/c/d", "1"}, {"e", "1"}, {"f", "1"}};
  std::vector<TarEntry> above{{"a/deep/new", "2"}, {"a/.wh..wh..opq", ""}, {".wh.b", ""},
                              {"./e", "2"},        {"./.wh.e", ""},        {"none/.wh.such", ""}};
  for (int order = 0; order < 2; ++order, std::ranges::reverse(above))
    EXPECT_THAT(flatten({below, above}), ElementsAre("/a/", "/a/deep/", "/a/deep/new=2", "/e=2", "/f=1"));
  EXPECT_THAT(flatten({below, {{".wh..wh..opq", ""}, {"g", "2"}}}), ElementsAre("/g=2"));
  EXPECT_THAT(flatten({{{"a", "1"}}, {{".wh.a", ""}}, {}, {{"a", "3"}}}), ElementsAre("/a=3"));
}

TEST(Layers, AnEntryReplacesOneOfAnotherType) {
  EXPECT_THAT(flatten({{{"a/b/c", "1"}, {"d", "1"}, {"e/f", "1"}, {"g", "1"}},
                       {{"a", "2"}, folder("d"), {"e", "a", S_IFLNK}, {"g", "", S_IFIFO}}}),
              ElementsAre("/a=2", "/d/", "/e->a"));
}

TEST(Layers, ALinkedFolderIsFollowedUnlessTheLayerReplacesIt) {
  const std::vector<TarEntry> below{{"usr/lib/a", "1"}, {"usr/lib/b", "1"}, {"lib", "usr/lib", S_IFLNK}};
  EXPECT_THAT(flatten({below, {{"lib/c", "2"}, {"lib/.wh.a", ""}}}),
              ElementsAre("/lib->usr/lib", "/usr/", "/usr/lib/", "/usr/lib/b=1", "/usr/lib/c=2"));
  EXPECT_THAT(flatten({below, {{"lib/.wh..wh..opq", ""}, folder("lib"), {"lib/b", "2"}}}),
              ElementsAre("/lib/", "/lib/b=2", "/usr/", "/usr/lib/", "/usr/lib/a=1", "/usr/lib/b=1"));
  // A folder that becomes a link has markers for its old files, which are not about the link's target.
  EXPECT_THAT(flatten({{{"new/a", "1"}, {"old/a", "1"}}, {{"old", "new", S_IFLNK}, {"old/.wh.a", ""}}}),
              ElementsAre("/new/", "/new/a=1", "/old->new"));
}

TEST(Layers, AHardLinkKeepsItsContentWhenTheOtherNameChanges) {
  const std::vector<TarEntry> below{{"a", "1"}, {"b", "a", 0}, {"c", "1"}, {"d", "c", 0}, {"é", "1"}};
  EXPECT_THAT(flatten({below, {{"a", "2"}, {".wh.c", ""}, {"f", "é", 0}}}),
              ElementsAre("/a=2", "/b=1", "/d=1", "/f=1 x2", "/é=1 x2"));
}

TEST(Layers, NoPathLeadsOutOfTheRoot) {
  EXPECT_THAT(flatten({{{"up", "../../..", S_IFLNK}, {"a", "1"}, {"b", "1"}},
                       {{"../../c", "2"}, {"up/d", "2"}, {"up/.wh.a", ""}, {"../.wh.b", ""}}}),
              ElementsAre("/c=2", "/d=2", "/up->../../.."));
  for (const char* marker : {"a/.wh.", "a/.wh..", "a/.wh..."})
    EXPECT_THAT(flatten({{{"a/b", "1"}}, {{marker, ""}}}), ElementsAre(HasSubstr("Invalid argument")));
}

TEST(Layers, RemovedFilesGiveTheirRoomBack) {
  const std::string large(700 * KiB, 'x');
  EXPECT_THAT(flatten({{{"a", large}}, {{".wh.a", ""}, {"b", large}}, {{"b", "3"}}}), ElementsAre("/b=3"));
  EXPECT_THAT(flatten({{{"a", large}}, {{"b", large}}}), ElementsAre(HasSubstr("more than 1 MiB")));
  Layers layers(2 * MiB);
  ASSERT_TRUE(layers.add(make_tar({{"a", large}, {"b", large}})));
  EXPECT_EQ(layers.pack(MiB).error().code, Errc::too_large);
}

}  // namespace
}  // namespace keel::files

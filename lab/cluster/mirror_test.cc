#include "cluster/mirror.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/bytes.h"
#include "cluster/process.h"
#include "setup/files.h"
#include "setup/test_directory.h"

namespace keel::cluster {
namespace {

void write_at(const std::filesystem::path& path, off_t offset, std::string_view text) {
  Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0600));
  ASSERT_EQ(pwrite(*file, text.data(), text.size(), offset), text.size());
}

TEST(Mirror, FollowsEveryKindOfChangeAndKeepsHoles) {
  TestDirectory root;
  auto mirror_and_compare = [&] {
    ASSERT_TRUE(mirror(root / "from", root / "to"));
    auto same = run({.arguments = {"diff", "-r", root / "from", root / "to"}});
    EXPECT_TRUE(same) << same.error().message;
  };
  ASSERT_TRUE(make_directory(root / "from/gone"));
  write_at(root / "from/gone/file", 0, "soon deleted");
  write_at(root / "from/shrinks", 0, "a long text");
  write_at(root / "from/sparse", 5, "becomes a hole");
  write_at(root / "from/sparse", 64 * MiB - 3, "across two stretches");
  write_at(root / "from/sparse", 130 * MiB, "the end");
  mirror_and_compare();

  std::filesystem::remove_all(root / "from/gone");
  std::filesystem::resize_file(root / "from/shrinks", 3);
  std::filesystem::resize_file(root / "from/sparse", 0);
  write_at(root / "from/sparse", 131 * MiB, "a new end");
  write_at(root / "from/new", 0, "new");
  mirror_and_compare();

  struct stat copy {};
  ASSERT_EQ(stat((root / "to/sparse").c_str(), &copy), 0);
  EXPECT_LT(copy.st_blocks * 512, 2 * MiB);
}

}  // namespace
}  // namespace keel::cluster

#include "host/encryption.h"

#include <gtest/gtest.h>

#include <fstream>

#include "setup/test_directory.h"

namespace keel::host {
namespace {

namespace fs = std::filesystem;

// Block devices, laid out as sysfs does.
class Encryption : public testing::Test {
 protected:
  fs::path device(const std::string& name, const std::vector<fs::path>& below = {},
                  const std::string& uuid = "") {
    fs::path folder = root / name;
    fs::create_directories(folder / "slaves");
    for (const fs::path& each : below) fs::create_symlink(each, folder / "slaves" / each.filename());
    if (!uuid.empty() && fs::create_directory(folder / "dm"))
      std::ofstream(folder / "dm/uuid") << uuid << "\n";
    return folder;
  }

  cluster::TestDirectory root;
  const fs::path bare = device("sda");
  const fs::path luks = device("dm-0", {device("sdb")}, "CRYPT-LUKS2-0123-keel");
};

TEST_F(Encryption, IsFoundThroughTheLayersAboveIt) {
  EXPECT_TRUE(is_encrypted_device(luks));
  EXPECT_TRUE(is_encrypted_device(device("dm-1", {luks}, "LVM-abc")));
  const fs::path partition = device("md0", {luks}) / "md0p1";
  fs::create_directory(partition);
  std::ofstream(partition / "partition") << "1\n";
  fs::create_symlink(partition, root / "259:1");
  EXPECT_TRUE(is_encrypted_device(root / "259:1"));
}

TEST_F(Encryption, IsNotClaimedWhereAnyByteEscapesIt) {
  EXPECT_FALSE(is_encrypted_device(bare));
  EXPECT_FALSE(is_encrypted_device(device("dm-1", {luks, bare}, "LVM-abc")));
  EXPECT_FALSE(is_encrypted_device(device("dm-2", {bare}, "CRYPT-INTEGRITY-keel")));
  EXPECT_FALSE(is_encrypted_device(root / "missing"));
  EXPECT_FALSE(is_encrypted("/proc"));
}

}  // namespace
}  // namespace keel::host

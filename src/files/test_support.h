// Archives and checks for the tests of volumes.
#pragma once

#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include "files/root.h"

namespace keel::files {

struct TarEntry {
  std::string name;
  std::string content;    // Or what it links to.
  mode_t type = S_IFREG;  // 0 for a hard link.
  mode_t permissions = 0755;
};

inline std::string make_tar(const std::vector<TarEntry>& entries) {
  std::string tar(64 * KiB, '\0');
  for (const TarEntry& entry : entries) tar.resize(tar.size() + entry.content.size() + 16 * KiB);
  size_t used = 0;
  archive* sink = archive_write_new();
  archive_write_set_format_pax(sink);
  archive_write_open_memory(sink, tar.data(), tar.size(), &used);
  for (const auto& [name, content, type, permissions] : entries) {
    archive_entry* entry = archive_entry_new();
    archive_entry_set_pathname(entry, name.c_str());
    archive_entry_set_mode(entry, (type == 0 ? S_IFREG : type) | permissions);
    if (type == S_IFREG) archive_entry_set_size(entry, std::ssize(content));
    if (type == S_IFLNK) archive_entry_set_symlink(entry, content.c_str());
    if (type == 0) archive_entry_set_hardlink(entry, content.c_str());
    archive_write_header(sink, entry);
    if (type == S_IFREG) archive_write_data(sink, content.data(), content.size());
    archive_entry_free(entry);
  }
  archive_write_free(sink);
  tar.resize(used);
  return tar;
}

inline timespec no_clock() { return {}; }

// Empty if there is no such file.
inline std::string contents(Blocks& disk, const std::string& path) {
  Volume volume(disk, Volume::Start::open, no_clock);
  const Inode file = volume.locate(kRoot, path, true).inode;
  std::string bytes(file == 0 ? 0 : volume.status(file).st_size, '\0');
  if (file != 0) volume.read(file, 0, bytes);
  return bytes;
}

// Asks e2fsck about the disk as the next program would find it.
inline void expect_sound(SparseDisk disk) {
  Volume volume(disk, Volume::Start::open, no_clock);
  volume.change([&] { volume.free_orphans([](Inode) { return false; }); });
  const int image = memfd_create("disk", 0);
  ASSERT_EQ(ftruncate(image, disk.count() * kBlockSize), 0);
  for (const auto& [number, content] : disk.blocks())
    ASSERT_EQ(pwrite(image, content.data(), kBlockSize, number * kBlockSize), kBlockSize);
  FILE* output =
      popen(fmt::format("/sbin/e2fsck -fn -E no_optimize_extents /proc/self/fd/{} 2>&1", image).c_str(), "r");
  std::string report;
  for (int byte = 0; (byte = std::fgetc(output)) != EOF;) report += static_cast<char>(byte);
  EXPECT_EQ(pclose(output), 0) << report;
  EXPECT_THAT(report, testing::Not(testing::HasSubstr("? no")));
  close(image);
}

}  // namespace keel::files

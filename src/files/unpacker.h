// Puts the entries of tar archives on a new volume. It throws Error and Refusal.
#pragma once

#include "files/tar.h"
#include "files/volume.h"

namespace keel::files {

class Unpacker {
 public:
  // It keeps in `current` the path that a Refusal would be about.
  Unpacker(Blocks& disk, size_t most_bytes, std::function<timespec()> clock, std::string& current);

  // Adds the entries whose paths are `wanted`.
  void unpack(std::string_view tar, const std::function<bool(const std::string&)>& wanted);
  // Refuses paths that are too long for a listing.
  void check_paths();
  // A transaction, after which the files must still be within the limit.
  void change(const std::function<void()>& steps);

  Volume& volume() { return volume_; }

 private:
  void add(const Archive& source, archive_entry& entry, const std::string& path);
  void fill(const Archive& source, Inode file);

  Volume volume_;
  Volume::Usage free_at_first_;
  size_t most_bytes_;
  std::string& current_;
  std::map<std::string, timespec> folder_times_;  // Each entry that follows a folder changes its time.
  std::set<std::string> left_out_;                // Devices and pipes, whose hard links go with them.
};

}  // namespace keel::files

// An ext4 file system on a VM's disk, through libext2fs. The guest's kernel and the host both use it.
//
// The library writes no journal and does not undo a step that fails halfway. So every change is a
// transaction: its blocks wait in memory, and reach the disk together or not at all.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "files/refusal.h"

struct struct_ext2_filsys;
struct ext2_inode_large;

namespace keel::files {

inline constexpr size_t kBlockSize = 4096;
using Block = std::array<char, kBlockSize>;
using BlockMap = std::map<uint32_t, Block>;

// A disk that held only zeros when it was formatted.
class Blocks {
 public:
  virtual ~Blocks() = default;
  virtual uint32_t count() const = 0;
  virtual void read(uint32_t block, Block& out) const = 0;
  virtual void write_together(const BlockMap& blocks) = 0;
  // By a transaction that may yet be taken back. It must not throw.
  virtual void note_freed(uint32_t /*block*/) {}
};

using Inode = uint32_t;
inline constexpr Inode kRoot = 2;
inline constexpr std::string_view kHiddenName = ".keel-releases";
inline constexpr uint64_t kLargestFile = uint64_t{UINT32_MAX - 1} * kBlockSize;

// Where a path leads.
struct Place {
  Inode folder = kRoot;
  std::string name;    // Empty for "/".
  Inode inode = 0;     // 0 if the folder has no such name.
  bool slash = false;  // The path ended with one.
  uint64_t from = 0;   // The offset in the folder from which to seek its entry, or room for that.

  bool has_own_name() const { return !name.empty() && name != "." && name != ".."; }
};

struct Entry {
  std::string_view name;
  Inode inode;
  mode_t type;
  uint64_t next;  // Where a listing goes on after this entry, whatever is added or removed meanwhile.
};

struct Attributes {
  std::optional<mode_t> permissions;
  std::optional<uid_t> user;
  std::optional<gid_t> group;
  std::optional<timespec> accessed;
  std::optional<timespec> modified;
};

class Volume {
 public:
  enum class Start : uint8_t { open, format };

  // Opening gives EMEDIUMTYPE for a disk that has no file system, and writes nothing to it.
  Volume(Blocks& disk, Start start, std::function<timespec()> clock);
  Volume(const Volume&) = delete;
  ~Volume();

  // Runs `steps` as a transaction. Functions that change the volume may be called only within one.
  // One that runs out of memory gives ENOMEM. Taking it back needs none.
  void change(const std::function<void()>& steps);

  // Takes in what the disk has gained, in transactions of its own. After a failure the volume is of no use.
  void grow();

  // Links on the way are followed, and a last one if `follow` is set. None leads out of the volume.
  // If the way passes the top, and `is_elsewhere` takes the rest as an absolute path, that is the place's
  // name.
  Place locate(Inode from, std::string_view path, bool follow,
               bool (*is_elsewhere)(std::string_view) = nullptr);
  void (*check_search)(Inode folder) =
      nullptr;  // `locate` calls it for each folder on the way. It may throw.
  Inode find(Inode folder, std::string_view name);
  std::string path_of(Inode folder);
  struct stat status(Inode inode);
  bool is_folder(Inode inode) { return S_ISDIR(status(inode).st_mode); }
  std::string read_link(Inode link);
  // Stops when `visit` returns false.
  void list(Inode folder, uint64_t from, const std::function<bool(const Entry&)>& visit);
  bool has_gap(Inode folder);  // An entry has been removed, and no other has taken all of its room.
  size_t read(Inode file, uint64_t offset, std::span<char> out);

  // Where this part of the file is on the disk, or 0 for a hole.
  uint32_t block_at(Inode file, uint64_t offset);

  struct Usage {
    uint64_t blocks, free_blocks, inodes, free_inodes;
  };
  Usage usage() const;
  // Outside a transaction.
  void each_free_block(uint32_t first, uint32_t end, const std::function<void(uint32_t)>& visit) const;

  // Makes a file, a folder, a socket's name, or a symbolic link to `target`.
  Inode make(const Place& place, mode_t mode, const std::string& target = "");
  void link(const Place& place, Inode file);
  void remove(const Place& place);
  void rename(const Place& from, const Place& to);
  // Moves all that one folder has to another, and what that replaces to the first. Where a name is in both,
  // and either has a folder there, it only calls `meet`.
  using MeetFolder = std::function<void(const std::string& name, Inode in_from, Inode in_to)>;
  void move_all(Inode from, Inode to, const MeetFolder& meet);
  void write(Inode file, uint64_t offset, std::string_view bytes);
  void resize(Inode file, uint64_t size);
  // Gives zeroed blocks to the holes among these bytes. The zeros take none of the transaction's memory.
  void fill_holes(Inode file, uint64_t first, uint64_t end);
  void touch(Inode inode);  // As a write does.
  void set(Inode inode, const Attributes& attributes);
  // What has lost its last name stays on a list on the disk, until this finds that it is no longer in use.
  void free_orphans(const std::function<bool(Inode)>& in_use);
  // The same outside a transaction, in as many as memory calls for. If it fails, the rest stays on the list.
  void free_orphans_in_steps(const std::function<bool(Inode)>& in_use);

  // A file that came from a root has the hash of its content as its stamp, until it is opened for writing,
  // resized or renamed. An earlier Keel recorded no hash, which gives kNoHash.
  static constexpr uint64_t kNoHash = 0;
  std::optional<uint64_t> stamp(Inode inode);
  void set_stamp(Inode inode, std::optional<uint64_t> stamp);
  // The last stamp that the file had. kNoHash if it had none, or an earlier Keel took it off.
  uint64_t began_as(Inode inode);
  // The folder that is Keel's own, or 0 if there is none yet. No path leads to it, and no listing shows it.
  Inode hidden_folder();
  Inode make_hidden_folder();
  // Like `locate` from the top, and it makes the folders that are missing on the way.
  Place make_way(const std::string& path);
  // With the offset of each block that is no hole.
  void each_block(Inode file, const std::function<void(uint64_t)>& visit);

 private:
  friend struct Channel;
  struct Bitmap;

  void open();
  void format();
  uint32_t add_group();  // Returns its first block for data.
  void commit();
  void roll_back();
  Block& changed_block(uint32_t block);
  const Block& current_block(uint32_t block, Block& buffer) const;
  Bitmap block_bitmap() const;
  Bitmap inode_bitmap() const;
  uint32_t first_free(const Bitmap& bitmap, uint64_t goal);
  void mark(const Bitmap& bitmap, uint32_t bit, bool used);
  uint32_t find_free_block(uint64_t goal);
  void mark_block(uint32_t block, bool used);
  bool is_free_on_disk(uint32_t block) const;
  Inode take_inode(Inode folder);
  void give_back_inode(Inode inode);
  ext2_inode_large load(Inode inode);
  void update(Inode inode, const std::function<void(ext2_inode_large&)>& edit);
  Inode look_up(Inode folder, std::string_view name);
  Inode add_inode(const Place& place, mode_t mode, const std::string& target);
  void check_free(const Place& place);
  void add_entry(const Place& place, Inode inode, mode_t mode);
  void drop_entry(const Place& place);
  void replace_entry(const Place& place, Inode inode);
  void drop_links(const Place& place);  // For a name that is about to go. Throws ENOTEMPTY.
  template <class Visit>
  void each_entry(Inode folder, uint64_t from, Visit visit);
  void add_entries(Inode folder, uint64_t from, std::span<const Entry> entries);  // At least one.
  void change_parent(Inode folder, Inode from, Inode to);
  void add_links(Inode inode, int count);
  void free_inode(Inode inode);
  void free_orphan(Inode before, Inode orphan);  // `before` leads to it in the list, or is 0.
  void drop_blocks(Inode inode, uint64_t first, uint64_t end);

  Blocks& disk_;
  const uint64_t disk_bytes_;
  std::function<timespec()> clock_;
  struct_ext2_filsys* fs_ = nullptr;
  BlockMap changed_;
  std::set<uint32_t> changed_groups_;
  int failure_ = 0;  // Of a function that the library called in this transaction.
};

}  // namespace keel::files

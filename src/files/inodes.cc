// The contents and attributes of a volume's files.
#include <algorithm>
#include <memory>
#include <numeric>
#include <tuple>
#include <utility>
#include <vector>

#include "files/library.h"

namespace keel::files {
namespace {

// Nothing else gives a meaning to this flag, which says that a file needs no backup. The stamp is in two
// fields that only NFS uses.
constexpr uint32_t kFromRoot = EXT2_NODUMP_FL;

// ext4 keeps signed seconds, and beside them the nanoseconds and two more bits of seconds.
timespec get_time(uint32_t seconds, uint32_t extra) {
  return {static_cast<int32_t>(seconds) + (int64_t{extra & EXT4_EPOCH_MASK} << 32), extra >> EXT4_EPOCH_BITS};
}

void put_time(timespec time, uint32_t& seconds, uint32_t& extra) {
  const int64_t kept =
      std::clamp<int64_t>(time.tv_sec, INT32_MIN, get_time(INT32_MAX, EXT4_EPOCH_MASK).tv_sec);
  seconds = static_cast<uint32_t>(kept);
  extra = ((kept - static_cast<int32_t>(seconds)) >> 32) | (time.tv_nsec << EXT4_EPOCH_BITS);
}

auto open_at(ext2_filsys fs, Inode inode, int flags, uint64_t offset) {
  ext2_file_t opened = nullptr;
  check(ext2fs_file_open(fs, inode, flags, &opened));
  std::unique_ptr<ext2_file, decltype(&ext2fs_file_close)> file(opened, ext2fs_file_close);
  check(ext2fs_file_llseek(opened, offset, EXT2_SEEK_SET, nullptr));
  return file;
}

}  // namespace

ext2_inode_large Volume::load(Inode inode) {
  ext2_inode_large fields{};
  check(ext2fs_read_inode_full(fs_, inode, basic(fields), sizeof fields));
  return fields;
}

void Volume::update(Inode inode, const std::function<void(ext2_inode_large&)>& edit) {
  ext2_inode_large fields = load(inode);
  put_time(clock_(), fields.i_ctime, fields.i_ctime_extra);
  edit(fields);
  check(ext2fs_write_inode_full(fs_, inode, basic(fields), sizeof fields));
}

void Volume::touch(Inode inode) {
  update(inode, [](ext2_inode_large& fields) {
    fields.i_mtime = fields.i_ctime;
    fields.i_mtime_extra = fields.i_ctime_extra;
    fields.i_flags &= ~kFromRoot;
  });
}

std::optional<uint64_t> Volume::stamp(Inode inode) {
  return (load(inode).i_flags & kFromRoot) != 0 ? std::optional(began_as(inode)) : std::nullopt;
}

uint64_t Volume::began_as(Inode inode) {
  const ext2_inode_large fields = load(inode);
  return uint64_t{fields.i_generation} << 32 | fields.osd1.linux1.l_i_version;
}

void Volume::set_stamp(Inode inode, std::optional<uint64_t> stamp) {
  update(inode, [&](ext2_inode_large& fields) {
    fields.i_flags = stamp ? fields.i_flags | kFromRoot : fields.i_flags & ~kFromRoot;
    if (!stamp) return;
    fields.i_generation = *stamp >> 32;
    fields.osd1.linux1.l_i_version = *stamp;
  });
}

void Volume::set(Inode inode, const Attributes& attributes) {
  update(inode, [&](ext2_inode_large& fields) {
    const auto& [permissions, user, group, accessed, modified] = attributes;
    if (permissions) fields.i_mode = (fields.i_mode & S_IFMT) | (*permissions & ALLPERMS);
    if (user) std::tie(fields.i_uid, fields.osd2.linux2.l_i_uid_high) = std::pair(*user, *user >> 16);
    if (group) std::tie(fields.i_gid, fields.osd2.linux2.l_i_gid_high) = std::pair(*group, *group >> 16);
    if (accessed) put_time(*accessed, fields.i_atime, fields.i_atime_extra);
    if (modified) put_time(*modified, fields.i_mtime, fields.i_mtime_extra);
  });
}

struct stat Volume::status(Inode inode) {
  ext2_inode_large fields = load(inode);
  return {.st_dev = 1,
          .st_ino = inode,
          .st_nlink = fields.i_links_count,
          .st_mode = fields.i_mode,
          .st_uid = static_cast<uid_t>(inode_uid(fields)),
          .st_gid = static_cast<gid_t>(inode_gid(fields)),
          .st_size = static_cast<off_t>(EXT2_I_SIZE(&fields)),
          .st_blksize = kBlockSize,
          .st_blocks = fields.i_blocks,
          .st_atim = get_time(fields.i_atime, fields.i_atime_extra),
          .st_mtim = get_time(fields.i_mtime, fields.i_mtime_extra),
          .st_ctim = get_time(fields.i_ctime, fields.i_ctime_extra)};
}

std::string Volume::read_link(Inode link) {
  ext2_inode_large fields = load(link);
  if (!S_ISLNK(fields.i_mode)) throw Refusal{EINVAL};
  if (ext2fs_is_fast_symlink(basic(fields)) != 0)
    return {reinterpret_cast<const char*>(fields.i_block), fields.i_size};
  std::string target(kBlockSize, '\0');
  target.resize(read(link, 0, target));
  return target;
}

size_t Volume::read(Inode file, uint64_t offset, std::span<char> out) {
  unsigned count = 0;
  check(ext2fs_file_read(open_at(fs_, file, 0, offset).get(), out.data(), out.size(), &count));
  return count;
}

uint32_t Volume::block_at(Inode file, uint64_t offset) {
  blk64_t block = 0;
  check(ext2fs_bmap2(fs_, file, nullptr, nullptr, 0, offset / kBlockSize, nullptr, &block));
  return static_cast<uint32_t>(block);
}

void Volume::each_block(Inode file, const std::function<void(uint64_t)>& visit) {
  std::vector<uint64_t> indices;
  const auto add = [](ext2_filsys, blk64_t*, e2_blkcnt_t index, blk64_t, int, void* found) {
    static_cast<std::vector<uint64_t>*>(found)->push_back(index);
    return 0;
  };
  check(
      ext2fs_block_iterate3(fs_, file, BLOCK_FLAG_READ_ONLY | BLOCK_FLAG_DATA_ONLY, nullptr, add, &indices));
  for (const uint64_t index : indices) visit(index * kBlockSize);
}

void Volume::write(Inode file, uint64_t offset, std::string_view bytes) {
  if (offset > kLargestFile - bytes.size()) throw Refusal{EFBIG};
  auto opened = open_at(fs_, file, EXT2_FILE_WRITE, offset);
  check(ext2fs_file_write(opened.get(), bytes.data(), bytes.size(), nullptr));
  check(ext2fs_file_close(opened.release()));
  touch(file);
}

void Volume::resize(Inode file, uint64_t size) {
  if (size > kLargestFile) throw Refusal{EFBIG};
  auto opened = open_at(fs_, file, EXT2_FILE_WRITE, 0);
  check(ext2fs_file_set_size2(opened.get(), static_cast<ext2_off64_t>(size)));
  check(ext2fs_file_close(opened.release()));
  touch(file);
}

void Volume::fill_holes(Inode file, uint64_t first, uint64_t end) {
  if (first >= end) return;
  first /= kBlockSize;
  end = (end - 1) / kBlockSize + 1;
  if (end - first > usage().free_blocks + load(file).i_blocks / (kBlockSize / 512)) throw Refusal{ENOSPC};
  for (uint64_t index = first; index < end; ++index) {
    if (block_at(file, index * kBlockSize) != 0) continue;
    blk64_t block = 0;
    check(ext2fs_bmap2(fs_, file, nullptr, nullptr, BMAP_ALLOC, index, nullptr, &block));
    if (failure_ != 0) throw Refusal{failure_};
    // What a free block holds matters to nobody, so its zeros need not wait for the rest.
    if (!is_free_on_disk(block)) continue;
    BlockMap zeros;
    zeros.insert(changed_.extract(block));
    Block stored;
    disk_.read(block, stored);
    if (stored != zeros.at(block)) disk_.write_together(zeros);
  }
}

// As in Linux, the list runs from the superblock through each orphan's time of deletion.
void Volume::add_links(Inode inode, int count) {
  update(inode, [&](ext2_inode_large& fields) {
    if (fields.i_links_count + count > EXT2_LINK_MAX) throw Refusal{EMLINK};
    fields.i_links_count += count;
    if (fields.i_links_count > 0) return;
    fields.i_dtime = std::exchange(fs_->super->s_last_orphan, inode);
    changed_groups_.insert(ext2fs_group_of_ino(fs_, inode));
  });
}

void Volume::free_orphan(Inode before, Inode orphan) {
  const Inode next = load(orphan).i_dtime;
  free_inode(orphan);
  if (before == 0) fs_->super->s_last_orphan = next;
  if (before != 0) update(before, [&](ext2_inode_large& fields) { fields.i_dtime = next; });
}

void Volume::free_orphans(const std::function<bool(Inode)>& in_use) {
  for (Inode before = 0, orphan = fs_->super->s_last_orphan; orphan != 0;) {
    const Inode next = load(orphan).i_dtime;
    if (in_use(orphan)) {
      before = orphan;
    } else {
      free_orphan(before, orphan);
    }
    orphan = next;
  }
}

void Volume::free_orphans_in_steps(const std::function<bool(Inode)>& in_use) {
  for (Inode before = 0, orphan = fs_->super->s_last_orphan; orphan != 0;) {
    ext2_inode_large fields = load(orphan);
    if (in_use(orphan)) {
      before = orphan;
    } else {
      if (ext2fs_inode_has_valid_blocks2(fs_, basic(fields)) != 0)
        drop_blocks(orphan, 0, EXT2_I_SIZE(&fields) / kBlockSize + 1);
      change([&] { free_orphan(before, orphan); });
    }
    orphan = fields.i_dtime;
  }
}

// The file has no blocks from `end` on. A transaction needs memory for each group in which it frees some.
void Volume::drop_blocks(Inode inode, uint64_t first, uint64_t end) {
  try {
    return change([&] { check(ext2fs_punch(fs_, inode, nullptr, nullptr, first, ~blk64_t{0})); });
  } catch (const Refusal& refusal) {
    if (refusal.error != ENOMEM || end - first == 1) throw;
  }
  const uint64_t middle = std::midpoint(first, end);
  drop_blocks(inode, middle, end);
  drop_blocks(inode, first, middle);
}

void Volume::free_inode(Inode inode) {
  ext2_inode_large fields = load(inode);
  give_back_inode(inode);
  if (ext2fs_inode_has_valid_blocks2(fs_, basic(fields)) != 0)
    check(ext2fs_punch(fs_, inode, nullptr, nullptr, 0, ~blk64_t{0}));
  ext2fs_inode_alloc_stats2(fs_, inode, -1, S_ISDIR(fields.i_mode) ? 1 : 0);
  update(inode, [](ext2_inode_large& freed) { freed = {}; });
}

}  // namespace keel::files

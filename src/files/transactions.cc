// Opening a volume, and how its changes reach the disk.
#include <cstring>
#include <utility>

#include "files/library.h"

namespace keel::files {
namespace {

constexpr unsigned kCachedInodes = 16;

// The library's copy of one block of the groups' descriptors.
char* descriptors(ext2_filsys fs, uint32_t index) {
  return reinterpret_cast<char*>(fs->group_desc) + index * kBlockSize;
}

}  // namespace

// The library's way to the disk. It names a device by a string, so that holds the volume's address.
struct Channel {
  static std::string name_of(Volume* volume) { return std::to_string(reinterpret_cast<uintptr_t>(volume)); }
  static Volume& volume_of(io_channel channel) { return *static_cast<Volume*>(channel->private_data); }

  static errcode_t open(const char* name, int, io_channel* out) {
    *out = new struct_io_channel{.magic = EXT2_ET_MAGIC_IO_CHANNEL, .manager = manager(), .refcount = 1};
    (*out)->block_size = SUPERBLOCK_SIZE;
    (*out)->private_data = reinterpret_cast<void*>(std::stoull(name));  // NOLINT(performance-no-int-to-ptr)
    return 0;
  }

  static errcode_t close(io_channel channel) {
    if (--channel->refcount == 0) delete channel;
    return 0;
  }

  // No exception may cross the library, and it passes over some errors. So the volume remembers the first,
  // and nothing more succeeds in that transaction.
  template <class Step>
  static errcode_t guarded(Volume& volume, Step step) {
    try {
      if (volume.failure_ == 0) step();
    } catch (const Refusal& refusal) {
      volume.failure_ = refusal.error;
    } catch (const std::bad_alloc&) {
      volume.failure_ = ENOMEM;
    }
    return volume.failure_;
  }

  // A negative count is in bytes.
  template <class Byte>
  static errcode_t transfer(io_channel channel, uint64_t first, int count, Byte* data) {
    Volume& volume = volume_of(channel);
    uint64_t at = first * channel->block_size;
    const uint64_t end = at + (count < 0 ? -int64_t{count} : int64_t{count} * channel->block_size);
    if (end > volume.disk_bytes_) return EXT2_ET_SHORT_READ;
    return guarded(volume, [&] {
      while (at < end) {
        const auto number = static_cast<uint32_t>(at / kBlockSize);
        const size_t offset = at % kBlockSize;
        const size_t size = std::min(kBlockSize - offset, end - at);
        if constexpr (std::is_const_v<Byte>) {
          Block& block = size == kBlockSize ? volume.changed_[number] : volume.changed_block(number);
          std::memcpy(&block[offset], data, size);
        } else {
          Block stored;
          std::memcpy(data, &volume.current_block(number, stored)[offset], size);
        }
        at += size;
        data += size;
      }
    });
  }

  // Without this the library would use a buffer that all threads share.
  static errcode_t zero(io_channel channel, unsigned long long first,
                        unsigned long long count) {  // NOLINT(google-runtime-int)
    const Block zeros{};
    errcode_t code = 0;
    for (uint64_t i = 0; i < count && code == 0; ++i) code = transfer(channel, first + i, 1, zeros.data());
    return code;
  }

  static io_manager manager() {
    static struct_io_manager functions{
        .magic = EXT2_ET_MAGIC_IO_MANAGER,
        .name = "keel",
        .open = open,
        .close = close,
        .set_blksize = [](io_channel channel, int size) -> errcode_t {
          channel->block_size = size;
          return 0;
        },
        .read_blk = [](io_channel channel, uint64_t first, int count,
                       void* out) { return transfer(channel, first, count, static_cast<char*>(out)); },
        .write_blk =
            [](io_channel channel, uint64_t first, int count, const void* in) {
              return transfer(channel, first, count, static_cast<const char*>(in));
            },
        .flush = [](io_channel) -> errcode_t { return 0; },
        .zeroout = zero};
    return &functions;
  }

  static errcode_t find_block(ext2_filsys fs, blk64_t goal, blk64_t* found) {
    Volume& volume = volume_of(fs->io);
    return guarded(volume, [&] { *found = volume.find_free_block(goal); });
  }

  static void mark_block(ext2_filsys fs, blk64_t block, int use) {
    Volume& volume = volume_of(fs->io);
    guarded(volume, [&] { volume.mark_block(block, use > 0); });
  }
};

Volume::Volume(Blocks& disk, Start start, std::function<timespec()> clock)
    : disk_(disk), disk_bytes_(uint64_t{disk.count()} * kBlockSize), clock_(std::move(clock)) {
  if (start == Start::open && disk.count() == 0) throw Refusal{EMEDIUMTYPE};
  try {
    if (start == Start::format) format();
    open();
  } catch (const Refusal&) {
    ext2fs_free(fs_);
    throw;
  }
}

Volume::~Volume() { ext2fs_free(fs_); }

void Volume::open() {
  ext2fs_free(std::exchange(fs_, nullptr));
  check(ext2fs_open(Channel::name_of(this).c_str(), EXT2_FLAG_RW | EXT2_FLAG_64BITS | EXT2_FLAG_SKIP_MMP, 0,
                    0, Channel::manager(), &fs_));
  fs_->get_alloc_block = Channel::find_block;
  fs_->block_alloc_stats = Channel::mark_block;
  // By default it holds four inodes, which one path can displace.
  check(ext2fs_create_inode_cache(fs_, kCachedInodes));
  load(kRoot);
}

// The VM's disk has checksums of its own, and its inode tables are zeros already.
void Volume::format() {
  ext2_super_block wanted{};
  wanted.s_blocks_count = disk_.count();
  wanted.s_inodes_count = disk_.count() / 2;
  wanted.s_log_block_size = 2;
  wanted.s_rev_level = EXT2_DYNAMIC_REV;
  wanted.s_inode_size = 256;
  wanted.s_feature_incompat = EXT2_FEATURE_INCOMPAT_FILETYPE | EXT3_FEATURE_INCOMPAT_EXTENTS;
  wanted.s_feature_ro_compat = EXT2_FEATURE_RO_COMPAT_SPARSE_SUPER | EXT2_FEATURE_RO_COMPAT_LARGE_FILE;
  check(
      ext2fs_initialize(Channel::name_of(this).c_str(), EXT2_FLAG_64BITS, &wanted, Channel::manager(), &fs_));
  check(ext2fs_allocate_tables(fs_));
  check(ext2fs_mkdir(fs_, kRoot, kRoot, nullptr));
  for (Inode reserved = 1; reserved < EXT2_FIRST_INO(fs_->super); ++reserved) {
    if (reserved != kRoot) ext2fs_inode_alloc_stats2(fs_, reserved, 1, 0);
  }
  check(ext2fs_mkdir(fs_, kRoot, 0, "lost+found"));
  // libext2fs 1.47.0 cannot free an extent that ends with the disk, so no file may get the last block.
  ext2_badblocks_list last = nullptr;
  check(ext2fs_badblocks_list_create(&last, 1));
  ext2fs_badblocks_list_add(last, fs_->super->s_blocks_count - 1);
  const errcode_t code = ext2fs_update_bb_inode(fs_, last);
  ext2fs_badblocks_list_free(last);
  check(code);
  check(ext2fs_flush(fs_));
  if (failure_ != 0) throw Refusal{failure_};
  disk_.write_together(std::exchange(changed_, {}));
}

void Volume::change(const std::function<void()>& steps) {
  try {
    steps();
    commit();
  } catch (const std::bad_alloc&) {
    roll_back();
    throw Refusal{ENOMEM};
  } catch (...) {
    const int failure = failure_;
    roll_back();
    if (failure != 0) throw Refusal{failure};
    throw;
  }
}

// The library holds only the superblock, the groups' descriptors and a few inodes.
void Volume::roll_back() {
  Block stored;
  if (failure_ != 0 || !changed_groups_.empty()) {
    for (uint32_t index = 0; index < fs_->desc_blocks; ++index) {
      disk_.read(ext2fs_descriptor_block_loc2(fs_, 0, index), stored);
      std::memcpy(descriptors(fs_, index), stored.data(), kBlockSize);
    }
  }
  disk_.read(0, stored);
  std::memcpy(fs_->super, &stored[SUPERBLOCK_OFFSET], SUPERBLOCK_SIZE);
  ext2fs_flush_icache(fs_);
  changed_.clear();
  changed_groups_.clear();
  failure_ = 0;
}

Block& Volume::changed_block(uint32_t block) {
  const auto [found, added] = changed_.try_emplace(block);
  if (added) disk_.read(block, found->second);
  return found->second;
}

const Block& Volume::current_block(uint32_t block, Block& buffer) const {
  if (const auto changed = changed_.find(block); changed != changed_.end()) return changed->second;
  disk_.read(block, buffer);
  return buffer;
}

void Volume::commit() {
  if (failure_ != 0) throw Refusal{failure_};
  for (const uint32_t group : changed_groups_) {
    const uint32_t index = group / EXT2_DESC_PER_BLOCK(fs_->super);
    std::memcpy(changed_[ext2fs_descriptor_block_loc2(fs_, 0, index)].data(), descriptors(fs_, index),
                kBlockSize);
  }
  if (!changed_groups_.empty())
    std::memcpy(&changed_block(0)[SUPERBLOCK_OFFSET], fs_->super, SUPERBLOCK_SIZE);
  if (!changed_.empty()) disk_.write_together(changed_);
  changed_groups_.clear();
  changed_.clear();
}

Volume::Usage Volume::usage() const {
  const ext2_super_block& super = *fs_->super;
  return {super.s_blocks_count, super.s_free_blocks_count, super.s_inodes_count, super.s_free_inodes_count};
}

}  // namespace keel::files

// Which blocks and inodes are in use. The library would keep both bitmaps in memory, which a small VM with a
// large disk cannot afford. Here they are blocks like any other, so a transaction that fails takes them back.
#include <bit>

#include "files/library.h"

namespace keel::files {

// Inodes count from 0 here.
struct Volume::Bitmap {
  uint32_t bits;
  uint32_t per_group;
  blk64_t (*block_of)(ext2_filsys, dgrp_t);
  uint32_t (*free_in)(ext2_filsys, dgrp_t);
};

Volume::Bitmap Volume::block_bitmap() const {
  return {fs_->super->s_blocks_count, fs_->super->s_blocks_per_group, ext2fs_block_bitmap_loc,
          ext2fs_bg_free_blocks_count};
}

Volume::Bitmap Volume::inode_bitmap() const {
  return {fs_->super->s_inodes_count, fs_->super->s_inodes_per_group, ext2fs_inode_bitmap_loc,
          ext2fs_bg_free_inodes_count};
}

// It looks from `goal` to the end, and then from the start.
uint32_t Volume::first_free(const Bitmap& bitmap, uint64_t goal) {
  if (goal >= bitmap.bits) goal = 0;
  Block stored;
  for (uint32_t step = 0; step <= fs_->group_desc_count; ++step) {
    const dgrp_t group = (goal / bitmap.per_group + step) % fs_->group_desc_count;
    if (bitmap.free_in(fs_, group) == 0) continue;
    const Block& bits = current_block(bitmap.block_of(fs_, group), stored);
    const uint32_t first = group * bitmap.per_group;
    const uint32_t end = std::min(bitmap.per_group, bitmap.bits - first);
    for (uint32_t bit = step == 0 ? goal - first : 0; bit < end;) {
      const int used = std::countr_one(static_cast<uint8_t>(static_cast<uint8_t>(bits[bit / 8]) >> bit % 8));
      if (used == 0) return first + bit;
      bit += used;
    }
  }
  throw Refusal{ENOSPC};
}

void Volume::mark(const Bitmap& bitmap, uint32_t bit, bool used) {
  const dgrp_t group = bit / bitmap.per_group;
  changed_groups_.insert(group);
  char* bits = changed_block(bitmap.block_of(fs_, group)).data();
  used ? ext2fs_set_bit(bit % bitmap.per_group, bits) : ext2fs_clear_bit(bit % bitmap.per_group, bits);
}

uint32_t Volume::find_free_block(uint64_t goal) { return first_free(block_bitmap(), goal); }

void Volume::mark_block(uint32_t block, bool used) {
  mark(block_bitmap(), block, used);
  // Cutting a file rewrites each block of its extents before freeing it, which would add up.
  if (used) return;
  changed_.erase(block);
  disk_.note_freed(block);
}

bool Volume::is_free_on_disk(uint32_t block) const {
  const Bitmap bitmap = block_bitmap();
  Block bits;
  disk_.read(bitmap.block_of(fs_, block / bitmap.per_group), bits);
  return ext2fs_test_bit(block % bitmap.per_group, bits.data()) == 0;
}

void Volume::each_free_block(uint32_t first, uint32_t end, const std::function<void(uint32_t)>& visit) const {
  const Bitmap bitmap = block_bitmap();
  Block bits;
  for (uint32_t block = first; block < std::min(end, bitmap.bits); ++block) {
    if (block == first || block % bitmap.per_group == 0)
      disk_.read(bitmap.block_of(fs_, block / bitmap.per_group), bits);
    if (ext2fs_test_bit(block % bitmap.per_group, bits.data()) == 0) visit(block);
  }
}

Inode Volume::take_inode(Inode folder) {
  const Bitmap bitmap = inode_bitmap();
  const uint32_t bit = first_free(bitmap, uint64_t{bitmap.per_group} * ext2fs_group_of_ino(fs_, folder));
  mark(bitmap, bit, true);
  return bit + 1;
}

void Volume::give_back_inode(Inode inode) { mark(inode_bitmap(), inode - 1, false); }

}  // namespace keel::files

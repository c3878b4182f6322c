// Makes a volume as large as its disk. resize2fs is a program and no part of the library, and it moves data,
// which a crash would leave half done. This only adds to the end, a group at a time, and moves nothing.
#include <cstring>

#include "files/library.h"

namespace keel::files {
namespace {

constexpr uint32_t kLeastGain = 50;  // Blocks. The library's own format leaves out a last group with fewer.

void set_bits(Block& bitmap, uint32_t first, uint32_t end, bool used) {
  for (; first < end && first % 8 != 0; ++first)
    used ? ext2fs_set_bit(first, bitmap.data()) : ext2fs_clear_bit(first, bitmap.data());
  for (; first < end && end % 8 != 0; --end)
    used ? ext2fs_set_bit(end - 1, bitmap.data()) : ext2fs_clear_bit(end - 1, bitmap.data());
  std::memset(bitmap.data() + first / 8, used ? 0xff : 0, (end - first) / 8);
}

}  // namespace

void Volume::grow() {
  const uint32_t per_group = fs_->super->s_blocks_per_group;
  // A superblock, its descriptors, two bitmaps and the inodes.
  const auto worth_a_group = [&](uint32_t blocks) {
    return blocks >= 3 + fs_->desc_blocks + fs_->inode_blocks_per_group + kLeastGain;
  };
  for (uint32_t size = 0; (size = fs_->super->s_blocks_count) < disk_.count();) {
    const uint32_t end = std::min(disk_.count(), (size / per_group + 1) * per_group);
    const bool needs_group = size % per_group == 0;
    if (needs_group && !worth_a_group(end - size)) return;
    change([&] {
      fs_->super->s_blocks_count = end;
      const uint32_t first_free = needs_group ? add_group() : size;
      const dgrp_t group = size / per_group;
      const uint32_t start = group * per_group;
      set_bits(changed_block(ext2fs_block_bitmap_loc(fs_, group)), first_free - start, end - start, false);
      ext2fs_bg_free_blocks_count_set(fs_, group, ext2fs_bg_free_blocks_count(fs_, group) + end - first_free);
      ext2fs_free_blocks_count_add(fs_->super, end - first_free);

      // See `format` for why the last block counts as bad.
      ext2fs_block_alloc_stats2(fs_, size - 1, -1);
      ext2fs_block_alloc_stats2(fs_, end - 1, 1);
      update(EXT2_BAD_INO, [end](ext2_inode_large& bad) { bad.i_block[0] = end - 1; });
    });
  }
}

// All its blocks count as used. Its table of inodes is zeros already, like all that a disk gains.
uint32_t Volume::add_group() {
  ext2_super_block& super = *fs_->super;
  const dgrp_t group = fs_->group_desc_count;
  if (group % EXT2_DESC_PER_BLOCK(&super) == 0) {
    // The table of descriptors has no room to grow. With this feature each further block of it lies in the
    // first group that it describes, as when Linux grows a file system.
    if (ext2fs_has_feature_meta_bg(&super) == 0) super.s_first_meta_bg = fs_->desc_blocks;
    ext2fs_set_feature_meta_bg(&super);
    const size_t bytes = fs_->desc_blocks * kBlockSize;
    check(ext2fs_resize_mem(bytes, bytes + kBlockSize, &fs_->group_desc));
    std::memset(reinterpret_cast<char*>(fs_->group_desc) + bytes, 0, kBlockSize);
    ++fs_->desc_blocks;
  }
  ++fs_->group_desc_count;

  blk_t copies = 0;  // Of the superblock and the descriptors.
  check(ext2fs_super_and_bgd_loc2(fs_, group, nullptr, nullptr, nullptr, &copies));
  const uint32_t bitmaps = group * super.s_blocks_per_group + copies;
  ext2fs_block_bitmap_loc_set(fs_, group, bitmaps);
  ext2fs_inode_bitmap_loc_set(fs_, group, bitmaps + 1);
  ext2fs_inode_table_loc_set(fs_, group, bitmaps + 2);
  set_bits(changed_[bitmaps], 0, 8 * kBlockSize, true);
  set_bits(changed_[bitmaps + 1], super.s_inodes_per_group, 8 * kBlockSize, true);
  ext2fs_bg_free_inodes_count_set(fs_, group, super.s_inodes_per_group);
  super.s_inodes_count += super.s_inodes_per_group;
  super.s_free_inodes_count += super.s_inodes_per_group;
  return bitmaps + 2 + fs_->inode_blocks_per_group;
}

}  // namespace keel::files

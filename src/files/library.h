// libext2fs, for the sources of Volume.
#pragma once

#include <ext2fs/ext2fs.h>

#include "files/volume.h"

namespace keel::files {

inline void check(errcode_t code) {
  switch (code) {
    case 0:
      return;
    case EXT2_ET_BLOCK_ALLOC_FAIL:
    case EXT2_ET_INODE_ALLOC_FAIL:
    case EXT2_ET_TOOSMALL:
      throw Refusal{ENOSPC};
    case EXT2_ET_NO_DIRECTORY:
      throw Refusal{ENOTDIR};
    case EXT2_ET_FILE_TOO_BIG:
      throw Refusal{EFBIG};
    case EXT2_ET_NO_MEMORY:
      throw Refusal{ENOMEM};
    case EXT2_ET_BAD_MAGIC:
      throw Refusal{EMEDIUMTYPE};
    default:
      throw Refusal{EIO};
  }
}

inline bool is_hidden(Inode folder, std::string_view name) { return folder == kRoot && name == kHiddenName; }

inline ext2_inode* basic(ext2_inode_large& inode) { return reinterpret_cast<ext2_inode*>(&inode); }

}  // namespace keel::files

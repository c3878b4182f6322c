// The entries in a folder's blocks. The library's calls begin at the first block for each name, which makes
// any work on a whole folder quadratic.
#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "files/library.h"

namespace keel::files {
namespace {

constexpr int entry_type(mode_t mode) {
  if (S_ISSOCK(mode)) return EXT2_FT_SOCK;
  return S_ISDIR(mode) ? EXT2_FT_DIR : S_ISLNK(mode) ? EXT2_FT_SYMLINK : EXT2_FT_REG_FILE;
}

mode_t type_of(const ext2_dir_entry& entry) {
  const int type = ext2fs_dirent_file_type(&entry);
  if (type == EXT2_FT_SOCK) return S_IFSOCK;
  return type == EXT2_FT_DIR ? S_IFDIR : type == EXT2_FT_SYMLINK ? S_IFLNK : S_IFREG;
}

std::string_view name_of(const ext2_dir_entry& entry) {
  return {entry.name, static_cast<uint8_t>(entry.name_len)};
}

size_t room_for(std::string_view name) { return EXT2_DIR_REC_LEN(name.size()); }

void point_to(ext2_dir_entry& entry, Inode inode, mode_t mode) {
  entry.inode = inode;
  ext2fs_dirent_set_file_type(&entry, entry_type(mode));
}

}  // namespace

// `visit` gets each entry, the unused ones too, with its offset. It may change the entry's block, within a
// transaction, and returns whether to go on.
template <class Visit>
void Volume::each_entry(Inode folder, uint64_t from, Visit visit) {
  const ext2_inode_large fields = load(folder);
  if (!S_ISDIR(fields.i_mode)) throw Refusal{ENOTDIR};
  bool goes_on = true;
  for (uint64_t start = from / kBlockSize * kBlockSize; goes_on && start < fields.i_size;
       start += kBlockSize) {
    const uint32_t number = block_at(folder, start);
    if (number == 0 || number >= disk_.count()) throw Refusal{EIO};
    Block stored;
    const Block& before = current_block(number, stored);
    alignas(ext2_dir_entry) Block block = before;
    for (size_t at = 0; goes_on && at < kBlockSize;) {
      auto& entry = *reinterpret_cast<ext2_dir_entry*>(&block[at]);
      if (at + room_for("") > kBlockSize || entry.rec_len < room_for(name_of(entry)) ||
          entry.rec_len % EXT2_DIR_PAD != 0 || at + entry.rec_len > kBlockSize)
        throw Refusal{EIO};
      goes_on = visit(entry, start + at);
      at += entry.rec_len;
    }
    if (block != before) changed_[number] = block;
  }
}

// An entry never moves, so its offset in the folder is its place in a listing.
void Volume::list(Inode folder, uint64_t from, const std::function<bool(const Entry&)>& visit) {
  each_entry(folder, from, [&](const ext2_dir_entry& entry, uint64_t offset) {
    return entry.inode == 0 || offset < from || is_hidden(folder, name_of(entry)) ||
           visit({name_of(entry), entry.inode, type_of(entry), offset + 1});
  });
}

// Room that was never used holds zeros.
bool Volume::has_gap(Inode folder) {
  bool found = false;
  each_entry(folder, 0, [&](const ext2_dir_entry& entry, uint64_t) {
    const std::string_view bytes(reinterpret_cast<const char*>(&entry), entry.rec_len);
    found = bytes.find_first_not_of('\0', room_for(entry.inode != 0 ? name_of(entry) : "")) !=
            std::string_view::npos;
    return !found;
  });
  return found;
}

void Volume::add_entries(Inode folder, uint64_t from, std::span<const Entry> entries) {
  const auto fill = [&](ext2_dir_entry& entry, uint64_t) {
    if (const Entry& next = entries.front(); entry.inode == 0 && entry.rec_len >= room_for(next.name)) {
      entry.name_len = next.name.copy(entry.name, next.name.size());
      point_to(entry, next.inode, next.type);
      entries = entries.subspan(1);
    }
    if (entries.empty()) return false;
    const size_t used = room_for(name_of(entry));
    if (entry.inode != 0 && entry.rec_len >= used + room_for(entries.front().name)) {
      const ext2_dir_entry rest{.rec_len = static_cast<uint16_t>(std::exchange(entry.rec_len, used) - used)};
      std::memcpy(reinterpret_cast<char*>(&entry) + used, &rest, room_for(""));
    }
    return true;
  };
  for (each_entry(folder, from, fill); !entries.empty(); each_entry(folder, from, fill)) {
    // A block with one unused entry. ext2fs_expand_dir would insist on a bitmap in memory.
    Block empty{};
    const ext2_dir_entry unused{.rec_len = kBlockSize};
    std::memcpy(empty.data(), &unused, sizeof unused);
    write(folder, from = load(folder).i_size, {empty.data(), empty.size()});
  }
  touch(folder);
}

// Its room goes to the entry before, unless it is the first of its block.
void Volume::drop_entry(const Place& place) {
  ext2_dir_entry* last = nullptr;
  bool found = false;
  each_entry(place.folder, place.from, [&](ext2_dir_entry& entry, uint64_t offset) {
    ext2_dir_entry* const before = std::exchange(last, &entry);
    found = entry.inode == place.inode && name_of(entry) == place.name;
    if (!found) return true;
    if (offset % kBlockSize != 0) before->rec_len += entry.rec_len;
    entry.inode = 0;
    return false;
  });
  if (!found) throw Refusal{EIO};
  touch(place.folder);
}

// The name keeps its place, so a listing that is under way gives it once.
void Volume::replace_entry(const Place& place, Inode inode) {
  const mode_t mode = load(inode).i_mode;
  bool found = false;
  each_entry(place.folder, place.from, [&](ext2_dir_entry& entry, uint64_t) {
    found = entry.inode == place.inode && name_of(entry) == place.name;
    if (found) point_to(entry, inode, mode);
    return !found;
  });
  if (!found) throw Refusal{EIO};
  touch(place.folder);
}

void Volume::change_parent(Inode folder, Inode from, Inode to) {
  each_entry(folder, 0, [to](ext2_dir_entry& entry, uint64_t) {
    if (name_of(entry) == "..") entry.inode = to;
    return name_of(entry) != "..";
  });
  add_links(from, -1);
  add_links(to, 1);
}

// It changes no file's inode, so even a large one is a small transaction.
void Volume::move_all(Inode from, Inode to, const MeetFolder& meet) {
  struct Moving {
    std::string name;
    Inode inode;  // This and the next become what `from` is to have.
    mode_t type;
    bool is_new = true;
  };
  std::vector<Moving> all;
  list(from, 0, [&](const Entry& entry) {
    if (is_hidden(to, entry.name)) throw Refusal{EPERM};
    if (entry.name != "." && entry.name != "..")
      all.push_back({std::string(entry.name), entry.inode, entry.type});
    return true;
  });
  std::ranges::sort(all, {}, &Moving::name);
  const auto each_namesake = [&](Inode folder, auto visit) {
    each_entry(folder, 0, [&](ext2_dir_entry& entry, uint64_t) {
      const auto found = std::ranges::lower_bound(all, name_of(entry), {}, &Moving::name);
      if (entry.inode != 0 && found != all.end() && found->name == name_of(entry)) visit(entry, *found);
      return true;
    });
  };

  each_namesake(to, [&](ext2_dir_entry& entry, Moving& one) {
    one.is_new = false;
    if (S_ISDIR(one.type) || S_ISDIR(type_of(entry))) return meet(one.name, one.inode, entry.inode);
    const mode_t type = std::exchange(one.type, type_of(entry));
    point_to(entry, std::exchange(one.inode, entry.inode), type);
  });
  each_namesake(from, [](ext2_dir_entry& entry, const Moving& one) {
    point_to(entry, one.is_new ? 0 : one.inode, one.type);
  });
  std::vector<Entry> added;
  for (const Moving& one : all) {
    if (one.is_new) added.push_back({one.name, one.inode, one.type});
    if (one.is_new && S_ISDIR(one.type)) change_parent(one.inode, from, to);
  }
  added.empty() ? touch(to) : add_entries(to, 0, added);
}

}  // namespace keel::files

// A volume's folders and paths.
#include <climits>
#include <utility>

#include "files/library.h"

namespace keel::files {
namespace {

constexpr int kMostLinks = 40;  // In one path, as in Linux.

}  // namespace

Inode Volume::find(Inode folder, std::string_view name) {
  if (name.size() > NAME_MAX) throw Refusal{is_folder(folder) ? ENAMETOOLONG : ENOTDIR};
  // A removed folder's parent may be gone too.
  if (name == ".." && load(folder).i_links_count == 0) return 0;
  return is_hidden(folder, name) ? 0 : look_up(folder, name);
}

Inode Volume::hidden_folder() { return look_up(kRoot, kHiddenName); }

Inode Volume::make_hidden_folder() {
  return add_inode({kRoot, std::string(kHiddenName)}, S_IFDIR | S_IRWXU, "");
}

Inode Volume::look_up(Inode folder, std::string_view name) {
  Inode found = 0;
  const errcode_t code =
      ext2fs_lookup(fs_, folder, name.data(), static_cast<int>(name.size()), nullptr, &found);
  if (code != EXT2_ET_FILE_NOT_FOUND) check(code);
  return found;
}

Place Volume::locate(Inode from, std::string_view path, bool follow, bool (*is_elsewhere)(std::string_view)) {
  if (path.empty()) throw Refusal{ENOENT};
  Place place{.inode = from};
  std::string rest(path);
  for (int links = 0; !rest.empty();) {
    if (rest.front() == '/') {
      place = {.inode = kRoot};
      rest.erase(0, rest.find_first_not_of('/'));
      continue;
    }
    if (place.inode == 0) throw Refusal{ENOENT};
    if (place.inode == kRoot && is_elsewhere != nullptr && is_elsewhere('/' + rest))
      return {.name = '/' + rest};
    const std::string name = rest.substr(0, rest.find('/'));
    const std::string after = rest.substr(name.size());
    place = {place.inode, name, find(place.inode, name), !after.empty()};
    if (check_search != nullptr) check_search(place.folder);
    rest = after.substr(std::min(after.find_first_not_of('/'), after.size()));
    if (place.inode == 0 || (rest.empty() && !follow) || !S_ISLNK(load(place.inode).i_mode)) continue;
    if (++links > kMostLinks) throw Refusal{ELOOP};
    rest = read_link(std::exchange(place.inode, place.folder)) + after;
  }
  return place;
}

Place Volume::make_way(const std::string& path) {
  Inode folder = kRoot;
  std::string_view rest = std::string_view(path).substr(0, path.find_last_not_of('/') + 1);
  for (size_t slash = 0; (slash = rest.find('/')) != std::string_view::npos; rest.remove_prefix(slash + 1)) {
    if (slash == 0) continue;
    const Place place = locate(folder, rest.substr(0, slash), true);
    folder = place.inode != 0 ? place.inode : make(place, S_IFDIR | 0755);
  }
  return locate(folder, rest.empty() ? "." : rest, false);
}

std::string Volume::path_of(Inode folder) {
  std::string path;
  while (folder != kRoot) {
    const Inode parent = find(folder, "..");
    if (parent == 0) throw Refusal{ENOENT};
    list(parent, 0, [&](const Entry& entry) {
      if (entry.inode == folder) path.insert(0, "/" + std::string(entry.name));
      return entry.inode != folder;
    });
    folder = parent;
  }
  return path.empty() ? "/" : path;
}

void Volume::check_free(const Place& place) {
  if (place.inode != 0) throw Refusal{EEXIST};
  if (is_hidden(place.folder, place.name)) throw Refusal{EPERM};
  if (load(place.folder).i_links_count == 0) throw Refusal{ENOENT};
}

void Volume::add_entry(const Place& place, Inode inode, mode_t mode) {
  add_entries(place.folder, place.from, std::array{Entry{place.name, inode, mode}});
}

Inode Volume::make(const Place& place, mode_t mode, const std::string& target) {
  check_free(place);
  return add_inode(place, mode, target);
}

Inode Volume::add_inode(const Place& place, mode_t mode, const std::string& target) {
  if ((place.slash && !S_ISDIR(mode)) || (S_ISLNK(mode) && target.empty())) throw Refusal{ENOENT};
  if (target.size() >= PATH_MAX) throw Refusal{ENAMETOOLONG};
  const Inode inode = take_inode(place.folder);
  if (S_ISDIR(mode)) {
    if (load(place.folder).i_links_count >= EXT2_LINK_MAX) throw Refusal{EMLINK};
    check(ext2fs_mkdir(fs_, place.folder, inode, nullptr));
  } else if (S_ISLNK(mode)) {
    check(ext2fs_symlink(fs_, place.folder, inode, nullptr, target.c_str()));
  } else {
    ext2_inode fields{.i_mode = static_cast<uint16_t>(S_ISSOCK(mode) ? S_IFSOCK : S_IFREG),
                      .i_links_count = 1};
    ext2_extent_handle_t extents = nullptr;  // Opening it gives the file its empty tree.
    if (!S_ISSOCK(mode)) check(ext2fs_extent_open2(fs_, inode, &fields, &extents));
    ext2fs_extent_free(extents);
    check(ext2fs_write_new_inode(fs_, inode, &fields));
    ext2fs_inode_alloc_stats2(fs_, inode, 1, 0);
  }
  add_entry(place, inode, mode);
  set(inode, {.permissions = mode, .accessed = clock_(), .modified = clock_()});
  return inode;
}

void Volume::link(const Place& place, Inode file) {
  check_free(place);
  if (place.slash || load(file).i_links_count == 0) throw Refusal{ENOENT};
  if (is_folder(file)) throw Refusal{EPERM};
  add_entry(place, file, load(file).i_mode);
  add_links(file, 1);
}

void Volume::remove(const Place& place) {
  drop_links(place);
  drop_entry(place);
}

void Volume::drop_links(const Place& place) {
  const bool folder = is_folder(place.inode);
  if (folder) {
    bool empty = true;
    list(place.inode, 0, [&](const Entry& entry) { return empty = entry.name == "." || entry.name == ".."; });
    if (!empty) throw Refusal{ENOTEMPTY};
    add_links(place.folder, -1);
  }
  add_links(place.inode, folder ? -2 : -1);
}

// The checks come in Linux's order.
void Volume::rename(const Place& from, const Place& to) {
  const auto holds = [this](Inode outer, Inode folder) {
    while (folder != outer && folder != kRoot && folder != 0) folder = find(folder, "..");
    return folder == outer;
  };
  const bool folder = is_folder(from.inode);
  if (!folder && (from.slash || to.slash)) throw Refusal{ENOTDIR};
  if (holds(from.inode, to.folder)) throw Refusal{EINVAL};
  if (to.inode == from.inode) return;
  if (to.inode != 0) {
    if (holds(to.inode, from.folder)) throw Refusal{ENOTEMPTY};
    if (folder != is_folder(to.inode)) throw Refusal{folder ? ENOTDIR : EISDIR};
    drop_links(to);
  }
  check_free({to.folder, to.name});
  drop_entry(from);
  to.inode != 0 ? replace_entry(to, from.inode) : add_entry(to, from.inode, load(from.inode).i_mode);
  set_stamp(from.inode, std::nullopt);
  if (folder) change_parent(from.inode, from.folder, to.folder);
}

}  // namespace keel::files

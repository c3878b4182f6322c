// Hard links are no part of a listing, and a switch leaves alone what has the same content in both releases.
// So they are mended afterwards. Each step looks at what is there, and can be repeated.
#include "files/release_store.h"

namespace keel::files {

Listing ReleaseStore::links_of(const std::string& name) {
  Listing links;
  each_pair(own(std::string(kLinksPrefix) + name).inode, 0,
            [&](const Item* item, const Item*) { links[item->path] = *item; });
  return links;
}

void ReleaseStore::write_links(const std::string& name, Listing links) {
  if (links.empty()) return;
  links.merge(links_of(name));
  write_items(std::string(kLinksPrefix) + name, links);
}

// The guest's data is parted too, since a copy loses nothing. It is never joined.
void ReleaseStore::each_wrong_link(const Listing& links,
                                   const std::function<Inode(const Item&, Inode)>& mend) {
  std::map<uint64_t, Inode> files;  // Of each group.
  std::set<Inode> taken;
  for (const auto& [path, item] : links) {
    const Inode file = place_of(volume_, path).inode;
    if (file == 0 || volume_.is_folder(file) || volume_.began_as(file) != item.hash) continue;
    const auto [group, is_first] = files.try_emplace(item.size, file);
    if (is_first) {
      if (!taken.insert(file).second) group->second = mend(item, 0);
    } else if (group->second != file) {
      if (volume_.stamp(file) == item.hash && volume_.stamp(group->second) == item.hash) {
        mend(item, group->second);
      } else if (taken.contains(file)) {
        mend(item, 0);
      }
    }
  }
}

size_t ReleaseStore::count_wrong_links(const Listing& links) {
  size_t count = 0;
  each_wrong_link(links, [&](const Item& item, Inode) {
    ++count;
    return place_of(volume_, item.path).inode;
  });
  return count;
}

void ReleaseStore::relink(const std::string& name, const Kept& kept) {
  const Listing links = links_of(name);
  each_wrong_link(links, [&](const Item& item, Inode file) {
    try {
      if (file == 0) return give_own_file(item);
      change_with_reserve([&] {
        volume_.remove(place_of(volume_, item.path));
        volume_.link(place_of(volume_, item.path), file);
      });
    } catch (const Refusal& refusal) {
      // A full disk refuses a new release, but must not keep an old one from starting.
      if (refusal.error != ENOSPC || (state_.unfinished && name != state_.shown)) throw;
      kept(item.path);
    }
    return place_of(volume_, item.path).inode;
  });
  // While they were one file, they had the attributes of the last.
  for (const auto& named : links) change([&] { set_attributes(named.second); });
}

Inode ReleaseStore::give_own_file(const Item& item) {
  const Inode shared = place_of(volume_, item.path).inode;
  const struct stat status = volume_.status(shared);
  Inode copy = 0;
  change([&] {
    volume_.resize(copy = make_own("draft", S_IFREG), 0);
    volume_.resize(copy, status.st_size);
  });
  each_chunk(volume_, shared, [&](uint64_t offset, std::string_view bytes) {
    change([&] { volume_.write(copy, offset, bytes); });
  });
  change([&] {
    const std::optional<uint64_t> stamp = volume_.stamp(shared);
    volume_.rename(own("draft"), place_of(volume_, item.path));
    volume_.set(copy, {status.st_mode, status.st_uid, status.st_gid, status.st_atim, status.st_mtim});
    volume_.set_stamp(copy, item.hash);  // It began as that, even if it is data now.
    volume_.set_stamp(copy, stamp);
  });
  return copy;
}

}  // namespace keel::files

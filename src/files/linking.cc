// Hard links are no part of a listing, and a switch leaves alone what has the same content in both releases.
// So they are mended afterwards, but only where the two roots' links differ: any other link is the guest's.
// Each step looks at what is there, and can be repeated.
#include "base/hash.h"
#include "files/release_store.h"

namespace keel::files {
namespace {

uint64_t group_of(const Links& links, const std::string& path) {
  const auto found = links.find(path);
  return found != links.end() ? found->second : hash64(path);
}

// For each_wrong_link. `last` is what the release that is left has at the item's path.
void add_if_relinked(Listing& links, const Item* last, const Links& before, const Item& item,
                     const Links& after) {
  const uint64_t group = group_of(after, item.path);
  const bool stays = last != nullptr && last->hash == item.hash;
  if (stays ? group != group_of(before, item.path)
            : after.contains(item.path) || (last == nullptr && before.contains(item.path)))
    (links[item.path] = item).size = group;
}

}  // namespace

Links in_groups(const Links& numbered) {
  struct Group {
    size_t names = 0;
    uint64_t hash = 0;
  };
  std::map<uint64_t, Group> groups;
  for (const auto& [path, number] : numbered) {
    Group& group = groups[number];
    group = {group.names + 1, hash64(path, group.hash)};
  }
  Links links;
  for (const auto& [path, number] : numbered) {
    if (groups[number].names > 1) links[path] = groups[number].hash;
  }
  return links;
}

bool ReleaseStore::knows_links_of(const std::string& name) {
  return own(std::string(kLinksPrefix) + name).inode != 0;
}

Links ReleaseStore::links_of(const std::string& name) {
  Links links;
  each_pair(own(std::string(kLinksPrefix) + name).inode, 0,
            [&](const Item* item, const Item*) { links[item->path] = item->size; });
  return links;
}

void ReleaseStore::write_links(const std::string& name, const Links& links) {
  if (knows_links_of(name) && links == links_of(name)) return;
  Listing items;
  for (const auto& [path, group] : links) items[path] = {.path = path, .size = group};
  write_items(std::string(kLinksPrefix) + name, items);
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

size_t ReleaseStore::count_wrong_links(const Listing& from, const Links& before, const Listing& to,
                                       const Links& after) {
  Listing links;
  for (const auto& [path, item] : to)
    add_if_relinked(links, from.contains(path) ? &from.at(path) : nullptr, before, item, after);
  size_t count = 0;
  each_wrong_link(links, [&](const Item& item, Inode) {
    ++count;
    return place_of(volume_, item.path).inode;
  });
  return count;
}

void ReleaseStore::relink(const std::string& from, const std::string& to, const Kept& kept) {
  const Links before = links_of(from);
  const Links after = links_of(to);
  if (before.empty() && after.empty()) return;
  Listing links;
  std::set<uint64_t> with_new_attributes;  // Contents.
  each_pair(listing_file(from), listing_file(to), [&](const Item* last, const Item* item) {
    if (item == nullptr) return;
    add_if_relinked(links, last, before, *item, after);
    if (links.contains(item->path) && (last == nullptr || last->fingerprint() != item->fingerprint()))
      with_new_attributes.insert(item->hash);
  });
  each_wrong_link(links, [&](const Item& item, Inode file) {
    try {
      if (file == 0) return give_own_file(item, place_of(volume_, item.path));
      change_with_reserve([&] {
        volume_.remove(place_of(volume_, item.path));
        volume_.link(place_of(volume_, item.path), file);
      });
    } catch (const Refusal& refusal) {
      // A full disk refuses a new release, but must not keep an old one from starting.
      if (refusal.error != ENOSPC || (state_.unfinished && to != state_.shown)) throw;
      kept(item.path);
    }
    return place_of(volume_, item.path).inode;
  });
  // While they were one file, they had the attributes of the last.
  for (const auto& named : links) {
    if (with_new_attributes.contains(named.second.hash)) change([&] { set_attributes(named.second); });
  }
}

void ReleaseStore::give_own_slot(const Item& item) {
  if (const std::optional<Place> slot = find_slot(item)) give_own_file(item, *slot);
}

Inode ReleaseStore::give_own_file(const Item& item, const Place& place) {
  const Inode shared = place.inode;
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
    volume_.rename(own("draft"), place);
    volume_.set(copy, {status.st_mode, status.st_uid, status.st_gid, status.st_atim, status.st_mtim});
    volume_.set_stamp(copy, item.hash);  // It began as that, even if it is data now.
    volume_.set_stamp(copy, stamp);
  });
  return copy;
}

}  // namespace keel::files

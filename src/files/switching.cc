// Making a volume's files those of another kept release. Only paths at which the two differ are touched, and
// the guest's data never is. Each step looks at what is there, so it can be repeated or reversed.
#include <algorithm>

#include "files/release_store.h"

namespace keel::files {

void ReleaseStore::switch_to(const std::string& name, const Kept& kept) {
  state_.toward = name;
  change([&] { write_state(); });
  exchange_files(state_.shown, name, kept);
  state_.shown = name;
  state_.toward.reset();
  state_.unfinished.reset();
  change([&] { write_state(); });
}

void ReleaseStore::exchange_files(const std::string& from, const std::string& to, const Kept& kept) {
  std::vector<std::string> folders;
  each_pair(listing_file(from), listing_file(to), [&](const Item* item, const Item* next) {
    if (item == nullptr || (next != nullptr && next->hash == item->hash)) return;
    if (item->is_folder()) return folders.push_back(item->path);
    change_with_reserve([&] { take_away(*item, next, kept); });
  });
  for (; !folders.empty(); folders.pop_back())
    change_with_reserve([&] { take_folder_away({.path = folders.back(), .mode = S_IFDIR}); });
  each_pair(listing_file(from), listing_file(to), [&](const Item* last, const Item* item) {
    if (item == nullptr || (last != nullptr && last->fingerprint() == item->fingerprint())) return;
    change_with_reserve([&] {
      if (last == nullptr || last->hash != item->hash) put_in_place(*item, kept);
      set_attributes(*item);
    });
  });
}

// A rename may need a block, to lengthen a folder.
void ReleaseStore::change_with_reserve(const std::function<void()>& steps) {
  for (;;) {
    try {
      return change(steps);
    } catch (const Refusal& refusal) {
      const Inode reserve = own("reserve").inode;
      const uint64_t left = reserve != 0 ? volume_.status(reserve).st_size : 0;
      if (refusal.error != ENOSPC || left < kBlockSize) throw;
      change([&] { volume_.resize(reserve, left - kBlockSize); });
    }
  }
}

void ReleaseStore::move(const Place& from, const Place& to) {
  const std::optional<uint64_t> stamp = volume_.stamp(from.inode);
  volume_.rename(from, to);
  volume_.set_stamp(from.inode, stamp);
}

void ReleaseStore::take_away(const Item& item, const Item* next, const Kept& kept) {
  const Place place = place_of(volume_, item.path);
  if (place.inode == 0 || volume_.is_folder(place.inode)) return;
  if (next != nullptr && volume_.stamp(place.inode) == next->hash) return;
  if (!is_untouched(place, item.hash)) {
    if (is_cache(item.path)) return volume_.remove(place);
    if (next == nullptr) kept(item.path);
    return;
  }
  const timespec time = volume_.status(place.inode).st_mtim;
  move(place, free_slot(item));
  // Last, since a transaction that fails would not take it back.
  if (const int64_t seconds = time.tv_sec + (time.tv_nsec > 0 ? 1 : 0); seconds > state_.latest_time) {
    state_.latest_time = seconds;
    write_state();
  }
}

void ReleaseStore::take_folder_away(const Item& item) {
  const Place place = place_of(volume_, item.path);
  if (place.inode == 0 || !volume_.is_folder(place.inode)) return;
  clear_caches(place.inode);
  if (is_empty(place.inode)) move(place, free_slot(item));
}

// Python would import a folder that is left with only these, as an empty package.
void ReleaseStore::clear_caches(Inode folder) {
  const Place place{folder, "__pycache__", volume_.find(folder, "__pycache__")};
  const bool has_own_folder = place.inode != 0 && volume_.is_folder(place.inode);
  if (!has_own_folder && !volume_.path_of(folder).ends_with("/__pycache__")) return;
  const Inode holder = has_own_folder ? place.inode : folder;
  std::vector<Place> caches;
  volume_.list(holder, 0, [&](const Entry& entry) {
    if (S_ISREG(entry.type) && is_cache(entry.name))
      caches.push_back({holder, std::string(entry.name), entry.inode});
    return true;
  });
  for (const Place& cache : caches) {
    if (!volume_.stamp(cache.inode)) volume_.remove(cache);
  }
  if (has_own_folder && is_empty(holder)) volume_.remove(place);
}

bool ReleaseStore::is_empty(Inode folder) {
  bool empty = true;
  volume_.list(folder, 0,
               [&](const Entry& entry) { return empty = entry.name == "." || entry.name == ".."; });
  return empty;
}

// An empty slot means that the guest had removed or written the file, when its release was last shown.
void ReleaseStore::put_in_place(const Item& item, const Kept& kept) {
  const std::optional<Place> slot = find_slot(item);
  if (const Place place = place_of(volume_, item.path); place.inode != 0) {
    const bool is_folder = volume_.is_folder(place.inode);
    if (item.is_folder() ? is_folder : volume_.stamp(place.inode) == item.hash) return;
    if (is_folder || !is_cache(item.path)) return kept(item.path);
    volume_.remove(place);
  }
  if (!slot && !item.is_folder()) return;
  // It would be replayed into a database that it was not written for.
  if (const auto path = database_of(item.path); path && S_ISREG(item.mode)) {
    const Inode database = place_of(volume_, *path).inode;
    if (database != 0 && !volume_.is_folder(database) && !volume_.stamp(database)) return kept(*path);
  }
  for (std::string above = parent_of(item.path); !above.empty(); above = parent_of(above)) {
    const Inode folder = place_of(volume_, above).inode;
    if (folder != 0 && !volume_.is_folder(folder)) return kept(above);
    if (folder != 0) break;
  }
  const Place place = volume_.make_way(item.path);
  if (slot) move(*slot, place);
  const Inode inode = slot ? slot->inode : volume_.make(place, item.mode);
  // A cache that knows its source by time and size must see every change. Some count in whole seconds.
  const timespec time = item.is_folder() || item.seconds > state_.latest_time
                            ? timespec{item.seconds, item.nanoseconds}
                            : timespec{state_.latest_time + 1, 0};
  volume_.set(inode, {.accessed = time, .modified = time});
}

void ReleaseStore::set_attributes(const Item& item) {
  const Inode inode = place_of(volume_, item.path).inode;
  if (inode != 0 && (item.is_folder() ? volume_.is_folder(inode) : volume_.stamp(inode) == item.hash))
    volume_.set(inode, {item.mode, item.user, item.group});
}

}  // namespace keel::files

// Making a volume's files those of another kept release. Only paths at which the two differ are touched, and
// the guest's data never is. Each step looks at what is there, so it can be repeated or reversed.
#include <algorithm>
#include <climits>
#include <utility>

#include "base/codec.h"
#include "base/hash.h"
#include "files/release_store.h"

namespace keel::files {
namespace {

constexpr size_t kLongestAsideName = 200;

// A file and its journals go together.
std::vector<std::string> with_journals(const std::string& path) {
  std::vector<std::string> paths{path};
  for (const std::string_view ending : kJournalEndings) paths.push_back(path + std::string(ending));
  return paths;
}

// Where a release's data waits while another's has its path. Nothing frees it there, and no program that
// reads the file's own folder takes it for more work.
std::string aside_of(const std::string& path, const std::string& release) {
  return "/lost+found/" + std::to_string(hash64(path, hash64(release))) + '-' +
         path.substr(path.rfind('/') + 1, kLongestAsideName);
}

Inode inode_at(Volume& volume, const std::string& path) {
  return path.size() - path.rfind('/') <= NAME_MAX + 1 ? place_of(volume, path).inode : 0;
}

bool is_taken(Volume& volume, const std::string& path) {
  return std::ranges::any_of(with_journals(path),
                             [&](const auto& one) { return inode_at(volume, one) != 0; });
}

// The guest may have put a file in place of a folder on the way.
bool can_take(Volume& volume, const std::string& path) {
  std::string above = parent_of(path);
  while (inode_at(volume, above) == 0) above = parent_of(above);
  return volume.is_folder(inode_at(volume, above)) && !is_taken(volume, path);
}

void rename_with_journals(Volume& volume, const std::string& from, const std::string& to) {
  for (const std::string& path : with_journals(from)) {
    if (inode_at(volume, path) != 0)
      volume.rename(place_of(volume, path), volume.make_way(to + path.substr(from.size())));
  }
}

}  // namespace

// Where release `name` has data to take back, and the guest has since made another file its own, that becomes
// a loan in its turn.
void ReleaseStore::make_room_for_loans(const std::string& name, const Kept& kept) {
  std::set<std::string> lent;
  for (const Loan& loan : state_.loans) {
    if (loan.release == name) lent.insert(loan.path);
  }
  if (lent.empty()) return;
  std::set<std::string> returning;
  each_pair(listing_file(name), 0, [&](const Item* item, const Item*) {
    const auto has_loan = [&](const std::string& path) { return lent.contains(path); };
    if (item->is_folder() || std::ranges::none_of(with_journals(item->path), has_loan) || in_slot(*item) == 0)
      return;
    // A journal goes with its database, or stays with it.
    const std::optional<std::string> database = database_of(item->path);
    if (!database || inode_at(volume_, *database) == 0) returning.insert(item->path);
  });
  for (const std::string& path : lent) {
    if (is_taken(volume_, aside_of(path, name))) returning.insert(path);
  }
  Listing shown;
  each_pair(listing_file(state_.shown), 0, [&](const Item* item, const Item*) {
    if (!item->is_folder() && returning.contains(item->path)) shown[item->path] = *item;
  });
  const auto is_the_guests = [this](const std::string& path) {
    const Inode inode = inode_at(volume_, path);
    return inode != 0 && (volume_.is_folder(inode) || !volume_.stamp(inode));
  };
  for (const std::string& path : returning) {
    const std::string aside = aside_of(path, state_.shown);
    if (std::ranges::none_of(with_journals(path), is_the_guests) || !can_take(volume_, aside)) continue;
    if (const auto item = shown.find(path); item != shown.end()) {
      change_with_reserve([&] {
        const Inode file = inode_at(volume_, path);
        if (note_if_spent(item->second) && file != 0 && volume_.status(file).st_size > 0)
          add_spent(changed_key_of(item->second));
      });
    }
    lend_aside(path, kept);
  }
}

void ReleaseStore::lend_aside(const std::string& path, const Kept& kept) {
  const std::string aside = aside_of(path, state_.shown);
  state_.loans.push_back({state_.shown, path});
  change_with_reserve([&] {
    rename_with_journals(volume_, path, aside);
    write_state();
  });
  kept(aside);
}

bool ReleaseStore::set_aside(const std::string& path, const Kept& kept) {
  if (!can_take(volume_, aside_of(path, state_.shown))) return false;
  // As when a new root overwrites it, the file that the guest has changed may be a batch that it has paid.
  each_pair(listing_file(state_.shown), 0, [&](const Item* item, const Item*) {
    if (item->path != path || item->is_folder() || item->size == 0 || !is_used_up(*item)) return;
    const bool is_emptied = volume_.status(inode_at(volume_, path)).st_size == 0;
    change_with_reserve([&] { add_spent(is_emptied ? key_of(*item) : changed_key_of(*item)); });
  });
  lend_aside(path, kept);
  return true;
}

// This foresees what `take_away` and `put_in_place` do. What the release has lent gets its place back anyway.
std::vector<std::string> ReleaseStore::data_in_way_of(const std::string& name) {
  std::vector<std::string> paths;
  each_pair(listing_file(state_.shown), listing_file(name), [&](const Item* last, const Item* item) {
    if (item == nullptr || (last != nullptr && last->hash == item->hash) || is_lent(item->path, name)) return;
    const Place place = place_of(volume_, item->path);
    if (place.inode == 0 || (!item->is_folder() && (in_slot(*item) == 0 || has_content_of(*item)))) return;
    if (volume_.is_folder(place.inode)) {
      if (item->is_folder() || (last != nullptr && last->is_folder() && !holds_data(item->path, place.inode)))
        return;
    } else if (is_cache(volume_, item->path, place.inode) ||
               (last != nullptr && (is_untouched(place, last->hash) || was_only_opened(place, *last)))) {
      return;
    }
    paths.push_back(item->path);
  });
  return paths;
}

// A folder of the guest's has no stamp, but neither has a later root's. So an empty one counts as no data.
bool ReleaseStore::holds_data(const std::string& path, Inode folder) {
  std::vector<std::pair<std::string, Inode>> entries;
  volume_.list(folder, 0, [&](const Entry& entry) {
    if (entry.name != "." && entry.name != "..")
      entries.emplace_back(path + '/' + std::string(entry.name), entry.inode);
    return true;
  });
  return std::ranges::any_of(entries, [this](const auto& entry) {
    const auto& [inner, inode] = entry;
    return volume_.is_folder(inode) ? holds_data(inner, inode)
                                    : !volume_.stamp(inode) && !is_cache(volume_, inner, inode);
  });
}

bool ReleaseStore::was_only_opened(const Place& place, const Item& item) {
  return !volume_.stamp(place.inode) && volume_.began_as(place.inode) == item.hash &&
         !has_written_journal(place) && has_content_of(item);
}

void ReleaseStore::end_loans() {
  const auto is_due = [this](const Loan& loan) { return loan.release == state_.shown; };
  if (std::ranges::none_of(state_.loans, is_due)) return;
  for (const Loan& loan : state_.loans) {
    if (!is_due(loan)) continue;
    change_with_reserve([&] {
      const std::string aside = aside_of(loan.path, loan.release);
      if (is_taken(volume_, aside) && can_take(volume_, loan.path))
        rename_with_journals(volume_, aside, loan.path);
      const Inode file = inode_at(volume_, loan.path);
      if (file != 0 && !volume_.is_folder(file)) volume_.set_stamp(file, std::nullopt);
    });
  }
  std::erase_if(state_.loans, is_due);
  change([&] { write_state(); });
}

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
    change_with_reserve([&] { take_away(*item, from, next, kept); });
  });
  for (; !folders.empty(); folders.pop_back())
    change_with_reserve([&] { take_folder_away({.path = folders.back(), .mode = S_IFDIR}); });
  std::vector<Item> new_folders;
  each_pair(listing_file(from), listing_file(to), [&](const Item* last, const Item* item) {
    if (item == nullptr || (last != nullptr && last->fingerprint() == item->fingerprint())) return;
    if (item->is_folder() && place_of(volume_, item->path).inode == 0) new_folders.push_back(*item);
    change_with_reserve([&] {
      if (last == nullptr || last->hash != item->hash) put_in_place(*item, kept);
      set_attributes(*item);
    });
  });
  relink(from, to, kept);
  // What has come into them has changed their times.
  for (const Item& folder : new_folders) {
    if (const Inode inode = place_of(volume_, folder.path).inode; inode != 0)
      change([&] { volume_.set(inode, {.modified = timespec{folder.seconds, folder.nanoseconds}}); });
  }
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

// By that release, or by any.
bool ReleaseStore::is_lent(const std::string& path, const std::optional<std::string>& release) const {
  return std::ranges::any_of(state_.loans, [&](const Loan& loan) {
    return (!release || loan.release == release) && (loan.path == path || loan.path == database_of(path));
  });
}

bool ReleaseStore::has_content_of(const Item& item) {
  const Inode file = place_of(volume_, item.path).inode;
  return file != 0 && !volume_.is_folder(file) && std::cmp_equal(volume_.status(file).st_size, item.size) &&
         describe(volume_, item.path, file).hash == item.hash;
}

// It is neither in its slot nor at its path: a batch that has been paid may be removed, rotated, emptied or
// marked.
bool ReleaseStore::is_used_up(const Item& item) {
  return !is_named_as_cache(item.path) && in_slot(item) == 0 && !has_content_of(item);
}

// For a file of the release that is being left.
bool ReleaseStore::note_if_spent(const Item& item) {
  const Inode file = place_of(volume_, item.path).inode;
  if ((file != 0 && !volume_.is_folder(file) && volume_.stamp(file)) || !is_used_up(item)) return false;
  add_spent(key_of(item));
  return true;
}

void ReleaseStore::add_spent(uint64_t key) {
  const std::string keys = (lacks_spent_keys() ? encode(kForgottenKey) : "") + encode(key);
  const Inode spent = make_own("spent", S_IFREG);
  volume_.write(spent, volume_.status(spent).st_size, keys);
}

void ReleaseStore::take_away(const Item& item, const std::string& release, const Item* next,
                             const Kept& kept) {
  const Place place = place_of(volume_, item.path);
  if (!is_lent(item.path, release)) note_if_spent(item);
  if (place.inode == 0 || volume_.is_folder(place.inode)) return;
  if (next != nullptr && volume_.stamp(place.inode) == next->hash) return;
  // A file that was only opened for writing holds no data, so it does not keep another release's out, nor
  // outlast going back. A journal stays with its database.
  const bool gives_way =
      next != nullptr ? in_slot(*next) != 0 : !state_.unfinished && !database_of(item.path);
  if (gives_way && was_only_opened(place, item)) volume_.set_stamp(place.inode, item.hash);
  if (!is_untouched(place, item.hash)) {
    if (is_cache(volume_, item.path, place.inode)) return volume_.remove(place);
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
    if (S_ISREG(entry.type) && is_named_as_cache(entry.name))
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
    if (!is_cache(volume_, item.path, place.inode)) {
      // The guest has this very file. A second one in the slot would make it look unused once it is gone.
      if (slot && !item.is_folder() && !volume_.stamp(place.inode) && has_content_of(item))
        volume_.remove(*slot);
      return kept(item.path);
    }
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

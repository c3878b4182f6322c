#include "files/staging.h"

#include <algorithm>
#include <climits>
#include <utility>

#include "base/codec.h"
#include "base/hash.h"

namespace keel::files {
namespace {

constexpr size_t kAtOnce = 1 * MiB;
constexpr size_t kNamedConflicts = 5;
constexpr const char* kChangedMeanwhile = "the VM's files changed while the root was on its way: try again";

std::string some_of(const std::vector<std::string>& conflicts) {
  std::string paths;
  for (size_t i = 0; i < std::min(conflicts.size(), kNamedConflicts); ++i)
    paths.append(i > 0 ? ", " : "").append(conflicts[i]);
  if (conflicts.size() > kNamedConflicts)
    paths += " and " + std::to_string(conflicts.size() - kNamedConflicts) + " more";
  return paths;
}

// Whether a folder still had all of its root's files when its disk got a listing. Disks keep the keys.
enum class Past : uint8_t { whole, unknown };

uint64_t folder_key(const std::string& path, Past past) {
  return hash64(past == Past::whole ? "whole" : "unknown", hash64(path));
}

// For a name of a hard link that either an earlier Keel or the guest has made.
uint64_t unclear_link_key(const std::string& path) { return hash64("unclear link", hash64(path)); }

// For a path whose mode either a root or the guest has set, on a disk that had no listing to tell.
uint64_t unclear_mode_key(const std::string& path) { return hash64("unclear mode", hash64(path)); }

// For a name of a root's hard link that the next root lacked. It stays if the guest has written the file.
uint64_t dropped_link_key(const std::string& path) { return hash64("dropped link", hash64(path)); }

class Staging {
 public:
  Staging(Volume& volume, const Errand& errand, const Parcel& parcel,
          const ReleaseStore::Switching& switching)
      : volume_(volume), store_(volume, switching), errand_(errand), parcel_(parcel) {
    if (parcel.base && *parcel.base != errand.current) throw Rejection{kChangedMeanwhile};
    show_release(store_, errand.current, [](const std::string&) {});
    observe();
    write_base();
    list_next();
    claim_what_was_passed_over();
    settle_unclear_links();
    settle_unclear_modes();
    recall_dropped_links();
    list_next_links();
    refuse_what_may_be_spent();
    claim_what_gives_way();
    store_.write_shipped(errand.current, shipped_);
    write_base();
  }

  Inventory inventory() {
    Inventory inventory{errand_.current};
    for (const auto& [path, item] : base_) inventory.fingerprints.push_back(fingerprint_for_sender(item));
    return inventory;
  }

  Comparison compare() {
    if (!parcel_.base && parcel_.items.empty()) return {.conflicts = withheld()};
    Comparison found{.conflicts = conflicts()};
    if (unclear_overwrite_) ++found.changes;  // So that the root is sent, and refused.
    if (parcel_.rest != Rest::shrinks)
      found.changes += store_.count_wrong_links(base_, base_links_, next_, next_links_);
    std::set<uint64_t> wanted;
    for (const auto& [path, item] : next_) {
      const auto last = base_.find(path);
      if (last == base_.end() || last->second.fingerprint() != item.fingerprint()) ++found.changes;
      if (needs_slot(item) && item.size > 0 && untouched_copy(item.hash) == 0) wanted.insert(item.hash);
    }
    found.wanted.assign(wanted.begin(), wanted.end());
    for (const auto& [path, item] : base_) {
      const auto next = next_.find(path);
      if (next == next_.end() &&
          (parcel_.rest != Rest::shrinks || (!item.is_folder() && untouched(item) != 0)))
        ++found.changes;
      const bool may_help = next == next_.end() ? !wanted.empty() : wanted.contains(next->second.hash);
      const Inode file = may_help && S_ISREG(item.mode) ? untouched(item) : 0;
      if (file == 0 || !found.conflicts.empty()) continue;
      std::vector<Chunk>& chunks = found.sources.emplace_back(Source{path}).chunks;
      each_chunk(volume_, file, [&](uint64_t at, std::string_view bytes) {
        chunks.push_back({at, static_cast<uint32_t>(bytes.size()), hash64(bytes)});
      });
    }
    return found;
  }

  void lay(const std::string& name, const ReleaseStore::Kept& kept) {
    if (const auto paths = conflicts(); !paths.empty()) throw Rejection{conflict_message(paths)};
    if (unclear_overwrite_) {
      throw Rejection{"this keel is too old to say whether " + *unclear_overwrite_ +
                      ", which the guest has had already, is to come again. Upgrade it"};
    }
    ReleaseStore::Names keep{errand_.current};
    if (errand_.previous) keep.push_back(*errand_.previous);
    store_.write_spent(spent_);
    store_.begin_release(name, next_, keep);
    const uint64_t room = volume_.usage().free_blocks;
    for (const Content& content : parcel_.contents) contents_[content.hash] = &content;
    for (const auto& [path, item] : next_) {
      if (needs_slot(item)) fill_slot(item);
      if (shares_old_slot(item)) store_.give_own_slot(item);
      if (given_.contains(path) && has_new_content(item) && was_used(item)) kept_.insert(path);
    }
    store_.write_links(errand_.current, base_links_);
    store_.write_links(name, next_links_);
    // If this release fails, the old one must find room for its data.
    if (volume_.usage().free_blocks < room / 16) throw Refusal{ENOSPC};
    store_.finish_release(name);
    for (const std::string& path : kept_) kept(path);
  }

 private:
  Place at(const std::string& path) { return place_of(volume_, path); }

  bool has_other_names(Inode file) {
    return file != 0 && !volume_.is_folder(file) && volume_.status(file).st_nlink > 1;
  }

  // A root's hard link matches none of the sender's items, so that the parcel says whether it is to stay one.
  uint64_t fingerprint_for_sender(const Item& item) const {
    return base_links_.contains(item.path) || is_unclear_link(item.path) ? ~item.fingerprint()
                                                                         : item.fingerprint();
  }

  bool is_unclear_link(const std::string& path) const { return spent_.contains(unclear_link_key(path)); }

  // An earlier Keel's files in a folder that the guest may have moved, now that a root has them there too.
  void claim_what_was_passed_over() {
    for (const auto& [path, given] : given_) {
      const Inode file = at(path).inode;
      if (file == 0 || volume_.is_folder(file) || volume_.stamp(file) != Volume::kNoHash) continue;
      claim(path, file);
      if (!S_ISREG(base_[path].mode)) continue;
      spent_.insert(unclear_mode_key(path));
      if (!has_other_names(file)) continue;
      linked_[path] = file;
      spent_.insert(unclear_link_key(path));
    }
  }

  // To part the guest's link would split its data, and to keep a root's would mix two files. So a root that
  // has them apart must say so.
  void settle_unclear_links() {
    Links unclear = linked_;
    std::erase_if(unclear, [this](const auto& link) { return !is_unclear_link(link.first); });
    Links named;
    std::map<Inode, std::string> first_names;  // Of each file's counterpart in the root.
    std::set<Inode> parted;
    for (const auto& [path, file] : unclear) {
      if (!next_.contains(path) || has_new_content(next_[path])) continue;
      const NewItem* given = given_.contains(path) ? given_[path] : nullptr;
      const std::string first = given == nullptr         ? ""
                                : given->same_as.empty() ? given->item.path
                                                         : given->same_as;
      if (first_names.try_emplace(file, first).first->second != first) parted.insert(file);
    }
    std::set<Inode> settled;
    for (const auto& [path, file] : unclear) {
      if (given_.contains(path) && !has_new_content(next_[path]) &&
          (!parted.contains(file) || std::ranges::count(parcel_.overwrite, given_[path]->item.path) > 0))
        settled.insert(file);
    }
    std::vector<std::string> paths;
    for (const auto& [path, file] : unclear) {
      if (settled.contains(file)) {
        named[path] = file;
        spent_.erase(unclear_link_key(path));
      } else if (parted.contains(file)) {
        paths.push_back(path);
      }
    }
    base_links_.merge(in_groups(named));
    if (paths.empty()) return;
    throw Rejection{
        "the root has separate files at " + some_of(paths) +
        ", which are hard links on the VM's disk. An earlier Keel did not record whether a root or the guest "
        "made them. Link them in the root to keep that, or name one to overwrite to part them"};
  }

  // To reset the guest's mode could open a private file, and to keep a root's would ignore the new one's.
  void settle_unclear_modes() {
    std::vector<std::string> paths;
    for (const auto& [path, given] : given_) {
      if (spent_.erase(unclear_mode_key(path)) == 0 || !next_.contains(path) || has_new_content(next_[path]))
        continue;
      const Inode file = at(path).inode;
      if (file != 0 && volume_.stamp(file) && volume_.status(file).st_mode != given->item.mode &&
          std::ranges::count(parcel_.overwrite, given->item.path) == 0)
        paths.push_back(path);
    }
    if (paths.empty()) return;
    throw Rejection{"the root changes the mode of " + some_of(paths) +
                    ". An earlier Keel did not record whether a root or the guest set the present one. Give "
                    "the root that mode, or name the file as one to overwrite"};
  }

  // A name that returns is the roots' link again, so that this one can part it.
  void recall_dropped_links() {
    for (const auto& [path, group] : errand_.previous ? store_.links_of(*errand_.previous) : Links()) {
      if (!base_.contains(path) && has_other_names(at(path).inode)) spent_.insert(dropped_link_key(path));
    }
    for (const auto& [path, group] : base_links_) {
      if (!next_.contains(path)) spent_.insert(dropped_link_key(path));
    }
    std::set<Inode> files;
    for (const auto& [path, given] : given_) {
      if (!base_.contains(path) && spent_.contains(dropped_link_key(path)) && has_other_names(at(path).inode))
        files.insert(linked_[path] = at(path).inode);
    }
    if (files.empty()) return;
    for (const auto& [path, file] : linked_) {
      if (files.contains(file)) base_links_[path] = file;
    }
    base_links_ = in_groups(base_links_);
  }

  void list_next_links() {
    Links links = base_links_;
    std::erase_if(links, [this](const auto& link) {
      return !next_.contains(link.first) || given_.contains(link.first);
    });
    links = in_groups(links);
    for (const auto& [path, given] : given_) {
      if (S_ISREG(given->item.mode))
        links[path] = hash64(given->same_as.empty() ? given->item.path : given->same_as);
    }
    next_links_ = in_groups(links);
    // Names that are one file already must stay so on going back.
    Links present;
    for (const auto& [path, group] : next_links_) {
      if (base_.contains(path) && !base_links_.contains(path) && has_other_names(at(path).inode))
        present[path] = at(path).inode;
    }
    base_links_.merge(in_groups(present));
  }

  // In this order, a stamp always has its item.
  void write_base() {
    if (std::exchange(base_changed_, false)) store_.write_listing(errand_.current, base_);
    for (const auto& [inode, hash] : std::exchange(claimed_, {}))
      volume_.change([this, inode = inode, hash = hash] { volume_.set_stamp(inode, hash); });
  }

  // Before the current release's item is changed only for the time that another release is shown.
  void note_shipped(const std::string& path) {
    const auto item = base_.find(path);
    shipped_.try_emplace(path, item != base_.end() ? item->second : Item{.path = path});
  }

  // Makes the file as it is now a part of the current release, so that going back returns it.
  void claim(const std::string& path, Inode inode) {
    claimed_[inode] = (base_[path] = describe(volume_, path, inode)).hash;
    for (std::string above = parent_of(path); !above.empty() && !base_.contains(above);
         above = parent_of(above))
      base_[above] = describe(volume_, above, at(above).inode);
    base_changed_ = true;
  }

  void borrow(const std::string& path, Inode inode) {
    if (!volume_.stamp(inode)) store_.borrow(path);
    note_shipped(path);
    claim(path, inode);
    kept_.erase(path);
  }

  // Brings the current release's listing up to date. An earlier Keel lays a root's files and lists none. What
  // the guest has removed stays listed, so that a root with the same file does not bring it again.
  void observe() {
    std::optional<Listing> stored = store_.listing(errand_.current);
    base_changed_ = !stored;
    const bool unlisted = !stored;
    if (stored) base_ = std::move(*stored);
    if (store_.restore_shipped(errand_.current, base_)) base_changed_ = true;
    std::set<std::string> present;
    Links linked;
    std::set<std::string> guests_folders;  // It may have moved them, with a root's files inside.
    walk(volume_, [&](const std::string& path, Inode inode, mode_t type) {
      const bool may_be_moved = guests_folders.contains(parent_of(path));
      if (S_ISDIR(type) && (may_be_moved || may_have_been_moved(inode))) guests_folders.insert(path);
      const std::optional<uint64_t> stamp = S_ISDIR(type) ? std::nullopt : volume_.stamp(inode);
      if (stamp == Volume::kNoHash && !may_be_moved) claim(path, inode);
      const auto item = base_.find(path);
      if (item == base_.end() || (item->second.is_folder() && !S_ISDIR(type))) return unlisted;
      present.insert(path);
      if (S_ISREG(type) && has_other_names(inode)) linked[path] = inode;
      if (stamp) by_hash_[item->second.hash] = path;
      if (!stamp && !S_ISDIR(type) && !is_cache(volume_, path, inode)) kept_.insert(path);
      return true;
    });
    const auto is_displaced = [&](const auto& entry) {
      const auto& [path, item] = entry;
      const Inode inode = item.is_folder() && !present.contains(path) ? at(path).inode : 0;
      return inode != 0 && !volume_.is_folder(inode);
    };
    spent_ = store_.spent(base_);
    if (!has_forgotten() && !spent_.contains(ReleaseStore::kNothingForgottenKey))
      spent_.insert(may_have_forgotten() ? ReleaseStore::kForgottenKey : ReleaseStore::kNothingForgottenKey);
    if (std::erase_if(base_, is_displaced) > 0) base_changed_ = true;
    base_links_ = store_.links_of(errand_.current);
    if (!store_.knows_links_of(errand_.current)) {
      base_links_ = surely_shipped(linked);
      for (const auto& [path, group] : in_groups(linked)) {
        if (!base_links_.contains(path)) spent_.insert(unclear_link_key(path));
      }
      for (const std::string& path : present) {
        if (store_.began_unlisted() && S_ISREG(base_[path].mode)) spent_.insert(unclear_mode_key(path));
      }
    }
    linked_ = std::move(linked);
  }

  // An earlier Keel recorded no links. The guest has added no name to a folder that still has its stamp, nor
  // to a file that still has no time of change, as those of a first root begin.
  Links surely_shipped(Links linked) {
    std::erase_if(linked, [this](const auto& link) {
      const Place place = at(link.first);
      return !volume_.stamp(place.folder) && volume_.status(place.inode).st_ctime != 0;
    });
    return in_groups(linked);
  }

  void list_next() {
    if (parcel_.rest != Rest::goes) next_ = base_;
    const std::set<uint64_t> removed(parcel_.removed.begin(), parcel_.removed.end());
    std::erase_if(next_, [&](const auto& entry) {
      return removed.contains(entry.second.fingerprint()) || removed.contains(~entry.second.fingerprint());
    });
    std::map<std::string, std::string> folders;  // Where each of the root's is on the disk.
    for (const NewItem& given : parcel_.items) {
      Item item = given.item;
      if (!item.path.starts_with('/') || item.is_folder() != (item.hash == 0))
        throw Rejection{"the root's listing is damaged"};
      if (const auto above = folders.find(parent_of(item.path)); above != folders.end())
        item.path.replace(0, above->first.size(), above->second);
      const auto there = next_.find(item.path);
      const bool onto_folder = there != next_.end() && there->second.is_folder();
      if (item.is_folder()) {
        const std::optional<std::string> linked = linked_folder(item.path);
        folders[given.item.path] = linked.value_or(item.path);
        if (linked || onto_folder) continue;
      } else if (onto_folder) {
        kept_.insert(item.path);
        continue;
      }
      if (parcel_.rest == Rest::shrinks && !given_.contains(parent_of(item.path))) {
        const auto last = base_.find(item.path);
        if (last == base_.end()) continue;
        next_[item.path] = last->second;
        if (last->second.is_folder() == item.is_folder()) continue;
      }
      given_[item.path] = &given;
      next_[item.path] = item;
    }
  }

  // A root that lists only /lib/x must not take the place of a link from /lib to /usr/lib.
  std::optional<std::string> linked_folder(const std::string& path) {
    const Inode link = at(path).inode;
    if (link == 0 || !S_ISLNK(volume_.status(link).st_mode)) return std::nullopt;
    if (base_.contains(path) && S_ISLNK(base_[path].mode) && !next_.contains(path)) return std::nullopt;
    try {
      const Inode folder = volume_.locate(kRoot, path, true).inode;
      if (folder != 0 && volume_.is_folder(folder)) return folder == kRoot ? "" : volume_.path_of(folder);
    } catch (const Refusal& refusal) {
      if (refusal.error != ENOENT && refusal.error != ENOTDIR && refusal.error != ELOOP) throw;
    }
    return std::nullopt;
  }

  // Nothing says which files an unlisted disk began with. One that it lacks is surely new only if nothing has
  // left its folder before the disk got a listing. So it is if a listing has forgotten what the guest
  // removed.
  void refuse_what_may_be_spent() {
    if ((!store_.began_unlisted() && !has_forgotten()) || errand_.ask == Ask::inventory) return;
    if (!past_of("")) judge_folders();
    std::vector<std::string> paths;
    for (const auto& [path, given] : given_) {
      if (given->item.is_folder() || is_named_as_cache(path) || at(path).inode != 0 || base_.contains(path) ||
          store_.in_slot(given->item) != 0 || was_used(given->item) ||
          std::ranges::count(parcel_.overwrite, given->item.path) > 0)
        continue;
      std::string above = parent_of(path);
      while (!past_of(above)) above = parent_of(above);
      if (past_of(above) == Past::unknown) paths.push_back(path);
    }
    if (paths.empty()) return;
    throw Rejection{
        "the root adds " + some_of(paths) +
        ". The VM's disk has no list of its first files, so that may be a batch which the guest has "
        "paid and removed. Leave it out of the root, or name it as one to overwrite"};
  }

  bool has_forgotten() const { return spent_.contains(ReleaseStore::kForgottenKey); }

  // A root of 0.4.0 or later hides that 0.3.0 has laid one, and nothing shows which release made the disk.
  bool may_have_forgotten() {
    if (!store_.has_had_later_root() || errand_.early_releases < 2) return false;
    // The first release's name is a hash of its listing, so it shows whether that has lost an item.
    const auto is_whole = [this](const std::string& release) {
      const std::optional<Listing> listing = store_.listing(release);
      return listing && id_of(*listing) == release;
    };
    return errand_.early_releases > 2 ||
           !(is_whole(errand_.current) || (errand_.previous && is_whole(*errand_.previous)));
  }

  // Only once, since each switch leaves gaps of its own and fills others.
  void judge_folders() {
    const auto judge = [this](const std::string& path, Inode, mode_t type) {
      if (S_ISDIR(type))
        spent_.insert(folder_key(path, may_have_lost_a_file(path) ? Past::unknown : Past::whole));
      return true;
    };
    judge("", kRoot, S_IFDIR);
    walk(volume_, judge);
  }

  // Nothing for a folder that was not there to be judged.
  std::optional<Past> past_of(const std::string& folder) const {
    for (const Past past : {Past::unknown, Past::whole}) {
      if (spent_.contains(folder_key(folder, past))) return past;
    }
    return std::nullopt;
  }

  // A file of the guest's own may have filled the gap that another left.
  bool shows_guests_work(Inode folder) {
    std::vector<std::pair<Inode, mode_t>> entries;
    volume_.list(folder, 0, [&](const Entry& entry) {
      entries.emplace_back(entry.inode, entry.type);
      return true;
    });
    const Inode tmp = at("/tmp").inode;
    for (const auto& [inode, type] : entries) {
      if (folder == kRoot && inode == tmp && !volume_.stamp(tmp))
        break;  // It was made after all of the root.
      if (!S_ISDIR(type) && !volume_.stamp(inode)) return true;
    }
    return volume_.has_gap(folder);
  }

  // A folder with no stamp and none of the root's files may have taken the place of one that had some.
  bool may_have_lost_a_file(const std::string& path) {
    const Inode folder = at(path).inode;
    if (has_forgotten()) return !volume_.stamp(folder);  // A later root's file may have filled the gap.
    return (!path.empty() && !volume_.stamp(folder) && !base_.contains(path)) || shows_guests_work(folder);
  }

  // A rename takes a folder's stamp off, but so did each entry that was unpacked into it. Its two times are
  // equal unless a rename was the last thing to happen to it.
  bool may_have_been_moved(Inode folder) {
    if (!store_.began_unlisted() || volume_.stamp(folder)) return false;
    const struct stat status = volume_.status(folder);
    return status.st_ctim.tv_sec != status.st_mtim.tv_sec ||
           status.st_ctim.tv_nsec != status.st_mtim.tv_nsec || shows_guests_work(folder);
  }

  void claim_what_gives_way() {
    const auto file_at = [this](const std::string& path) {
      const Inode inode = at(path).inode;
      return inode != 0 && !volume_.is_folder(inode) ? inode : 0;
    };
    for (const auto& [path, given] : given_) {
      const Item& item = next_.contains(path) ? next_[path] : given->item;
      const Inode file = file_at(path);
      // A folder that is there already must outlast going back.
      if (file == 0 && given->item.is_folder() && !base_.contains(path) && at(path).inode != 0) {
        base_[path] = describe(volume_, path, at(path).inode);
        base_changed_ = true;
      }
      const bool overwrites = may_overwrite(given->item.path, item);
      if (overwrites) spent_.erase(key_of(item));
      if (overwrites) spent_.erase(changed_key_of(item));
      if (overwrites && at(path).inode == 0 && !has_new_content(item)) {
        note_shipped(path);
        base_.erase(path);
        base_changed_ = true;
      }
      if (file == 0 || !overwrites) continue;
      if (const auto last = base_.find(path); last != base_.end() && has_new_content(item))
        note_overwritten(last->second, file);
      borrow(path, file);
      for (const std::string_view ending : kJournalEndings) {
        const std::string journal = path + std::string(ending);
        if (journal.size() - journal.rfind('/') > NAME_MAX + 1 || file_at(journal) == 0) continue;
        borrow(journal, file_at(journal));
        if (!given_.contains(journal)) next_.erase(journal);
      }
    }
  }

  // Also for a path that the parcel does not name so, it refuses a file whose return may be a mistake.
  bool may_overwrite(const std::string& given_path, const Item& item) {
    const auto names = [this](std::string_view text) {
      return std::ranges::count(parcel_.overwrite, text) > 0;
    };
    if (names(given_path) && names(kWhateverTheContent)) return true;
    const bool is_new = has_new_content(item) && !was_used(item);
    // To leave it out could keep older settings in place, unnoticed.
    const bool is_due = is_new || (names(given_path) && has_new_content(item) && !keeps_data_in(item));
    if (is_due && spent_.contains(changed_key_of(item))) {
      throw Rejection{
          "the guest changed " + item.path +
          " when an earlier root had the same file, so it may be a batch that has been paid. Leave it "
          "out of the root, or bring it back with `keel vm restart --overwrite`"};
    }
    if (is_new) return names(given_path);
    // Of the commands of 0.3.0, only `apply` asks for Rest::returns, and it does not do so with a whole root.
    if (names(given_path) && !names(kOnlyWithNewContent) && parcel_.rest != Rest::returns &&
        untouched(item) == 0)
      unclear_overwrite_ = item.path;
    return false;
  }

  // An emptied batch has been paid. Other content may be a mark that says so, or just newer settings.
  void note_overwritten(const Item& shipped, Inode file) {
    if (shipped.size == 0) return;
    if (volume_.status(file).st_size == 0) {
      spent_.insert(key_of(shipped));
    } else if (!volume_.stamp(file) && store_.is_used_up(shipped)) {
      spent_.insert(changed_key_of(shipped));
    }
  }

  bool has_new_content(const Item& item) const {
    const auto last = base_.find(item.path);
    return last == base_.end() || last->second.hash != item.hash;
  }

  // The guest has had this very file from another release, and has removed it or keeps data in it. It may be
  // a batch that has been paid.
  bool was_used(const Item& item) {
    return !item.is_folder() && (spent_.contains(key_of(item)) || keeps_data_in(item));
  }

  bool keeps_data_in(const Item& item) {
    const Inode file = at(item.path).inode;
    return file != 0 && !volume_.stamp(file) && volume_.began_as(file) == item.hash &&
           !is_cache(volume_, item.path, file);
  }

  std::vector<std::string> conflicts() {
    std::vector<std::string> paths;
    for (const auto& [path, item] : next_) {
      const Place place = has_new_content(item) ? at(path) : Place{};
      if (place.inode == 0 || was_used(item) || is_in_no_way(item, place)) continue;
      // Nothing tells whether the root that such a disk began with had the same file.
      if (store_.began_unlisted() && !base_.contains(path) && !item.is_folder()) {
        kept_.insert(path);
      } else {
        paths.push_back(path);
      }
    }
    return paths;
  }

  // The current release's files that wait in their slots, because the guest's data is in their way.
  std::vector<std::string> withheld() {
    std::vector<std::string> paths;
    for (const auto& [path, item] : base_) {
      if (!item.is_folder() && store_.in_slot(item) != 0 && at(path).inode != 0 &&
          !store_.has_content_of(item))
        paths.push_back(path);
    }
    return paths;
  }

  bool is_in_no_way(const Item& item, const Place& place) {
    if (volume_.is_folder(place.inode)) return item.is_folder() || holds_no_data(item.path, place.inode);
    const auto last = base_.find(item.path);
    if (is_cache(volume_, item.path, place.inode) ||
        (last != base_.end() && store_.is_untouched(place, last->second.hash)))
      return true;
    return store_.has_content_of(item);
  }

  bool holds_no_data(const std::string& path, Inode folder) {
    std::vector<std::pair<std::string, Inode>> entries;
    volume_.list(folder, 0, [&](const Entry& entry) {
      if (entry.name != "." && entry.name != ".." && entry.name != "__pycache__")
        entries.emplace_back(path + '/' + std::string(entry.name), entry.inode);
      return true;
    });
    return base_.contains(path) && std::ranges::all_of(entries, [this](const auto& entry) {
             const auto& [inner, inode] = entry;
             if (volume_.is_folder(inode)) return holds_no_data(inner, inode);
             return base_.contains(inner) && untouched(base_[inner]) != 0;
           });
  }

  Inode untouched(const Item& item) {
    const Place place = at(item.path);
    return place.inode != 0 && store_.is_untouched(place, item.hash) ? place.inode : 0;
  }

  Inode untouched_copy(uint64_t hash) {
    const auto found = by_hash_.find(hash);
    return found != by_hash_.end() ? untouched({.path = found->second, .hash = hash}) : 0;
  }

  bool needs_slot(const Item& item) {
    if (!given_.contains(item.path) || !has_new_content(item) || was_used(item)) return false;
    const Inode slot = store_.in_slot(item);
    return slot == 0 || (!item.is_folder() && volume_.stamp(slot) != item.hash);
  }

  // A slot that an earlier release left may be a name of a file that this one has at other paths.
  bool shares_old_slot(const Item& item) {
    return S_ISREG(item.mode) && given_.contains(item.path) && given_.at(item.path)->same_as.empty() &&
           has_new_content(item) && !was_used(item) && has_other_names(store_.in_slot(item));
  }

  // The file of which the item is a hard link, if it is at hand.
  Inode original_of(const Item& item) {
    Item original = item;
    original.path = given_.at(item.path)->same_as;
    if (original.path.empty()) return 0;
    const Inode slot = store_.in_slot(original);
    return slot != 0 && volume_.stamp(slot) == item.hash ? slot : untouched(original);
  }

  // A slot has no stamp until it is whole.
  void fill_slot(const Item& item) {
    if (const Inode original = original_of(item); original != 0)
      return volume_.change([&] { volume_.link(store_.free_slot(item), original); });
    const auto content = contents_.find(item.hash);
    const bool sent = content != contents_.end();
    const Inode copy = sent ? 0 : untouched_copy(item.hash);
    if (!sent && copy == 0 && item.size > 0) throw Rejection{kChangedMeanwhile};
    std::string target;
    if (S_ISLNK(item.mode) && copy != 0) target = volume_.read_link(copy);
    if (S_ISLNK(item.mode) && sent && !content->second->pieces.empty())
      target = content->second->pieces.front().literal.view();
    Inode inode = 0;
    volume_.change([&] {
      inode = volume_.make(store_.free_slot(item), item.mode, target);
      if (S_ISREG(item.mode)) volume_.resize(inode, item.size);
    });
    if (S_ISREG(item.mode) && sent) {
      for (const Piece& piece : content->second->pieces) write_piece(inode, piece);
    } else if (S_ISREG(item.mode) && copy != 0) {
      each_chunk(volume_, copy,
                 [&](uint64_t offset, std::string_view bytes) { write(inode, offset, bytes); });
    }
    if (describe(volume_, item.path, inode).hash != item.hash) throw Rejection{kChangedMeanwhile};
    volume_.change([&] { volume_.set_stamp(inode, item.hash); });
  }

  void write_piece(Inode file, const Piece& piece) {
    if (!piece.literal.empty()) return write(file, piece.at, piece.literal.view());
    const Inode source = piece.source < parcel_.sources.size() ? at(parcel_.sources[piece.source]).inode : 0;
    for (uint64_t done = 0; done < piece.size; done += kAtOnce) {
      std::string bytes(std::min<uint64_t>(piece.size - done, kAtOnce), '\0');
      if (source == 0 || volume_.read(source, piece.from + done, bytes) != bytes.size())
        throw Rejection{kChangedMeanwhile};
      write(file, piece.at + done, bytes);
    }
  }

  void write(Inode file, uint64_t offset, std::string_view bytes) {
    for (size_t done = 0; done < bytes.size(); done += kAtOnce)
      volume_.change([&] { volume_.write(file, offset + done, bytes.substr(done, kAtOnce)); });
  }

  Volume& volume_;
  ReleaseStore store_;
  const Errand& errand_;
  const Parcel& parcel_;
  Listing base_;  // The current release.
  bool base_changed_ = false;
  Links base_links_;
  Links linked_;                             // Its paths whose files now have other names, with their inodes.
  std::map<Inode, uint64_t> claimed_;        // Their stamps, yet to be set.
  std::map<uint64_t, std::string> by_hash_;  // A path at which the current release has each content.
  Listing shipped_;                          // See ReleaseStore::write_shipped.
  std::set<uint64_t> spent_;
  Listing next_;
  Links next_links_;
  std::map<std::string, const NewItem*> given_;  // By their paths in `next_`.
  std::map<uint64_t, const Content*> contents_;
  std::set<std::string> kept_;
  std::optional<std::string> unclear_overwrite_;
};

}  // namespace

std::string conflict_message(const std::vector<std::string>& conflicts) {
  return "the root changes " + some_of(conflicts) +
         ", which the guest has opened for writing and may keep data in. Leave that out of the root, or name "
         "it as one to overwrite";
}

void show_release(ReleaseStore& store, const std::string& name, const ReleaseStore::Kept& kept) {
  if (!store.show(name, kept)) throw Rejection{"the disk no longer has the files of this release"};
}

void return_to_release(ReleaseStore& store, const std::string& name, const FileChoices& choices,
                       const ReleaseStore::Kept& kept) {
  show_release(store, std::string(store.shown()), kept);
  std::vector<std::string> overwritten;
  std::vector<std::string> undecided;
  for (std::string& path : store.data_in_way_of(name)) {
    if (choices.overwrites(path)) {
      overwritten.push_back(std::move(path));
    } else if (!choices.keeps(path)) {
      undecided.push_back(std::move(path));
    }
  }
  if (!undecided.empty()) {
    throw Rejection{"this release has its own " + some_of(undecided) +
                    ", where the guest has written since. Go back to it with `--overwrite PATH`, which moves "
                    "the guest's file to /lost+found, or with `--keep PATH`"};
  }
  for (const std::string& path : overwritten) {
    if (!store.set_aside(path, kept)) throw Rejection{"/lost+found cannot take the guest's " + path};
  }
  show_release(store, name, kept);
}

std::string run_errand(Volume& volume, const Errand& errand, const std::string& name,
                       const ReleaseStore::Kept& kept, const ReleaseStore::Switching& switching) try {
  Decoder decoder(errand.parcel);
  const auto parcel = decoder.next<Parcel>();
  if (parcel.format != kParcelFormat || !decoder.ok() || decoder.left() != 0)
    throw Rejection{"the root's differences are damaged, or come from another version of keel"};
  Staging staging(volume, errand, parcel, switching);
  if (errand.ask == Ask::inventory) return encode(staging.inventory());
  if (errand.ask == Ask::compare) return encode(staging.compare());
  staging.lay(name, kept);
  return "";
} catch (const Refusal& refusal) {
  if (refusal.error != ENOSPC) throw;
  throw Rejection{
      "the disk has no room for the new files, beside the guest's data and the releases that it keeps"};
}

}  // namespace keel::files

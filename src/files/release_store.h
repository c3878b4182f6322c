// The releases that a VM's disk keeps, in the volume's hidden folder.
//
//   state          which release the program sees, and what was under way
//   listing-NAME   a release's items, in order of path
//   shipped-NAME   what its root had, at the paths where that listing has been changed for an overwrite
//   links-NAME     the hard links that its roots had
//   spent          the keys of the files that the guest has removed, from any release that it ever had, and
//                  other keys for those that it had changed when they gave way. A disk that began with
//                  no listing also has one for each folder that it had when it got one. Others name the hard
//                  links that an earlier Keel may have laid, or that a root has dropped
//   00 ... 3f      slots: each holds a file of a kept release, while the release that is shown has another
//   reserve        blocks for going back on a disk that the guest has filled
//
// So a switch from one release to another only renames. Each step is a transaction, and a start undoes
// whatever was left half done. All of this is for when no program is running, and throws Refusal.
#pragma once

#include <set>
#include <vector>

#include "files/listing.h"

namespace keel::files {

// Whether a runtime gives such a name to files that it makes again by itself.
bool is_named_as_cache(std::string_view path);
// Whether the file is one of those, so that it is never data.
bool is_cache(Volume& volume, std::string_view path, Inode file);

// In hexadecimal. Times and owners are accidents of how a folder was copied, and are left out.
std::string id_of(const Listing& listing);

// Stands for the item's path and content.
uint64_t key_of(const Item& item);
// Likewise, for a root's file that the guest had changed when another took its place.
uint64_t changed_key_of(const Item& item);

// A database's file is nothing without these, which have its name and one of the endings.
inline constexpr std::array<std::string_view, 3> kJournalEndings{"-wal", "-shm", "-journal"};
// Nothing if the path is not a journal's.
std::optional<std::string> database_of(const std::string& path);

// The paths of files with several names. Those of one file have the same number.
using Links = std::map<std::string, uint64_t>;
// Drops each path that shares its number with no other, and makes the numbers depend only on the names.
Links in_groups(const Links& numbered);

class ReleaseStore {
 public:
  using Names = std::vector<std::string>;
  // Hears of a path that stays as the guest left it, in place of what the release has there.
  using Kept = std::function<void(const std::string& path)>;
  // Is called before each step that leaves the disk between two releases.
  using Switching = std::function<void()>;

  // A disk with no hidden folder shows the release with the empty name.
  explicit ReleaseStore(Volume& volume, Switching switching = {});

  // Makes the files those of this release. Returns false if the disk does not keep it.
  bool show(const std::string& name, const Kept& kept);
  // Whether `show` has surely nothing to do.
  bool is_at_rest_in(const std::string& name) const {
    return name == state_.shown && !state_.toward && !state_.unfinished && state_.loans.empty();
  }

  const std::string& shown() const { return state_.shown; }
  // At rest: the paths at which `show` would leave the guest's data, in place of what the release has there.
  std::vector<std::string> data_in_way_of(const std::string& name);
  // Moves the guest's file and its journals to /lost+found, until the shown release is next shown. False if
  // their names there are taken.
  bool set_aside(const std::string& path, const Kept& kept);

  // For a new disk, whose files have their stamps.
  void record_first(const std::string& name, const Listing& listing);
  // Whether the disk began with no listing, so that a file of the guest's may once have been a root's.
  bool began_unlisted() const { return state_.began_unlisted; }

  // The guest's file is about to get a stamp, so that it can leave with the shown release. It is the guest's
  // again once that is next shown.
  void borrow(const std::string& path);

  std::optional<Listing> listing(const std::string& name);
  void write_listing(const std::string& name, const Listing& listing);

  // To be written before a listing is changed for an overwrite. An item with no mode was not in the root.
  void write_shipped(const std::string& name, const Listing& shipped);
  // Undoes those changes in `listing`. False if there were none.
  bool restore_shipped(const std::string& name, Listing& listing);

  bool knows_links_of(const std::string& name);  // An earlier Keel recorded none.
  Links links_of(const std::string& name);
  void write_links(const std::string& name, const Links& links);
  // How many names a switch between two such releases would join or part.
  size_t count_wrong_links(const Listing& from, const Links& before, const Listing& to, const Links& after);

  // Among the spent keys of a disk on which 0.3.0 may have laid a root: that dropped what the guest had
  // removed from the listing, and recorded it nowhere.
  static constexpr uint64_t kForgottenKey = 1;
  static constexpr uint64_t kNothingForgottenKey = 2;  // Once that is proved: later roots remove the proof.
  bool has_had_later_root() { return own("reserve").inode != 0; }
  // The keys of the files that the guest has removed or renamed. Each switch adds those of the release that
  // it leaves. `shown` is that release's listing as it was shipped.
  std::set<uint64_t> spent(const Listing& shown);
  void write_spent(const std::set<uint64_t>& keys);

  // Frees all that neither `listing` nor the releases in `keep` need. Slots can then be filled. If no
  // `finish_release` follows, the next `show` frees them again.
  void begin_release(const std::string& name, const Listing& listing, const Names& keep);
  void finish_release(const std::string& name);
  // The item's slot, or 0 if it is empty.
  Inode in_slot(const Item& item);
  // Empties it. Only within a transaction.
  Place free_slot(const Item& item);
  // Replaces what is in it with a copy that has no other name.
  void give_own_slot(const Item& item);

  // Whether the file at the item's path has the item's content, whoever wrote that.
  bool has_content_of(const Item& item);
  bool is_used_up(const Item& item);
  // Whether the file has this content from a release, and nothing suggests that the guest keeps data in it.
  bool is_untouched(const Place& place, uint64_t hash);

 private:
  static constexpr std::string_view kLinksPrefix = "links-";

  struct Loan {
    std::string release;
    std::string path;
  };
  struct State {
    std::string shown;
    std::optional<std::string> toward;  // Any path may have this release's item, the shown one's, or neither.
    std::optional<Names> unfinished;    // A release is being added, beside these.
    int64_t latest_time = INT32_MIN;    // No file that has left had a later one.
    bool began_unlisted = true;
    std::vector<Loan> loans;
  };
  // Either is null if that release has no such path.
  using VisitPair = std::function<void(const Item* from, const Item* to)>;

  void change(const std::function<void()>& steps);
  Place own(const std::string& name);
  Inode make_own(const std::string& name, mode_t type);
  void write_state();
  Inode listing_file(const std::string& name);
  void write_items(const std::string& file_name, const Listing& listing);
  void each_pair(Inode from, Inode to, const VisitPair& visit);
  void collect(const Names& keep);
  bool has_written_journal(const Place& place);
  bool lacks_spent_keys();

  // In linking.cc.
  // Items with the same `size` are to be names of one file, and those with another are not.
  // `mend` gets the file of which the item is to be a name, or 0 for one of its own, and returns the item's.
  void each_wrong_link(const Listing& links, const std::function<Inode(const Item&, Inode)>& mend);
  void relink(const std::string& from, const std::string& to, const Kept& kept);
  Inode give_own_file(const Item& item, const Place& place);

  // In switching.cc.
  void make_room_for_loans(const std::string& name, const Kept& kept);
  void lend_aside(const std::string& path, const Kept& kept);
  bool was_only_opened(const Place& place, const Item& item);
  bool holds_data(const std::string& path, Inode folder);
  void end_loans();
  void switch_to(const std::string& name, const Kept& kept);
  bool is_lent(const std::string& path, const std::optional<std::string>& release) const;
  bool note_if_spent(const Item& item);
  void add_spent(uint64_t key);
  void exchange_files(const std::string& from, const std::string& to, const Kept& kept);
  void change_with_reserve(const std::function<void()>& steps);
  void take_away(const Item& item, const std::string& release, const Item* next, const Kept& kept);
  void take_folder_away(const Item& item);
  void put_in_place(const Item& item, const Kept& kept);
  void set_attributes(const Item& item);
  void move(const Place& from, const Place& to);
  void clear_caches(Inode folder);
  bool is_empty(Inode folder);
  std::optional<Place> find_slot(const Item& item);

  Volume& volume_;
  Switching switching_;
  Inode folder_;  // 0 until something is written.
  State state_;
};

}  // namespace keel::files

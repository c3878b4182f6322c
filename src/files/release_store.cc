#include "files/release_store.h"

#include <algorithm>
#include <charconv>
#include <climits>

#include "base/codec.h"
#include "base/hash.h"

namespace keel::files {
namespace {

constexpr uint64_t kSlotFolders = 64;  // Finding a name reads a folder from its start.
constexpr size_t kAtOnce = 64 * KiB;
constexpr size_t kReserve = 256 * KiB;
constexpr std::string_view kListingPrefix = "listing-";
constexpr std::string_view kShippedPrefix = "shipped-";

std::string hex(uint64_t number, size_t digits) {
  std::string text(digits, '0');
  for (; digits > 0; number /= 16) text[--digits] = "0123456789abcdef"[number % 16];
  return text;
}

std::string slot_folder(uint64_t slot) { return hex(slot % kSlotFolders, 2); }

template <class T>
T decoded(std::string bytes) {
  Decoder decoder(Bytes(std::move(bytes)));
  T value = decoder.next<T>();
  if (!decoder.ok()) throw Refusal{EUCLEAN};
  return value;
}

// A listing may be larger than a small VM's memory, so it is read in parts. Each is a count of bytes, and a
// vector of items.
class ListingReader {
 public:
  ListingReader(Volume& volume, Inode file) : volume_(volume), file_(file) { refill(); }

  const Item* item() const { return next_ < items_.size() ? &items_[next_] : nullptr; }

  void advance() {
    if (++next_ == items_.size()) refill();
  }

 private:
  std::string read(size_t size) {
    std::string bytes(size, '\0');
    bytes.resize(volume_.read(file_, offset_, bytes));
    offset_ += bytes.size();
    return bytes;
  }

  void refill() {
    items_.clear();
    next_ = 0;
    if (std::string size = file_ != 0 ? read(sizeof(uint32_t)) : ""; !size.empty())
      items_ = decoded<std::vector<Item>>(read(decoded<uint32_t>(std::move(size))));
  }

  Volume& volume_;
  Inode file_;
  uint64_t offset_ = 0;
  std::vector<Item> items_;
  size_t next_ = 0;
};

std::vector<Place> places_in(Volume& volume, Inode folder) {
  std::vector<Place> places;
  volume.list(folder, 0, [&](const Entry& entry) {
    if (Place place{folder, std::string(entry.name), entry.inode}; place.has_own_name())
      places.push_back(std::move(place));
    return true;
  });
  return places;
}

}  // namespace

uint64_t key_of(const Item& item) { return hash64(item.path, item.hash); }

uint64_t changed_key_of(const Item& item) { return hash64("changed", key_of(item)); }

bool is_named_as_cache(std::string_view path) { return path.ends_with(".pyc") || path.ends_with(".jsa"); }

bool is_cache(Volume& volume, std::string_view path, Inode file) {
  if (!is_named_as_cache(path) || !S_ISREG(volume.status(file).st_mode)) return false;
  std::string magic(4, '\0');
  if (volume.read(file, 0, magic) == 0) return true;
  // Python's differs by version in its first two bytes. Java has one for static archives and one for dynamic.
  if (path.ends_with(".pyc")) return magic.ends_with("\r\n");
  return magic == "\xa2\xab\x0b\xf0" || magic == "\xa8\xab\x0b\xf0";
}

std::string id_of(const Listing& listing) {
  Encoder encoder;
  for (const auto& [path, item] : listing)
    encoder.put(Item{.path = path, .mode = item.mode, .hash = item.hash});
  const std::string bytes = std::move(encoder).flat();
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return hex(hash.high64, 16) + hex(hash.low64, 16);
}

std::optional<std::string> database_of(const std::string& path) {
  for (const std::string_view ending : kJournalEndings) {
    if (path.ends_with(ending)) return path.substr(0, path.size() - ending.size());
  }
  return std::nullopt;
}

ReleaseStore::ReleaseStore(Volume& volume, Switching switching)
    : volume_(volume), switching_(std::move(switching)), folder_(volume.hidden_folder()) {
  if (const Inode file = own("state").inode; file != 0) {
    std::string bytes(volume_.status(file).st_size, '\0');
    volume_.read(file, 0, bytes);
    state_ = decoded<State>(std::move(bytes));
  }
}

void ReleaseStore::change(const std::function<void()>& steps) {
  if (state_.toward && switching_) switching_();
  volume_.change([&] {
    folder_ = volume_.hidden_folder();
    if (folder_ == 0) folder_ = volume_.make_hidden_folder();
    steps();
    volume_.free_orphans([](Inode) { return false; });
  });
}

Place ReleaseStore::own(const std::string& name) {
  return {folder_, name, folder_ != 0 ? volume_.find(folder_, name) : 0};
}

Inode ReleaseStore::make_own(const std::string& name, mode_t type) {
  const Place place = own(name);
  return place.inode != 0 ? place.inode : volume_.make(place, type | S_IRWXU);
}

void ReleaseStore::write_state() { volume_.write(make_own("state", S_IFREG), 0, encode(state_)); }

Inode ReleaseStore::listing_file(const std::string& name) {
  return own(std::string(kListingPrefix) + name).inode;
}

void ReleaseStore::each_pair(Inode from, Inode to, const VisitPair& visit) {
  for (ListingReader left(volume_, from), right(volume_, to);
       left.item() != nullptr || right.item() != nullptr;) {
    const int order = left.item() == nullptr    ? 1
                      : right.item() == nullptr ? -1
                                                : left.item()->path.compare(right.item()->path);
    visit(order <= 0 ? left.item() : nullptr, order >= 0 ? right.item() : nullptr);
    if (order <= 0) left.advance();
    if (order >= 0) right.advance();
  }
}

std::optional<Listing> ReleaseStore::listing(const std::string& name) {
  const Inode file = listing_file(name);
  if (file == 0) return std::nullopt;
  Listing items;
  each_pair(file, 0,
            [&](const Item* item, const Item*) { items.emplace_hint(items.end(), item->path, *item); });
  return items;
}

void ReleaseStore::write_listing(const std::string& name, const Listing& listing) {
  write_items(std::string(kListingPrefix) + name, listing);
}

void ReleaseStore::write_shipped(const std::string& name, const Listing& shipped) {
  const std::string file_name = std::string(kShippedPrefix) + name;
  if (!shipped.empty()) return write_items(file_name, shipped);
  if (own(file_name).inode != 0) change([&] { volume_.remove(own(file_name)); });
}

bool ReleaseStore::restore_shipped(const std::string& name, Listing& listing) {
  const Inode file = own(std::string(kShippedPrefix) + name).inode;
  each_pair(file, 0, [&](const Item* item, const Item*) {
    listing.erase(item->path);
    if (item->mode != 0) listing[item->path] = *item;
  });
  return file != 0;
}

void ReleaseStore::write_items(const std::string& file_name, const Listing& listing) {
  Inode file = 0;
  change([&] { volume_.resize(file = make_own("draft", S_IFREG), 0); });
  for (auto next = listing.begin(); next != listing.end();) {
    std::vector<Item> part;
    for (size_t size = 0; next != listing.end() && size < kAtOnce;
         size += sizeof(Item) + next++->first.size())
      part.push_back(next->second);
    change([&] { volume_.write(file, volume_.status(file).st_size, encode(encode(part))); });
  }
  change([&] { volume_.rename(own("draft"), own(file_name)); });
}

void ReleaseStore::record_first(const std::string& name, const Listing& listing) {
  write_listing(name, listing);
  state_ = {.shown = name, .began_unlisted = false};
  change([&] { write_state(); });
}

bool ReleaseStore::show(const std::string& name, const Kept& kept) {
  if (state_.toward) exchange_files(*state_.toward, state_.shown, [](const std::string&) {});
  if (state_.toward || state_.unfinished) {
    state_.toward.reset();
    change([&] { write_state(); });
    if (state_.unfinished) collect(*state_.unfinished);
    state_.unfinished.reset();
    change([&] { write_state(); });
  }
  if (name != state_.shown && listing_file(name) == 0) return false;
  if (name != state_.shown) {
    make_room_for_loans(name, kept);
    switch_to(name, kept);
  }
  end_loans();
  return true;
}

void ReleaseStore::borrow(const std::string& path) {
  state_.loans.push_back({state_.shown, path});
  change([&] { write_state(); });
}

// Each root that is laid makes the reserve, and since 0.4.0 it writes the keys before that.
bool ReleaseStore::lacks_spent_keys() { return has_had_later_root() && own("spent").inode == 0; }

std::set<uint64_t> ReleaseStore::spent(const Listing& shown) {
  if (folder_ == 0) return {};
  std::vector<uint64_t> keys;
  if (const Inode file = own("spent").inode; file != 0) {
    keys.resize(volume_.status(file).st_size / sizeof(uint64_t));
    volume_.read(file, 0, {reinterpret_cast<char*>(keys.data()), keys.size() * sizeof(uint64_t)});
  }
  if (lacks_spent_keys()) keys.push_back(kForgottenKey);
  // An earlier Keel's switch records none, and a file may be removed after its release has left.
  for (const Place& other : places_in(volume_, folder_)) {
    if (!other.name.starts_with(kListingPrefix)) continue;
    if (other.inode == listing_file(state_.shown)) continue;
    each_pair(other.inode, 0, [&](const Item* item, const Item*) {
      const auto same = shown.find(item->path);
      if (item->is_folder() || (same != shown.end() && same->second.hash == item->hash)) return;
      // After an overwrite, whichever release has the loan, it may be the later file that was removed.
      if (is_used_up(*item) && !is_lent(item->path, std::nullopt)) keys.push_back(key_of(*item));
    });
  }
  return {keys.begin(), keys.end()};
}

void ReleaseStore::write_spent(const std::set<uint64_t>& keys) {
  std::string bytes;
  for (const uint64_t key : keys) bytes += encode(key);
  Inode file = 0;
  change([&] { volume_.resize(file = make_own("draft", S_IFREG), 0); });
  for (size_t at = 0; at < bytes.size(); at += kAtOnce)
    change([&] { volume_.write(file, at, std::string_view(bytes).substr(at, kAtOnce)); });
  change([&] { volume_.rename(own("draft"), own("spent")); });
}

void ReleaseStore::begin_release(const std::string& name, const Listing& listing, const Names& keep) {
  state_.unfinished = keep;
  std::erase_if(state_.loans, [&](const Loan& loan) { return std::ranges::count(keep, loan.release) == 0; });
  change([&] { write_state(); });
  write_shipped(name, {});
  write_listing(name, listing);
  Names with_new = keep;
  with_new.push_back(name);
  collect(with_new);
  const size_t reserve = std::min<size_t>(kReserve, volume_.usage().blocks * kBlockSize / 64);
  change([&] { volume_.write(make_own("reserve", S_IFREG), 0, std::string(reserve, '\0')); });
}

void ReleaseStore::finish_release(const std::string& name) {
  switch_to(name, [](const std::string&) {});
}

void ReleaseStore::collect(const Names& keep) {
  std::vector<uint64_t> needed;
  const Inode shown = listing_file(state_.shown);
  for (const std::string& name : keep) {
    // What the shown release has in common with another is in its place, and needs no slot.
    each_pair(shown, listing_file(name), [&](const Item* in_place, const Item* item) {
      if (item != nullptr && (in_place == nullptr || in_place->hash != item->hash))
        needed.push_back(key_of(*item));
    });
  }
  // Unless a file of the guest's was in its way. Without its slot, it would look spent.
  each_pair(shown, 0, [&](const Item* item, const Item*) {
    if (item->is_folder() || in_slot(*item) == 0) return;
    const Inode file = place_of(volume_, item->path).inode;
    if (file != 0 && !volume_.stamp(file)) needed.push_back(key_of(*item));
  });
  std::ranges::sort(needed);
  for (const Place& place : places_in(volume_, folder_)) {
    const auto is_dropped = [&](std::string_view prefix) {
      return place.name.starts_with(prefix) &&
             std::ranges::count(keep, place.name.substr(prefix.size())) == 0;
    };
    if (is_dropped(kListingPrefix) || is_dropped(kShippedPrefix) || is_dropped(kLinksPrefix) ||
        place.name == "draft")
      change([&] { volume_.remove(place); });
  }
  for (uint64_t number = 0; number < kSlotFolders; ++number) {
    const Inode folder = own(slot_folder(number)).inode;
    if (folder == 0) continue;
    for (const Place& slot : places_in(volume_, folder)) {
      uint64_t key = 0;
      std::from_chars(slot.name.data(), slot.name.data() + slot.name.size(), key, 16);
      if (!std::ranges::binary_search(needed, key)) change([&] { volume_.remove(slot); });
    }
  }
}

std::optional<Place> ReleaseStore::find_slot(const Item& item) {
  const uint64_t slot = key_of(item);
  const Inode folder = own(slot_folder(slot)).inode;
  const Inode inode = folder != 0 ? volume_.find(folder, hex(slot, 16)) : 0;
  return inode != 0 ? std::optional(Place{folder, hex(slot, 16), inode}) : std::nullopt;
}

Inode ReleaseStore::in_slot(const Item& item) { return find_slot(item).value_or(Place{}).inode; }

Place ReleaseStore::free_slot(const Item& item) {
  if (const auto slot = find_slot(item)) volume_.remove(*slot);
  volume_.free_orphans([](Inode) { return false; });
  return {make_own(slot_folder(key_of(item)), S_IFDIR), hex(key_of(item), 16)};
}

bool ReleaseStore::is_untouched(const Place& place, uint64_t hash) {
  return volume_.stamp(place.inode) == hash && !has_written_journal(place);
}

// An earlier Keel's kernel does not note that a file is opened for writing, but a journal beside it shows it.
bool ReleaseStore::has_written_journal(const Place& place) {
  const auto is_written = [&](std::string_view ending) {
    const std::string name = place.name + std::string(ending);
    const Inode journal = name.size() <= NAME_MAX ? volume_.find(place.folder, name) : 0;
    return journal != 0 && !volume_.stamp(journal) && S_ISREG(volume_.status(journal).st_mode) &&
           volume_.status(journal).st_size > 0;
  };
  return std::ranges::any_of(kJournalEndings, is_written);
}

}  // namespace keel::files

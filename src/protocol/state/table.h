// Keys and values in pages of the state image, of which a holder reads only those that it needs.
//
// Entries are added at the end of a log and dropped from its beginning. A hash index, with a page for each
// bucket, gives the position of each key's latest entry. Positions only rise, so a dropped entry leaves the
// index without a write. Log and index take their pages in chunks from the table's part of the image, whose
// other pages are zeros. The journal has the list of chunks and the log's marks, and one checkpoint carries
// both those and the pages, so they always agree.
//
// Adding an entry reads nothing, since a guest's reply cannot wait. The index follows later, at the latest
// when a key is looked up. Calls that say "may miss" belong in a PageCache::attempt.
#pragma once

#include <functional>

#include "protocol/state/journal.h"
#include "protocol/state/page_cache.h"

namespace keel {

// For structs without padding that head a table's values.
template <class T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}
template <class T>
T start_of(std::string_view bytes) {
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

class Table {
 public:
  using Name = device::TableName;
  using Hash = uint32_t;

  static constexpr size_t kLongestKey = 2 * KiB - 1;
  static constexpr size_t kLongestValue = 2 * MiB - 1;
  static constexpr size_t kEntriesPerTurn = 2048;  // So that no walk holds up the host's other VMs.

  // How ImageSizes::kInboxPages is shared out. The table of keys has the VM's room for keys as well.
  static constexpr size_t kBytesForNames = 96 * MiB;
  static constexpr size_t kBytesForReplies = 120 * MiB;
  static constexpr size_t kBytesForOpenKeys = 40 * MiB;
  static_assert(kBytesForNames + kBytesForReplies + kBytesForOpenKeys == ImageSizes::kInboxPages * kPageSize);
  // And ImageSizes::kFarPages.
  static constexpr size_t kBytesForCallKeys = 2304 * MiB;
  static constexpr size_t kBytesForCallResponses = 1280 * MiB;
  static constexpr size_t kBytesForAwaitedReplies = 3072 * MiB;
  static constexpr size_t kBytesForSwapNumbers = 2048 * MiB;
  static constexpr size_t kBytesForRetiredNames = 2048 * MiB;
  static_assert(kBytesForCallKeys + kBytesForCallResponses + kBytesForAwaitedReplies + kBytesForSwapNumbers +
                    kBytesForRetiredNames ==
                ImageSizes::kFarPages * kPageSize);

  struct Entry {
    uint64_t position = 0;
    uint64_t next = 0;
    size_t key_size = 0;
    size_t value_size = 0;
    std::string bytes;  // The key, and as much of the value as was asked for.

    std::string_view key() const { return std::string_view(bytes).substr(0, key_size); }
    std::string_view value() const { return std::string_view(bytes).substr(key_size); }
  };
  struct Layout {
    uint64_t seed = 0;  // Of the hash. It is secret, so that no client can aim its keys at one bucket.
    std::vector<uint32_t> log;  // Chunks, from the one in which the log begins.
    std::vector<uint32_t> index;
  };

  // `draw` gives a random number, if the table turns out to need one.
  Table(Name name, Journal& journal, PageCache& pages, std::function<uint64_t()> draw);
  // Whether a state from outside describes a table that fits these sizes.
  static bool is_sound(Name name, const DeviceState& state, ImageSizes sizes);
  static device::Extension as_event(Name name, const Layout& layout);
  void grow_to(ImageSizes sizes);

  uint64_t begin() const { return marks_.begin; }
  uint64_t end() const { return marks_.end; }
  bool empty() const { return begin() == end(); }
  // An entry may take its own size of this, and two pages.
  size_t room() const;
  bool can_take(size_t bytes) const;  // True for as long as that much of an earlier `room` is unused.

  // The value is `head` and then `rest`.
  void add(std::string_view key, std::string_view head, std::string_view rest = {});
  void drop_through(const Entry& entry);
  void record();  // Before each checkpoint.

  // These may miss. `most` bounds what is read of a value.
  std::optional<Entry> find(std::string_view key, size_t most = kLongestValue);
  std::optional<Entry> read(uint64_t position, size_t most = kLongestValue);
  bool catch_up();  // Indexes what has been added. False for a miss.
  bool is_latest(const Entry& entry) { return slot_of(hash(entry.key()), entry.position).has_value(); }
  bool unlist(Hash hash, uint64_t position);  // Takes it from the index, if it is its key's latest.
  // Positions of the latest entries, in an order that no change disturbs. `from` is 0 or an earlier `next`.
  struct Listing {
    std::vector<uint64_t> positions;
    std::optional<uint32_t> next;
  };
  Listing list(uint32_t from, size_t count);
  void read_everything();

  // Gives `take` the entries from `position` on, and is true if it got to the end or `take` said "enough"
  // with false. It may miss. `prepare` makes the reads that `take` will, and goes on past a miss, so that one
  // supply brings the pages for many entries.
  template <class Prepare, class Take>
  bool walk(uint64_t position, size_t most, const Prepare& prepare, const Take& take);

  Hash hash(std::string_view key) const;
  // Lookups then miss until `catch_up` has been called often enough.
  bool is_far_behind() const { return end() - marks_.indexed > MiB; }
  bool is_caught_up() const { return marks_.indexed == end(); }

 private:
  struct Bucket;

  void set_secret();
  uint32_t take_chunk() const;
  uint32_t log_page(uint64_t position) const;
  uint32_t index_page(uint32_t bucket) const;
  uint32_t bucket_of(Hash hash) const;
  const Bucket* read_bucket(uint32_t bucket);
  void write(std::string_view bytes);
  void read_ahead(uint64_t position);
  std::optional<size_t> slot_of(Hash hash, uint64_t position);
  std::optional<size_t> slot_of(const Bucket& bucket, Hash hash, std::string_view key);
  void set_slot(uint32_t bucket, size_t slot, Hash hash, uint64_t position);
  bool is_indexed();
  void index(const Entry& entry);
  uint32_t add_bucket();
  bool split();

  Journal& journal_;
  PageCache& pages_;
  std::function<uint64_t()> draw_;
  uint32_t first_page_ = 0;
  uint32_t chunks_ = 0;
  Layout layout_;
  bool layout_changed_ = false;
  device::TableMarks marks_;
  device::TableMarks recorded_;
  std::array<char, XXH3_SECRET_DEFAULT_SIZE> secret_{};
  std::optional<uint64_t> stuck_at_;  // The cache's count of supplies when indexing last missed.
};

template <class Prepare, class Take>
bool Table::walk(uint64_t position, size_t most, const Prepare& prepare, const Take& take) {
  return pages_.attempt([&] {
    bool ready = true;
    bool is_dense = true;  // Most pages of large entries would be read in vain.
    for (size_t count = 0; position < end(); ++count) {
      if (count == kEntriesPerTurn) return pages_.defer();
      const std::optional<Entry> entry = read(position, most);
      if (!entry) return is_dense ? read_ahead(position) : void();
      is_dense = entry->value_size < 16 * kPageSize;
      position = entry->next;
      bool more = true;
      ready =
          pages_.attempt([&] { prepare(*entry); }) && ready && pages_.attempt([&] { more = take(*entry); });
      if (ready && !more) return;
    }
  });
}

}  // namespace keel

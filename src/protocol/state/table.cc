#include "protocol/state/table.h"

#include <bit>

#include "protocol/limits.h"
#include "protocol/ports/store.h"
#include "protocol/state/notes.h"

namespace keel {

using TableLayout = Table::Layout;
KEEL_FIELDS(TableLayout, (1, seed), (2, log), (3, index));

namespace {

constexpr uint64_t kChunk = 1 * MiB;
constexpr uint32_t kChunkPages = kChunk / kPageSize;
constexpr size_t kSlots = 340;
// A bucket is split whenever any is fuller than this. One that fills up would be seven deviations from the
// mean.
constexpr size_t kCrowded = 224;
constexpr size_t kPagesAhead = 64;

// Begins each entry, within one page. Zeros in its place mean that the next entry begins the next page.
struct Sizes {
  uint32_t key : 11;
  uint32_t value : 21;
};

PageRange region_of(Table::Name name, ImageSizes sizes) {
  constexpr uint32_t kFirst = ImageSizes::kFirstKeyPage - ImageSizes::kInboxPages;
  constexpr uint32_t kNames = Table::kBytesForNames / kPageSize;
  constexpr uint32_t kReplies = Table::kBytesForReplies / kPageSize;
  constexpr uint32_t kOpenKeys = Table::kBytesForOpenKeys / kPageSize;
  constexpr uint32_t kFar = ImageSizes::kFirstFarPage;
  constexpr uint32_t kCallKeys = Table::kBytesForCallKeys / kPageSize;
  constexpr uint32_t kCallResponses = Table::kBytesForCallResponses / kPageSize;
  constexpr uint32_t kAwaited = Table::kBytesForAwaitedReplies / kPageSize;
  static_assert(kFar >= ImageSizes::kFirstKeyPage + limits::kKeyRoom / kPageSize);
  using enum Table::Name;
  if (name == names) return {Space::state, kFirst, kNames};
  if (name == replies) return {Space::state, kFirst + kNames, kReplies};
  if (name == keys) return {Space::state, kFirst + kNames + kReplies, kOpenKeys + sizes.key_pages};
  if (name == call_keys) return {Space::state, kFar, kCallKeys};
  if (name == call_responses) return {Space::state, kFar + kCallKeys, kCallResponses};
  if (name == awaited_replies) return {Space::state, kFar + kCallKeys + kCallResponses, kAwaited};
  if (name == retired_names)
    return {Space::state, kFar + ImageSizes::kFarPagesOfEighthLevel,
            Table::kBytesForRetiredNames / kPageSize};
  return {Space::state, kFar + kCallKeys + kCallResponses + kAwaited,
          Table::kBytesForSwapNumbers / kPageSize};
}

std::string note_key(Table::Name name) { return std::to_string(static_cast<int>(name)); }

Table::Layout layout_in(const DeviceState& state, Table::Name name) {
  return read_note<Table::Layout>(state, extension::kTableLayout, note_key(name));
}

device::TableMarks marks_in(const DeviceState& state, Table::Name name) {
  const auto found = state.tables.find(name);
  // No position is 0, which is what an unused slot holds.
  return found != state.tables.end() ? found->second : device::TableMarks{name, kChunk, kChunk, kChunk};
}

uint64_t next_page(uint64_t position) { return (position / kPageSize + 1) * kPageSize; }

uint32_t mirrored(uint32_t bits) {
  uint32_t mirror = 0;
  for (int count = 0; count < 32; ++count, bits >>= 1) mirror = mirror << 1 | (bits & 1);
  return mirror;
}

}  // namespace

struct Table::Bucket {
  std::array<uint64_t, kSlots> positions;  // A slot is free if its position is before the log's beginning.
  std::array<Hash, kSlots> hashes;
};

Table::Table(Name name, Journal& journal, PageCache& pages, std::function<uint64_t()> draw)
    : journal_(journal),
      pages_(pages),
      draw_(std::move(draw)),
      first_page_(region_of(name, {}).first),
      layout_(layout_in(journal.state(), name)),
      marks_(marks_in(journal.state(), name)),
      recorded_(marks_) {
  static_assert(sizeof(Bucket) <= kPageSize);
  grow_to({});
  set_secret();
}

bool Table::is_sound(Name name, const DeviceState& state, ImageSizes sizes) {
  const Layout layout = layout_in(state, name);
  const auto [table, begin, indexed, end, buckets] = marks_in(state, name);
  std::set chunks(layout.log.begin(), layout.log.end());
  chunks.insert(layout.index.begin(), layout.index.end());
  return 0 < begin && begin <= indexed && indexed <= end && end < UINT64_MAX / 2 &&
         layout.log.size() == (end + kChunk - 1) / kChunk - begin / kChunk &&
         layout.index.size() == (uint64_t{buckets} + kChunkPages - 1) / kChunkPages &&
         (buckets > 0 || begin == end) && chunks.size() == layout.log.size() + layout.index.size() &&
         (chunks.empty() || *chunks.rbegin() < region_of(name, sizes).count / kChunkPages);
}

device::Extension Table::as_event(Name name, const Layout& layout) {
  return as_note(extension::kTableLayout, note_key(name), layout);
}

void Table::grow_to(ImageSizes sizes) { chunks_ = region_of(marks_.table, sizes).count / kChunkPages; }

// XXH3 with only a seed has collisions that hold for every seed.
void Table::set_secret() {
  XXH3_generateSecret(secret_.data(), secret_.size(), &layout_.seed, sizeof layout_.seed);
}

Table::Hash Table::hash(std::string_view key) const {
  return static_cast<Hash>(XXH3_64bits_withSecret(key.data(), key.size(), secret_.data(), secret_.size()));
}

// One chunk is left out, since the index takes a whole one for its next page.
size_t Table::room() const {
  const size_t used = layout_.log.size() + layout_.index.size() + 1;
  return used > chunks_ ? 0 : (chunks_ - used) * kChunk + (kChunk - end() % kChunk) % kChunk;
}

bool Table::can_take(size_t bytes) const {
  const uint64_t log_chunks = (next_page(end()) + sizeof(Sizes) + bytes) / kChunk + 1 - begin() / kChunk;
  return log_chunks + std::max<size_t>(layout_.index.size(), 1) <= chunks_;
}

uint32_t Table::take_chunk() const {
  std::vector<bool> used(layout_.log.size() + layout_.index.size() + 1);
  for (const auto* chunks : {&layout_.log, &layout_.index}) {
    for (const uint32_t chunk : *chunks) {
      if (chunk < used.size()) used[chunk] = true;
    }
  }
  const auto lowest = static_cast<uint32_t>(std::ranges::find(used, false) - used.begin());
  KEEL_ASSERT_VM(lowest < chunks_);
  return lowest;
}

uint32_t Table::log_page(uint64_t position) const {
  const uint32_t chunk = layout_.log.at(position / kChunk - begin() / kChunk);
  return first_page_ + chunk * kChunkPages + static_cast<uint32_t>(position % kChunk / kPageSize);
}

uint32_t Table::index_page(uint32_t bucket) const {
  return first_page_ + layout_.index.at(bucket / kChunkPages) * kChunkPages + bucket % kChunkPages;
}

void Table::add(std::string_view key, std::string_view head, std::string_view rest) {
  const size_t value_size = head.size() + rest.size();
  KEEL_ASSERT_VM(!key.empty() && key.size() <= kLongestKey && value_size <= kLongestValue);
  if (marks_.buckets == 0) {
    layout_.seed = draw_();
    set_secret();
    add_bucket();
  }
  // Leaving the rest of a page unused spares a new holder the wait for it.
  if (const size_t offset = end() % kPageSize;
      offset > 0 && (offset + sizeof(Sizes) > kPageSize || !pages_.has(log_page(end()))))
    marks_.end = next_page(end());
  write(bytes_of(Sizes{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value_size)}));
  for (const std::string_view part : {key, head, rest}) write(part);
  journal_.touch();
}

void Table::write(std::string_view bytes) {
  while (!bytes.empty()) {
    if (end() % kChunk == 0) {
      layout_.log.push_back(take_chunk());
      layout_changed_ = true;
    }
    const uint32_t page = log_page(end());
    const size_t offset = end() % kPageSize;
    const std::string_view part = bytes.substr(0, kPageSize - offset);
    if (offset == 0) pages_.start(page);
    pages_.write(page, offset, part);
    marks_.end += part.size();
    bytes.remove_prefix(part.size());
  }
}

void Table::drop_through(const Entry& entry) {
  for (uint64_t at = begin(); next_page(at) <= entry.next; at = next_page(at)) pages_.erase(log_page(at));
  const auto passed = static_cast<ptrdiff_t>(entry.next / kChunk - begin() / kChunk);
  layout_.log.erase(layout_.log.begin(), layout_.log.begin() + passed);
  layout_changed_ |= passed > 0;
  marks_.begin = entry.next;
  marks_.indexed = std::max(marks_.indexed, begin());
}

void Table::record() {
  if (std::exchange(layout_changed_, false)) journal_.record(as_event(marks_.table, layout_));
  if (std::tie(marks_.begin, marks_.indexed, marks_.buckets) !=
      std::tie(recorded_.begin, recorded_.indexed, recorded_.buckets)) {
    journal_.record(marks_);
  } else if (end() != recorded_.end) {
    journal_.record(device::TableEnd{marks_.table, end()});
  }
  recorded_ = marks_;
}

std::optional<Table::Entry> Table::read(uint64_t position, size_t most) {
  Sizes sizes{};
  for (; position < end(); position = next_page(position)) {
    if (position % kPageSize + sizeof sizes > kPageSize) continue;
    const char* page = pages_.read(log_page(position));
    if (page == nullptr) return std::nullopt;
    std::memcpy(&sizes, page + position % kPageSize, sizeof sizes);
    if (sizes.key > 0) break;
  }
  Entry entry{position, position + sizeof sizes + sizes.key + sizes.value, sizes.key, sizes.value};
  if (entry.next > end()) return Entry{.next = end()};  // Imported pages may hold anything.
  const size_t size = entry.key_size + std::min(entry.value_size, most);
  const uint64_t first = position + sizeof sizes;
  bool whole = true;
  for (uint64_t at = next_page(position); at < first + size; at += kPageSize)
    whole = pages_.read(log_page(at)) != nullptr && whole;
  if (!whole) return std::nullopt;
  entry.bytes.reserve(size);
  for (uint64_t at = first; at < first + size; at = next_page(at))
    entry.bytes.append(pages_.read(log_page(at)) + at % kPageSize,
                       std::min(first + size, next_page(at)) - at);
  return entry;
}

void Table::read_ahead(uint64_t position) {
  for (size_t count = 0; count < kPagesAhead && position < end(); ++count, position = next_page(position))
    pages_.read_ahead(log_page(position));
}

void Table::read_everything() {
  for (uint64_t at = begin(); at < end(); at = next_page(at)) pages_.read(log_page(at));
  for (uint32_t bucket = 0; bucket < marks_.buckets; ++bucket) read_bucket(bucket);
}

// Linear hashing: buckets are split in order, and one that has been split takes one more bit of the hash.
uint32_t Table::bucket_of(Hash hash) const {
  const uint32_t half = std::bit_floor(marks_.buckets);
  const uint32_t bucket = hash & (2 * half - 1);
  return bucket < marks_.buckets ? bucket : bucket - half;
}

const Table::Bucket* Table::read_bucket(uint32_t bucket) {
  return reinterpret_cast<const Bucket*>(pages_.read(index_page(bucket)));
}

std::optional<size_t> Table::slot_of(const Bucket& bucket, Hash hash, std::string_view key) {
  // The compiler makes vector code of this loop, and most keys that are asked for are new.
  uint32_t alike = 0;
  for (const Hash each : bucket.hashes) alike += each == hash ? 1 : 0;
  for (size_t slot = 0; alike > 0; ++slot) {
    if (bucket.hashes[slot] != hash) continue;
    --alike;
    if (bucket.positions[slot] < begin()) continue;
    if (const auto entry = read(bucket.positions[slot], 0); entry && entry->key() == key) return slot;
  }
  return std::nullopt;
}

std::optional<size_t> Table::slot_of(Hash hash, uint64_t position) {
  const Bucket* bucket = is_indexed() ? read_bucket(bucket_of(hash)) : nullptr;
  if (bucket == nullptr || position < begin()) return std::nullopt;
  const size_t slot = std::ranges::find(bucket->positions, position) - bucket->positions.begin();
  return slot < kSlots ? std::optional(slot) : std::nullopt;
}

std::optional<Table::Entry> Table::find(std::string_view key, size_t most) {
  if (empty()) return std::nullopt;
  const bool indexed = is_indexed();
  const Hash wanted = hash(key);
  const Bucket* bucket = read_bucket(bucket_of(wanted));
  const auto slot = indexed && bucket != nullptr ? slot_of(*bucket, wanted, key) : std::nullopt;
  return slot ? read(bucket->positions[*slot], most) : std::nullopt;
}

void Table::set_slot(uint32_t bucket, size_t slot, Hash hash, uint64_t position) {
  const uint32_t page = index_page(bucket);
  pages_.write(page, offsetof(Bucket, positions) + slot * sizeof position, bytes_of(position));
  if (read_bucket(bucket)->hashes[slot] != hash)
    pages_.write(page, offsetof(Bucket, hashes) + slot * sizeof hash, bytes_of(hash));
}

bool Table::unlist(Hash hash, uint64_t position) {
  const std::optional<size_t> slot = slot_of(hash, position);
  if (slot) set_slot(bucket_of(hash), *slot, hash, 0);
  return slot.has_value();
}

bool Table::is_indexed() {
  if (!is_far_behind()) return catch_up();
  pages_.defer();
  return false;
}

bool Table::catch_up() {
  if (marks_.indexed == end()) return true;
  if (stuck_at_ == pages_.supplies()) {
    pages_.defer();
    return false;
  }
  const auto prepare = [this](const Entry& entry) { read_bucket(bucket_of(hash(entry.key()))); };
  const auto take = [this](const Entry& entry) {
    if (pages_.attempt([&] { index(entry); })) marks_.indexed = entry.next;
    return true;
  };
  if (!walk(marks_.indexed, 0, prepare, take)) stuck_at_ = pages_.supplies();
  return marks_.indexed == end();
}

void Table::index(const Entry& entry) {
  const Hash its = hash(entry.key());
  for (bool has_split = false;; has_split = true) {
    const Bucket* bucket = read_bucket(bucket_of(its));
    std::optional<size_t> older;
    if (bucket == nullptr || !pages_.attempt([&] { older = slot_of(*bucket, its, entry.key()); })) return;
    if (older) return set_slot(bucket_of(its), *older, its, entry.position);
    const auto is_free = [first = begin()](uint64_t position) { return position < first; };
    const size_t slot = std::ranges::find_if(bucket->positions, is_free) - bucket->positions.begin();
    if (slot < (has_split ? kSlots : kCrowded)) return set_slot(bucket_of(its), slot, its, entry.position);
    if (!split()) return;
  }
}

uint32_t Table::add_bucket() {
  if (marks_.buckets % kChunkPages == 0) {
    layout_.index.push_back(take_chunk());
    layout_changed_ = true;
  }
  pages_.start(index_page(marks_.buckets));
  return marks_.buckets++;
}

bool Table::split() {
  const uint32_t low = marks_.buckets - std::bit_floor(marks_.buckets);
  const Bucket* both = read_bucket(low);
  if (both == nullptr) return false;
  // The old page is written last, since both halves are read from it.
  for (const uint32_t bucket : {add_bucket(), low}) {
    Bucket half{};
    for (size_t slot = 0, count = 0; slot < kSlots; ++slot) {
      if (both->positions[slot] < begin() || bucket_of(both->hashes[slot]) != bucket) continue;
      half.positions[count] = both->positions[slot];
      half.hashes[count++] = both->hashes[slot];
    }
    pages_.write(index_page(bucket), 0, bytes_of(half));
  }
  return true;
}

// Keys are in the order of their mirrored hashes. A bucket holds one run of that order, which a split cuts in
// two.
Table::Listing Table::list(uint32_t from, size_t count) {
  if (empty() || !is_indexed()) return {};
  std::vector<std::pair<uint32_t, uint64_t>> found;
  for (uint64_t rank = from; rank <= UINT32_MAX && found.size() <= count;) {
    const uint32_t number = bucket_of(mirrored(static_cast<uint32_t>(rank)));
    const Bucket* bucket = read_bucket(number);
    if (bucket == nullptr) return {};
    for (size_t slot = 0; slot < kSlots; ++slot) {
      const uint32_t its = mirrored(bucket->hashes[slot]);
      if (bucket->positions[slot] >= begin() && its >= from) found.emplace_back(its, bucket->positions[slot]);
    }
    const uint32_t half = std::bit_floor(marks_.buckets);
    const bool is_split = (number | half) < marks_.buckets;
    const uint64_t run = (uint64_t{1} << 32) / half / (is_split ? 2 : 1);
    rank = (rank / run + 1) * run;
  }
  std::ranges::sort(found);
  Listing listing;
  if (found.size() > count) listing.next = found[count].first;
  for (const auto& [rank, position] : found) {
    if (!listing.next || rank < *listing.next) listing.positions.push_back(position);
  }
  return listing;
}

}  // namespace keel

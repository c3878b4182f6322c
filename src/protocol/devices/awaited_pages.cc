#include "protocol/devices/awaited_pages.h"

#include "protocol/limits.h"

namespace keel {
namespace {

constexpr size_t kMostInJournal = limits::kAwaitedReplyBytes / 2;
constexpr size_t kSlack = 128 * MiB;  // For the epochs that a guest has made before it is told to wait.
constexpr size_t kLittleWaste = 16 * MiB;
static_assert(Table::kBytesForAwaitedReplies > limits::kAwaitedPagedBytes + 2 * kSlack + kLittleWaste);

constexpr size_t kDroppedPerTurn = 8 * MiB;
constexpr size_t kMovedPerCommit = 2 * MiB;

}  // namespace

AwaitedPages::AwaitedPages(Journal& journal, PageCache& pages, std::function<uint64_t()> draw,
                           AfterCommit after_commit)
    : journal_(journal),
      pages_(pages),
      after_commit_(std::move(after_commit)),
      table_(Table::Name::awaited_replies, journal, pages, std::move(draw)) {}

bool AwaitedPages::is_sound(const DeviceState& state) {
  const auto& paged = state.awaited.paged();
  const auto marks = state.tables.find(Table::Name::awaited_replies);
  return paged.empty() || (marks != state.tables.end() && marks->second.begin <= paged.begin()->first &&
                           paged.rbegin()->first < marks->second.end);
}

bool AwaitedPages::is_needed_for(std::string_view text) const {
  return awaited().bytes() - awaited().paged_bytes() + text.size() > kMostInJournal;
}

bool AwaitedPages::has_room_for(std::string_view text) const {
  return table_.room() >= text.size() + 2 * MiB;
}

int64_t AwaitedPages::spare_bytes() const { return static_cast<int64_t>(table_.room()) - int64_t{kSlack}; }

void AwaitedPages::add(const RequestKey& key, uint64_t digest, std::string_view text) {
  auto [name, value] = Awaited::encode(key, digest, {table_.end(), text.size()});
  table_.add(bytes_of(key.number), text);
  journal_.record(device::Extension{extension::kAwaitedInPages, std::move(name), std::move(value)});
}

std::optional<std::string> AwaitedPages::read(Awaited::Place place) {
  const std::optional<Table::Entry> entry = table_.read(place.position);
  return entry ? std::optional(std::string(entry->value())) : std::nullopt;
}

uint64_t AwaitedPages::oldest() const {
  return awaited().paged().empty() ? table_.end() : awaited().paged().begin()->first;
}

void AwaitedPages::keep_up() {
  drop_released();
  const size_t kept = awaited().paged_bytes();
  // While there is room, each byte that is moved frees another.
  const size_t bearable = table_.room() < 2 * kSlack ? kLittleWaste : std::max(kept, kLittleWaste);
  if (!move_is_uncommitted_ && table_.end() - oldest() > kept + bearable) move_oldest();
}

void AwaitedPages::drop_released() {
  if (table_.begin() == oldest()) return;
  table_.drop_through({.next = std::min(oldest(), table_.begin() + kDroppedPerTurn)});
  journal_.touch();
}

void AwaitedPages::move_oldest() {
  std::vector<std::pair<RequestKey, std::optional<std::string>>> batch;
  const bool has_texts = pages_.attempt([&] {
    size_t bytes = 0;
    for (const auto& [position, key] : awaited().paged()) {
      const Awaited::Place place = *awaited().find(key)->place;
      batch.emplace_back(key, read(place));
      bytes += place.size + 2 * kPageSize;
      if (bytes >= kMovedPerCommit) return;
    }
  });
  if (!has_texts) return;
  for (const auto& [key, text] : batch) {
    if (has_room_for(*text)) add(key, awaited().find(key)->digest, *text);
  }
  move_is_uncommitted_ = true;
  after_commit_([this] { move_is_uncommitted_ = false; });
}

}  // namespace keel

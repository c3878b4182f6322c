#include "protocol/devices/used_numbers.h"

#include "protocol/state/notes.h"

namespace keel {

KEEL_FIELDS(UsedNumbers::Span, (1, begin), (2, has_gaps));

namespace {

using kernel_notes::Order;
using Kind = kernel_notes::Note::Kind;

constexpr size_t kBytesForEach = 60;  // With its share of the index.
constexpr size_t kRoomForIndex = 16 * MiB;
static_assert(limits::kPagedSwapNumbers * kBytesForEach + kRoomForIndex < Table::kBytesForSwapNumbers);
constexpr size_t kMostQuestions = size_t{1}
                                  << 20;  // Only a guest that has overwritten its kernel asks so many.

}  // namespace

UsedNumbers::UsedNumbers(Journal& journal, PageCache& pages, std::function<uint64_t()> draw)
    : journal_(journal),
      pages_(pages),
      table_(Table::Name::swap_numbers, journal, pages, std::move(draw)),
      span_(read_note<Span>(journal.state(), extension::kUsedNumbers)) {}

void UsedNumbers::set(Span span) { journal_.record(as_note(extension::kUsedNumbers, "", span_ = span)); }

void UsedNumbers::forget_all() {
  questions_.clear();
  if (is_in_use()) set({table_.end()});
}

bool UsedNumbers::take(Epoch& epoch, Secrets& /*secrets*/) {
  for (const GuestCall& call : epoch.calls) hear(call);
  return false;
}

std::string UsedNumbers::record(CheckpointNumber /*number*/) {
  table_.record();
  return {};
}

// Or the present program's numbers would pass for an earlier one's, and could be used again.
void UsedNumbers::check() const { KEEL_ASSERT_VM(span_.begin <= table_.end()); }

void UsedNumbers::hear(const GuestCall& call) {
  if (call.ticket != kernel_notes::kTicket) return;
  const auto [kind, number, detail] = kernel_notes::note_in(call);
  static_assert(limits::kOutlets <= UINT8_MAX + 1);
  std::string key = std::string(bytes_of(number)) + static_cast<char>(call.outlet);
  if (kind == Kind::is_number_used) {
    if (questions_.size() < kMostQuestions) questions_.push_back({std::move(key), detail});
  } else if (kind == Kind::used_number) {
    if (detail == 0) forget_all();
    if (table_.room() < kRoomForIndex) return span_.has_gaps ? void() : set({span_.begin, true});
    table_.add(key, "");
    ++unindexed_;
  }
}

std::vector<CallAnswer> UsedNumbers::read_pages() {
  // A question would otherwise wait for the whole backlog.
  if ((unindexed_ >= Table::kEntriesPerTurn || table_.is_far_behind()) &&
      pages_.attempt([this] { table_.catch_up(); }))
    unindexed_ = 0;
  if (!table_.empty() && table_.begin() < span_.begin) {
    const auto drop = [this](const Table::Entry& entry) {
      if (entry.position >= span_.begin) return false;
      table_.drop_through(entry);
      journal_.touch();
      return true;
    };
    table_.walk(
        table_.begin(), 0, [](const Table::Entry&) {}, drop);
  }

  std::vector<CallAnswer> answers;
  for (; !questions_.empty(); questions_.pop_front()) {
    std::optional<Table::Entry> entry;
    if (!pages_.attempt([&] { entry = table_.find(questions_.front().key); })) break;
    const Order otherwise = span_.has_gaps ? Order::number_is_unknown : Order::number_is_new;
    answers.push_back(as_input(entry && entry->position >= span_.begin ? Order::number_is_used : otherwise,
                               questions_.front().serial));
  }
  return answers;
}

}  // namespace keel

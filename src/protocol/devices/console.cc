#include "protocol/devices/console.h"

#include "protocol/state/notes.h"

namespace keel {

// The ring has every page of text that begins before this offset, as far as it has room.
struct ConsolePages {
  uint64_t journal_start = 0;
};
struct ConsoleNotes {
  Secrets::Unfinished unfinished;
  uint64_t filed = 0;
  std::vector<ConsoleCursor> series;  // Where each but the first began.
};
using UnfinishedSecret = Secrets::Unfinished;
KEEL_FIELDS(ConsolePages, (1, journal_start));
KEEL_FIELDS(ConsoleCursor, (1, series), (2, offset));
KEEL_FIELDS(UnfinishedSecret, (1, text), (2, hidden));
KEEL_FIELDS(ConsoleNotes, (1, unfinished), (2, filed), (3, series));

namespace {

constexpr uint32_t kFirstPage = ImageSizes::kStatePages + ImageSizes::kShelfPages;
constexpr uint64_t kRingBytes = uint64_t{ImageSizes::kConsolePages} * kPageSize;

uint64_t page_start(uint64_t offset) { return offset / kPageSize * kPageSize; }
uint64_t next_page_start(uint64_t offset) { return page_start(offset + kPageSize - 1); }
uint32_t page_for(uint64_t offset) { return kFirstPage + offset % kRingBytes / kPageSize; }

ConsoleNotes notes_in(const Journal& journal) {
  return read_note<ConsoleNotes>(journal.state(), extension::kConsoleNotes);
}

void record_notes(Journal& journal, const ConsoleNotes& notes) {
  journal.record(as_note(extension::kConsoleNotes, "", notes));
}

// How much of the text before the cursor the VM still has as its own.
uint64_t surviving(const ConsoleNotes& notes, ConsoleCursor cursor) {
  const auto later = std::ranges::upper_bound(notes.series, cursor.series, {}, &ConsoleCursor::series);
  return later == notes.series.end() ? cursor.offset : std::min(cursor.offset, later->offset);
}

}  // namespace

uint64_t Console::journal_start() const {
  return read_note<ConsolePages>(journal_.state(), extension::kConsolePages).journal_start;
}

uint64_t Console::oldest() const {
  return std::max(next_page_start(journal_start()), kRingBytes) - kRingBytes;
}

uint64_t Console::end() const { return journal_start() + journal_.state().console.size(); }

void Console::print(std::string_view text, const Secrets& secrets, bool last) {
  if (text.empty() && !last) return;
  ConsoleNotes notes = notes_in(journal_);
  const Secrets::Unfinished before = notes.unfinished;
  keep(secrets.hide_next(notes.unfinished, text, last));
  if (notes.unfinished != before) record_notes(journal_, notes);
}

// The start of a secret that is held back stays so, since the program may yet print the rest.
void Console::say(std::string_view line) {
  const std::string& tail = journal_.state().console;
  keep(fmt::format("{}keel: {}\n", tail.empty() || tail.ends_with('\n') ? "" : "\n", line));
}

void Console::keep(std::string text) {
  const std::string& tail = journal_.state().console;
  if (tail.size() + text.size() > limits::kConsole) {
    const uint64_t start = journal_start();
    const uint64_t new_start = start + tail.size() + text.size() - limits::kConsole;
    for (uint64_t offset = next_page_start(start); offset < new_start; offset += kPageSize) {
      std::array<char, kPageSize> page;
      const size_t at = offset - start;
      const size_t old = at < tail.size() ? tail.copy(page.data(), kPageSize, at) : 0;
      if (old < kPageSize) text.copy(&page[old], kPageSize - old, at + old - tail.size());
      std::array<char, kMaxPatchSize> patch;
      changes_.append(patch.data(),
                      write_page_patch(patch.data(), Space::state, page_for(offset), page.data()));
    }
    journal_.record(as_note(extension::kConsolePages, "", ConsolePages{new_start}));
  }
  if (!text.empty()) journal_.record(device::Printed{std::move(text)});
}

void Console::begin_series(Generation generation) {
  ConsoleNotes notes = notes_in(journal_);
  notes.series.push_back({generation.value, end()});
  record_notes(journal_, notes);
}

bool Console::has_later_series() const { return !notes_in(journal_).series.empty(); }

void Console::note_filed(ConsoleCursor cursor) { filed_ = surviving(notes_in(journal_), cursor); }

bool Console::take(Epoch& epoch, Secrets& secrets) {
  print(epoch.console, secrets, epoch.exit.has_value());
  return false;
}

std::string Console::record(CheckpointNumber /*number*/) {
  if (filed_) {
    ConsoleNotes notes = notes_in(journal_);
    notes.filed = std::max(notes.filed, *std::exchange(filed_, std::nullopt));
    record_notes(journal_, notes);
  }
  return std::exchange(changes_, {});
}

// Readings search the series by offset, and count back from the end.
void Console::check() const {
  const ConsoleNotes notes = notes_in(journal_);
  KEEL_ASSERT_VM(std::ranges::is_sorted(notes.series, {}, &ConsoleCursor::offset));
  KEEL_ASSERT_VM(notes.series.empty() || notes.series.back().offset <= end());
}

Console::Reading Console::read(const ConsoleQuery& query) const {
  const ConsoleNotes notes = notes_in(journal_);
  const uint64_t in_journal = journal_start();
  const uint64_t kept_to = query.after ? std::min(surviving(notes, *query.after), end()) : in_journal;
  const uint64_t wanted = query.to_file ? std::clamp(notes.filed, kept_to, end()) : kept_to;
  const uint64_t from = std::max(wanted, oldest());

  // A text that follows a cursor is all of one series.
  const auto next_series = query.after
                               ? std::ranges::upper_bound(notes.series, from, {}, &ConsoleCursor::offset)
                               : notes.series.end();
  const bool is_last_series = next_series == notes.series.end();
  const uint64_t series_end = is_last_series ? end() : next_series->offset;
  const uint64_t to = std::min(from + kMostAtOnce, series_end);

  Reading reading{{.offset = from,
                   .next = {next_series == notes.series.begin() ? 0 : std::prev(next_series)->series, to},
                   .skipped = from - wanted,
                   .undone = query.after ? query.after->offset - kept_to : 0,
                   .earlier = from - oldest(),
                   .later = end() - to,
                   .closed = to == series_end && (!is_last_series || journal_.state().exit)}};
  const uint64_t pages_end = std::clamp(in_journal, from, to);
  if (pages_end < to)
    reading.text.text = journal_.state().console.substr(pages_end - in_journal, to - pages_end);
  for (uint64_t offset = from; offset < pages_end; offset = page_start(offset) + kPageSize)
    reading.pages.push_back(page_for(offset));
  std::ranges::sort(reading.pages);
  return reading;
}

Result<ConsoleText> Console::complete(Reading reading, std::string_view pages) const {
  ConsoleText& read = reading.text;
  const uint64_t base = page_start(read.offset);
  const uint64_t pages_end = read.next.offset - read.text.size();
  // The guest has gone on meanwhile, so the oldest pages may hold a later lap.
  const uint64_t from = std::clamp(oldest(), read.offset, pages_end);
  std::string text(reading.pages.size() * kPageSize, '\0');
  while (const auto patch = take_patch(pages)) {
    const uint32_t page = patch->header.page;
    const size_t at =
        (page + ImageSizes::kConsolePages - page_for(base)) % ImageSizes::kConsolePages * kPageSize;
    if (base + at < oldest()) continue;
    apply_patch(*patch, &text.at(at));
    if (page_sum(&text[at]) != patch->header.sum)
      return fail(Errc::corrupt, "page {} of the state image fails its checksum", page);
  }
  read.text.insert(0, text, from - base, pages_end - from);
  read.skipped += from - std::exchange(read.offset, from);
  return std::move(read);
}

}  // namespace keel

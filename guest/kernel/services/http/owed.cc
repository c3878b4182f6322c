#include "kernel/services/http/owed.h"

#include <sys/syscall.h>

#include <atomic>
#include <deque>
#include <map>

#include "kernel/clocks.h"
#include "kernel/services/http/open_read.h"
#include "kernel/services/http/retry_habits.h"
#include "kernel/services/unbooked.h"
#include "kernel/threads.h"
#include "protocol/ports/consumed.h"
#include "vm/call_frames.h"

namespace keel::kernel::owed {
namespace {

using vm::KernelCall;

// Beyond the least, one decided outcome is kept for each so many bytes of the VM's memory. Callers that have
// timed out may yet come back for more than are listed.
constexpr size_t kMemoryForEach = 16 * KiB;
constexpr size_t kNamesForEach = 4;  // Of those that are only counted.

enum class Stage : uint8_t { open, unread, read, doubted };

// Its hook is for the list of its stage.
struct Entry : boost::intrusive::list_base_hook<AutoUnlink> {
  vm::OwedEntry shown;
  Entry* older = nullptr;
  Entry* newer = nullptr;
  std::string text;
  Stage stage = Stage::open;
  bool is_call = false;
  bool status_is_read = false;
  bool had_request = false;  // Then one was open that can have asked for it.
  bool is_retried = false;
  bool unattended = false;
  bool reader_went_on = false;
  int reader = 0;
  uint64_t readers_process = 0;  // Its serial.
  unbooked::Payment payment;
  uint64_t unrecorded_at = 0;  // It is so while unbooked::file_changes gives this.
  OpenRead::Outcome bursts;
  int64_t doubted_until = 0;
  int64_t closed_at = 0;  // Its connection, unless it has been asked for since.
  int64_t wait = 0;       // From the request until then.
  size_t key = 0;         // The hash of a call's, if it has one.
  size_t slot = 0;        // In `consumed`, once it is there.

  Name name() const { return {shown.swap.outlet, shown.swap.number}; }
};
using Entries = boost::intrusive::list<Entry, SizeNotKept>;

using Node = std::map<Name, Entry>::node_type;

struct {
  vm::OwedTable owed;
  vm::ConsumedTable consumed;
} tables;
vm::OwedTable& table = tables.owed;
bool table_is_shown = false;
std::map<Name, Entry> entries;
Entry* newest = nullptr;
uint64_t serials = 0;
Entries unread, read, doubted;               // The oldest first.
size_t decided = 0;                          // In those.
std::deque<Name> counted;                    // The latest in `table.unread`.
std::array<Node, kMostOwedListed> consumed;  // A ring, of which the slots between these counts are in use.
uint64_t forgotten_count = 0, consumed_count = 0;
Entries set_aside;  // Of those.
bool memory_is_short = false;
size_t writers_held_back = 0;
bool has_left_a_call = false;
bool has_dropped_a_response = false;
RetryHabits habits;
bool said_owed = false;

// A checkpoint can fall between any two instructions, and the runner must then find all that is owed.
void publish(uint64_t& word, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  word = value;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// The guest may have begun on a host that is not upgraded yet.
void show_table() {
  if (!table_is_shown) table_is_shown = call_runner(KernelCall::set_owed_table, &table) == 0;
}

// Such a host reads no table, and knows only of open swaps. This makes it refuse a restart for the others.
void tell_older_host() {
  const bool owed = decided + table.unread.count + table.read.count > 0;
  if (std::exchange(said_owed, owed) != owed) call_runner(KernelCall::expects_caller, owed ? 1 : 0);
}

void tell_host(Name name, CallStep step) {
  const vm::CallOrder order{{.ticket = name.number, .step = static_cast<uint32_t>(step)}};
  call_runner(KernelCall::outlet_call, &order);
}

void note_consumed(const Entry& entry) {
  if (entry.is_call) tell_host(entry.name(), CallStep::consumed);
}

void drop_those_set_aside() {
  for (const Entry& entry : set_aside) note_consumed(entry);
  set_aside.clear();
}

Entry* find(Name name) {
  const auto found = entries.find(name);
  return found == entries.end() ? nullptr : &found->second;
}

void move_to(Stage stage, Entry& entry) {
  if (std::exchange(entry.stage, stage) == Stage::open) ++decided;
  entry.unlink();
  (stage == Stage::unread ? unread : stage == Stage::read ? read : doubted).push_back(entry);
  tell_older_host();
}

// In the order of serials, since one that is owed again keeps its own.
void link(Entry& entry) {
  entry.newer = nullptr;
  for (entry.older = newest;
       entry.older != nullptr && entry.older->shown.swap.serial > entry.shown.swap.serial;)
    entry.newer = std::exchange(entry.older, entry.older->older);
  entry.shown.older = entry.older != nullptr ? as_word(&entry.older->shown) : 0;
  if (entry.older != nullptr) entry.older->newer = &entry;
  (entry.newer != nullptr ? entry.newer->older : newest) = &entry;
  publish(entry.newer != nullptr ? entry.newer->shown.older : table.newest_entry, as_word(&entry.shown));
}

Entry& add_entry(Name name, std::string_view key, std::string_view value, SwapVerdict verdict,
                 uint64_t stream_number) {
  std::string text = std::string(key).append(value.substr(0, kOwedValueBytes));
  Entry& entry = entries[name];
  entry.text = std::move(text);
  entry.shown = {.text = as_word(entry.text.data()),
                 .swap = {.swap = stream_number,
                          .number = name.number,
                          .outlet = name.outlet,
                          .verdict = static_cast<uint32_t>(verdict),
                          .key_size = static_cast<uint32_t>(key.size()),
                          .value_size = static_cast<uint32_t>(value.size())}};
  entry.shown.swap.serial = ++serials;
  OpenRead::note_payment();
  link(entry);
  return entry;
}

// The entry is destroyed with the result.
auto take_out(Entry& entry) {
  publish(entry.newer != nullptr ? entry.newer->shown.older : table.newest_entry, entry.shown.older);
  (entry.newer != nullptr ? entry.newer->older : newest) = entry.older;
  if (entry.older != nullptr) entry.older->newer = entry.newer;
  if (entry.stage != Stage::open) --decided;
  entry.unlink();
  return entries.extract(entry.name());
}

size_t most_decided() {
  static const size_t kMost = std::max<size_t>(kMostOwedListed, keel_memory_size() / kMemoryForEach);
  return kMost;
}

// Without its name, an outcome stays in the count even if its caller comes back.
void remember_counted(Name name, bool may_grow) try {
  counted.push_back(name);
  if (!may_grow || counted.size() > kNamesForEach * most_decided()) counted.pop_front();
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
}

bool take_from_count(Name name) {
  if (std::erase(counted, name) == 0) return false;
  if (--table.unread.count == 0) table.unread = {};
  return true;
}

void forget_oldest_consumed() {
  const size_t slot = forgotten_count++ % consumed.size();
  publish(tables.consumed.entries.at(slot), 0);
  if (const Node oldest = std::move(consumed.at(slot)); oldest && oldest.mapped().is_linked())
    note_consumed(oldest.mapped());
}

// It takes no more memory than the entry had, and gives some back while that is short.
void keep_as_consumed(Entry& entry) {
  static const size_t kMost =
      std::clamp<size_t>(keel_memory_size() / kMemoryForEach, kLeastConsumed, consumed.size());
  const size_t most = memory_is_short ? kLeastConsumed : kMost;
  while (consumed_count - forgotten_count >= most) forget_oldest_consumed();
  entry.slot = consumed_count++ % consumed.size();
  publish(tables.consumed.entries.at(entry.slot), as_word(&entry.shown));
  consumed.at(entry.slot) = take_out(entry);
}

// Those that have been read go first, since a program that is merely busy loses nothing by that.
void count_instead_of_listing(bool may_grow) {
  while (decided > (may_grow ? most_decided() : kMostOwedListed)) {
    Entry& entry = (!read.empty() ? read : !doubted.empty() ? doubted : unread).front();
    entry.stage == Stage::unread ? remember_counted(entry.name(), may_grow) : note_consumed(entry);
    vm::Unlisted& unlisted = entry.stage == Stage::unread ? table.unread : table.read;
    unlisted = {unlisted.count + 1, std::max(unlisted.newest_serial, entry.shown.swap.serial)};
    take_out(entry);
  }
}

bool may_be_amid_transfer(Entry& entry) {
  const bool is_unbooked = entry.payment.is_linked();
  using enum OpenRead::Record;
  const bool is_answered = entry.had_request && !entry.payment.has_open_request();
  const OpenRead::Record record = is_unbooked || entry.unrecorded_at == unbooked::file_changes() ? none
                                  : is_answered                                                  ? answers
                                                                                                 : some;
  return OpenRead::any_holds(entry.bursts, record) || is_unbooked;
}

// By exiting with 0, a program answers for all that it has read.
void consume(bool whatever_the_reader_did, bool has_finished = false) {
  for (auto next = read.begin(); next != read.end();) {
    Entry& entry = *next++;
    if ((!has_finished && may_be_amid_transfer(entry)) || (!whatever_the_reader_did && !entry.reader_went_on))
      continue;
    const Thread* reader = find_thread(entry.reader);
    keep_as_consumed(entry);
    if (!has_taken_term() && reader != nullptr && reader->parked) {
      set_aside.push_back(entry);
    } else {
      note_consumed(entry);
    }
  }
  if (whatever_the_reader_did) table.read = {};
  tell_older_host();
}

// Its reader has died.
void owe_again(Entry& entry) {
  move_to(Stage::unread, entry);
  if (entry.is_call) note_attention(entry.name(), false);
}

void owe_those_set_aside(const Process& reader) {
  for (auto next = set_aside.begin(); next != set_aside.end();) {
    Entry& entry = *next++;
    if (entry.readers_process != reader.serial) continue;
    entries.insert(std::move(consumed.at(entry.slot)));
    entry.stage = Stage::open;
    link(entry);
    publish(tables.consumed.entries.at(entry.slot), 0);
    owe_again(entry);
  }
}

bool is_same_call(const Entry& one, const Entry& other) {
  return one.name().outlet == other.name().outlet && one.text == other.text;
}

bool equals_one_that_was_read(const Entry& call) {
  const auto equals = std::bind_front(is_same_call, std::cref(call));
  return std::ranges::any_of(read, equals) || std::ranges::any_of(doubted, equals) ||
         std::ranges::any_of(consumed, [&](const Node& node) { return node && equals(node.mapped()); });
}

void note_asked_again(Entry& entry) {
  if (entry.closed_at == 0) return;
  const int64_t pause = now() - std::exchange(entry.closed_at, 0);
  const bool was_only_unbooked = entry.stage == Stage::read && entry.payment.is_linked();
  was_only_unbooked ? habits.note_surprise(entry.wait, pause) : habits.note_retry_after(pause);
}

void note_if_consumed(const auto& is_asked_for) {
  for (Node& node : consumed) {
    if (node && node.mapped().closed_at != 0 && is_asked_for(node.mapped()))
      habits.note_surprise(node.mapped().wait, now() - std::exchange(node.mapped().closed_at, 0));
  }
}

void end_doubts(int64_t time) {
  static Timer timer([] { end_doubts(now()); });
  while (!doubted.empty() && doubted.front().doubted_until <= time) move_to(Stage::read, doubted.front());
  timer.set(doubted.empty() ? kNever : doubted.front().doubted_until);
}

void note_gone_on(const Thread& thread) {
  for (Entry& entry : read) entry.reader_went_on |= entry.reader == thread.id;
}

void on_thread_stopped(const Thread& thread) {
  if (has_taken_term() && !thread.parked) note_gone_on(thread);
}

// As `note_end`, for what one process has read.
void on_process_end(const Process& process, Ending ending) {
  const bool answers_term = ending == Ending::failure && has_taken_term();
  if (ending == Ending::failure && !answers_term) owe_those_set_aside(process);
  if (answers_term) note_gone_on(current_thread());
  for (Entries* list : {&read, &doubted}) {
    for (auto next = list->begin(); next != list->end();) {
      Entry& entry = *next++;
      if (entry.readers_process != process.serial) continue;
      entry.reader_went_on = ending == Ending::success || (answers_term && entry.reader_went_on);
      if (!entry.reader_went_on) owe_again(entry);
    }
  }
}

void on_all_blocked(bool blocked) {
  const bool is_idle = blocked && writers_held_back == 0;
  if (is_idle) consume(!has_taken_term());
  if (is_idle) OpenRead::end_burst();
  while (blocked && all_blocked().release_one()) continue;
  publish(table.blocked, is_idle ? 1 : 0);
}

}  // namespace

void start() {
  tables.consumed.mark = vm::ConsumedTable::kMark;
  show_table();
  thread_watcher = {.stopped = on_thread_stopped,
                    .unparked = drop_those_set_aside,
                    .all_blocked = on_all_blocked,
                    .process_ends = on_process_end};
}

void add(uint32_t outlet, const SwapForm& form, SwapVerdict verdict, uint64_t stream_number) {
  show_table();
  drop_those_set_aside();
  const Name name{outlet, form.number};
  Entry* known = find(name);
  if (known != nullptr) {
    note_asked_again(*known);
    known->is_retried = true;
  }
  if (known != nullptr && known->stage <= Stage::unread) return;
  if (known != nullptr) {
    has_dropped_a_response = true;
    return move_to(Stage::unread, *known);
  }
  Entry& entry = add_entry(name, form.key, form.value, verdict, stream_number);
  if (verdict == SwapVerdict::open) return;
  entry.is_retried = true;
  note_if_consumed([name](const Entry& other) { return other.name() == name; });
  if (!take_from_count(name)) has_dropped_a_response = true;
  table.last_serial = serials;
  move_to(Stage::unread, entry);
  count_instead_of_listing(true);
}

void note_made(Name name, uint64_t stream_number) {
  entries.at(name).shown.swap.swap = stream_number;
  table.last_serial = serials;
}

void withdraw(Name name) {
  if (Entry* entry = find(name)) take_out(*entry);
  tell_older_host();
}

uint64_t add_call(Name name, std::string_view first_line, std::string_view body, std::string_view key) {
  drop_those_set_aside();
  Entry& call = add_entry(name, first_line.substr(0, limits::kKey), body, SwapVerdict::open, 0);
  call.is_call = true;
  call.key = key.empty() ? 0 : std::hash<std::string_view>()(key);
  if (!has_left_a_call) return serials;
  has_dropped_a_response = has_dropped_a_response || equals_one_that_was_read(call);
  // A retry after a refusal has dropped nothing.
  if (call.key != 0)
    note_if_consumed([&](const Entry& other) {
      return other.key == call.key && other.shown.swap.verdict == static_cast<uint32_t>(SwapVerdict::made);
    });
  for (auto& [its_name, other] : entries) {
    if (other.closed_at == 0 || other.key != call.key || !is_same_call(other, call)) continue;
    note_asked_again(other);
    call.is_retried = true;
  }
  return serials;
}

void note_attention(Name name, bool attended) {
  if (Entry* entry = find(name)) entry->unattended = !attended;
  has_left_a_call = has_left_a_call || !attended;
  tell_host(name, attended ? CallStep::attended : CallStep::unattended);
}

bool looks_like_a_retry(Name name) {
  const Entry& retry = entries.at(name);
  return equals_one_that_was_read(retry) || std::ranges::any_of(entries, [&](const auto& other) {
           return other.second.unattended && is_same_call(other.second, retry);
         });
}

HeldBack::HeldBack() { ++writers_held_back; }

HeldBack::~HeldBack() { --writers_held_back; }

WaitQueue& all_blocked() {
  static WaitQueue queue;
  return queue;
}

void note_decided(Name name, SwapVerdict verdict, bool may_grow) {
  memory_is_short = !may_grow;
  Entry* entry = find(name);
  if (entry == nullptr || entry->stage != Stage::open) return;
  entry->shown.swap.verdict = static_cast<uint32_t>(verdict);
  move_to(Stage::unread, *entry);
  count_instead_of_listing(may_grow);
}

void note_status_read(Name name) {
  Entry* entry = find(name);
  if (entry == nullptr || entry->stage != Stage::unread || std::exchange(entry->status_is_read, true)) return;
  entry->had_request = entry->payment.has_open_request();
  if (entry->shown.swap.verdict != static_cast<uint32_t>(SwapVerdict::made)) return;
  if (entry->had_request) return unbooked::add(entry->payment);
  entry->unrecorded_at = unbooked::file_changes();
}

void note_read(Name name) {
  note_status_read(name);
  Entry* entry = find(name);
  if (entry == nullptr || entry->stage != Stage::unread) return;
  entry->bursts.read_in = OpenRead::burst();
  entry->reader = current_thread().id;
  entry->readers_process = current_process().serial;
  entry->reader_went_on = false;
  move_to(Stage::read, *entry);
}

void note_closed_before(Name name, int64_t wait) {
  habits.note_gave_up_after(wait);
  if (Entry* entry = find(name)) entry->closed_at = now();
}

void note_closed_after(Name name, int64_t wait) {
  Entry* entry = find(name);
  if (entry == nullptr || entry->stage != Stage::read) return;
  entry->closed_at = now();
  entry->wait = wait;
  const int64_t time_in_doubt = entry->is_retried ? habits.time_to_retry() : habits.time_in_doubt(wait);
  // A program that is ending might not outlast the doubt, and would then keep its successor waiting.
  if (!has_dropped_a_response || time_in_doubt == 0 || has_taken_term()) return;
  entry->doubted_until = now() + time_in_doubt;
  move_to(Stage::doubted, *entry);
  end_doubts(now());
}

void note_end(Ending ending) {
  if (ending == Ending::success) end_doubts(kNever);
  const bool answers_term = ending == Ending::failure && has_taken_term();
  if (ending == Ending::failure && !answers_term) owe_those_set_aside(first_process());
  if (answers_term) note_gone_on(current_thread());
  if (answers_term || ending == Ending::success) consume(!answers_term, !answers_term);
  drop_those_set_aside();
  // An older host keeps no list, so this line is all that tells of it.
  if ((newest != nullptr || said_owed) && call_runner(KernelCall::set_owed_table, &table) != 0)
    note("the program has ended without having had the outcomes of all its swaps");
}

void acknowledge_inherited(uint64_t serial) {
  show_table();
  table.acknowledges = std::max(table.acknowledges, serial);
}

uint64_t acknowledged_inherited() { return table.acknowledges; }

}  // namespace keel::kernel::owed

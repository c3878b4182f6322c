#include "kernel/services/http/swap_book.h"

#include <sys/syscall.h>

#include "kernel/processes.h"
#include "kernel/services/http/holder_notes.h"
#include "kernel/services/http/owed.h"
#include "protocol/program/outlets.h"

namespace keel::kernel {
namespace {

constexpr size_t kRecentBytes = MiB;
// With less free than the first, the book makes do with the other two, or with what it has.
constexpr size_t kSpareMemory = 256 * KiB;
constexpr size_t kLeastRecentBytes = 128 * KiB;
constexpr size_t kLeastVerdicts = 8192;
// Parts of the VM's memory. A counter with no gaps uses next to none of the second.
constexpr size_t kVerdictShare = 64;
constexpr size_t kNumberShare = 32;
constexpr size_t kFilterShare = 16;

// A lookup or a merge passes over all of them, which the limit keeps short.
size_t bytes_for(size_t share) { return std::min<size_t>(keel_memory_size() / share, 4 * MiB); }

// They take about ten bytes each, and so up to a sixth of the memory.
size_t most_scattered() { return keel_memory_size() / 64; }

// Where the counters of running processes are heading: on from their latest numbers, or else through the
// ranges that the manual gives them.
std::vector<uint64_t> numbers_ahead(unsigned outlet) {
  constexpr uint64_t kRange = uint64_t{1} << 32;
  std::vector<uint64_t> numbers;
  for (const auto& [id, process] : all_processes()) {
    if (process->status) continue;
    const auto latest = process->latest_swaps.find(outlet);
    numbers.push_back((latest != process->latest_swaps.end() ? latest->second : id * kRange) + 1);
  }
  return numbers;
}

SwapVerdict verdict_of(bool made) { return made ? SwapVerdict::made : SwapVerdict::refused; }

const std::string& made_text() {
  static const std::string kText = response_text(http::status::ok, "");
  return kText;
}

std::string refused_text(const std::string& found, std::string_view value = "") {
  return response_text(http::status::conflict, value, "Keel-Found: " + found + "\r\n");
}

std::string too_large_text() {
  return response_text(http::status::payload_too_large,
                       "a key has 1 to 256 bytes, and a value at most 4096\n");
}

std::string taken_text() {
  return response_text(http::status::unprocessable_entity, "another swap has this number\n");
}

}  // namespace

SwapPointer answered(std::string response) {
  auto swap = std::make_shared<Swap>();
  swap->response = std::move(response);
  return swap;
}

bool has_spare_memory() { return call_runner(vm::KernelCall::can_back, kSpareMemory) != 0; }

SwapBook::SwapBook(unsigned outlet, size_t books)
    : outlet_(outlet),
      divisor_((books + limits::kFewOutlets - 1) / limits::kFewOutlets),
      most_verdicts_(bytes_for(kVerdictShare) / divisor_ / sizeof(Verdict)),
      old_numbers_(bytes_for(kNumberShare) / divisor_, most_scattered() / divisor_),
      paged_numbers_(outlet, bytes_for(kFilterShare) / divisor_) {
  forward(SYS_getrandom, &seed_, sizeof seed_);
  old_numbers_.expected = [outlet] { return numbers_ahead(outlet); };
  old_numbers_.keeps_elsewhere = [this](uint64_t number) { return paged_numbers_.add(number); };
}

size_t SwapBook::Outcome::cost() const {
  constexpr size_t kBookkeeping = 200;
  return kBookkeeping + (refusal ? *refusal : made_text()).size();
}

// With numbers from a counter, a new one's search ends after those that have overtaken it.
const SwapBook::Outcome* SwapBook::find_outcome(uint64_t number) const {
  for (auto one = decided_.rbegin(); one != decided_.rend() && one->highest_number >= number; ++one) {
    if (one->verdict.number == number) return &*one;
  }
  return nullptr;
}

SwapPointer SwapBook::ask(const SwapForm& form) {
  // Forked workers inherit one counter, and exec starts it again. So two programs may mean two payments by
  // the same number and fields.
  const uint64_t hash = form.hash(seed_ + current_process().program_serial);
  std::optional is_old = NumberSet::Has::no;
  if (!undecided_.contains(form.number) && find_outcome(form.number) == nullptr) {
    is_old = old_numbers_.has(form.number);
    if (is_old == NumberSet::Has::no) is_old = paged_numbers_.has(form.number);
    if (!is_old) return nullptr;
    if (is_old == NumberSet::Has::no) return send(form, hash);
  }
  SwapPointer swap = ask_again(form, hash, *is_old);
  if (swap->response.empty() && holder_takes_notes())
    tell_holder(outlet_, {kernel_notes::Note::Kind::repeated_swap});
  // A caller that asks again has not had the outcome, whatever it has read.
  if (swap->is_outcome && !swap->response.empty())
    owed::add(outlet_, form, verdict_of(swap->made), swap->stream_number);
  return swap;
}

SwapPointer SwapBook::ask_again(const SwapForm& form, uint64_t hash, NumberSet::Has is_old) const {
  if (const auto known = undecided_.find(form.number); known != undecided_.end())
    return known->second->hash == hash ? known->second : answered(taken_text());
  if (const Outcome* known = find_outcome(form.number)) {
    if (known->verdict.hash != hash) return answered(taken_text());
    SwapPointer swap = answered(known->refusal ? *known->refusal : made_text());
    swap->stream_number = known->stream_number;
    swap->is_outcome = true;
    swap->made = known->verdict.made != 0;
    return swap;
  }
  const auto verdict = std::find_if(verdicts_.rbegin(), verdicts_.rend(),
                                    [&](const Verdict& one) { return one.number == form.number; });
  if (verdict != verdicts_.rend()) {
    if (verdict->hash != hash) return answered(taken_text());
    SwapPointer swap = answered(verdict->made != 0 ? made_text() : refused_text("forgotten"));
    swap->is_outcome = true;
    swap->made = verdict->made != 0;
    return swap;
  }
  if (is_old == NumberSet::Has::yes)
    return answered(response_text(http::status::gone, "this number is too old to remember\n"));
  return answered(
      response_text(http::status::range_not_satisfiable,
                    "this number is among old ones that were too scattered to remember one by one\n"));
}

SwapPointer SwapBook::send(const SwapForm& form, uint64_t hash) {
  const auto& [number, key, expected, value] = form;
  auto swap = std::make_shared<Swap>();
  swap->number = number;
  swap->hash = hash;
  swap->is_outcome = true;
  current_process().latest_swaps[outlet_] = number;
  // Nothing may fail once the swap is made.
  Swaps fresh{{number, swap}};
  auto entry = Swaps{{0, swap}}.extract(0);
  owed::add(outlet_, form, SwapVerdict::open);
  const int64_t sent = keel_swap_at(outlet_, key.data(), key.size(), expected ? expected->data() : nullptr,
                                    expected ? expected->size() : 0, value.data(), value.size());
  if (sent < 0) {
    owed::withdraw({outlet_, number});
    return sent == -EAGAIN ? nullptr : answered(too_large_text());
  }
  paged_numbers_.note_used(number);
  swap->stream_number = SwapId::unpack(sent).number;
  owed::note_made({outlet_, number}, swap->stream_number);
  entry.key() = sent;
  open_.insert(std::move(entry));
  undecided_.merge(fresh);
  return swap;
}

// One outcome makes room for one swap, and to wake every writer for that would take time in their square. A
// writer that is woken may have given up, so all are woken when no later outcome is sure to come.
void SwapBook::wake_writers(bool all) {
  while (room.release_one() && all) continue;
}

void SwapBook::obey(kernel_notes::Order order, uint64_t number) {
  if (paged_numbers_.obey(order, number)) wake_writers(true);
}

void SwapBook::on_outcome(const keel_event& event) {
  const auto entry = open_.find(event.number);
  // An earlier program sent it, or the runner has made it up to say that a hold has ended.
  if (entry == open_.end()) return wake_writers(true);
  const bool may_grow = has_spare_memory();
  owed::note_decided({outlet_, entry->second->number}, verdict_of(event.swapped != 0), may_grow);
  std::string response = event.swapped != 0            ? made_text()
                         : keel_too_large(&event) != 0 ? refused_text("too-large")
                         : event.found != 0            ? refused_text("value", {event.data, event.size})
                                                       : refused_text("nothing");
  Swap& swap = *entry->second;
  decided_.push_back({{swap.number, event.swapped != 0 ? 1U : 0U, swap.hash},
                      swap.stream_number,
                      std::max(swap.number, decided_.empty() ? 0 : decided_.back().highest_number),
                      event.swapped != 0 ? nullptr : std::make_unique<std::string>(response)});
  swap.response = std::move(response);
  swap.made = event.swapped != 0;
  swap.decided.wake();
  decided_bytes_ += decided_.back().cost();
  undecided_.erase(swap.number);
  open_.erase(entry);
  wake_writers(open_.empty());
  while (decided_bytes_ > (may_grow ? kRecentBytes : kLeastRecentBytes) / divisor_) forget_oldest(may_grow);
}

void SwapBook::forget_oldest(bool may_grow) {
  const Outcome& oldest = decided_.front();
  const bool had_scattered = old_numbers_.has_scattered();
  old_numbers_.add(oldest.verdict.number, may_grow);
  if (!had_scattered && old_numbers_.has_scattered()) {
    note("swap numbers are scattered, and each now takes memory: new ones get 416 after about " +
         std::to_string(most_scattered() / divisor_) + " more; take them from a counter");
  }
  verdicts_.push_back(oldest.verdict);
  if (verdicts_.size() > (may_grow ? most_verdicts_ : kLeastVerdicts / divisor_)) verdicts_.pop_front();
  decided_bytes_ -= oldest.cost();
  decided_.pop_front();
}

}  // namespace keel::kernel

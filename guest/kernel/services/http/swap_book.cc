#include "kernel/services/http/swap_book.h"

#include <sys/syscall.h>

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
constexpr size_t kUnsentShare = 16;

// A lookup or a merge passes over all of them, which the limit keeps short.
size_t bytes_for(size_t share) { return std::min<size_t>(keel_memory_size() / share, 4 * MiB); }

// They take about ten bytes each, and so up to a sixth of the memory.
size_t most_scattered() { return keel_memory_size() / 64; }

size_t cost_of(const Swap& swap) {
  constexpr size_t kBookkeeping = 200;
  return kBookkeeping + swap.response.size();
}

size_t cost_of(const SwapForm& form) {
  constexpr size_t kBookkeeping = 400;
  return kBookkeeping + form.key.size() + form.value.size() + (form.expected ? form.expected->size() : 0);
}

SwapPointer undecided(uint64_t number, uint64_t hash) {
  auto swap = std::make_shared<Swap>();
  swap->number = number;
  swap->hash = hash;
  return swap;
}

SwapPointer answered(std::string response) {
  auto swap = std::make_shared<Swap>();
  swap->response = std::move(response);
  return swap;
}

std::string made_text() { return response_text(http::status::ok, ""); }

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

SwapBook::SwapBook(unsigned outlet)
    : outlet_(outlet),
      most_verdicts_(bytes_for(kVerdictShare) / sizeof(Verdict)),
      old_numbers_(bytes_for(kNumberShare), most_scattered()) {
  forward(SYS_getrandom, &seed_, sizeof seed_);
}

std::string SwapBook::response_for_old(uint64_t number, uint64_t hash) const {
  const auto verdict = std::find_if(verdicts_.rbegin(), verdicts_.rend(),
                                    [&](const Verdict& one) { return one.number == number; });
  if (verdict != verdicts_.rend())
    return verdict->hash != hash ? taken_text()
           : verdict->made != 0  ? made_text()
                                 : refused_text("forgotten");
  if (old_numbers_.has(number) == NumberSet::Has::yes)
    return response_text(http::status::gone, "this number is too old to remember\n");
  return response_text(http::status::range_not_satisfiable,
                       "this number is among old ones that were too scattered to remember one by one\n");
}

SwapPointer SwapBook::ask(const SwapForm& form) {
  const uint64_t number = form.number;
  const uint64_t hash = form.hash(seed_);
  if (const auto known = recent_.find(number); known != recent_.end()) {
    if (known->second->hash != hash) return answered(taken_text());
    known->second->absence.end();
    return known->second;
  }
  if (old_numbers_.has(number) != NumberSet::Has::no) return answered(response_for_old(number, hash));
  SwapPointer swap = undecided(number, hash);
  Swaps fresh{{number, swap}};
  const int64_t sent = send(form, swap);
  if (sent == -EAGAIN) return nullptr;
  if (sent < 0) return answered(too_large_text());
  recent_.merge(fresh);
  return swap;
}

int64_t SwapBook::send(const SwapForm& form, const SwapPointer& swap) {
  const auto& [number, key, expected, value] = form;
  auto entry = Swaps{{0, swap}}.extract(0);  // Nothing may fail once the swap is made.
  const int64_t sent = keel_swap_at(outlet_, key.data(), key.size(), expected ? expected->data() : nullptr,
                                    expected ? expected->size() : 0, value.data(), value.size());
  if (sent < 0) return sent;
  entry.key() = sent;
  open_.insert(std::move(entry));
  swap->sent = true;
  swap->absence.note_sent();
  return sent;
}

void SwapBook::send_when_able(const SwapForm& form) {
  if (ask(form)) return;
  Swaps fresh{{form.number, undecided(form.number, form.hash(seed_))}};
  unsent_bytes_ += cost_of(unsent_.emplace_back(form));
  recent_.merge(fresh);
}

void SwapBook::note_caller_left(uint64_t number) {
  if (const auto known = recent_.find(number); known != recent_.end())
    known->second->absence.begin(known->second->sent);
}

bool SwapBook::was_retried(uint64_t number) const {
  const auto known = recent_.find(number);
  return known != recent_.end() && known->second->absence.came_back();
}

void SwapBook::withdraw_awaited() {
  unsent_.remove_if([this](const SwapForm& form) {
    const auto entry = recent_.find(form.number);
    Swap& swap = *entry->second;
    if (!swap.awaited && !swap.absence.keeps_trying()) return false;
    swap.awaited = true;
    swap.decided.wake();
    recent_.erase(entry);
    unsent_bytes_ -= cost_of(form);
    return true;
  });
}

bool SwapBook::full() const { return has_unsent() && unsent_bytes_ > keel_memory_size() / kUnsentShare; }

void SwapBook::send_unsent() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    const auto swap = recent_.find(unsent_.front().number);
    const int64_t sent = send(unsent_.front(), swap->second);
    if (sent == -EAGAIN) return;
    if (sent < 0) {
      swap->second->response = too_large_text();
      swap->second->decided.wake();
      recent_.erase(swap);
    }
    unsent_bytes_ -= cost_of(unsent_.front());
  }
}

void SwapBook::on_outcome(const keel_event& event) {
  send_unsent();
  room.wake();
  const auto entry = open_.find(event.number);
  if (entry == open_.end()) return;  // An earlier program sent it.
  std::string response = event.swapped != 0            ? made_text()
                         : keel_too_large(&event) != 0 ? refused_text("too-large")
                         : event.found != 0            ? refused_text("value", {event.data, event.size})
                                                       : refused_text("nothing");
  Swap& swap = *entry->second;
  decided_.push_back(swap.number);
  swap.response = std::move(response);
  swap.made = event.swapped != 0;
  swap.decided.wake();
  decided_bytes_ += cost_of(swap);
  open_.erase(entry);
  // The VM's last memory is for system calls, and for the next swap.
  const bool may_grow = call_runner(vm::KernelCall::can_back, kSpareMemory) != 0;
  while (decided_bytes_ > (may_grow ? kRecentBytes : kLeastRecentBytes)) forget_oldest(may_grow);
}

void SwapBook::forget_oldest(bool may_grow) {
  const auto oldest = recent_.find(decided_.front());
  const Swap& swap = *oldest->second;
  const bool had_scattered = old_numbers_.has_scattered();
  old_numbers_.add(swap.number, may_grow);
  if (!had_scattered && old_numbers_.has_scattered()) {
    note("swap numbers are scattered, and each now takes memory: new ones get 416 after about " +
         std::to_string(most_scattered()) + " more; take them from a counter");
  }
  verdicts_.push_back({swap.number, swap.made ? 1U : 0U, swap.hash});
  if (verdicts_.size() > (may_grow ? most_verdicts_ : kLeastVerdicts)) verdicts_.pop_front();
  decided_bytes_ -= cost_of(swap);
  recent_.erase(oldest);
  decided_.pop_front();
}

}  // namespace keel::kernel

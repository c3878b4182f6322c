#include "kernel/services/http/swap_book.h"

#include <sys/syscall.h>

namespace keel::kernel {
namespace {

constexpr size_t kRecentBytes = MiB;
// Parts of the VM's memory. A counter with no gaps uses next to none of the second.
constexpr size_t kVerdictShare = 64;
constexpr size_t kNumberShare = 32;
constexpr size_t kUnsentShare = 16;

// A lookup or a merge passes over all of them, which the limit keeps short.
size_t bytes_for(size_t share) { return std::min<size_t>(keel_memory_size() / share, 4 * MiB); }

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
      old_numbers_(bytes_for(kNumberShare)) {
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
  if (const auto known = recent_.find(number); known != recent_.end())
    return known->second->hash == hash ? known->second : answered(taken_text());
  if (old_numbers_.has(number) != NumberSet::Has::no) return answered(response_for_old(number, hash));
  const int64_t sent = send(form);
  if (sent == -EAGAIN) return nullptr;
  if (sent < 0) return answered(too_large_text());
  return recent_[number] = open_[sent] = undecided(number, hash);
}

int64_t SwapBook::send(const SwapForm& form) const {
  const auto& [number, key, expected, value] = form;
  return keel_swap_at(outlet_, key.data(), key.size(), expected ? expected->data() : nullptr,
                      expected ? expected->size() : 0, value.data(), value.size());
}

void SwapBook::send_later(SwapForm form) {
  if (unsent_bytes_ + cost_of(form) > keel_memory_size() / kUnsentShare) {
    return note("swap " + std::to_string(form.number) +
                " was not made: its caller left, and unsent swaps fill a sixteenth of the VM's memory");
  }
  unsent_bytes_ += cost_of(form);
  recent_[form.number] = undecided(form.number, form.hash(seed_));
  unsent_.push_back(std::move(form));
}

void SwapBook::send_unsent() {
  for (int64_t sent = 0; !unsent_.empty() && (sent = send(unsent_.front())) != -EAGAIN; unsent_.pop_front()) {
    unsent_bytes_ -= cost_of(unsent_.front());
    const auto swap = recent_.find(unsent_.front().number);
    if (sent >= 0) {
      open_[sent] = swap->second;
    } else {
      swap->second->response = too_large_text();
      swap->second->decided.wake();
      recent_.erase(swap);
    }
  }
}

void SwapBook::on_outcome(const keel_event& event) {
  send_unsent();
  room.wake();
  const auto entry = open_.extract(event.number);
  if (!entry) return;  // An earlier program sent it.
  Swap& swap = *entry.mapped();
  swap.response = event.swapped != 0            ? made_text()
                  : keel_too_large(&event) != 0 ? refused_text("too-large")
                  : event.found != 0            ? refused_text("value", {event.data, event.size})
                                                : refused_text("nothing");
  swap.made = event.swapped != 0;
  swap.decided.wake();
  remember(swap);
}

void SwapBook::remember(const Swap& swap) {
  decided_.push_back(swap.number);
  for (decided_bytes_ += cost_of(swap); decided_bytes_ > kRecentBytes; decided_.pop_front()) {
    const SwapPointer oldest = recent_.extract(decided_.front()).mapped();
    decided_bytes_ -= cost_of(*oldest);
    old_numbers_.add(oldest->number);
    verdicts_.push_back({oldest->number, oldest->made ? 1U : 0U, oldest->hash});
    if (verdicts_.size() > most_verdicts_) verdicts_.pop_front();
  }
}

}  // namespace keel::kernel

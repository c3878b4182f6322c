#include "load/memory_load.h"

#include <cstring>

#include "load/content.h"

namespace keel::load {
namespace {

void store_same_bytes(char* bytes, size_t size) {
  constexpr size_t kPiece = 64;
  char held[kPiece];
  for (size_t at = 0; at < size; at += kPiece) {
    const size_t piece = std::min(kPiece, size - at);
    std::memcpy(held, bytes + at, piece);
    asm volatile("" : : "r"(held) : "memory");  // Or the compiler would drop the store.
    std::memcpy(bytes + at, held, piece);
  }
}

void prefetch(const char* page) {
  for (size_t line = 0; line < kPage; line += 64) __builtin_prefetch(page + line, 0, 2);
}

}  // namespace

BurstPages::BurstPages(const Touches& touches, uint64_t count, uint64_t pages, uint64_t seed)
    : locality_(touches.locality),
      law_{touches.locality == Locality::zipf ? touches.zipf : 0},
      count_(count),
      pages_(pages),
      first_(mix(seed) % pages),
      shuffle_(pages, seed) {
  if (law_.exponent == 0) return;
  // The least number of certain ranks with which the burst's last page is still inside the memory.
  double low = 1;
  certain_ = static_cast<double>(count);
  for (int round = 0; round < 50; ++round) {
    const double middle = (low + certain_) / 2;
    const bool fits = zipf_rank(static_cast<double>(count), middle) < static_cast<double>(pages);
    (fits ? certain_ : low) = middle;
  }
}

double BurstPages::zipf_rank(double step, double certain) const {
  return step <= certain ? step : certain * law_.reach(step / certain - 1);
}

uint64_t BurstPages::operator[](uint64_t step) const {
  if (locality_ == Locality::sweep) return (first_ + step) % pages_;
  if (law_.exponent == 0) return shuffle_[step];
  return shuffle_[static_cast<uint64_t>(zipf_rank(static_cast<double>(step), certain_))];
}

MemoryLoad::MemoryLoad(Devices& devices, Ledger& ledger, uint32_t first_entry, size_t spare_pages,
                       const Setup& setup)
    : devices_(devices),
      ledger_(ledger),
      first_entry_(first_entry),
      plan_(setup.memory),
      seed_(mix(setup.seed, 1)),
      random_(seed_),
      pages_(devices.memory_free() / kPage - spare_pages),
      data_(devices.allocate(pages_)),
      working_pages_(std::max<uint64_t>(pages_in(plan_.working_set), 1)),
      zipf_(working_pages_, plan_.touches.locality == Locality::zipf ? plan_.touches.zipf : 0),
      pacer_(setup.touches, random_.unit()) {
  for (uint64_t number = 0, filled = pages_in(setup.filled); number < filled; ++number) {
    fill_random(page(number), kPage, random_.next());
    ledger_.record_first(first_entry_ + number, page(number));
  }
}

// Shares are of the whole VM, as far as the program leaves room.
uint64_t MemoryLoad::pages_in(double share) const {
  return std::min<uint64_t>(std::llround(share * static_cast<double>(devices_.memory_size()) / kPage),
                            pages_);
}

uint64_t MemoryLoad::next_page() {
  const int64_t shifts = plan_.shift_s > 0 ? std::llround(std::floor(pacer_.due() / plan_.shift_s)) : 0;
  const uint64_t set = mix(seed_, shifts);
  const uint64_t member = plan_.touches.locality == Locality::sweep
                              ? swept_++ % working_pages_
                              : Shuffle(working_pages_, set)[zipf_.draw(random_)];
  // One page from each equal stretch of memory, so that a sweep runs in address order.
  const uint64_t from = member * pages_ / working_pages_;
  const uint64_t to = (member + 1) * pages_ / working_pages_;
  return from + mix(set, member) % (to - from);
}

void MemoryLoad::touch(uint64_t number, const Touches& touches) {
  const uint32_t entry = ledger_.verify(first_entry_ + number, page(number), "page", number);
  const size_t size = random_.log_uniform(touches.changed_bytes);
  const size_t offset = random_.below(kPage - size + 1);
  if (random_.chance(touches.unchanged)) {
    store_same_bytes(page(number) + offset, size);
    return;
  }
  fill_page(page(number), offset, size, touches.compress, random_.next());
  ledger_.record(first_entry_ + number, entry, page(number));
}

void MemoryLoad::touch_next() {
  touch(next_page(), plan_.touches);
  pacer_.did(1);
}

void MemoryLoad::begin_burst(const Burst& burst, uint64_t ticket) {
  // Bursts under zipf share one ranking, so they return to the same hot pages.
  const uint64_t seed = burst.touches.locality == Locality::zipf ? seed_ : random_.next();
  bursts_.push_back({burst, ticket, BurstPages(burst.touches, pages_in(burst.share), pages_, seed)});
}

std::optional<uint64_t> MemoryLoad::continue_burst() {
  RunningBurst& burst = bursts_.front();
  const uint64_t all = burst.pages.size();
  const uint64_t end = burst.plan.poll_pages == 0 ? all : std::min(all, burst.done + burst.plan.poll_pages);
  for (; burst.done < end; ++burst.done) {
    if (burst.done + 1 < all) prefetch(page(burst.pages[burst.done + 1]));
    touch(burst.pages[burst.done], burst.plan.touches);
  }
  if (burst.done < all) return std::nullopt;
  const uint64_t ticket = burst.ticket;
  bursts_.pop_front();
  return ticket;
}

void MemoryLoad::audit() {
  for (uint64_t number = 0; number < pages_; ++number) {
    ledger_.verify(first_entry_ + number, page(number), "page", number);
  }
}

}  // namespace keel::load

#include "load/ledger.h"

#include <immintrin.h>

#include <array>
#include <bitset>
#include <cstdio>

namespace keel::load {
namespace {

// More ring means fewer writes to the table, and a longer search.
constexpr size_t kTablePagesPerRingPage = 64;
constexpr size_t kMaxRingPages = 16;
constexpr size_t kSearchStride = 64;

// Zero for a page of zeros, so that the table is as sparse as the data.
uint32_t checksum(const char* page) {
  static constexpr std::array<char, kPage> kZeros{};
  static const uint64_t zeros = hash64({kZeros.data(), kPage});
  return static_cast<uint32_t>(hash64({page, kPage}) ^ zeros);
}

uint64_t share_of_root(uint32_t index, uint32_t sum) { return sum == 0 ? 0 : mix(sum, index); }

bool any_match(const uint32_t* indexes, uint32_t wanted, uint32_t mask) {
  __m256i hits = _mm256_setzero_si256();
#pragma GCC unroll 8
  for (size_t i = 0; i < kSearchStride; i += 8) {
    const __m256i some = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(indexes + i));
    hits |= _mm256_cmpeq_epi32(some & _mm256_set1_epi32(static_cast<int>(mask)),
                               _mm256_set1_epi32(static_cast<int>(wanted)));
  }
  return _mm256_testz_si256(hits, hits) == 0;
}

template <class T>
std::span<T> allocate(Devices& devices, size_t pages) {
  return {reinterpret_cast<T*>(devices.allocate(pages)), pages * kPage / sizeof(T)};
}

}  // namespace

Ledger::Ledger(Devices& devices, size_t entries)
    : table_(allocate<uint32_t>(devices, pages_for(entries * sizeof(uint32_t)))),
      ring_(allocate<RingPage>(
          devices, std::bit_ceil(std::clamp<size_t>(entries / kPerTablePage / kTablePagesPerRingPage, 1,
                                                    kMaxRingPages)))) {}

template <class Visit>
void Ledger::search(uint32_t wanted, uint32_t mask, Visit visit) const {
  // Whatever came before the last sweep of its table page is in the table.
  const uint64_t table_pages = table_.size() / kPerTablePage;
  const uint64_t table_page = wanted / kPerTablePage;
  uint64_t oldest = 0;
  if (swept_ > table_page) {
    const uint64_t last_sweep = swept_ - (swept_ - 1 - table_page) % table_pages;
    oldest = (last_sweep * ring_.size() * kPerRingPage + table_pages - 1) / table_pages;
  }
  for (uint64_t end = appended_; end > oldest;) {
    const uint64_t begin = (end - 1) / kSearchStride * kSearchStride;
    const RingPage& page = ring_[begin / kPerRingPage & (ring_.size() - 1)];
    if (any_match(&page.indexes[begin % kPerRingPage], wanted, mask)) {
      for (uint64_t at = end; at-- > std::max(begin, oldest);) {
        const size_t slot = at % kPerRingPage;
        if ((page.indexes[slot] & mask) == wanted && !visit(page.indexes[slot], page.sums[slot])) return;
      }
    }
    end = begin;
  }
}

uint32_t Ledger::entry(uint32_t index) const {
  std::optional<uint32_t> newest;
  search(index, UINT32_MAX, [&](uint32_t, uint32_t sum) {
    newest = sum;
    return false;
  });
  return newest ? *newest : table_[index];
}

void Ledger::sweep(size_t table_page) {
  std::bitset<kPerTablePage> seen;
  search(table_page * kPerTablePage, ~uint32_t{kPerTablePage - 1}, [&](uint32_t index, uint32_t sum) {
    // Storing an equal value would dirty the page for nothing.
    if (!seen[index % kPerTablePage] && table_[index] != sum) table_[index] = sum;
    seen[index % kPerTablePage] = true;
    return true;
  });
}

void Ledger::record_first(uint32_t index, const char* page) {
  table_[index] = checksum(page);
  root_ += share_of_root(index, table_[index]);
}

uint32_t Ledger::verify(uint32_t index, const char* page, std::string_view what, uint64_t which) {
  const uint32_t expected = entry(index);
  if (checksum(page) != expected) {
    note_damage(std::string(what) + " " + std::to_string(which) + " is not what was last written to it");
  }
  return expected;
}

void Ledger::record(uint32_t index, uint32_t previous_entry, const char* page) {
  const uint32_t sum = checksum(page);
  if (sum == previous_entry) return;
  root_ += share_of_root(index, sum) - share_of_root(index, previous_entry);

  RingPage& newest = ring_[appended_ / kPerRingPage & (ring_.size() - 1)];
  newest.indexes[appended_ % kPerRingPage] = index;
  newest.sums[appended_ % kPerRingPage] = sum;
  ++appended_;

  const size_t table_pages = table_.size() / kPerTablePage;
  for (; swept_ < appended_ * table_pages / (ring_.size() * kPerRingPage); ++swept_)
    sweep(swept_ % table_pages);
}

void Ledger::audit() {
  for (size_t page = 0; page < table_.size() / kPerTablePage; ++page) sweep(page);
  appended_ = swept_ = 0;
  uint64_t total = 0;
  for (uint32_t index = 0; index < table_.size(); ++index) total += share_of_root(index, table_[index]);
  if (total != root_) note_damage("the checksums of the pages and blocks are from different moments");
}

void Ledger::note_damage(std::string what) {
  if (damage_.count++ > 0) return;
  std::fprintf(stderr, "damage: %s\n", what.c_str());
  damage_.first = std::move(what);
}

}  // namespace keel::load

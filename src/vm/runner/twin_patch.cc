#include "vm/runner/twin_patch.h"

#include <immintrin.h>

#include <bit>
#include <cstring>

namespace keel::vm {
namespace {

using Pieces = std::array<uint64_t, 2>;

constexpr size_t kPiece = sizeof(__m256i);
constexpr size_t kPieces = kPageSize / kPiece;
// Beyond this, a replica does better to write the page than to read it and patch it.
constexpr size_t kLargestDiff = kPageSize * 3 / 4;

__m256i load(const char* page, size_t piece) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(page) + piece);
}

size_t count(const Pieces& pieces) { return std::popcount(pieces[0]) + std::popcount(pieces[1]); }

// Calls `use` with the first and the last piece of each run. The middle of the page ends one.
template <class Use>
void for_each_run(const Pieces& pieces, Use use) {
  for (size_t half = 0; half < pieces.size(); ++half) {
    for (uint64_t rest = pieces[half]; rest != 0;) {
      const size_t skipped = std::countr_zero(rest);
      const size_t first = half * 64 + skipped;
      use(first, first + std::countr_one(rest >> skipped) - 1);
      rest &= rest + (uint64_t{1} << skipped);
    }
  }
}

char* finish(char* out, char* end, PatchKind kind, uint32_t page, const char* content) {
  const PatchHeader header{Space::memory, kind, static_cast<uint16_t>(end - out - sizeof(PatchHeader)), page,
                           page_sum(content)};
  std::memcpy(out, &header, sizeof header);
  return end;
}

// One sequence of an LZ4 block: the bytes, and then the last of them so many times more.
char* write_sequence(char* out, std::string_view bytes, size_t repeats) {
  constexpr size_t kInToken = 15;
  constexpr size_t kLeastMatch = 4;
  const auto write_rest = [&out](size_t length) {
    if (length < kInToken) return;
    for (length -= kInToken; length >= UINT8_MAX; length -= UINT8_MAX) *out++ = static_cast<char>(UINT8_MAX);
    *out++ = static_cast<char>(length);
  };
  const size_t match = repeats == 0 ? 0 : repeats - kLeastMatch;
  *out++ = static_cast<char>(std::min(bytes.size(), kInToken) << 4 | std::min(match, kInToken));
  write_rest(bytes.size());
  out += bytes.copy(out, bytes.size());
  if (repeats == 0) return out;
  *out++ = 1;  // The match's offset, in two bytes.
  *out++ = 0;
  write_rest(match);
  return out;
}

}  // namespace

Differences::Differences(char* twin, const char* content, const char* next_twin, const char* next_content)
    : content_(content) {
  // This loop has no branch to mispredict, which would stop the fetching. It fetches into every cache: a line
  // that skips the second is often gone again before its page is compared, and one that stops there is late.
  uint64_t lines = 0;
  for (size_t piece = 0; piece < kPieces; piece += 2) {
    _mm_prefetch(next_twin + piece * kPiece, _MM_HINT_T0);
    _mm_prefetch(next_content + piece * kPiece, _MM_HINT_T0);
    const __m256i bits =
        (load(twin, piece) ^ load(content, piece)) | (load(twin, piece + 1) ^ load(content, piece + 1));
    lines |= static_cast<uint64_t>(_mm256_testz_si256(bits, bits) == 0) << piece / 2;
  }
  for (; lines != 0; lines &= lines - 1) {
    const size_t first = size_t{2} * std::countr_zero(lines);
    for (const size_t piece : {first, first + 1}) {
      differing_[piece] = ~_mm256_movemask_epi8(_mm256_cmpeq_epi8(load(twin, piece), load(content, piece)));
      pieces_[piece / 64] |= static_cast<uint64_t>(differing_[piece] != 0) << piece % 64;
    }
    std::memcpy(twin + first * kPiece, content + first * kPiece, 2 * kPiece);
  }
}

size_t Differences::bytes() const { return count(pieces_) * kPiece; }

char* Differences::write_patch(char* out, uint32_t page) const {
  if (bytes() == 0) return out;
  if (bytes() > kLargestDiff) return nullptr;
  char* end = out + sizeof(PatchHeader);
  for_each_run(pieces_, [&](size_t first, size_t last) {
    const size_t start = first * kPiece + std::countr_zero(differing_[first]);
    const size_t size = last * kPiece + std::bit_width(differing_[last]) - start;
    const std::array range{static_cast<uint16_t>(start), static_cast<uint16_t>(size)};
    std::memcpy(end, range.data(), sizeof range);
    std::memcpy(end + sizeof range, content_ + start, size);
    end += sizeof range + size;
  });
  return finish(out, end, PatchKind::ranges, page, content_);
}

// It is an LZ4 block, which every replica can read, made in a tenth of the time that the library would take.
char* write_sparse_patch(char* out, uint32_t page, const char* content, size_t most) {
  constexpr size_t kLastLiterals = 5;  // A block must end with so many.
  constexpr size_t kForEachRun = 6;    // A token, two lengths, a zero and an offset.
  constexpr size_t kForLongRuns = 32;  // Lengths take a byte for each 255. This covers the end too.
  Pieces zeros{};
  for (size_t piece = 0; piece < kPieces; ++piece) {
    const __m256i bytes = load(content, piece);
    zeros[piece / 64] |= static_cast<uint64_t>(_mm256_testz_si256(bytes, bytes)) << piece % 64;
  }
  if (count(zeros) == kPieces) return write_page_patch(out, Space::memory, page, content);
  const size_t runs = count({zeros[0] & ~(zeros[0] << 1), zeros[1] & ~(zeros[1] << 1)});
  const size_t size = kPageSize - count(zeros) * kPiece + runs * kForEachRun + kForLongRuns;
  if (size >= std::min(most, kPageSize)) return nullptr;

  char* end = out + sizeof(PatchHeader);
  size_t done = 0;
  for_each_run(zeros, [&](size_t first, size_t last) {
    const size_t start = first * kPiece + 1;
    const size_t stop = std::min((last + 1) * kPiece, kPageSize - kLastLiterals);
    end = write_sequence(end, {content + done, start - done}, stop - start);
    done = stop;
  });
  return finish(out, write_sequence(end, {content + done, kPageSize - done}, 0), PatchKind::lz4, page,
                content);
}

}  // namespace keel::vm

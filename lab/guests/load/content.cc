#include "load/content.h"

#include <cstring>

#include "load/devices.h"
#include "load/random.h"

namespace keel::load {
namespace {

using Lanes = uint64_t __attribute__((vector_size(32)));

// Four xorshift128+ generators side by side.
class Noise {
 public:
  Noise(uint64_t seed, uint64_t stream) {
    for (int lane = 0; lane < 4; ++lane) {
      older_[lane] = mix(seed, stream * 8 + lane);
      newer_[lane] = mix(seed, stream * 8 + lane + 4);
    }
  }

  Lanes next() {
    const Lanes mixed = older_ ^ (older_ << 23);
    older_ = newer_;
    newer_ = mixed ^ older_ ^ (mixed >> 18) ^ (older_ >> 5);
    return newer_ + older_;
  }

 private:
  Lanes older_{};
  Lanes newer_{};
};

}  // namespace

void fill_random(char* out, size_t size, uint64_t seed) {
  // Two generators, so that neither waits for its own last result.
  Noise first(seed, 0);
  Noise second(seed, 1);
  for (; size >= 2 * sizeof(Lanes); size -= 2 * sizeof(Lanes), out += 2 * sizeof(Lanes)) {
    const Lanes low = first.next();
    const Lanes high = second.next();
    std::memcpy(out, &low, sizeof low);
    std::memcpy(out + sizeof low, &high, sizeof high);
  }
  const Lanes tail[] = {first.next(), second.next()};
  std::memcpy(out, tail, size);
}

void fill_page(char* page, size_t offset, size_t size, double compress, uint64_t seed) {
  fill_random(page + offset, size, seed);
  if (compress <= 1) return;

  // Each cell is noise and then a run of one byte, which LZ4 stores in about kRunCost bytes.
  constexpr size_t kCell = 512;
  constexpr double kRunCost = 8;
  static_assert(kPage % kCell == 0);
  const auto noise = static_cast<size_t>(std::max(kCell / compress - kRunCost, 0.0));
  const size_t end = offset + size;
  for (size_t cell = offset / kCell * kCell; cell < end; cell += kCell) {
    const size_t from = std::max(cell + noise, offset);
    const size_t to = std::min(cell + kCell, end);
    if (from < to) std::memset(page + from, static_cast<int>(seed % 255 + 1), to - from);
  }
}

}  // namespace keel::load

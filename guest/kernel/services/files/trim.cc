#include "kernel/services/files/trim.h"

#include <bitset>

#include "kernel/clocks.h"
#include "kernel/services/files/mount.h"
#include "kernel/waiting.h"

namespace keel::kernel {
namespace {

constexpr uint32_t kChunk = 4096;  // Blocks.
constexpr size_t kMemoryShare = 64;
constexpr int64_t kDelay = 2 * kSecond;
// This is 100 MiB a second, which costs a checkpoint only 16 bytes a block.
constexpr uint32_t kStep = 256;
constexpr int64_t kBetweenSteps = kSecond / 100;

using Chunks = std::map<uint32_t, std::bitset<kChunk>>;  // By the first block.

Chunks fresh;  // They become due together.
Chunks due;

void trim_some();
Timer timer(trim_some);

void trim_some() {
  if (due.empty()) {
    due.swap(fresh);
    return timer.set(due.empty() ? kNever : now() + kDelay);
  }
  const uint32_t base = due.begin()->first;
  std::bitset<kChunk>& bits = due.begin()->second;
  uint32_t first = 0;
  while (!bits[first]) ++first;
  const uint32_t end = std::min(first + kStep, kChunk);
  bool refused = false;
  volume().each_free_block(base + first, base + end, [&](uint32_t block) {
    if (bits[block - base] && !refused) refused = call_runner(vm::KernelCall::discard_block, block) < 0;
  });
  for (; !refused && first < end; ++first) bits.reset(first);
  if (bits.none()) due.erase(due.begin());
  timer.set(now() + (refused ? kDelay : kBetweenSteps));
}

}  // namespace

void trim_later(uint32_t block) try {
  const uint32_t base = block / kChunk * kChunk;
  const bool full =
      (fresh.size() + due.size()) * sizeof(Chunks::value_type) > keel_memory_size() / kMemoryShare;
  if (full && !fresh.contains(base)) return;
  fresh[base].set(block - base);
  if (timer.deadline() == kNever) timer.set(0);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the block only keeps its room.
}

}  // namespace keel::kernel

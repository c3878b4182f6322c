// The input is a runner's output ring. Whatever comes out of it must keep the promises of `Epoch`.
#include <cstring>

#include "vm/channel.h"
#include "vm/epoch_reader.h"

namespace keel::vm {
namespace {

constexpr ImageSizes kSizes{1000, 1000};

void check(const Epoch& epoch) {
  KEEL_ASSERT(valid_changes(epoch.changes.view(), kSizes, Author::guest));
  std::string_view changes = epoch.changes.view();
  std::string page(kPageSize, '\0');
  while (const auto patch = take_patch(changes)) apply_patch(*patch, page.data());
  for (const keel::SwapRequest& swap : epoch.swaps) {
    const auto& [key, expected, value] = swap;
    KEEL_ASSERT(!key.empty() && key.size() <= limits::kKey);
    KEEL_ASSERT(expected.value_or("").size() <= limits::kValue && value.size() <= limits::kValue);
  }
  for (const GuestReply& reply : epoch.replies) KEEL_ASSERT(reply.body.size() <= limits::kWholeMessage);
  KEEL_ASSERT(epoch.console.size() <= limits::kConsole && (epoch.last || !epoch.exit));
}

void fuzz(const uint8_t* data, size_t size) {
  if (size < 16) return;
  const std::vector<char> ring(data + 8, data + size / 8 * 8);
  RingPositions positions{};
  EpochReader reader(RingReader(positions, ring), kSizes);
  // Twice, so that the reader wraps around, with the first bytes as errors in the writer's position.
  for (const uint8_t error : {data[0], data[1]}) {
    positions.written = positions.read + ring.size() - static_cast<int8_t>(error);
    const auto progress = reader.read(MiB);
    if (!progress) return;
    for (const Epoch& epoch : progress->epochs) check(epoch);
  }
}

}  // namespace
}  // namespace keel::vm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  keel::vm::fuzz(data, size);
  return 0;
}

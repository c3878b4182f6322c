#include "load/numbers.h"

#include <cstring>

#include "protocol/limits.h"

namespace keel::load {
namespace {

constexpr size_t kPerPage = kPage / sizeof(uint64_t);

std::span<uint64_t> allocate_ring(Devices& devices, uint64_t expected) {
  uint64_t pages = std::min(expected / kPerPage + 1, devices.memory_size() / kPage / 16);
  if (devices.disk_blocks() > 0) pages = std::min(pages, devices.disk_blocks() / 16);
  return {reinterpret_cast<uint64_t*>(devices.allocate(pages)), pages * kPerPage};
}

}  // namespace

Numbers::Numbers(Devices& devices, uint64_t expected)
    : devices_(devices),
      on_disk_(devices.disk_blocks() > 0),
      ring_(allocate_ring(devices, expected)),
      first_block_(devices.disk_blocks() - disk_blocks()) {}

uint64_t Numbers::draw() {
  const uint64_t slot = count_ % ring_.size();
  if (count_++ >= ring_.size()) folded_digest_ = mix(folded_digest_, ring_[slot]);
  ring_[slot] = devices_.fresh_number();
  if (on_disk_) devices_.write(first_block_ + slot / kPerPage, page(slot / kPerPage), 1);
  return ring_[slot];
}

std::vector<uint64_t> Numbers::read(uint64_t from) const {
  constexpr size_t kPerReply = limits::kReply / sizeof(uint64_t) - 1;
  std::vector<uint64_t> numbers;
  for (uint64_t at = std::max(from, folded()); at < count_ && numbers.size() < kPerReply; ++at) {
    numbers.push_back(ring_[at % ring_.size()]);
  }
  return numbers;
}

void Numbers::audit(Ledger& ledger) {
  std::vector<char> block(kPage);
  for (uint64_t number = 0; number < disk_blocks(); ++number) {
    devices_.read(first_block_ + number, block.data(), 1);
    if (std::memcmp(block.data(), page(number), kPage) != 0) {
      ledger.note_damage("the fresh numbers in block " + std::to_string(first_block_ + number) +
                         " are not those in memory");
    }
  }
}

}  // namespace keel::load

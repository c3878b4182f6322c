#include "vm/runner/mirrors.h"

#include <cstring>

namespace keel::vm {

bool Mirrors::read(Memory& memory, uint64_t address, uint64_t count, uint32_t disk_pages) {
  if (count > disk_pages || !memory.allows(address, count * sizeof(Mirror), PROT_READ)) return false;
  std::vector<Mirror> list(count);
  memory.readable(address, count * sizeof(Mirror)).copy(reinterpret_cast<char*>(list.data()), SIZE_MAX);
  const auto fits = [&](const Mirror& mirror) {
    return mirror.block <= disk_pages && mirror.bytes <= address_of(disk_pages - mirror.block);
  };
  if (!std::ranges::all_of(list, fits) || !std::ranges::is_sorted(list, {}, &Mirror::page)) return false;
  list_ = std::move(list);
  return true;
}

void Mirrors::copy(uint32_t place, const char* content, Disk& disk) const {
  const auto after = std::ranges::upper_bound(list_, place, {}, &Mirror::page);
  if (after == list_.begin()) return;
  const Mirror& mirror = *std::prev(after);
  const uint32_t skipped = place - mirror.page;
  if (address_of(skipped) >= mirror.bytes) return;
  const size_t size = std::min<uint64_t>(mirror.bytes - address_of(skipped), kPageSize);
  const PageRun block{mirror.block + skipped, mirror.block + skipped + 1};
  std::array<char, kPageSize> stored;
  disk.read_cached(block, stored.data());
  if (std::memcmp(stored.data(), content, size) == 0) return;
  std::memcpy(stored.data(), content, size);
  disk.write(block, stored.data());
}

}  // namespace keel::vm

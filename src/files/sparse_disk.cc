#include <sys/mman.h>

#include <cstring>

#include "base/changes.h"
#include "files/root.h"

namespace keel::files {
namespace {

constexpr size_t kSlab = 4 * MiB;
constexpr size_t kSlot = sizeof(PatchHeader) + kBlockSize;

std::shared_ptr<char> map_slab() {
  void* memory =
      mmap(nullptr, kSlab, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<char*>(memory), [](char* slab) { munmap(slab, kSlab); }};
}

}  // namespace

void SparseDisk::read(uint32_t block, Block& out) const {
  const auto found = places_.find(block);
  if (found == places_.end()) return out.fill(0);
  std::memcpy(out.data(), found->second, kBlockSize);
}

char* SparseDisk::add(uint32_t block) {
  if (slabs_.empty() || slabs_.back().blocks.size() == kSlab / kSlot) slabs_.push_back({map_slab()});
  Slab& slab = slabs_.back();
  slab.blocks.push_back(block);
  return places_[block] = slab.memory.get() + slab.blocks.size() * kSlot - kBlockSize;
}

void SparseDisk::write_together(const BlockMap& blocks) {
  for (const auto& [number, content] : blocks) {
    const auto found = places_.find(number);
    if (found == places_.end() && all_zeros(content.data())) continue;
    std::memcpy(found != places_.end() ? found->second : add(number), content.data(), kBlockSize);
  }
}

BlockMap SparseDisk::blocks() const {
  BlockMap all;
  for (const auto& [number, content] : places_) {
    if (!all_zeros(content)) std::memcpy(all[number].data(), content, kBlockSize);
  }
  return all;
}

std::vector<Bytes> SparseDisk::take_changes() {
  std::vector<Bytes> pieces;
  for (const Slab& slab : std::exchange(slabs_, {})) {
    char* end = slab.memory.get();
    for (const uint32_t block : slab.blocks) {
      const char* content = places_.at(block);
      if (all_zeros(content)) continue;
      const PatchHeader header{Space::disk, PatchKind::whole, kBlockSize, block, page_sum(content)};
      std::memcpy(end, &header, sizeof header);
      std::memmove(end + sizeof header, content, kBlockSize);
      end += kSlot;
    }
    if (end != slab.memory.get()) pieces.emplace_back(slab.memory, std::string_view(slab.memory.get(), end));
  }
  places_.clear();
  return pieces;
}

}  // namespace keel::files

#include "kernel/services/files/mount.h"

#include <unordered_map>
#include <vector>

#include "kernel/clocks.h"

namespace keel::kernel {
namespace {

class VmDisk final : public files::Blocks {
 public:
  uint32_t count() const override { return keel_disk_blocks(); }

  void read(uint32_t block, files::Block& out) const override {
    if (!cache) {
      keel_disk_read(block, out.data(), 1);
      return;
    }
    if (!cache->contains(block)) fetch(block);
    out = cache->at(block);
  }

  void write_together(const files::BlockMap& blocks) override {
    if (blocks.size() > vm::kMostBlockWrites) throw Failure{EFBIG};
    std::vector<vm::BlockWrite> writes;
    for (const auto& [number, content] : blocks) writes.push_back({number, as_word(content.data())});
    const int64_t result = call_runner(vm::KernelCall::write_blocks, writes.data(), writes.size());
    if (result < 0) throw Failure{static_cast<int>(-result)};
    if (!cache) return;
    for (const auto& [number, content] : blocks) cache->erase(number);
  }

  mutable std::optional<std::unordered_map<uint32_t, files::Block>> cache;

 private:
  static constexpr size_t kMostCached = 16 * MiB / files::kBlockSize;
  static constexpr uint32_t kReadAhead = 16;

  void fetch(uint32_t block) const {
    std::vector<files::Block> blocks(cache->contains(block - 1) ? std::min(kReadAhead, count() - block) : 1);
    keel_disk_read(block, blocks.data(), blocks.size());
    if (cache->size() >= kMostCached) cache->clear();
    for (const files::Block& content : blocks) (*cache)[block++] = content;
  }
};

VmDisk disk;
files::Volume* mounted = nullptr;
std::multiset<files::Inode> held;

std::map<size_t, Handler>& file_calls() {
  static std::map<size_t, Handler> all;
  return all;
}

}  // namespace

void mount_root() {
  mounted = new files::Volume(disk, files::Volume::Start::open, [] { return to_timespec(wall_clock()); });
  change(free_orphans);  // Those that an earlier program had open.
  for (const auto& [number, handler] : file_calls()) replace_calls({{number, handler}});
}

BlockCache::BlockCache() { disk.cache.emplace(); }
BlockCache::~BlockCache() { disk.cache.reset(); }

FileCalls::FileCalls(std::initializer_list<std::pair<size_t, Handler>> handlers) {
  file_calls().insert(handlers.begin(), handlers.end());
}

files::Volume& volume() { return *mounted; }

void change(const std::function<void()>& steps) { mounted->change(steps); }

void free_orphans() {
  mounted->free_orphans([](files::Inode inode) { return held.contains(inode); });
}

Held::Held(files::Inode inode) : inode_(inode) { held.insert(inode); }

Held::~Held() {
  held.erase(held.find(inode_));
  try {
    change(free_orphans);
  } catch (const Failure&) {
    note("the file system is damaged: a removed file could not be freed");
  }
}

}  // namespace keel::kernel

#include "kernel/services/files/mount.h"

#include <vector>

#include "kernel/clocks.h"
#include "kernel/services/files/spare_memory.h"
#include "kernel/services/files/trim.h"

namespace keel::kernel {
namespace {

class VmDisk final : public files::Blocks {
 public:
  uint32_t count() const override { return keel_disk_blocks(); }

  void read(uint32_t block, files::Block& out) const override { keel_disk_read(block, out.data(), 1); }

  void write_together(const files::BlockMap& blocks) override {
    if (blocks.size() > vm::kMostBlockWrites) throw Failure{EFBIG};
    std::vector<vm::BlockWrite> writes;
    for (const auto& [number, content] : blocks) writes.push_back({number, as_word(content.data())});
    const int64_t result = call_runner(vm::KernelCall::write_blocks, writes.data(), writes.size());
    if (result < 0) throw Failure{static_cast<int>(-result)};
  }

  void note_freed(uint32_t block) override { trim_later(block); }
};

VmDisk disk;
files::Volume* mounted = nullptr;
std::multiset<files::Inode> held;
bool freeing_put_off = false;

std::map<size_t, Handler>& file_calls() {
  static std::map<size_t, Handler> all;
  return all;
}

}  // namespace

void mount_root() {
  set_memory_aside();
  mounted = new files::Volume(disk, files::Volume::Start::open, [] { return to_timespec(wall_clock()); });
  mounted->grow();
  free_orphans();  // Those that an earlier program had open.
  for (const auto& [number, handler] : file_calls()) replace_calls({{number, handler}});
}

FileCalls::FileCalls(std::initializer_list<std::pair<size_t, Handler>> handlers) {
  file_calls().insert(handlers.begin(), handlers.end());
}

files::Volume& volume() { return *mounted; }

void change(const std::function<void()>& steps) {
  if (freeing_put_off) free_orphans();
  mounted->change(steps);
}

void free_orphans() try {
  freeing_put_off = true;
  mounted->free_orphans_in_steps([](files::Inode inode) { return held.contains(inode); });
  freeing_put_off = false;
} catch (const Failure& failure) {
  freeing_put_off = failure.error == ENOMEM;
  if (!freeing_put_off) note("the file system is damaged: a removed file could not be freed");
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
}

Held::Held(files::Inode inode) : inode_(inode) { held.insert(inode); }

void Held::become(files::Inode inode) {
  auto entry = held.extract(inode_);
  entry.value() = inode_ = inode;
  held.insert(std::move(entry));
}

Held::~Held() {
  held.erase(held.find(inode_));
  free_orphans();
}

}  // namespace keel::kernel

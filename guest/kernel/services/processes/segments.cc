// System V shared memory. A page has one address, so a segment is at the same one in every process. A memory
// that belongs to no process maps it too, which keeps its pages while no process does.
#include <sys/shm.h>

#include <set>

#include "kernel/clocks.h"
#include "kernel/services/files/permissions.h"
#include "kernel/services/processes/memory_calls.h"
#include "kernel/services/processes/process_memory.h"

namespace keel::kernel {
namespace {

constexpr uint32_t kKind = vm::kMapped | vm::kShared | PROT_READ | PROT_WRITE;

struct Segment {
  bool is_in(const Memory& memory) const { return memory.region_at(pages.first).kind != vm::kUnmapped; }
  bool is_removed() const { return (status.shm_perm.mode & SHM_DEST) != 0; }

  shmid_ds status{};
  vm::PageRun pages;
  ProcessMemory keeper;
};

std::map<int, Segment> segments;
int last_id = 0;

size_t count_attached(const Segment& segment) {
  std::set<const Memory*> memories;
  for (const auto& [id, process] : all_processes()) {
    if (process->memory && segment.is_in(*process->memory)) memories.insert(process->memory.get());
  }
  return memories.size();
}

// One whose last process has ended without `shmdt` stays until the next of these calls.
void free_unused() {
  std::erase_if(segments, [](const auto& each) {
    return each.second.is_removed() && count_attached(each.second) == 0;
  });
}

void check_access(const Segment& segment, int wanted) {
  const ipc_perm& rights = segment.status.shm_perm;
  if (!permits({.st_mode = S_IFREG | (rights.mode & ACCESSPERMS), .st_uid = rights.uid, .st_gid = rights.gid},
               wanted))
    throw Failure{EACCES};
}

Segment& segment_at(int id) {
  free_unused();
  const auto found = segments.find(id);
  if (found == segments.end()) throw Failure{EINVAL};
  return found->second;
}

int64_t make_segment(key_t key, size_t size, int flags) {
  if (size == 0 || (flags & SHM_HUGETLB) != 0) return -EINVAL;
  if (const int64_t error = current_memory().prepare_for_child()) return error == -EAGAIN ? -ENOSPC : error;
  const int id = ++last_id;
  Segment& segment = segments[id];
  const int64_t start = map_pages(0, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS);
  if (start < 0) {
    segments.erase(id);
    return start;
  }
  segment.pages = vm::pages_of(start, size);
  segment.keeper.set(segment.pages, kKind);
  current_memory().set(segment.pages, vm::kUnmapped);
  const Process& maker = current_process();
  ipc_perm& rights = segment.status.shm_perm;
  rights.__key = key;
  rights.uid = rights.cuid = maker.identity.user.effective;
  rights.gid = rights.cgid = maker.identity.group.effective;
  rights.mode = flags & ACCESSPERMS;
  segment.status.shm_segsz = size;
  segment.status.shm_cpid = maker.id;
  segment.status.shm_ctime = wall_clock() / kSecond;
  return id;
}

int64_t sys_shmget(key_t key, size_t size, int flags) {
  free_unused();
  if (key == IPC_PRIVATE) return make_segment(key, size, flags);
  const auto found =
      std::ranges::find(segments, key, [](const auto& each) { return each.second.status.shm_perm.__key; });
  if (found == segments.end()) return (flags & IPC_CREAT) != 0 ? make_segment(key, size, flags) : -ENOENT;
  if ((flags & IPC_CREAT) != 0 && (flags & IPC_EXCL) != 0) return -EEXIST;
  if (size > found->second.status.shm_segsz) return -EINVAL;
  check_access(found->second, (flags >> 6 | flags >> 3 | flags) & S_IRWXO);
  return found->first;
}

int64_t sys_shmat(int id, uint64_t wanted, int flags) {
  Segment& segment = segment_at(id);
  const bool only_reads = (flags & SHM_RDONLY) != 0;
  check_access(segment, only_reads ? R_OK : R_OK | W_OK);
  const uint64_t address = vm::address_of(segment.pages.first);
  if ((wanted != 0 && wanted != address) || (flags & ~(SHM_RDONLY | SHM_RND)) != 0 ||
      segment.is_in(current_memory()))
    return refuse("shmat at a chosen address, with other flags, or twice in one process", EINVAL);
  current_memory().set(segment.pages, only_reads ? kKind & ~PROT_WRITE : kKind);
  segment.status.shm_lpid = current_process().id;
  segment.status.shm_atime = wall_clock() / kSecond;
  return static_cast<int64_t>(address);
}

int64_t sys_shmdt(uint64_t address) {
  const auto found = std::ranges::find(
      segments, address, [](const auto& each) { return vm::address_of(each.second.pages.first); });
  if (found == segments.end() || !found->second.is_in(current_memory())) return -EINVAL;
  Segment& segment = found->second;
  current_memory().set(segment.pages, vm::kUnmapped);
  segment.status.shm_lpid = current_process().id;
  segment.status.shm_dtime = wall_clock() / kSecond;
  free_unused();
  return 0;
}

int64_t sys_shmctl(int id, int command, User<shmid_ds> out) {
  if (command != IPC_STAT && command != IPC_RMID) return refuse("shmctl " + std::to_string(command), EINVAL);
  Segment& segment = segment_at(id);
  if (command == IPC_STAT) {
    check_access(segment, R_OK);
    segment.status.shm_nattch = count_attached(segment);
    out.write(segment.status);
    return 0;
  }
  const Identity& caller = current_process().identity;
  ipc_perm& rights = segment.status.shm_perm;
  if (!caller.is_root() && caller.user.effective != rights.uid) return -EPERM;
  rights.__key = IPC_PRIVATE;
  rights.mode |= SHM_DEST;
  free_unused();
  return 0;
}

const FileCalls kCalls{
    {SYS_shmget, handler<sys_shmget>},
    {SYS_shmat, handler<sys_shmat>},
    {SYS_shmdt, handler<sys_shmdt>},
    {SYS_shmctl, handler<sys_shmctl>},
};

}  // namespace
}  // namespace keel::kernel

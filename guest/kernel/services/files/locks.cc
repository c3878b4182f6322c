#include "kernel/services/files/locks.h"

#include <sys/file.h>

#include "kernel/threads.h"

namespace keel::kernel {
namespace {

// Locks of flock never meet those of fcntl, so they are kept as locks on the byte before the first.
constexpr int64_t kWholeFile = -1;

struct Lock {
  files::Inode inode;
  LockOwner owner;
  int16_t type;
  int64_t first;
  int64_t last;

  bool meets(const Lock& other) const {
    return inode == other.inode && first <= other.last && other.first <= last;
  }
};

std::vector<Lock> locks;
WaitQueue released;

const Lock* conflict_with(const Lock& wanted) {
  const auto found = std::ranges::find_if(locks, [&](const Lock& lock) {
    return lock.meets(wanted) && lock.owner != wanted.owner &&
           (lock.type == F_WRLCK || wanted.type == F_WRLCK);
  });
  return wanted.type == F_UNLCK || found == locks.end() ? nullptr : &*found;
}

// Replaces what the owner has in the range, and joins neighbours of the same type.
void put(const Lock& wanted) {
  Lock joined = wanted;
  bool freed = false;
  std::vector<Lock> room;
  room.reserve(locks.size() + 2);  // First, so that a call that finds no memory loses no lock.
  for (const Lock& lock : std::exchange(locks, std::move(room))) {
    const bool own = lock.inode == wanted.inode && lock.owner == wanted.owner &&
                     (lock.first == kWholeFile) == (wanted.first == kWholeFile);
    if (own && lock.type == wanted.type && lock.first - 1 <= wanted.last && wanted.first - 1 <= lock.last) {
      joined.first = std::min(joined.first, lock.first);
      joined.last = std::max(joined.last, lock.last);
    } else if (own && lock.meets(wanted)) {
      freed = true;
      if (lock.first < wanted.first) locks.emplace_back(lock).last = wanted.first - 1;
      if (lock.last > wanted.last) locks.emplace_back(lock).first = wanted.last + 1;
    } else {
      locks.push_back(lock);
    }
  }
  if (wanted.type != F_UNLCK) locks.push_back(joined);
  if (freed) released.wake();
}

// A thread that waits for a process's lock has that process's id as its call's progress.
bool waits_for_caller(int process) {
  constexpr int kLongestChain = 10;  // As in Linux.
  for (int links = 0; links < kLongestChain && process > 0 && process != current_process().id; ++links) {
    const auto waiter = std::ranges::find_if(all_threads(), [process](const auto& entry) {
      const Thread& thread = *entry.second;
      return thread.process->id == process && thread.state == Thread::State::blocked &&
             thread.turn.registers.rax == SYS_fcntl && thread.call.done != 0;
    });
    process = waiter == all_threads().end() ? 0 : static_cast<int>(waiter->second->call.done);
  }
  return process == current_process().id;
}

int64_t take(const Lock& wanted, bool wait) {
  const Lock* other = conflict_with(wanted);
  if (other == nullptr) {
    put(wanted);
    return 0;
  }
  if (!wait) return -EAGAIN;
  const int holder = wanted.owner.file == nullptr ? std::max(other->owner.process, 0) : 0;
  if (waits_for_caller(holder)) return -EDEADLK;
  current_call().done = holder;
  wake_on(released);
  return block(Restart::if_asked);
}

Lock read_lock(DiskFile& file, const struct flock& given, LockOwner owner) {
  if (given.l_whence < SEEK_SET || given.l_whence > SEEK_END) throw Failure{EINVAL};
  const int64_t base = std::array{int64_t{0}, file.position, file.status().st_size}[given.l_whence];
  if (given.l_start > INT64_MAX - base) throw Failure{EOVERFLOW};
  const int64_t start = base + given.l_start;
  if (start < 0 || (given.l_len < 0 && start + given.l_len < 0)) throw Failure{EINVAL};
  if (given.l_len > 0 && given.l_len - 1 > INT64_MAX - start) throw Failure{EOVERFLOW};
  if (given.l_type < F_RDLCK || given.l_type > F_UNLCK || (owner.file != nullptr && given.l_pid != 0))
    throw Failure{EINVAL};
  if (given.l_len < 0) return {file.inode, owner, given.l_type, start + given.l_len, start - 1};
  return {file.inode, owner, given.l_type, start, given.l_len == 0 ? INT64_MAX : start + (given.l_len - 1)};
}

}  // namespace

int64_t lock_whole(DiskFile& file, int operation) {
  static const std::map<int, int16_t> kTypes{{LOCK_SH, F_RDLCK}, {LOCK_EX, F_WRLCK}, {LOCK_UN, F_UNLCK}};
  const auto type = kTypes.find(operation & ~LOCK_NB);
  if (type == kTypes.end()) return -EINVAL;
  const Lock wanted{file.inode, {&file}, type->second, kWholeFile, kWholeFile};
  // Linux lets go of the old lock first, so that two holders who both want more do not wait for ever.
  if (conflict_with(wanted) != nullptr) put({file.inode, {&file}, F_UNLCK, kWholeFile, kWholeFile});
  return take(wanted, (operation & LOCK_NB) == 0);
}

int64_t lock_range(DiskFile& file, int command, User<struct flock> given) {
  const bool of_file = command >= F_OFD_GETLK && command <= F_OFD_SETLKW;
  if (of_file) command += F_GETLK - F_OFD_GETLK;
  if (command < F_GETLK || command > F_SETLKW) return -EINVAL;
  struct flock fields = given.read();
  const Lock wanted =
      read_lock(file, fields, of_file ? LockOwner{&file} : LockOwner{.process = current_process().id});
  if (command != F_GETLK) {
    if ((wanted.type == F_RDLCK && !file.can_read()) || (wanted.type == F_WRLCK && !file.can_write()))
      return -EBADF;
    return take(wanted, command == F_SETLKW);
  }
  if (wanted.type == F_UNLCK) return -EINVAL;
  fields.l_type = F_UNLCK;
  if (const Lock* other = conflict_with(wanted)) {
    fields = {other->type, SEEK_SET, other->first,
              other->last == INT64_MAX ? 0 : other->last - other->first + 1, other->owner.process};
  }
  given.write(fields);
  return 0;
}

void release_locks(files::Inode inode, LockOwner owner) {
  if (std::erase_if(locks, [&](const Lock& lock) { return lock.inode == inode && lock.owner == owner; }) > 0)
    released.wake();
}

}  // namespace keel::kernel

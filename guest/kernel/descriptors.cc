// The table of descriptors, and the calls that apply to any kind of file.
#include <sys/ioctl.h>
#include <unistd.h>

#include "kernel/calls.h"
#include "kernel/file.h"
#include "kernel/process.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

constexpr int kChangeableFlags = O_APPEND | O_ASYNC | O_NONBLOCK | O_DIRECT | O_NOATIME;

uint64_t files_made = 0;

std::vector<Descriptor>& table() { return current_process().descriptors.entries; }

Descriptor& descriptor_at(int number) {
  if (!find_file(number)) throw Failure{EBADF};
  return table()[number];
}

void put(size_t number, FilePointer file, int flags) {
  if (number >= table().size()) table().resize(number + 1);
  size_t& all_used_below = current_process().descriptors.all_used_below;
  if (!file) all_used_below = std::min(all_used_below, number);
  const Descriptor old = std::exchange(table()[number], {std::move(file), (flags & O_CLOEXEC) != 0});
  if (old.file) old.file->descriptor_closed();
}

size_t most_descriptors() { return limit_of(RLIMIT_NOFILE).rlim_cur; }

int64_t sys_close(int number) {
  if (!find_file(number)) return -EBADF;
  const FilePointer& file = table()[number].file;
  if (const auto time = file.use_count() == 1 ? file->linger_at_close() : std::nullopt) {
    wake_on(file->changed);
    const int64_t deadline = deadline_after(*time);
    if (now() < deadline && block(Restart::never, deadline) == kBlocked) return kBlocked;
  }
  put(number, nullptr, 0);
  return 0;
}

int64_t sys_close_range(unsigned first, unsigned last, unsigned flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) != 0) return -EINVAL;
  if ((flags & CLOSE_RANGE_UNSHARE) != 0 && current_process().thread_count > 1)
    return refuse("CLOSE_RANGE_UNSHARE beside other threads", EINVAL);
  for (size_t number = first; number <= last && number < table().size(); ++number) {
    table()[number].close_on_exec = true;
    if ((flags & CLOSE_RANGE_CLOEXEC) == 0) put(number, nullptr, 0);
  }
  return 0;
}

int64_t sys_dup(int number) { return add_descriptor(descriptor_at(number).file, 0); }

int64_t sys_dup3(int from, int to, int flags) {
  if (from == to || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  if (static_cast<size_t>(to) >= most_descriptors()) return -EBADF;
  put(to, descriptor_at(from).file, flags);
  return to;
}

int64_t sys_dup2(int from, int to) {
  descriptor_at(from);
  return from == to ? to : sys_dup3(from, to, 0);
}

void signal_owner(const File& file) try {
  Process* owner = find_process(file.owner->process);
  if (owner != nullptr && (file.flags & O_ASYNC) != 0) send_signal(signal_info(SIGIO, SI_KERNEL), *owner);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): a file's destructor may be the caller.
}

int64_t set_owner(File& file, int process) {
  if (process < 0) return refuse("fcntl F_SETOWN of a group", EINVAL);
  if (process != 0 && find_process(process) == nullptr) return -ESRCH;
  file.owner = std::make_unique<File::Owner>();
  file.owner->process = process;
  file.owner->changes.on_change = [&file](uint32_t events) {
    if (events != 0) signal_owner(file);
  };
  file.changed.add(file.owner->changes);
  return 0;
}

// Another thread may close the descriptor meanwhile, and then no close would ever free the process's lock.
int64_t wait_for_lock(int number, File& file, uint64_t lock) {
  const int64_t result = file.fcntl(F_SETLKW, lock);
  if (result != 0 || find_file(number).get() == &file) return result;
  file.descriptor_closed();
  return -EBADF;
}

int64_t sys_fcntl(int number, int command, uint64_t argument) {
  File& file = file_at(number);
  const auto value = static_cast<int>(argument);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (static_cast<size_t>(value) >= most_descriptors()) return -EINVAL;
      return add_descriptor(find_file(number), command == F_DUPFD ? 0 : O_CLOEXEC, value);
    case F_GETFD:
      return descriptor_at(number).close_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      descriptor_at(number).close_on_exec = (value & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return file.flags;
    case F_SETFL:
      file.flags = (file.flags & ~kChangeableFlags) | (value & kChangeableFlags);
      return 0;
    case F_GETOWN:
      return file.owner ? file.owner->process : 0;
    case F_GETOWN_EX:
      User<f_owner_ex>{argument}.write({F_OWNER_PID, file.owner ? file.owner->process : 0});
      return 0;
    case F_SETOWN:
      return set_owner(file, value);
    case F_SETOWN_EX:
    case F_SETSIG:
      return refuse("fcntl F_SETOWN_EX or F_SETSIG", EINVAL);
    case F_SETLKW:
      return wait_for_lock(number, file, argument);
    default:
      return file.fcntl(command, argument);
  }
}

int64_t sys_ioctl(int number, uint32_t request, User<int> argument) {
  File& file = file_at(number);
  switch (request) {
    case FIOCLEX:
    case FIONCLEX:
      descriptor_at(number).close_on_exec = request == FIOCLEX;
      return 0;
    case FIOASYNC:
    case FIONBIO: {
      const int flag = request == FIONBIO ? O_NONBLOCK : O_ASYNC;
      file.flags = argument.read() != 0 ? file.flags | flag : file.flags & ~flag;
      return 0;
    }
    default:
      return file.ioctl(request, argument.address);
  }
}

int64_t sys_fstat(int number, User<struct stat> status) {
  status.write(file_at(number).status());
  return 0;
}

int64_t sys_lseek(int number, int64_t offset, int whence) { return file_at(number).seek(offset, whence); }

const Calls kCalls{
    {SYS_close, handler<sys_close>}, {SYS_close_range, handler<sys_close_range>},
    {SYS_dup, handler<sys_dup>},     {SYS_dup2, handler<sys_dup2>},
    {SYS_dup3, handler<sys_dup3>},   {SYS_fcntl, handler<sys_fcntl>},
    {SYS_ioctl, handler<sys_ioctl>}, {SYS_fstat, handler<sys_fstat>},
    {SYS_lseek, handler<sys_lseek>},
};

}  // namespace

File::File(int flags) : flags(flags & ~O_CLOEXEC), number_(++files_made) {}

struct stat File::status() const {
  return {.st_ino = number_, .st_nlink = 1, .st_mode = S_IRUSR | S_IWUSR, .st_blksize = kPageSize};
}

void close_all_descriptors() {
  sys_close_range(0, UINT32_MAX, 0);
  current_process().descriptors = {};
}

void close_descriptors_for_exec() {
  for (size_t number = 0; number < table().size(); ++number) {
    if (table()[number].close_on_exec) put(number, nullptr, 0);
  }
}

bool has_free_descriptor() {
  size_t& all_used_below = current_process().descriptors.all_used_below;
  while (all_used_below < table().size() && table()[all_used_below].file) ++all_used_below;
  if (all_used_below >= most_descriptors()) return false;
  if (all_used_below == table().size()) table().emplace_back();
  return true;
}

int64_t add_descriptor(FilePointer file, int flags, int least) {
  if (!has_free_descriptor()) return -EMFILE;
  size_t number = std::max<size_t>(least, current_process().descriptors.all_used_below);
  while (number < table().size() && table()[number].file) ++number;
  if (number >= most_descriptors()) return -EMFILE;
  put(number, std::move(file), flags);
  return static_cast<int64_t>(number);
}

int64_t add_descriptors(User<std::array<int, 2>> out, FilePointer first, FilePointer second, int flags) {
  writable(out.address, 2 * sizeof(int));
  const auto one = static_cast<int>(add_descriptor(std::move(first), flags));
  const auto other = static_cast<int>(add_descriptor(std::move(second), flags));
  if (other < 0) {
    sys_close(one);
    return other;
  }
  out.write({one, other});
  return 0;
}

FilePointer find_file(int descriptor) {
  return static_cast<size_t>(descriptor) < table().size() ? table()[descriptor].file : nullptr;
}

File& file_at(int descriptor) {
  auto& held = current_call().files;
  for (const auto& [number, file] : held) {
    if (number == descriptor) return *file;
  }
  return *held.emplace_back(descriptor, descriptor_at(descriptor).file).second;
}

}  // namespace keel::kernel

// Pipes and eventfd.
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <climits>

#include "kernel/byte_queue.h"
#include "kernel/calls.h"
#include "kernel/file.h"

namespace keel::kernel {
namespace {

struct Pipe {
  ByteQueue bytes;
  size_t capacity = 64 * KiB;
  int readers = 0;  // Through /dev/fd, an end can be opened again.
  int writers = 0;
  WaitQueue changed;

  size_t room() const { return capacity - bytes.size(); }
};

class PipeEnd final : public File {
 public:
  PipeEnd(std::shared_ptr<Pipe> pipe, int flags) : File(flags), pipe_(std::move(pipe)) {
    count_self(1);
    changes_.on_change = [this](uint32_t events) {
      if ((events & own_events()) != 0) changed.wake(events);
    };
    pipe_->changed.add(changes_);
  }

  ~PipeEnd() override {
    changes_.unlink();
    count_self(-1);
    if (can_write() && pipe_->writers == 0) pipe_->changed.wake(POLLHUP);
    if (can_read() && pipe_->readers == 0) pipe_->changed.wake(POLLERR);
  }

  FilePointer reopen(int with) const override { return std::make_shared<PipeEnd>(pipe_, with); }

  int64_t read(std::span<char> out) override {
    if (pipe_->bytes.empty()) return pipe_->writers > 0 && !out.empty() ? -EAGAIN : 0;
    const bool was_full = pipe_->room() < PIPE_BUF;
    const size_t count = pipe_->bytes.pop(out);
    if (was_full) pipe_->changed.wake(POLLOUT);
    return static_cast<int64_t>(count);
  }

  int64_t write(std::string_view bytes) override {
    if (bytes.empty()) return 0;
    if (pipe_->readers == 0) return -EPIPE;
    if (pipe_->room() < (bytes.size() <= PIPE_BUF ? bytes.size() : 1)) return -EAGAIN;
    bytes = bytes.substr(0, pipe_->room());
    pipe_->bytes.push(bytes);
    pipe_->changed.wake(POLLIN);
    return std::ssize(bytes);
  }

  std::optional<uint32_t> events() const override {
    return own_events() & ((pipe_->bytes.empty() ? 0 : POLLIN) | (pipe_->writers == 0 ? POLLHUP : 0) |
                           (pipe_->room() < PIPE_BUF ? 0 : POLLOUT) | (pipe_->readers == 0 ? POLLERR : 0));
  }

  struct stat status() const override {
    struct stat status = File::status();
    status.st_mode |= S_IFIFO;
    return status;
  }

  int64_t ioctl(uint32_t request, uint64_t argument) override {
    if (request != FIONREAD) return -ENOTTY;
    User<int>{argument}.write(static_cast<int>(pipe_->bytes.size()));
    return 0;
  }

  int64_t fcntl(int command, uint64_t argument) override {
    if (command == F_SETPIPE_SZ) {
      if (argument > MiB) return -EPERM;
      const size_t capacity = std::bit_ceil(std::max(argument, kPageSize));
      if (capacity < pipe_->bytes.size()) return -EBUSY;
      pipe_->capacity = capacity;
      pipe_->changed.wake(POLLOUT);
    }
    return command == F_SETPIPE_SZ || command == F_GETPIPE_SZ ? static_cast<int64_t>(pipe_->capacity)
                                                              : -EINVAL;
  }

 private:
  uint32_t own_events() const {
    return (can_read() ? POLLIN | POLLHUP : 0) | (can_write() ? POLLOUT | POLLERR : 0);
  }

  void count_self(int change) const {
    if (can_read()) pipe_->readers += change;
    if (can_write()) pipe_->writers += change;
  }

  std::shared_ptr<Pipe> pipe_;
  Watch changes_;
};

class EventFile final : public File {
 public:
  EventFile(uint64_t count, int flags)
      : File(O_RDWR | (flags & O_NONBLOCK)), count_(count), semaphore_((flags & EFD_SEMAPHORE) != 0) {}

  int64_t read(std::span<char> out) override {
    if (out.size() < sizeof count_) return -EINVAL;
    if (count_ == 0) return -EAGAIN;
    const uint64_t taken = semaphore_ ? 1 : count_;
    std::memcpy(out.data(), &taken, sizeof taken);
    count_ -= taken;
    changed.wake(POLLOUT);
    return sizeof taken;
  }

  int64_t write(std::string_view bytes) override {
    uint64_t added = 0;
    bytes.copy(reinterpret_cast<char*>(&added), sizeof added);
    if (bytes.size() != sizeof added || added > kMostCount) return -EINVAL;
    if (added > kMostCount - count_) return -EAGAIN;
    count_ += added;
    changed.wake(POLLIN);
    return sizeof added;
  }

  std::optional<uint32_t> events() const override {
    return (count_ > 0 ? POLLIN : 0) | (count_ < kMostCount ? POLLOUT : 0);
  }

 private:
  static constexpr uint64_t kMostCount = UINT64_MAX - 1;

  uint64_t count_;
  bool semaphore_;
};

int64_t sys_pipe2(User<std::array<int, 2>> ends, int flags) {
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK)) != 0) return -EINVAL;
  const auto pipe = std::make_shared<Pipe>();
  return add_descriptors(ends, std::make_shared<PipeEnd>(pipe, O_RDONLY | flags),
                         std::make_shared<PipeEnd>(pipe, O_WRONLY | flags), flags);
}

int64_t sys_pipe(User<std::array<int, 2>> ends) { return sys_pipe2(ends, 0); }

int64_t sys_eventfd2(unsigned count, int flags) {
  if ((flags & ~(EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) != 0) return -EINVAL;
  return add_descriptor(std::make_shared<EventFile>(count, flags), flags);
}

int64_t sys_eventfd(unsigned count) { return sys_eventfd2(count, 0); }

const Calls kCalls{
    {SYS_pipe, handler<sys_pipe>},
    {SYS_pipe2, handler<sys_pipe2>},
    {SYS_eventfd, handler<sys_eventfd>},
    {SYS_eventfd2, handler<sys_eventfd2>},
};

}  // namespace
}  // namespace keel::kernel

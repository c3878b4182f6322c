// An open file of any kind, and the current process's table of descriptors.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <memory>
#include <vector>

#include "kernel/user.h"
#include "kernel/waiting.h"

namespace keel::kernel {

// What descriptors refer to: it is shared by dup, and destroyed with the last of them. Each function returns
// what its system call would, or -errno. None blocks: -EAGAIN makes the caller wait for `changed`.
class File {
 public:
  // Who gets SIGIO while the file has O_ASYNC.
  struct Owner {
    int process = 0;
    Watch changes;
  };

  explicit File(int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  virtual ~File() { closing.wake(); }

  virtual int64_t read(std::span<char>) { return -EINVAL; }
  virtual int64_t write(std::string_view) { return -EINVAL; }
  // For a call that has moved some bytes already. It returns their count, so an error must be kept for the
  // next.
  virtual int64_t read_more(std::span<char> out) { return read(out); }
  virtual int64_t write_more(std::string_view bytes) { return write(bytes); }
  virtual int64_t read_at(std::span<char>, uint64_t /*offset*/) { return -ESPIPE; }
  virtual int64_t write_at(std::string_view, uint64_t /*offset*/) { return -ESPIPE; }
  virtual int64_t seek(int64_t /*offset*/, int /*whence*/) { return -ESPIPE; }

  // The bits of poll that are true now. Nothing for a file that is always ready, which epoll refuses.
  virtual std::optional<uint32_t> events() const { return std::nullopt; }
  // Those of them that are for the thread whose call is being served.
  virtual std::optional<uint32_t> callers_events() const { return events(); }
  // How long a read or a write may block, in nanoseconds; negative for ever.
  virtual int64_t timeout(bool /*writing*/) const { return -1; }

  // Each read or write is one whole message, however many buffers the call has.
  virtual bool carries_messages() const { return false; }

  // The default is that of Linux's anonymous files.
  virtual struct stat status() const;
  // For the requests and commands that not all files share. These two may return `block(...)`.
  virtual int64_t ioctl(uint32_t /*request*/, uint64_t /*argument*/) { return -ENOTTY; }
  virtual int64_t fcntl(int /*command*/, uint64_t /*argument*/) { return -EINVAL; }
  // For /dev/fd/N: the same thing, opened afresh with these flags. Throws Failure.
  virtual std::shared_ptr<File> reopen(int /*flags*/) const { throw Failure{ENXIO}; }
  // One of its descriptors was closed, which ends the process's record locks.
  virtual void descriptor_closed() {}
  // `close` is about to close its last descriptor. If this gives a time, in nanoseconds, that call waits for
  // so long at most, and asks again at each change.
  virtual std::optional<int64_t> linger_at_close() { return std::nullopt; }

  bool can_read() const { return (flags & O_PATH) == 0 && (flags & O_ACCMODE) != O_WRONLY; }
  bool can_write() const { return (flags & O_PATH) == 0 && (flags & O_ACCMODE) != O_RDONLY; }

  int flags;          // As F_GETFL gives them.
  WaitQueue changed;  // Wake it whenever one of `events` may have become true.
  WaitQueue closing;
  std::unique_ptr<Owner> owner;

 private:
  uint64_t number_;
};

using FilePointer = std::shared_ptr<File>;

struct Descriptor {
  FilePointer file;
  bool close_on_exec = false;
};

struct DescriptorTable {
  bool has(const File* file) const {
    return std::ranges::any_of(entries, [file](const Descriptor& one) { return one.file.get() == file; });
  }

  std::vector<Descriptor> entries;
  size_t all_used_below = 0;
};

// What poll reports of a file's events when it is asked for these.
uint32_t events_among(std::optional<uint32_t> of_file, uint32_t asked);

inline constexpr size_t kLargestMessage = 65'507;  // As for UDP.
inline constexpr int kMostDescriptors = 65'536;

// Returns the lowest free descriptor from `least` on, or -EMFILE. Of `flags`, only O_CLOEXEC counts.
int64_t add_descriptor(FilePointer file, int flags, int least = 0);
bool has_free_descriptor();  // If so, adding the next one needs no memory.
// For pipe and socketpair. It adds both or neither.
int64_t add_descriptors(User<std::array<int, 2>> out, FilePointer first, FilePointer second, int flags);
void close_all_descriptors();
void close_descriptors_for_exec();
FilePointer find_file(int descriptor);  // Null if it is not open.
// Throws EBADF. The file stays the same, and open, until the current system call ends.
File& file_at(int descriptor);

// The same for one kind of file. It throws `error` for any other.
template <class Kind>
Kind& file_at(int descriptor, int error) {
  auto* file = dynamic_cast<Kind*>(&file_at(descriptor));
  if (file == nullptr) throw Failure{error};
  return *file;
}

iovec buffer_at(uint64_t address, size_t size);
std::vector<iovec> read_vectors(User<iovec> vectors, size_t count);

struct TransferOptions {
  std::optional<uint64_t> offset;
  bool dont_wait = false;
  bool no_signal = false;  // EPIPE comes without SIGPIPE.
};

// For a handler that has found the file not ready: blocks, or else gives -EAGAIN.
int64_t wait_for(File& file, bool writing, const TransferOptions& options);

// The whole of a read or write system call, with its blocking. A handler returns the result.
int64_t read_call(File& file, std::span<const iovec> buffers, TransferOptions options = {});
int64_t write_call(File& file, std::span<const iovec> buffers, TransferOptions options = {});

}  // namespace keel::kernel

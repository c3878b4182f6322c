// read, write and their kin, for any kind of file.
#include <climits>

#include "kernel/calls.h"
#include "kernel/file.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

constexpr size_t kMostBytes = 0x7fff'f000;  // Linux's limit for one call.

uint64_t start_of(const iovec& buffer) { return reinterpret_cast<uint64_t>(buffer.iov_base); }

TransferOptions at_offset(int64_t offset) {
  if (offset < 0) throw Failure{EINVAL};
  return {.offset = offset};
}

using Transfer = int64_t (*)(File&, std::span<const iovec>, TransferOptions);

template <Transfer Call>
int64_t plain(int descriptor, uint64_t address, size_t size) {
  return Call(file_at(descriptor), std::array{buffer_at(address, size)}, {});
}

template <Transfer Call>
int64_t positioned(int descriptor, uint64_t address, size_t size, int64_t offset) {
  return Call(file_at(descriptor), std::array{buffer_at(address, size)}, at_offset(offset));
}

template <Transfer Call>
int64_t vectored(int descriptor, User<iovec> vectors, size_t count) {
  return Call(file_at(descriptor), read_vectors(vectors, count), {});
}

template <Transfer Call>
int64_t vectored_at(int descriptor, User<iovec> vectors, size_t count, int64_t offset) {
  return Call(file_at(descriptor), read_vectors(vectors, count), at_offset(offset));
}

template <Transfer Call>
int64_t with_flags(int descriptor, User<iovec> vectors, size_t count, int64_t offset, int, int flags) {
  // Every write is as durable as a synced one.
  if ((flags & ~(RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_NOWAIT)) != 0) return -EOPNOTSUPP;
  TransferOptions options = offset == -1 ? TransferOptions{} : at_offset(offset);
  options.dont_wait = (flags & RWF_NOWAIT) != 0;
  return Call(file_at(descriptor), read_vectors(vectors, count), options);
}

// What a call gives when it runs out of memory, perhaps after it has moved some bytes.
int64_t done_or_no_memory() {
  return current_call().done > 0 ? static_cast<int64_t>(current_call().done) : -ENOMEM;
}

// As in Linux, it stops early only for a pipe that it has filled, and where `write` would.
int64_t sys_sendfile(int to, int from, User<int64_t> given, size_t count) try {
  File& out = file_at(to);
  File& in = file_at(from);
  if (!out.can_write() || !in.can_read()) return -EBADF;
  int64_t offset = given ? given.read() : in.seek(0, SEEK_CUR);
  if (offset < 0 || !S_ISREG(in.status().st_mode) || (out.flags & O_APPEND) != 0) return -EINVAL;
  count = std::min(count, kMostBytes);
  std::string bytes(std::min(count, 64 * KiB), '\0');
  size_t& done = current_call().done;
  while (done < count) {
    int64_t result = in.read_at(std::span(bytes).first(std::min(count - done, bytes.size())), offset);
    const std::string_view piece(bytes.data(), std::max<int64_t>(result, 0));
    if (result > 0) result = done == 0 ? out.write(piece) : out.write_more(piece);
    if (result == -EPIPE) send_signal(signal_info(SIGPIPE), current_thread());
    if (result == -EAGAIN && (done == 0 || !S_ISFIFO(out.status().st_mode))) result = wait_for(out, true, {});
    if (result <= 0) return done == 0 || result == kBlocked ? result : static_cast<int64_t>(done);
    done += result;
    offset += result;
    given ? given.write(offset) : static_cast<void>(in.seek(offset, SEEK_SET));
  }
  return static_cast<int64_t>(done);
} catch (const std::bad_alloc&) {
  return done_or_no_memory();
}

// Unlike an empty write or sendmsg, this does not reach the file.
int64_t write_vectors(File& file, std::span<const iovec> buffers, TransferOptions options) {
  return buffers.empty() && file.can_write() ? 0 : write_call(file, buffers, options);
}

int64_t scatter(File& file, std::span<const iovec> buffers, const TransferOptions& options) {
  size_t room = 0;
  for (const iovec& buffer : buffers) room += buffer.iov_len;
  std::string message(std::min(room, kLargestMessage), '\0');
  const int64_t result = file.read(message);
  if (result < 0) return result == -EAGAIN ? wait_for(file, false, options) : result;
  std::string_view rest(message.data(), result);
  for (const iovec& buffer : buffers)
    rest.remove_prefix(rest.copy(static_cast<char*>(buffer.iov_base), buffer.iov_len));
  return result;
}

const Calls kCalls{
    {SYS_sendfile, handler<sys_sendfile>},
    // Only this error makes Go copy by reading and writing instead.
    {SYS_splice, returns<-EINVAL>},
    {SYS_read, handler<plain<read_call>>},
    {SYS_write, handler<plain<write_call>>},
    {SYS_pread64, handler<positioned<read_call>>},
    {SYS_pwrite64, handler<positioned<write_call>>},
    {SYS_readv, handler<vectored<read_call>>},
    {SYS_writev, handler<vectored<write_vectors>>},
    {SYS_preadv, handler<vectored_at<read_call>>},
    {SYS_pwritev, handler<vectored_at<write_call>>},
    {SYS_preadv2, handler<with_flags<read_call>>},
    {SYS_pwritev2, handler<with_flags<write_vectors>>},
};

}  // namespace

iovec buffer_at(uint64_t address, size_t size) {
  return {reinterpret_cast<void*>(address), std::min(size, kMostBytes)};  // NOLINT(performance-no-int-to-ptr)
}

int64_t wait_for(File& file, bool writing, const TransferOptions& options) {
  if (options.dont_wait || (file.flags & O_NONBLOCK) != 0) return -EAGAIN;
  const int64_t deadline = deadline_after(file.timeout(writing));
  if (deadline != kNever && now() >= deadline) return -EAGAIN;
  wake_on(file.changed);
  return block(deadline == kNever ? Restart::if_asked : Restart::never, deadline);
}

std::vector<iovec> read_vectors(User<iovec> vectors, size_t count) {
  if (count > IOV_MAX) throw Failure{EINVAL};
  std::vector<iovec> buffers;
  size_t room = kMostBytes;
  for (size_t i = 0; i < count; ++i) {
    iovec buffer = vectors[i].read();
    if (buffer.iov_len > SSIZE_MAX) throw Failure{EINVAL};
    buffer.iov_len = std::min(buffer.iov_len, room);
    room -= buffer.iov_len;
    if (buffer.iov_len > 0) buffers.push_back(buffer);
  }
  return buffers;
}

int64_t read_call(File& file, std::span<const iovec> buffers, TransferOptions options) {
  if (!file.can_read()) return -EBADF;
  for (const iovec& buffer : buffers) writable(start_of(buffer), buffer.iov_len);
  if (file.carries_messages() && buffers.size() != 1) return scatter(file, buffers, options);
  int64_t done = 0;
  for (const iovec& buffer : buffers) {
    const std::span out(static_cast<char*>(buffer.iov_base), buffer.iov_len);
    const int64_t result = options.offset ? file.read_at(out, *options.offset + done)
                           : done == 0    ? file.read(out)
                                          : file.read_more(out);
    if (result < 0 && done == 0) return result == -EAGAIN ? wait_for(file, false, options) : result;
    done += std::max<int64_t>(result, 0);
    if (result != std::ssize(out)) break;
  }
  return done;
}

int64_t write_call(File& file, std::span<const iovec> buffers, TransferOptions options) try {
  if (!file.can_write()) return -EBADF;
  std::vector<std::string_view> pieces;
  size_t total = 0;
  for (const iovec& buffer : buffers)
    total += pieces.emplace_back(readable(start_of(buffer), buffer.iov_len)).size();
  std::string joined;
  // A pipe takes that much whole or not at all.
  if (file.carries_messages() || (pieces.size() != 1 && total <= PIPE_BUF)) {
    for (const std::string_view piece : pieces) joined += piece;
    pieces = {joined};
  }

  size_t& done = current_call().done;
  size_t end = 0;
  for (const std::string_view piece : pieces) {
    end += piece.size();
    for (bool empty = total == 0; done < end || std::exchange(empty, false);) {
      const std::string_view rest = piece.substr(piece.size() - (end - done));
      int64_t result = options.offset ? file.write_at(rest, *options.offset + done)
                       : done == 0    ? file.write(rest)
                                      : file.write_more(rest);
      if (result == -EPIPE && !options.no_signal) send_signal(signal_info(SIGPIPE), current_thread());
      if (result == -EAGAIN) result = wait_for(file, true, options);
      if (result <= 0) return done == 0 || result == kBlocked ? result : static_cast<int64_t>(done);
      done += result;
    }
  }
  return static_cast<int64_t>(done);
} catch (const std::bad_alloc&) {
  return done_or_no_memory();
}

}  // namespace keel::kernel

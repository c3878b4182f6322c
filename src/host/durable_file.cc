#include "host/durable_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "os/descriptor.h"

namespace keel::host {

Result<uint64_t> append_durably(const std::filesystem::path& file, std::string_view bytes,
                                std::optional<uint64_t> offset) {
  const std::filesystem::path folder = file.parent_path();
  std::error_code ignored;  // The open says why.
  std::filesystem::create_directories(folder, ignored);
  const Descriptor descriptor(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!descriptor) return fail(Errc::io, "cannot open {}: {}", file.string(), std::strerror(errno));
  const auto length = static_cast<uint64_t>(::lseek(*descriptor, 0, SEEK_END));
  const uint64_t start = offset.value_or(length);
  bytes.remove_prefix(start > length ? bytes.size() : std::min<uint64_t>(length - start, bytes.size()));
  errno = ENOSPC;  // What a short write means.
  const bool done = ::write(*descriptor, bytes.data(), bytes.size()) == std::ssize(bytes) &&
                    ::fdatasync(*descriptor) == 0 &&
                    (length > 0 || (sync_path(folder) && sync_path(folder.parent_path())));
  const int error = errno;
  // After a failed sync the cache still shows the bytes, and the next sync would succeed without them.
  if (!done) std::ignore = ::ftruncate(*descriptor, static_cast<off_t>(length));
  if (!done) return fail(Errc::io, "cannot write {}: {}", file.string(), std::strerror(error));
  return length + bytes.size();
}

Result<Lines> read_lines_at(int descriptor, uint64_t offset, size_t size) {
  constexpr size_t kBlock = 4096;
  std::string text(size, '\0');  // What cannot be read stays so. No line has such a byte.
  bool by_block = false;
  for (size_t done = 0; done < text.size();) {
    const size_t wanted = std::min(text.size() - done, by_block ? kBlock - (offset + done) % kBlock : size);
    const ssize_t count = ::pread(descriptor, text.data() + done, wanted, static_cast<off_t>(offset + done));
    if (count < 0 && errno != EIO) return fail(Errc::io, "{}", std::strerror(errno));
    if (count == 0) text.resize(done);
    done += count >= 0 ? count : std::exchange(by_block, true) ? wanted : 0;
  }
  text.resize(text.rfind('\n') + 1);
  const uint64_t end = offset + text.size();
  for (size_t bad = 0; (bad = text.find('\0')) != std::string::npos;) {
    const size_t start = text.rfind('\n', bad) + 1;
    text.erase(start, text.find('\n', bad) + 1 - start);
  }
  return Lines{std::move(text), end};
}

Result<std::string> read_all_lines(const std::filesystem::path& file, size_t most_bytes) {
  const Descriptor descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor) return fail(Errc::io, "cannot open {}: {}", file.string(), std::strerror(errno));
  auto lines = read_lines_at(*descriptor, 0, std::min<size_t>(::lseek(*descriptor, 0, SEEK_END), most_bytes));
  return std::move(lines).map([](Lines read) { return std::move(read.text); });
}

}  // namespace keel::host

#include "host/api/spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "net/timer.h"

namespace keel::host {
namespace {

constexpr size_t kPiece = 1 * MiB;
constexpr size_t kKeepFree = 1 * GiB;

}  // namespace

Spool::~Spool() {
  if (descriptor_ >= 0) run_soon(closer_, [descriptor = descriptor_] { close(descriptor); });
}

Result<> Spool::append(std::string_view bytes) {
  unwritten_ += bytes;
  return unwritten_.size() < kPiece ? Result<>() : flush();
}

Result<> Spool::flush() {
  if (std::error_code error; std::filesystem::space(folder_, error).available < kKeepFree) {
    return fail(Errc::busy, "an export would leave under {} GiB free in {}", kKeepFree / GiB,
                folder_.string());
  }
  if (descriptor_ < 0) descriptor_ = open(folder_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  if (descriptor_ < 0 || write(descriptor_, unwritten_.data(), unwritten_.size()) != std::ssize(unwritten_)) {
    return fail(Errc::io, "cannot write a temporary file in {}: {}", folder_.string(), std::strerror(errno));
  }
  unwritten_.clear();
  return {};
}

Result<std::string> Spool::take() {
  std::string piece(kPiece, '\0');
  const ssize_t count = descriptor_ < 0 ? 0 : pread(descriptor_, piece.data(), piece.size(), taken_);
  if (count < 0) return fail(Errc::io, "cannot read a temporary file: {}", std::strerror(errno));
  if (count == 0) return std::exchange(unwritten_, {});
  taken_ += count;
  piece.resize(count);
  return piece;
}

}  // namespace keel::host

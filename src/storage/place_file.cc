#include "storage/place_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "base/hash.h"
#include "storage/posix_file_system.h"
#include "storage/snapshot_files.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// Each has a block of its own, so that one bad block, or one torn write, leaves the other.
constexpr size_t kCopies = 2;

struct Sealed {
  std::string body;
  uint64_t sum = 0;
};

std::string seal(const std::string& body) { return encode(Sealed{body, hash64(body)}); }

// Releases before 0.6.0 neither write nor read the file's own mark.
std::string encode_block(const PlaceFile& file, FolderMark own) {
  std::string block = seal(encode(file)) + seal(encode(own));
  KEEL_ASSERT(block.size() <= kBlockSize);
  block.resize(kBlockSize);
  return block;
}

}  // namespace

Result<FolderMark> mark_of(const std::filesystem::path& folder) {
  struct statx status {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    return os_error(Errc::io, "stat", folder);
  const auto born =
      std::chrono::seconds(status.stx_btime.tv_sec) + std::chrono::nanoseconds(status.stx_btime.tv_nsec);
  return FolderMark{status.stx_ino, (status.stx_mask & STATX_BTIME) != 0 ? born.count() : 0};
}

std::optional<PlaceFile> decode_place(std::string_view bytes) {
  for (size_t at = 0; at < std::min(bytes.size(), kCopies * kBlockSize); at += kBlockSize) {
    Decoder block{Bytes(std::string(bytes.substr(at, kBlockSize)))};
    auto [body, sum] = block.next<Sealed>();
    if (sum != hash64(body)) continue;
    if (auto file = decode<PlaceFile>(Bytes(std::move(body)))) return std::move(*file);
  }
  return std::nullopt;
}

Result<std::optional<PlaceFile>> read_place(FileSystem& files) {
  bool unreadable = false;
  const auto bytes = read_whole(files, kPlaceName, &unreadable);
  if (!bytes && bytes.error().code == Errc::not_found) return std::nullopt;
  KEEL_TRY(bytes);
  auto file = decode_place(bytes->view());
  if (!file && unreadable) return fail(Errc::io, "the disk cannot read the file `{}`", kPlaceName);
  return file;
}

Result<bool> is_copied_place(FileSystem& files, const std::filesystem::path& folder) {
  bool unreadable = false;
  const auto bytes = read_whole(files, kPlaceName, &unreadable);
  KEEL_TRY(bytes);
  const auto own = mark_of(folder / kPlaceName);
  KEEL_TRY(own);
  for (size_t at = 0; at < std::min(bytes->size(), kCopies * kBlockSize); at += kBlockSize) {
    Decoder block{bytes->slice(at, kBlockSize)};
    block.next<Sealed>();
    if (const auto [body, sum] = block.next<Sealed>(); sum == hash64(body)) return body != encode(*own);
  }
  return false;
}

Result<> keep_place(FileSystem& files, const std::filesystem::path& folder, const PlaceFile& file) {
  auto own = mark_of(folder / kPlaceName);
  if (!own)
    own = files.open(kPlaceName, Access::write).and_then([&](const auto&) {
      return mark_of(folder / kPlaceName);
    });
  KEEL_TRY(own);
  std::string bytes;
  for (size_t copy = 0; copy < kCopies; ++copy) bytes += encode_block(file, *own);
  if (const auto present = read_whole(files, kPlaceName); present && present->view() == bytes) return {};
  const auto opened = files.open(kPlaceName, Access::write);
  KEEL_TRY(opened);
  for (size_t at = 0; at < bytes.size(); at += kBlockSize) {
    KEEL_TRY((*opened)->write(at, std::string_view(bytes).substr(at, kBlockSize)));
    KEEL_TRY((*opened)->sync());
  }
  KEEL_TRY((*opened)->resize(bytes.size()));
  return files.sync();
}

}  // namespace keel::storage

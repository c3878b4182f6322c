#include "files/compression.h"

#include <zlib.h>

#include <climits>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "files/tar.h"

namespace keel::files {
namespace {

constexpr size_t kUsualRatio = 4;  // Room that is never touched costs nothing, while growing copies it all.

// `next` fills a part of its buffer and returns the size of that, or nothing at the end.
std::string collect(size_t packed_bytes, size_t most_bytes,
                    const std::function<std::optional<size_t>(std::span<char>)>& next) {
  std::string all;
  std::string piece(256 * KiB, '\0');
  all.reserve(std::min(most_bytes, kUsualRatio * packed_bytes));
  while (const std::optional<size_t> size = next(piece)) {
    if (all.size() + *size > most_bytes)
      throw Error{Errc::too_large, fmt::format("it expands to more than {} MiB", most_bytes / MiB)};
    all.append(piece, 0, *size);
  }
  return all;
}

// libarchive reads gzip too, but does not compare its checksum.
std::string gunzip(std::string& bytes, size_t most_bytes) {
  constexpr int kOnlyGzip = 16;
  auto* const first = reinterpret_cast<Bytef*>(bytes.data());
  z_stream stream{.next_in = first};
  if (inflateInit2(&stream, MAX_WBITS + kOnlyGzip) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> owner(&stream, inflateEnd);
  int status = Z_OK;
  return collect(bytes.size(), most_bytes, [&](std::span<char> piece) -> std::optional<size_t> {
    const size_t done = stream.next_in - first;
    stream.avail_in = std::min<size_t>(bytes.size() - done, UINT_MAX);
    // A file may have several members, and zeros after the last.
    if (status == Z_STREAM_END) {
      if (bytes.find_first_not_of('\0', done) == std::string::npos) return std::nullopt;
      inflateReset(&stream);
    }
    stream.next_out = reinterpret_cast<Bytef*>(piece.data());
    stream.avail_out = piece.size();
    status = inflate(&stream, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END)
      throw Error{Errc::invalid, stream.msg != nullptr ? stream.msg : "it is cut short"};
    return piece.size() - stream.avail_out;
  });
}

}  // namespace

Result<std::string> decompress(std::string bytes, size_t most_bytes) try {
  if (bytes.starts_with("\x1f\x8b\x08")) return gunzip(bytes, most_bytes);
  if (bytes.empty()) return bytes;
  const Archive source(archive_read_new(), archive_free);
  archive_read_support_filter_zstd(source.get());
  archive_read_support_filter_xz(source.get());
  archive_read_support_filter_bzip2(source.get());
  archive_read_support_format_raw(source.get());
  proceeds(source, archive_read_open_memory(source.get(), bytes.data(), bytes.size()));
  if (archive_filter_code(source.get(), 0) == ARCHIVE_FILTER_NONE) return bytes;
  archive_entry* only = nullptr;
  proceeds(source, archive_read_next_header(source.get(), &only));
  return collect(bytes.size(), most_bytes, [&](std::span<char> piece) {
    const la_ssize_t size = archive_read_data(source.get(), piece.data(), piece.size());
    if (size < 0) proceeds(source, ARCHIVE_FATAL);
    return size > 0 ? std::optional<size_t>(size) : std::nullopt;
  });
} catch (const Error& error) {
  return fail(error.code, "cannot be decompressed: {}", error.message);
}

}  // namespace keel::files
